/** Load from several machines: generators stream their measurements and histories to one collector. */
@NullMarked
package io.causalkv.bench.remote;

import org.jspecify.annotations.NullMarked;
