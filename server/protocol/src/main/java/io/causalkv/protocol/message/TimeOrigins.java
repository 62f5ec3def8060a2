package io.causalkv.protocol.message;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Stamp;
import java.util.TreeMap;

/**
 * The time origins that a node has logged. It decides whether a {@link Stamp} may be from a period that an image has lost, in which
 * nodes can have restarted and opened other gaps. A checkpoint keeps only the current origin.
 */
public final class TimeOrigins {
    private static final int MAX_EARLIER_ORIGIN_COUNT = 16;

    /** Nodes that restart together choose origins within this interval, and issue stamps with them until the highest has spread. */
    private static final long MAX_ORIGIN_SPREAD_MICROS = 3_000_000;

    /** The node's frontier and gap table when the next origin replaced an earlier one. */
    private record FinalState(Context frontier, GapTable gaps) {}

    private final TreeMap<Long, FinalState> statesByEarlierOrigin = new TreeMap<>();
    private long currentMicros = Stamp.OLDEST.timeOriginMicros() + 1;

    /** Returns the logged time origin, or a position above that of {@link Stamp#OLDEST} if no release has logged one. */
    public long getCurrentMicros() {
        return currentMicros;
    }

    /** Applies a logged {@code originMicros}. {@code frontier} and {@code gaps} are those at that point of the log. */
    public void raiseOrigin(long originMicros, Context frontier, GapTable gaps) {
        if (originMicros > currentMicros) {
            statesByEarlierOrigin.put(currentMicros, new FinalState(frontier, gaps));
            currentMicros = originMicros;
            if (statesByEarlierOrigin.size() > MAX_EARLIER_ORIGIN_COUNT) {
                statesByEarlierOrigin.pollFirstEntry();
            }
        }
    }

    /**
     * Returns whether {@code stamp} has another time origin, and may be from a node that did not know {@code range} of {@code origin}.
     *
     * @param maxOriginMicros a higher time origin counts as one that this node has yet to log
     */
    boolean mayBeIssuedWithoutGap(Stamp stamp, int origin, GapTable.Range range, long maxOriginMicros) {
        long stampMicros = stamp.timeOriginMicros();
        if (stampMicros == 0 || stampMicros == currentMicros) {
            return false;
        }
        // Only a gap inside which cluster time has restarted can end below lost writes.
        long restartMicros = findNextOrigin(range.start() + 1);
        boolean hasRestart = restartMicros < range.end();
        if (stampMicros > currentMicros) {
            return hasRestart && stampMicros <= maxOriginMicros;
        }
        if (stamp.gapEnd() < range.end() || (range.start() < currentMicros && currentMicros < range.end())) {
            return true;
        }
        // The stamp's gap end is from the lost period if its origin precedes that restart or belongs to no later one.
        if (hasRestart
                && (stampMicros < restartMicros
                        || findNextOrigin(stampMicros) - stampMicros > MAX_ORIGIN_SPREAD_MICROS)) {
            return true;
        }
        // A node that ran in the lost period has passed the gap without knowing it.
        FinalState state = statesByEarlierOrigin.get(stampMicros);
        return state != null
                && state.frontier.getLimit(origin) >= range.end()
                && !state.gaps.knowsGap(origin, range.end());
    }

    /** Returns the lowest known origin at or above {@code position}, or {@link Long#MAX_VALUE}. */
    private long findNextOrigin(long position) {
        Long earlierMicros = statesByEarlierOrigin.ceilingKey(position);
        if (earlierMicros != null) {
            return earlierMicros;
        }
        return position <= currentMicros ? currentMicros : Long.MAX_VALUE;
    }
}
