package io.causalkv.protocol.message;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The limits in {@code (maxLimit, end)} of the open gaps. Before a restart from an intact disk no frontier had such a
 * limit, and a node that knows the gap issues none. A context that has one therefore comes from the period that an old
 * disk has lost, and may cover lost writes. Immutable.
 */
public final class UnverifiedLimits {
    private record OriginRange(int origin, GapTable.Range range) {}

    /** In ascending order of their ends. */
    private final List<OriginRange> ranges;

    /** The lowest limits of the ranges, sorted. With {@link #upperBounds}, it rules out most contexts in two searches. */
    private final long[] lowerBounds;

    /** The exclusive upper bounds, sorted independently of {@link #lowerBounds}. */
    private final long[] upperBounds;

    UnverifiedLimits(List<GapTable.OriginGaps> table) {
        ranges = table.stream()
                .flatMap(gaps -> gaps.openRanges().stream().map(range -> new OriginRange(gaps.origin(), range)))
                .filter(entry -> entry.range.maxLimit() < entry.range.end())
                .sorted(Comparator.comparingLong(entry -> entry.range.end()))
                .toList();
        lowerBounds = ranges.stream()
                .mapToLong(entry -> entry.range.maxLimit() + 1)
                .sorted()
                .toArray();
        upperBounds = ranges.stream()
                .mapToLong(entry -> entry.range.rolledBack() ? Long.MAX_VALUE : entry.range.end())
                .sorted()
                .toArray();
    }

    /**
     * Adds a shard dot for each gap in which the limits of {@code context} may cover lost writes. Call it before a union,
     * which keeps the dot but may raise the limit past the gap.
     */
    public Context addGapDots(Context context) {
        boolean mayMatch = isInAnyRange(context.getTimestamp());
        for (int index = 0; !mayMatch && index < context.getCapCount(); index++) {
            mayMatch = isInAnyRange(context.getCap(index).position());
        }

        Context extended = context;
        for (int index = 0; mayMatch && index < ranges.size(); index++) {
            int origin = ranges.get(index).origin;
            GapTable.Range range = ranges.get(index).range;
            if (range.mayCoverLostWrite(context.getLimit(origin))) {
                extended = extended.addDot(range.toShardDot(origin));
            }
        }
        return extended;
    }

    /** Returns whether a union with {@code context} can raise an unverified limit past its gap. */
    public boolean isPassedBy(Context context) {
        return ranges.stream().anyMatch(entry -> context.getLimit(entry.origin) >= entry.range.end());
    }

    /** Returns whether a shard that {@code shardFilter} accepts has unverified limits. */
    public boolean affectsShard(IntPredicate shardFilter) {
        return ranges.stream().anyMatch(entry -> shardFilter.test(entry.range.shardId()));
    }

    /** Returns {@code frontier} truncated at {@code minPosition}, or above it if that would leave an unverified limit. */
    public Context truncateFrontier(Context frontier, long minPosition) {
        long position = minPosition;
        if (isInAnyRange(minPosition)) {
            for (OriginRange entry : ranges) {
                if (entry.range.isUnverified(position) && frontier.getLimit(entry.origin) >= entry.range.end()) {
                    position = entry.range.end();
                }
            }
        }
        return frontier.truncateAt(position);
    }

    /** Returns {@code frontier} with each unverified limit lowered to the {@code maxLimit} of its gap. */
    public Context lowerFrontier(Context frontier) {
        Context lowered = frontier;
        for (int index = ranges.size() - 1; index >= 0; index--) {
            OriginRange entry = ranges.get(index);
            if (entry.range.isUnverified(lowered.getLimit(entry.origin))) {
                var caps = new ArrayList<>(lowered.getCaps());
                caps.add(new Cap(entry.range.maxLimit(), NodeSet.of(entry.origin)));
                lowered = Context.of(lowered.getEpoch(), lowered.getTimestamp(), caps);
            }
        }
        return lowered;
    }

    /** The union of the ranges equals that of the intervals from {@code lowerBounds[i]} to {@code upperBounds[i]}. */
    private boolean isInAnyRange(long limit) {
        int index = Arrays.binarySearch(lowerBounds, limit);
        return index >= 0 || (index < -1 && limit < upperBounds[-index - 2]);
    }
}
