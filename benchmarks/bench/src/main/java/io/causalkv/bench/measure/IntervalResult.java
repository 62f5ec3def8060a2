package io.causalkv.bench.measure;

/**
 * What one thread of a generator measured in one second of the run.
 *
 * @param refusedKeyIds keys whose reads failed, for the collector to look up at their replicas
 */
public record IntervalResult(int second, Sample sample, int[] refusedKeyIds) {
    /** Refusals of further keys in the same second are judged without the replicas' contents. */
    public static final int MAX_REFUSED_KEYS = 4096;
}
