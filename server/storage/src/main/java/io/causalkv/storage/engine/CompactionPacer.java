package io.causalkv.storage.engine;

import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Spreads the reads and writes of compaction over time. At full speed they fill the disk's queue, and the log batches
 * of client writes wait behind them. See journal/node-speed.md.
 */
final class CompactionPacer implements AutoCloseable {
    private static final long MIN_BYTES_PER_SECOND = 16L << 20;

    /** The time in which the rate reads and writes the backlog, which is then about this much of the node's writes. */
    private static final int BACKLOG_SECONDS = 60;

    private static final int MAX_DOUBLING_COUNT = 10;

    /** RocksDB cuts each read and write to the bytes of one period. */
    private static final long REFILL_PERIOD_MICROS = 10_000;

    private final RateLimiter limiter = new RateLimiter(
            MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS, RateLimiter.DEFAULT_FAIRNESS, RateLimiterMode.ALL_IO);

    /** Each excess file in level 0 doubles the rate, so that the limit is gone before flushes wait for compaction. */
    static long computeBytesPerSecond(long backlogBytes, long levelZeroFileCount, long freeBytes) {
        long doublingCount = freeBytes < backlogBytes
                ? MAX_DOUBLING_COUNT
                : levelZeroFileCount - DatabaseOptions.LEVEL_ZERO_FILE_COUNT;
        return Math.max(MIN_BYTES_PER_SECOND, 2 * backlogBytes / BACKLOG_SECONDS)
                << Math.clamp(doublingCount, 0, MAX_DOUBLING_COUNT);
    }

    /** Returns the rate during a {@link CompactionDeferral}: the lowest, until level 0 is near {@code stallFileCount} or the disk could fill. */
    static long computeDeferredBytesPerSecond(
            long backlogBytes, long levelZeroFileCount, long freeBytes, long stallFileCount) {
        return freeBytes < 2 * backlogBytes
                        || levelZeroFileCount >= stallFileCount - DatabaseOptions.LEVEL_ZERO_FILE_COUNT
                ? computeBytesPerSecond(backlogBytes, levelZeroFileCount, freeBytes)
                : MIN_BYTES_PER_SECOND;
    }

    RateLimiter getLimiter() {
        return limiter;
    }

    void setRate(long bytesPerSecond) {
        limiter.setBytesPerSecond(bytesPerSecond);
    }

    @Override
    public void close() {
        limiter.close();
    }
}
