/** The cluster under test: administrative calls, fault injection and resource usage. */
@NullMarked
package io.causalkv.bench.admin;

import org.jspecify.annotations.NullMarked;
