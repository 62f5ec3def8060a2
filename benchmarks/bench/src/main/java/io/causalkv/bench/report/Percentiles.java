package io.causalkv.bench.report;

import org.HdrHistogram.Histogram;

/** A summary of a histogram, accurate to 1%. All fields are 0 if it is empty. */
public record Percentiles(long count, double p50, double p99, double p999, double max) {
    /** Summarizes microseconds as milliseconds. */
    public static Percentiles ofMicros(Histogram histogram) {
        return of(histogram, 1000);
    }

    /** Summarizes the values, each divided by {@code divisor}. */
    public static Percentiles of(Histogram histogram, double divisor) {
        return new Percentiles(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / divisor,
                histogram.getValueAtPercentile(99) / divisor,
                histogram.getValueAtPercentile(99.9) / divisor,
                histogram.getMaxValue() / divisor);
    }
}
