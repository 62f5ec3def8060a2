package io.causalkv.protocol.state;

import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.message.ResidualLimits;

/**
 * Bounds the time for which a write whose dependencies exceed a cap waits for that cap to rise. After it, the write is
 * shown and settled with its {@link ResidualLimits}, and its readers inherit them.
 */
public final class HiddenWriteRelease {
    /** A node of a lower level would take a limit dot for a shard dot, and skip the dependency. */
    private static final int FEATURE_LEVEL = 3;

    /** A stall of the frontier takes up to two timeouts. In the third, the nodes request a higher cap. */
    private static final int SETTLE_DELAY_TIMEOUTS = 3;

    private HiddenWriteRelease() {}

    public static boolean isEnabled(ClusterMap map) {
        return map.getProperties().featureLevel() >= FEATURE_LEVEL;
    }

    /** Returns the position up to which writes are shown although they exceed a cap of {@code frontier}. */
    public static long computeVisiblePosition(ClusterMap map, Context frontier, long timeoutMicros) {
        return isEnabled(map) ? frontier.getTimestamp() - timeoutMicros : 0;
    }

    /** Returns the position up to which writes settle although they exceed a cap of {@code frontier}. */
    static long computeSettlePosition(ClusterMap map, Context frontier, long timeoutMicros) {
        return computeVisiblePosition(map, frontier, SETTLE_DELAY_TIMEOUTS * timeoutMicros);
    }
}
