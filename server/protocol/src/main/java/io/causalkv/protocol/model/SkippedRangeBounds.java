package io.causalkv.protocol.model;

import io.causalkv.protocol.model.GapTable.OriginGaps;
import io.causalkv.protocol.model.GapTable.OriginRange;
import io.causalkv.protocol.model.GapTable.Range;
import io.causalkv.protocol.model.GapTable.Retention;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the {@link OriginGaps#skippedRanges skipped ranges} of a {@link GapTable}. A position inside one is the only evidence of a lost
 * write, so a stream's oldest ranges are merged into a hull that covers them all. The hull also refuses the intact tokens between them.
 */
public final class SkippedRangeBounds {
    /** The ranges that a stream keeps beside its hull. */
    public static final int MAX_EXACT_RANGE_COUNT = 32;

    /** The table keeps this many {@link Retention#EVICTABLE} ranges with the highest ends, and those with an equal end. */
    public static final int MAX_EVICTABLE_RANGE_COUNT = 256;

    private SkippedRangeBounds() {}

    /** Returns the ranges of one origin with at most one hull for each shard. The argument and the result ascend by their ends. */
    static List<Range> mergeOldRanges(List<Range> ascending) {
        if (ascending.size() <= MAX_EXACT_RANGE_COUNT && !hasHull(ascending)) {
            return List.copyOf(ascending);
        }
        Map<Integer, Integer> exactCountByShardId = new HashMap<>();
        Map<Integer, Integer> hullIndexByShardId = new HashMap<>();
        var descending = new ArrayList<Range>();
        for (Range range : ascending.reversed()) {
            Integer hullIndex = hullIndexByShardId.get(range.shardId());
            if (range.retention() == Retention.EVICTABLE) {
                descending.add(range);
            } else if (hullIndex != null) {
                descending.set(hullIndex, createHull(descending.get(hullIndex), range));
            } else if (range.retention() == Retention.HULL
                    || exactCountByShardId.merge(range.shardId(), 1, Integer::sum) > MAX_EXACT_RANGE_COUNT) {
                hullIndexByShardId.put(range.shardId(), descending.size());
                descending.add(createHull(range, range));
            } else {
                descending.add(range);
            }
        }
        return List.copyOf(descending.reversed());
    }

    private static boolean hasHull(List<Range> ranges) {
        for (Range range : ranges) {
            if (range.retention() == Retention.HULL) {
                return true;
            }
        }
        return false;
    }

    /** The end of {@code earlier} is at most that of {@code later}. */
    static Range createHull(Range later, Range earlier) {
        long start = Math.min(findHullStart(later), findHullStart(earlier));
        return new Range(
                later.shardId(),
                start,
                start,
                later.end(),
                false,
                Math.max(later.clockEpochMicros(), earlier.clockEpochMicros()),
                Math.min(later.rangeEpoch(), earlier.rangeEpoch()),
                false,
                Retention.HULL);
    }

    /** A hull keeps a {@link Range#hasTimeRestart restart of time} by starting below it. */
    private static long findHullStart(Range range) {
        return range.hasTimeRestart() ? Math.min(range.start(), range.clockEpochMicros() - 1) : range.start();
    }

    /**
     * Returns the position to which nodes raise the contexts that they issue, or 0. It is above the older half of each stream's exact
     * ranges, so a hull reaches only a session that stays idle while the stream gains as many again.
     */
    static long computeMinIssuedPosition(Collection<OriginGaps> table) {
        long position = 0;
        for (OriginGaps gaps : table) {
            if (gaps.skippedRanges().size() <= MAX_EXACT_RANGE_COUNT / 2) {
                continue;
            }
            Map<Integer, Integer> countByShardId = new HashMap<>();
            for (Range range : gaps.skippedRanges().reversed()) {
                if (range.retention() != Retention.EVICTABLE
                        && countByShardId.merge(range.shardId(), 1, Integer::sum) > MAX_EXACT_RANGE_COUNT / 2) {
                    position = Math.max(position, range.end());
                    break;
                }
            }
        }
        return position;
    }

    /** Returns the lowest end of an evictable range that a table with {@code ascending} keeps, or 0 if it has room for more. */
    static long computeMinEvictableEnd(List<OriginRange> ascending) {
        int count = 0;
        for (OriginRange entry : ascending.reversed()) {
            if (entry.range().retention() == Retention.EVICTABLE && ++count == MAX_EVICTABLE_RANGE_COUNT) {
                return entry.range().end();
            }
        }
        return 0;
    }

    static boolean isEvicted(Range range, long minEvictableEnd) {
        return range.retention() == Retention.EVICTABLE && range.end() < minEvictableEnd;
    }
}
