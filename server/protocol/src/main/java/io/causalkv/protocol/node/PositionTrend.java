package io.causalkv.protocol.node;

/**
 * Tells, at a node without a cluster time, whether its highest position comes from nodes that have one. Theirs keeps rising, while
 * each log of a starting node raises it once.
 */
final class PositionTrend {
    private static final int MIN_LIVE_RISE_COUNT = 8;

    private final LocalNode node;
    private long lastPosition = Long.MAX_VALUE;
    private long lastRiseMicros;
    private int riseCount;

    PositionTrend(LocalNode node) {
        this.node = node;
    }

    void recordPosition(long position) {
        long nowMicros = node.getMonotonicMicros();
        if (position > lastPosition) {
            riseCount++;
            lastRiseMicros = nowMicros;
        } else if (nowMicros - lastRiseMicros > node.getTimeoutMicros()) {
            riseCount = 0;
        }
        lastPosition = position;
    }

    boolean isLive() {
        return riseCount >= MIN_LIVE_RISE_COUNT;
    }

    /** Returns whether the position has just risen, but not often enough for {@link #isLive}. */
    boolean isUndecided() {
        return riseCount > 0 && !isLive();
    }
}
