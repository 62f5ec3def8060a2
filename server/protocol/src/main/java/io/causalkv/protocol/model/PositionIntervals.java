package io.causalkv.protocol.model;

import io.causalkv.core.Invariants;
import java.util.Arrays;

/** A union of intervals of positions, each of which excludes its start and its end. A lookup is a binary search. Immutable. */
final class PositionIntervals {
    static final PositionIntervals EMPTY = new PositionIntervals(new long[0]);

    /** The start and the end of each disjoint interval, ascending. */
    private final long[] bounds;

    private PositionIntervals(long[] bounds) {
        this.bounds = bounds;
    }

    /** Merges overlapping intervals as they are added. */
    static final class Builder {
        private long[] bounds = new long[4];
        private int boundCount;

        /** {@code end} must be at least that of every earlier call. */
        void addInterval(long start, long end) {
            long lastEnd = boundCount == 0 ? end : bounds[boundCount - 1];
            Invariants.checkInvariant(lastEnd <= end, "end=%d is below the previous end=%d", end, lastEnd);
            long mergedStart = start;
            while (boundCount > 0 && mergedStart < bounds[boundCount - 1]) {
                boundCount -= 2;
                mergedStart = Math.min(mergedStart, bounds[boundCount]);
            }
            if (boundCount == bounds.length) {
                bounds = Arrays.copyOf(bounds, 2 * boundCount);
            }
            bounds[boundCount++] = mergedStart;
            bounds[boundCount++] = end;
        }

        PositionIntervals buildIntervals() {
            return new PositionIntervals(Arrays.copyOf(bounds, boundCount));
        }
    }

    boolean containsPosition(long position) {
        return roundUpPosition(position) != position;
    }

    boolean startsBelow(long position) {
        return bounds.length > 0 && bounds[0] < position;
    }

    /** Returns the lowest position from {@code position} on that is inside no interval. */
    long roundUpPosition(long position) {
        int lowIndex = 0;
        int highIndex = bounds.length / 2;
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (bounds[2 * index + 1] > position) {
                highIndex = index;
            } else {
                lowIndex = index + 1;
            }
        }
        return 2 * lowIndex < bounds.length && bounds[2 * lowIndex] < position ? bounds[2 * lowIndex + 1] : position;
    }
}
