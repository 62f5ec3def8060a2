package io.causalkv.protocol.model;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Stamp;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The clock epochs that a node has logged. It decides whether a {@link Stamp} may be from a period that an image has lost, in which
 * nodes can have restarted and opened other gaps.
 */
public final class ClockEpochs {
    private static final int MAX_EARLIER_ORIGIN_COUNT = 4096;
    private static final int MAX_FINAL_STATE_COUNT = 16;

    /** Nodes that restart together choose origins within this interval, and issue stamps with them until the highest has spread. */
    private static final long MAX_ORIGIN_SPREAD_MICROS = 3_000_000;

    /** The node's frontier and gap table when the next origin replaced an earlier one. */
    private record FinalState(Context frontier, GapTable gaps) {}

    private final TreeSet<Long> earlierOrigins = new TreeSet<>();

    /** A checkpoint does not keep these. */
    private final TreeMap<Long, FinalState> statesByEarlierOrigin = new TreeMap<>();

    private long currentMicros = Stamp.OLDEST.clockEpochMicros() + 1;

    /** Returns the logged clock epoch, or a position above that of {@link Stamp#OLDEST} if no release has logged one. */
    public long getCurrentMicros() {
        return currentMicros;
    }

    /** Applies a logged {@code originMicros}. {@code frontier} and {@code gaps} are those at that point of the log. */
    public void raiseOrigin(long originMicros, Context frontier, GapTable gaps) {
        if (originMicros > currentMicros) {
            statesByEarlierOrigin.put(currentMicros, new FinalState(frontier, gaps));
            earlierOrigins.add(currentMicros);
            currentMicros = originMicros;
            if (statesByEarlierOrigin.size() > MAX_FINAL_STATE_COUNT) {
                statesByEarlierOrigin.pollFirstEntry();
            }
            if (earlierOrigins.size() > MAX_EARLIER_ORIGIN_COUNT) {
                earlierOrigins.pollFirst();
            }
        }
    }

    /** Returns the earlier origins that a checkpoint must keep for the ranges of {@code gaps}, in ascending order. */
    public List<Long> listNeededOrigins(GapTable gaps) {
        long minStart = gaps.listOriginGaps().stream()
                .flatMap(originGaps ->
                        Stream.concat(originGaps.openRanges().stream(), originGaps.skippedRanges().stream()))
                .mapToLong(GapTable.Range::start)
                .reduce(Long.MAX_VALUE, Math::min);
        return List.copyOf(earlierOrigins.tailSet(minStart, false));
    }

    /** Returns whether {@code stamp} names a clock epoch other than the current one. */
    boolean isOtherOrigin(Stamp stamp) {
        return stamp.clockEpochMicros() != 0 && stamp.clockEpochMicros() != currentMicros;
    }

    /**
     * Returns whether {@code stamp} has another clock epoch, and may be from a node that did not know {@code range} of {@code origin}.
     *
     * @param maxOriginMicros a higher clock epoch counts as one that this node has yet to log
     * @param namesKnownGap whether a range of the table, with another clock epoch, ends at the stamp's {@code gapEnd}. Otherwise that can be a gap of the lost period
     */
    boolean mayBeIssuedWithoutGap(
            Stamp stamp, int origin, GapTable.Range range, long maxOriginMicros, boolean namesKnownGap) {
        if (!isOtherOrigin(stamp)) {
            return false;
        }
        long stampMicros = stamp.clockEpochMicros();
        // Only a gap inside which cluster time has restarted can end below lost writes.
        long restartMicros = findRestart(range);
        boolean hasRestart = restartMicros != Long.MAX_VALUE;
        if (stampMicros > currentMicros) {
            return hasRestart && stampMicros <= maxOriginMicros;
        }
        if (stamp.gapEnd() < range.end() || (range.start() < currentMicros && currentMicros < range.end())) {
            return true;
        }
        // The stamp's gap end is from the lost period if its origin precedes that restart or belongs to no later one.
        if (hasRestart
                && stampMicros != restartMicros
                && (stampMicros < restartMicros
                        || findNextOrigin(stampMicros) - stampMicros
                                > (namesKnownGap ? MAX_ORIGIN_SPREAD_MICROS : 0))) {
            return true;
        }
        // A node that ran in the lost period has passed the gap without knowing it.
        FinalState state = statesByEarlierOrigin.get(stampMicros);
        return state != null
                && state.frontier.getLimit(origin) >= range.end()
                && !state.gaps.knowsGap(origin, range.end());
    }

    /**
     * Returns whether {@code originMicros} belongs to the restart of cluster time at {@code restartMicros}, or to a later one that this
     * node has logged.
     */
    public boolean isLoggedSince(long originMicros, long restartMicros) {
        return findNextOrigin(Math.max(originMicros, restartMicros)) - originMicros <= MAX_ORIGIN_SPREAD_MICROS;
    }

    /**
     * Returns the origin of a restart of cluster time inside {@code range}, or {@link Long#MAX_VALUE} if there was none. This node may
     * have been down at that restart, so for a range without a clock epoch the next logged one stands for it.
     */
    private long findRestart(GapTable.Range range) {
        if (range.clockEpochMicros() > range.start()) {
            return range.clockEpochMicros();
        }
        long loggedMicros = findNextOrigin(range.start() + 1);
        return loggedMicros < range.end() || !range.hasClockEpoch() ? loggedMicros : Long.MAX_VALUE;
    }

    /** Returns the lowest known origin at or above {@code position}, or {@link Long#MAX_VALUE}. */
    private long findNextOrigin(long position) {
        Long earlierMicros = earlierOrigins.ceiling(position);
        if (earlierMicros != null) {
            return earlierMicros;
        }
        return position <= currentMicros ? currentMicros : Long.MAX_VALUE;
    }
}
