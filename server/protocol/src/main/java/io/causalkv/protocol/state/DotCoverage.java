package io.causalkv.protocol.state;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;

/** Tells how the frontier covers a dot, directly or through a handoff. */
public interface DotCoverage {
    /** The dot is not covered yet. */
    long PENDING = -1;
    /** No reachable replica holds the dot, so it stays explicit. */
    long UNREACHABLE = -2;

    /**
     * Returns the coverage that counts each dot as unreachable that needs a handoff. If such a dot were pending, a replay
     * would keep every write that depends on it in memory.
     */
    static DotCoverage createWithoutHandoffs(DurableState state) {
        return (dot, frontier) -> {
            if (state.coversDot(frontier, dot)) {
                return dot.position();
            }
            return dot.position() > frontier.getTimestamp() ? PENDING : UNREACHABLE;
        };
    }

    /**
     * Returns a position at which the truncated {@code frontier} covers the committed {@code dot}, or a negative
     * constant. Starts a handoff if the dot needs one.
     */
    long findCoveringPosition(Dot dot, Context frontier);
}
