package io.causalkv.bench.workload;

import io.causalkv.cluster.Fault;

/**
 * A fault with its time.
 *
 * @param forSeconds the time until the heal, which happens at the end of the run at the latest
 */
public record ScheduledFault(double atSeconds, double forSeconds, Fault fault) {}
