package io.causalkv.client.engine;

import io.causalkv.core.Expiration;

/**
 * How much later than expected a write may reach its node before its time to live would have begun. The node refuses a later one,
 * so the margin doubles after each such refusal, and halves again with time.
 */
final class ArrivalMargin {
    private static final long HALF_LIFE_MICROS = 2_000_000;

    private final long maxMicros;
    private long raisedMicros;
    private long raisedAtMicros;

    ArrivalMargin(long maxMicros) {
        this.maxMicros = maxMicros;
    }

    long getMarginMicros(long nowMicros) {
        long halvingCount = Math.min(Long.SIZE - 1, Math.max(0, nowMicros - raisedAtMicros) / HALF_LIFE_MICROS);
        return Math.max(Expiration.MIN_ARRIVAL_MARGIN_MICROS, raisedMicros >> halvingCount);
    }

    /** Records the refusal of an attempt whose margin, or whose measured delay if that is more, was {@code usedMicros}. */
    void recordRefusal(long usedMicros, long nowMicros) {
        raisedMicros = Math.max(getMarginMicros(nowMicros), Math.min(2 * usedMicros, maxMicros));
        raisedAtMicros = nowMicros;
    }
}
