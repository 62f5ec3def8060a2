package io.causalkv.simulator.runtime;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Named sums and distributions, which show what the runs covered. Not thread-safe. */
public final class Counters {
    private static final int SIGNIFICANT_DIGITS = 2;

    private final Map<String, Long> sums = new HashMap<>();
    private final Map<String, Histogram> histograms = new HashMap<>();

    /** Percentiles of the samples of one name, each within 1% above the exact value. */
    public record Distribution(long p50, long p99, long max) {}

    public void incrementSum(String name) {
        addToSum(name, 1);
    }

    /** Increments the sum {@code prefix.suffix}, with the suffix in lower case. */
    public void incrementSum(String prefix, Enum<?> suffix) {
        incrementSum(prefix + "." + suffix.name().toLowerCase(Locale.ROOT));
    }

    public void addToSum(String name, long amount) {
        sums.merge(name, amount, Long::sum);
    }

    public void recordSample(String name, long value) {
        getHistogram(name).recordValue(value);
    }

    public void mergeCounters(Counters other) {
        other.sums.forEach(this::addToSum);
        other.histograms.forEach((name, histogram) -> getHistogram(name).add(histogram));
    }

    public long getSum(String name) {
        return sums.getOrDefault(name, 0L);
    }

    public SortedMap<String, Long> getSums() {
        return new TreeMap<>(sums);
    }

    public SortedMap<String, Distribution> getDistributions() {
        var distributions = new TreeMap<String, Distribution>();
        histograms.forEach((name, histogram) -> distributions.put(
                name,
                new Distribution(
                        histogram.getValueAtPercentile(50),
                        histogram.getValueAtPercentile(99),
                        histogram.getMaxValue())));
        return distributions;
    }

    private Histogram getHistogram(String name) {
        return histograms.computeIfAbsent(name, _ -> new Histogram(SIGNIFICANT_DIGITS));
    }
}
