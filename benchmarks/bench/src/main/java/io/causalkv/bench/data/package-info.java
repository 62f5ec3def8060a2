/** The keys and values of a workload, and the choice of keys. */
@NullMarked
package io.causalkv.bench.data;

import org.jspecify.annotations.NullMarked;
