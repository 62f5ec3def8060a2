/** Runs a workload against a cluster, checks every answer, and reports. The entry point is {@link BenchRun}. */
@NullMarked
package io.causalkv.bench;

import org.jspecify.annotations.NullMarked;
