package io.causalkv.protocol.model;

import io.causalkv.protocol.model.GapTable.OriginRange;
import java.util.BitSet;
import java.util.List;

/** Maps each origin to the union of its ranges in all shards, so that a lookup does not depend on their number. Immutable. */
final class RangeIndex {
    private final PositionIntervals[] intervalsByOrigin;
    private final BitSet restartOrigins = new BitSet();

    /** {@code ascending} must be in the order of the ends. */
    RangeIndex(List<OriginRange> ascending) {
        int maxOrigin = -1;
        for (OriginRange entry : ascending) {
            maxOrigin = Math.max(maxOrigin, entry.origin());
        }
        var builders = new PositionIntervals.Builder[maxOrigin + 1];
        for (OriginRange entry : ascending) {
            if (builders[entry.origin()] == null) {
                builders[entry.origin()] = new PositionIntervals.Builder();
            }
            builders[entry.origin()].addInterval(
                    entry.range().start(), entry.range().end());
            if (entry.range().hasTimeRestart()) {
                restartOrigins.set(entry.origin());
            }
        }
        intervalsByOrigin = new PositionIntervals[builders.length];
        for (int origin = 0; origin < builders.length; origin++) {
            intervalsByOrigin[origin] =
                    builders[origin] == null ? PositionIntervals.EMPTY : builders[origin].buildIntervals();
        }
    }

    /** Returns whether a range of {@code origin} {@link GapTable.Range#hasTimeRestart has a restart of time}. */
    boolean hasTimeRestart(int origin) {
        return restartOrigins.get(origin);
    }

    PositionIntervals getIntervals(int origin) {
        return origin < intervalsByOrigin.length ? intervalsByOrigin[origin] : PositionIntervals.EMPTY;
    }
}
