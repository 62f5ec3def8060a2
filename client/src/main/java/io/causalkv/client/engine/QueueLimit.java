package io.causalkv.client.engine;

/**
 * How much work may wait in the client for one node, as the time that the node needs for it.
 *
 * <p>A long queue absorbs a burst without a refusal. While it keeps overflowing by much, the excess is refused whatever its
 * length, and it only adds latency, so the limit shrinks. See journal/client-overload.md.
 */
final class QueueLimit {
    private static final long MAX_LIMIT_MICROS = 1_000_000;
    private static final long MIN_LIMIT_MICROS = 100_000;
    private static final long WINDOW_MICROS = 100_000;

    private long limitMicros = MAX_LIMIT_MICROS;
    private long windowMicros;
    private long reducedMicros;
    private int overflowCount;

    long getLimitMicros() {
        return limitMicros;
    }

    /** Returns whether the queue has recently refused over a quarter as many operations as the node served. */
    boolean isReduced() {
        return limitMicros < MAX_LIMIT_MICROS;
    }

    /** Returns for how long {@link #isReduced} has been true. */
    long getReducedMicros() {
        return reducedMicros;
    }

    /** Returns {@code maxWaitMicros}, reduced in proportion to the limit. */
    long scaleWait(long maxWaitMicros) {
        return (long) ((double) maxWaitMicros * limitMicros / MAX_LIMIT_MICROS);
    }

    void recordOverflow() {
        overflowCount++;
    }

    void handleTick(long elapsedMicros, long repliesPerSecond) {
        windowMicros += elapsedMicros;
        if (windowMicros >= WINDOW_MICROS) {
            long replyCount = repliesPerSecond * windowMicros / 1_000_000;
            limitMicros = overflowCount > replyCount / 4
                    ? Math.max(MIN_LIMIT_MICROS, limitMicros - limitMicros / 8)
                    : Math.min(MAX_LIMIT_MICROS, limitMicros + limitMicros / 8);
            reducedMicros = isReduced() ? reducedMicros + windowMicros : 0;
            windowMicros = 0;
            overflowCount = 0;
        }
    }
}
