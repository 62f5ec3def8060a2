package io.causalkv.core.map;

import io.causalkv.core.Locator;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A set of partitions, held as intervals of locators. Immutable. */
public final class LocatorRanges implements LocatorSet {
    public static final LocatorRanges EMPTY = new LocatorRanges(new long[0]);
    public static final LocatorRanges FULL = new LocatorRanges(new long[] {0, NONE});

    private interface Operator {
        boolean includesLocator(boolean isInFirst, boolean isInSecond);
    }

    /** Strictly ascending. An even index has the start of an interval, and the next index its exclusive end. */
    private final long[] boundaries;

    private LocatorRanges(long[] boundaries) {
        this.boundaries = boundaries;
    }

    /** Returns the partitions from that of {@code firstLocator} to that of {@code lastLocator}, inclusive. */
    public static LocatorRanges between(long firstLocator, long lastLocator) {
        return firstLocator > lastLocator
                ? EMPTY
                : new LocatorRanges(new long[] {Locator.toPartition(firstLocator), findPartitionEnd(lastLocator)});
    }

    /** Returns the partitions of {@code locators}, which may repeat and be in any order. */
    public static LocatorRanges ofPartitions(LongStream locators) {
        long[] partitions = locators.map(Locator::toPartition).sorted().toArray();
        long[] boundaries = new long[2 * partitions.length];
        int count = 0;
        for (long partition : partitions) {
            if (count == 0 || boundaries[count - 1] < partition) {
                boundaries[count] = partition;
                count += 2;
            }
            boundaries[count - 1] = findPartitionEnd(partition);
        }
        return new LocatorRanges(Arrays.copyOf(boundaries, count));
    }

    public static LocatorRanges readRanges(ByteBuf input) {
        long[] boundaries = new long[Fields.readCount(input)];
        for (int index = 0; index < boundaries.length; index++) {
            long previous = index == 0 ? -1 : boundaries[index - 1];
            boundaries[index] = Fields.readVarLong(input) + Math.max(0, previous);
            if (boundaries[index] <= previous || boundaries.length % 2 != 0) {
                throw Fields.createMalformed("the boundaries of locator ranges are not ascending pairs");
            }
        }
        return new LocatorRanges(boundaries);
    }

    /** Writes the differences between consecutive boundaries. */
    public static void writeRanges(ByteBuf output, LocatorRanges ranges) {
        Fields.writeVarLong(output, ranges.boundaries.length);
        long previous = 0;
        for (long boundary : ranges.boundaries) {
            Fields.writeVarLong(output, boundary - previous);
            previous = boundary;
        }
    }

    public boolean isEmpty() {
        return boundaries.length == 0;
    }

    public int getRangeCount() {
        return boundaries.length / 2;
    }

    public LocatorRanges uniteWith(LocatorRanges other) {
        return other.isEmpty() ? this : combineWith(other, (first, second) -> first || second);
    }

    public LocatorRanges intersectWith(LocatorRanges other) {
        return isEmpty() || other.isEmpty() ? EMPTY : combineWith(other, (first, second) -> first && second);
    }

    public LocatorRanges subtractRanges(LocatorRanges other) {
        return other.isEmpty() ? this : combineWith(other, (first, second) -> first && !second);
    }

    /** Returns the partitions of {@code locators} that are in these ranges. */
    public LocatorSet restrictLocators(LocatorSet locators) {
        return new LocatorSet() {
            // A catch-up tests every cached row, and most are in other shards, which needs no search of the ranges.
            @Override
            public boolean contains(long locator) {
                return locators.contains(locator) && LocatorRanges.this.contains(locator);
            }

            @Override
            public long findCeiling(long locator) {
                return Math.max(LocatorRanges.this.findCeiling(locator), locators.findCeiling(locator));
            }

            @Override
            public long findRunEnd(long locator) {
                return Math.min(LocatorRanges.this.findRunEnd(locator), locators.findRunEnd(locator));
            }
        };
    }

    /**
     * Returns the intervals that may have a partition of {@code locators}. One that spans rings always counts, because
     * any keyspace may exist, and so there are too many rings to examine.
     */
    public LocatorRanges selectOverlapping(LocatorSet locators) {
        LongStream.Builder selected = LongStream.builder();
        for (int index = 0; index < boundaries.length; index += 2) {
            if (locators.findCeiling(boundaries[index]) < boundaries[index + 1]) {
                selected.add(boundaries[index]).add(boundaries[index + 1]);
            }
        }
        return new LocatorRanges(selected.build().toArray());
    }

    @Override
    public long findCeiling(long locator) {
        int found = Arrays.binarySearch(boundaries, locator);
        int nextIndex = found >= 0 ? found + 1 : -found - 1;
        if (nextIndex % 2 == 1) {
            return locator;
        }
        return nextIndex == boundaries.length ? NONE : boundaries[nextIndex];
    }

    @Override
    public long findRunEnd(long locator) {
        int found = Arrays.binarySearch(boundaries, locator);
        return boundaries[found >= 0 ? found + 1 : -found - 1] - 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LocatorRanges ranges && Arrays.equals(boundaries, ranges.boundaries);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(boundaries);
    }

    /** Returns the first intervals in hexadecimal. */
    @Override
    public String toString() {
        var text = new StringJoiner(",", "[", boundaries.length > 8 ? ",...]" : "]");
        for (int index = 0; index < Math.min(boundaries.length, 8); index += 2) {
            text.add(Long.toHexString(boundaries[index]) + "-" + Long.toHexString(boundaries[index + 1]));
        }
        return text.toString();
    }

    private LocatorRanges combineWith(LocatorRanges other, Operator operator) {
        long[] result = new long[boundaries.length + other.boundaries.length];
        int count = 0;
        int index = 0;
        int otherIndex = 0;
        while (index < boundaries.length || otherIndex < other.boundaries.length) {
            long boundary = Math.min(
                    index < boundaries.length ? boundaries[index] : NONE,
                    otherIndex < other.boundaries.length ? other.boundaries[otherIndex] : NONE);
            index += index < boundaries.length && boundaries[index] == boundary ? 1 : 0;
            otherIndex += otherIndex < other.boundaries.length && other.boundaries[otherIndex] == boundary ? 1 : 0;
            if (operator.includesLocator(index % 2 == 1, otherIndex % 2 == 1) != (count % 2 == 1)) {
                result[count++] = boundary;
            }
        }
        return new LocatorRanges(Arrays.copyOf(result, count));
    }

    private static long findPartitionEnd(long locator) {
        long end = Locator.toPartition(locator) + Locator.SORT_HASH_COUNT;
        return end < 0 ? NONE : end;
    }
}
