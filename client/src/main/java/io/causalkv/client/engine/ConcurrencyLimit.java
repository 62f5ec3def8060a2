package io.causalkv.client.engine;

/**
 * The number of requests that may be in flight to one node, adjusted once in each window of time.
 *
 * <p>It shrinks by half the share of requests that the node shed, so that an overloaded node stays busy and spends
 * little time on refusals. It also shrinks while the <em>standing delay</em>, the least by which any reply of a window
 * was late, is high. That threshold is generous, because a node can be late for reasons that fewer requests do not
 * cure, such as a cold JVM or a shared CPU, and a small limit would then cap its throughput. See
 * journal/client-overload.md.
 */
final class ConcurrencyLimit {
    private static final int MIN_LIMIT = 64;
    private static final int INITIAL_LIMIT = 2048;
    private static final int MAX_LIMIT = 16_384;
    private static final long MAX_STANDING_DELAY_MICROS = 500_000;
    private static final long MIN_WINDOW_MICROS = 100_000;
    private static final int MIN_SAMPLE_COUNT = 4;

    /** A reply with less delay has met no queue that the node would shed, so the limit grows at once even after congestion. */
    private static final long UNQUEUED_DELAY_MICROS = 25_000;

    /** After this many windows without congestion, the limit doubles in each round trip instead of growing slowly. */
    private static final int RECOVERY_WINDOW_COUNT = 10;

    private int limit = INITIAL_LIMIT;
    private int uncongestedWindowCount = RECOVERY_WINDOW_COUNT;
    private long standingDelayMicros;
    private long repliesPerSecond;

    private long windowMicros;
    private long minDelayMicros = Long.MAX_VALUE;
    private int replyCount;
    private int shedCount;
    private int peakInFlightCount;

    int getLimit() {
        return limit;
    }

    /** Returns whether the limit has shrunk recently, or will at the end of this window. */
    boolean isCongested() {
        return shedCount > 0 || uncongestedWindowCount < RECOVERY_WINDOW_COUNT;
    }

    long getStandingDelayMicros() {
        return standingDelayMicros;
    }

    /** Returns the node's throughput for this client, averaged over a few windows. */
    long getRepliesPerSecond() {
        return repliesPerSecond;
    }

    /** Records a reply that was {@code delayMicros} later than expected, while {@code inFlightCount} others remain. */
    void recordReply(long delayMicros, int inFlightCount) {
        long delay = Math.max(0, delayMicros);
        replyCount++;
        peakInFlightCount = Math.max(peakInFlightCount, inFlightCount + 1);
        minDelayMicros = Math.min(minDelayMicros, delay);
        standingDelayMicros = Math.min(standingDelayMicros, delay);
        if (inFlightCount + 1 >= limit
                && limit < MAX_LIMIT
                && shedCount == 0
                && delay < (isCongested() ? UNQUEUED_DELAY_MICROS : MAX_STANDING_DELAY_MICROS / 4)) {
            limit++;
        }
    }

    /** Starts again from the minimum, because the node has restarted and its capacity is unknown. */
    void resetToMinimum() {
        limit = MIN_LIMIT;
    }

    void recordShedRequest(int inFlightCount) {
        shedCount++;
        peakInFlightCount = Math.max(peakInFlightCount, inFlightCount + 1);
    }

    void handleTick(long elapsedMicros, long roundTripMicros) {
        windowMicros += elapsedMicros;
        if (windowMicros < Math.max(MIN_WINDOW_MICROS, roundTripMicros)) {
            return;
        }
        repliesPerSecond = (3 * repliesPerSecond + replyCount * 1_000_000L / windowMicros) / 4;
        boolean measured = replyCount >= MIN_SAMPLE_COUNT;
        standingDelayMicros = measured ? minDelayMicros : standingDelayMicros * 7 / 8;
        adjustLimit(measured && standingDelayMicros > MAX_STANDING_DELAY_MICROS);
        windowMicros = 0;
        minDelayMicros = Long.MAX_VALUE;
        replyCount = 0;
        shedCount = 0;
        peakInFlightCount = 0;
    }

    private void adjustLimit(boolean delayed) {
        if (shedCount > 0 || delayed) {
            double decrease = Math.max(delayed ? 0.125 : 0, 0.5 * shedCount / (shedCount + replyCount));
            limit = Math.max(MIN_LIMIT, (int) (Math.min(limit, peakInFlightCount) * (1 - decrease)));
            uncongestedWindowCount = 0;
        } else {
            uncongestedWindowCount = Math.min(uncongestedWindowCount + 1, RECOVERY_WINDOW_COUNT);
            if (peakInFlightCount >= limit) {
                limit = Math.min(MAX_LIMIT, limit + limit / 16);
            }
        }
    }
}
