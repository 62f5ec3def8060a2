package io.causalkv.protocol.model;

import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.model.GapTable.OriginRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Maps a limit to the origins for which it {@link GapTable.Range#mayCoverLostWrite may cover a lost write}. Testing a context takes at most one
 * binary search for each of its limits, whatever the number of ranges. Immutable, except for its caches.
 */
final class OriginIntervals {
    private static final int CACHE_INDEX_BITS = 7;

    private record Lookup(long limit, NodeSet origins) {}

    /** From {@code start} to {@code end}, exclusive. */
    private record Interval(int origin, long start, long end) {}

    /** {@code delta} is 1 at the start of an interval, and -1 at its end. */
    private record Boundary(long position, int origin, int delta) {}

    /** The distinct positions at which the set of origins may change, ascending. */
    private final long[] positions;

    /** The set from the position with the same index until the next. */
    private final List<NodeSet> originSets = new ArrayList<>();

    /** A direct-mapped cache of {@link #findOrigins}. All sessions take their caps from a few frontiers. */
    private final @Nullable Lookup[] capLookups = new Lookup[1 << CACHE_INDEX_BITS];

    /** The last context with no limit inside an interval. One request tests the same limits several times. */
    private @Nullable Context lastOutside;

    OriginIntervals(List<OriginRange> ranges) {
        var boundaries = new ArrayList<Boundary>();
        for (Interval interval : mergeRanges(ranges)) {
            boundaries.add(new Boundary(interval.start, interval.origin, 1));
            boundaries.add(new Boundary(interval.end, interval.origin, -1));
        }
        boundaries.sort(Comparator.comparingLong(Boundary::position));
        long[] distinctPositions = new long[boundaries.size()];
        var countsByOrigin = new HashMap<Integer, Integer>();
        var origins = new BitSet();
        for (int index = 0; index < boundaries.size(); index++) {
            Boundary boundary = boundaries.get(index);
            origins.set(boundary.origin, countsByOrigin.merge(boundary.origin, boundary.delta, Integer::sum) > 0);
            if (index + 1 == boundaries.size() || boundaries.get(index + 1).position > boundary.position) {
                distinctPositions[originSets.size()] = boundary.position;
                originSets.add(NodeSet.copyOf(origins));
            }
        }
        positions = Arrays.copyOf(distinctPositions, originSets.size());
    }

    /** Returns whether the limit of some origin in {@code context} is inside an interval of that origin. */
    boolean containsLimitOf(Context context) {
        if (positions.length == 0
                || context.getTimestamp() < positions[0]
                || context.getMinLimit() >= positions[positions.length - 1]) {
            return false;
        }
        Context known = lastOutside;
        boolean hasKnownCaps = known != null && known.sharesCapsWith(context);
        if (known != null && hasKnownCaps && known.getTimestamp() == context.getTimestamp()) {
            return false;
        }
        if ((!hasKnownCaps && containsCapOf(context)) || !context.hasCapsFor(findOrigins(context.getTimestamp()))) {
            return true;
        }
        lastOutside = context;
        return false;
    }

    private boolean containsCapOf(Context context) {
        for (int index = 0; index < context.getCapCount(); index++) {
            Cap cap = context.getCap(index);
            int slot = (int) ((cap.position() * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_INDEX_BITS));
            Lookup lookup = capLookups[slot];
            if (lookup == null || lookup.limit != cap.position()) {
                lookup = new Lookup(cap.position(), findOrigins(cap.position()));
                capLookups[slot] = lookup;
            }
            if (lookup.origins.intersects(cap.origins())) {
                return true;
            }
        }
        return false;
    }

    private NodeSet findOrigins(long limit) {
        if (limit >= positions[positions.length - 1]) {
            return NodeSet.EMPTY;
        }
        int index = Arrays.binarySearch(positions, limit);
        int floorIndex = index >= 0 ? index : -index - 2;
        return floorIndex < 0 ? NodeSet.EMPTY : originSets.get(floorIndex);
    }

    /** A reboot leaves an origin one range in each of its shards. They overlap, and become one interval. */
    private static List<Interval> mergeRanges(List<OriginRange> ranges) {
        var intervals = new ArrayList<Interval>();
        Map<Integer, Interval> lastByOrigin = new HashMap<>();
        Interval last = null;
        for (OriginRange entry : ranges) {
            long start = entry.range().maxLimit() + 1;
            long end =
                    entry.range().rolledBack() ? Long.MAX_VALUE : entry.range().end();
            // The ranges of an origin are nearly always adjacent, and inside the interval of the earlier ones.
            if (last != null && last.origin == entry.origin() && last.start <= start && end <= last.end) {
                continue;
            }
            last = lastByOrigin.get(entry.origin());
            if (last != null && start <= last.end && last.start <= end) {
                start = Math.min(start, last.start);
                end = Math.max(end, last.end);
            } else if (last != null) {
                intervals.add(last);
            }
            last = new Interval(entry.origin(), start, end);
            lastByOrigin.put(entry.origin(), last);
        }
        intervals.addAll(lastByOrigin.values());
        return intervals;
    }
}
