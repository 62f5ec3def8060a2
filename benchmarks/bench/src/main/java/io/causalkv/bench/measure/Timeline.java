package io.causalkv.bench.measure;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The merged samples of all threads, by second. An operation counts in the second of its outcome. Thread-safe. */
public final class Timeline {
    private final NavigableMap<Integer, Sample> samples = new TreeMap<>();

    public synchronized void addSample(int second, Sample sample) {
        samples.computeIfAbsent(second, _ -> new Sample()).addSample(sample);
    }

    /** Returns a copy of what has arrived for {@code second}. */
    public synchronized Sample getSample(int second) {
        var copy = new Sample();
        samples.subMap(second, second + 1).values().forEach(copy::addSample);
        return copy;
    }

    /** Returns the sum of the seconds from time 0 that pass {@code secondFilter}. */
    public synchronized Sample sumSamples(IntPredicate secondFilter) {
        var sum = new Sample();
        samples.tailMap(0).forEach((second, sample) -> {
            if (secondFilter.test(second)) {
                sum.addSample(sample);
            }
        });
        return sum;
    }
}
