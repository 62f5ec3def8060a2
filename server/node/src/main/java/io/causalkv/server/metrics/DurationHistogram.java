package io.causalkv.server.metrics;

import java.util.Map;

/** Counts durations in fixed buckets, as a Prometheus histogram in microseconds. */
final class DurationHistogram {
    private static final long[] UPPER_BOUNDS_MICROS = {
        100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 2_500_000
    };

    private final long[] bucketCounts = new long[UPPER_BOUNDS_MICROS.length + 1];
    private long sumNanos;

    void recordDuration(long durationNanos) {
        int index = 0;
        while (index < UPPER_BOUNDS_MICROS.length && durationNanos > 1000 * UPPER_BOUNDS_MICROS[index]) {
            index++;
        }
        bucketCounts[index]++;
        sumNanos += durationNanos;
    }

    void exportValues(String name, Map<String, Long> target) {
        long count = 0;
        for (int index = 0; index < bucketCounts.length; index++) {
            count += bucketCounts[index];
            String bound = index < UPPER_BOUNDS_MICROS.length ? Long.toString(UPPER_BOUNDS_MICROS[index]) : "+Inf";
            target.put(name + "_micros_bucket{le=\"" + bound + "\"}", count);
        }
        target.put(name + "_micros_count", count);
        target.put(name + "_micros_sum", sumNanos / 1000);
    }
}
