package io.causalkv.storage.engine;

import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/**
 * Spreads the reads and writes of compaction over time. At full speed they fill the disk's queue, and the log batches
 * of client writes wait behind them. See journal/node-speed.md.
 */
final class CompactionPacer implements AutoCloseable {
    private static final long MIN_BYTES_PER_SECOND = 16L << 20;

    /** The rate follows the size of the store, so the data that awaits compaction is about this much of the writes. */
    private static final int SECONDS_PER_STORE = 60;

    /** Each further file in level 0 doubles the rate, so that the limit is gone before flushes wait for compaction. */
    private static final int MAX_PACED_FILE_COUNT = DatabaseOptions.LEVEL_ZERO_FILE_COUNT + 2;

    private static final int MAX_DOUBLING_COUNT = 10;

    /** RocksDB cuts each read and write to the bytes of one period. */
    private static final long REFILL_PERIOD_MICROS = 10_000;

    private final RateLimiter limiter = new RateLimiter(
            MIN_BYTES_PER_SECOND, REFILL_PERIOD_MICROS, RateLimiter.DEFAULT_FAIRNESS, RateLimiterMode.ALL_IO);

    static long computeBytesPerSecond(long storeBytes, long levelZeroFileCount) {
        return Math.max(MIN_BYTES_PER_SECOND, storeBytes / SECONDS_PER_STORE)
                << Math.clamp(levelZeroFileCount - MAX_PACED_FILE_COUNT, 0, MAX_DOUBLING_COUNT);
    }

    RateLimiter getLimiter() {
        return limiter;
    }

    void updateRate(long storeBytes, long levelZeroFileCount) {
        limiter.setBytesPerSecond(computeBytesPerSecond(storeBytes, levelZeroFileCount));
    }

    @Override
    public void close() {
        limiter.close();
    }
}
