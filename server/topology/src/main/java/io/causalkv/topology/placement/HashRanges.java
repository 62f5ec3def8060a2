package io.causalkv.topology.placement;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** A mutable set of partitions: ranges of the partition hash, in any number of rings. */
final class HashRanges {
    record RingId(int keyspaceTag, int homeTag) {}

    /** The partition hashes from {@code start}, inclusive, to {@code end}, exclusive. */
    record Range(int start, int end) {
        int getLength() {
            return end - start;
        }
    }

    private final Map<RingId, Deque<Range>> rangesByRing = new LinkedHashMap<>();

    Map<RingId, Deque<Range>> getRangesByRing() {
        return rangesByRing;
    }

    void addRange(RingId ringId, Range range) {
        rangesByRing.computeIfAbsent(ringId, _ -> new ArrayDeque<>()).add(range);
    }

    void addAll(HashRanges other) {
        other.rangesByRing.forEach((ringId, ranges) -> ranges.forEach(range -> addRange(ringId, range)));
    }

    /** Removes and returns the first {@code numerator / denominator} of the hashes of each ring. */
    HashRanges removeFraction(long numerator, long denominator) {
        var removed = new HashRanges();
        rangesByRing.forEach((ringId, ranges) -> {
            long remaining = ranges.stream().mapToLong(Range::getLength).sum() * numerator / denominator;
            while (remaining > 0) {
                Range range = ranges.removeFirst();
                int end = (int) Math.min(range.end(), range.start() + remaining);
                removed.addRange(ringId, new Range(range.start(), end));
                remaining -= end - range.start();
                if (end < range.end()) {
                    ranges.addFirst(new Range(end, range.end()));
                }
            }
        });
        return removed;
    }
}
