package io.causalkv.protocol.message;

import io.causalkv.core.context.Stamp;
import java.util.TreeMap;

/**
 * The time origins that a node has logged. It decides whether a {@link Stamp} may be from a period that an image has lost, in which
 * nodes can have restarted and opened other gaps. A checkpoint keeps only the current origin.
 */
public final class TimeOrigins {
    private static final int MAX_EARLIER_ORIGIN_COUNT = 16;

    /** The gap table as it was when the next origin replaced each earlier one. */
    private final TreeMap<Long, GapTable> gapsByEarlierOrigin = new TreeMap<>();

    private long currentMicros = Stamp.OLDEST.timeOriginMicros() + 1;

    /** Returns the logged time origin, or a position above that of {@link Stamp#OLDEST} if no release has logged one. */
    public long getCurrentMicros() {
        return currentMicros;
    }

    /** Applies a logged {@code originMicros}. {@code gaps} is the table at that point of the log. */
    public void raiseOrigin(long originMicros, GapTable gaps) {
        if (originMicros > currentMicros) {
            gapsByEarlierOrigin.put(currentMicros, gaps);
            currentMicros = originMicros;
            if (gapsByEarlierOrigin.size() > MAX_EARLIER_ORIGIN_COUNT) {
                gapsByEarlierOrigin.pollFirstEntry();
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
        if (!stamp.precedesTimeOrigin(currentMicros)) {
            return currentMicros < stampMicros
                    && stampMicros <= maxOriginMicros
                    && range.mayEndBelowLostWrites(currentMicros);
        }
        if (stamp.gapEnd() < range.end() || (range.start() < currentMicros && currentMicros < range.end())) {
            return true;
        }
        // A higher gap end may be that of a gap of the lost period.
        GapTable gaps = gapsByEarlierOrigin.get(stampMicros);
        return gaps == null ? stampMicros > range.end() : !gaps.knowsGap(origin, range.end());
    }
}
