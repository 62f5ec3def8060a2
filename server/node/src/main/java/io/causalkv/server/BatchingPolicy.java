package io.causalkv.server;

import io.causalkv.server.config.ServerLimits;
import java.util.concurrent.TimeUnit;

/**
 * Spaces log batches and loop iterations according to the load; see journal/event-loop.md.
 *
 * <p>An fsync, a wake-up or a socket write costs more than dozens of requests, so a busy node lets work accumulate.
 * The load is the rate of log entries rather than of requests: a single client that waits for each reply reaches a high
 * rate of reads, and any delay would slow it down.
 */
final class BatchingPolicy {
    /** About what one client that waits for each write can reach. Up to here, nothing is delayed. */
    private static final double LIGHT_ENTRIES_PER_SECOND = 1000;

    private static final double HEAVY_ENTRIES_PER_SECOND = 3000;

    private final ServerLimits limits;
    private long commitIntervalNanos;
    private long pollIntervalNanos;
    private long lastBatchNanos;
    private long windowStartNanos;
    private long entryCount;

    BatchingPolicy(ServerLimits limits) {
        this.limits = limits;
    }

    void countEntries(int count) {
        entryCount += count;
    }

    /** Sets the intervals from the entries that were counted since the last call. */
    void updateIntervals(long nowNanos) {
        double entriesPerSecond = entryCount * 1e9 / Math.max(1, nowNanos - windowStartNanos);
        double load = Math.clamp(
                (entriesPerSecond - LIGHT_ENTRIES_PER_SECOND) / (HEAVY_ENTRIES_PER_SECOND - LIGHT_ENTRIES_PER_SECOND),
                0,
                1);
        commitIntervalNanos = (long) (load * TimeUnit.MICROSECONDS.toNanos(limits.groupCommitMicros()));
        pollIntervalNanos = (long) (load * TimeUnit.MICROSECONDS.toNanos(limits.pollIntervalMicros()));
        windowStartNanos = nowNanos;
        entryCount = 0;
    }

    long getPollIntervalNanos() {
        return pollIntervalNanos;
    }

    long getNextBatchNanos() {
        return lastBatchNanos + commitIntervalNanos;
    }

    void recordBatch(long nowNanos) {
        lastBatchNanos = nowNanos;
    }
}
