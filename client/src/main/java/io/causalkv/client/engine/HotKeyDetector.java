package io.causalkv.client.engine;

import io.causalkv.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that are read often and rarely change, in a direct-mapped table of fixed size. It counts a key's reads, and
 * the changes of its version between them, in windows. See journal/hot-keys.md for the thresholds.
 */
final class HotKeyDetector {
    private static final int SLOT_BITS = 11;
    /** A key keeps its slot against others until it has not been read for this long. */
    private static final long SLOT_RETENTION_MICROS = 600_000;
    /** The hash changes every 2^23 microseconds, so that no key occupies another's slot for good. */
    private static final int HASH_PERIOD_BITS = 23;

    /** From this rate, the replicas need protection however often the key changes. */
    static final long FLOOD_READS_PER_SECOND = 5_000;

    private static final int WINDOW_READ_COUNT = 256;
    private static final int MAX_WINDOW_CHANGE_COUNT = 4;

    /** The reads from which a rate is estimated. */
    private static final int MIN_READ_COUNT = 12;
    /** Before its window ends, a key is hot if its version has lasted for this many reads at that rate. */
    private static final int MIN_READS_PER_VERSION = 24;
    /** The age that a version can have when a distant client first sees it. */
    private static final long TRANSIT_MICROS = 500_000;

    enum Threshold {
        /** A hit saves a round trip to another site. One of 250 ms limits a synchronous caller to 4 reads a second. */
        LOW(3, 8),
        /** A hit saves only a node's work, so a whole window must show that the key is hot. */
        HIGH(500, 48);

        final int minReadsPerSecond;
        /** Below this, a cached key is evicted. */
        final long minReadsPerChange;

        Threshold(int minReadsPerSecond, long minReadsPerChange) {
            this.minReadsPerSecond = minReadsPerSecond;
            this.minReadsPerChange = minReadsPerChange;
        }
    }

    private static final class Slot {
        private long locator;
        private long versionId;
        private long firstReadMicros;
        private long lastReadMicros;
        private int readCount;
        private int changeCount;
    }

    private final @Nullable Slot[] slots = new Slot[1 << SLOT_BITS];

    /** Counts a read that returned {@code version}, and returns whether the key is hot. */
    boolean recordRead(
            long locator, @Nullable Version version, Threshold threshold, long nowMicros, long clusterTimeMicros) {
        Slot slot = getSlot(locator, nowMicros);
        boolean retained = slot.readCount > 0 && nowMicros - slot.lastReadMicros <= SLOT_RETENTION_MICROS;
        if (retained && slot.locator != locator) {
            return false;
        }
        long versionId = version == null ? 0 : version.id() + version.revision();
        if (!retained
                || !reachesRate(
                        slot.readCount + MIN_READ_COUNT,
                        nowMicros - slot.firstReadMicros,
                        threshold.minReadsPerSecond)) {
            slot.locator = locator;
            slot.firstReadMicros = nowMicros;
            slot.readCount = 0;
            slot.changeCount = 0;
        } else if (versionId != slot.versionId) {
            slot.changeCount++;
        }
        slot.versionId = versionId;
        slot.lastReadMicros = nowMicros;
        long elapsedMicros = nowMicros - slot.firstReadMicros;
        if (++slot.readCount < WINDOW_READ_COUNT) {
            long ageMicros = clusterTimeMicros - TRANSIT_MICROS - (version == null ? 0 : version.getWriteTime());
            return threshold == Threshold.LOW
                    && slot.readCount >= MIN_READ_COUNT
                    && reachesRate(slot.readCount, elapsedMicros, threshold.minReadsPerSecond)
                    && ageMicros >= MIN_READS_PER_VERSION * elapsedMicros / slot.readCount;
        }
        // A short window cannot show a flood, since replies arrive in batches.
        boolean flooded = reachesRate(slot.readCount, elapsedMicros, FLOOD_READS_PER_SECOND);
        boolean hot = slot.changeCount <= MAX_WINDOW_CHANGE_COUNT || slot.readCount >= FLOOD_READS_PER_SECOND;
        if (hot || !flooded) {
            slot.readCount = 0;
        }
        return hot;
    }

    static boolean reachesRate(long count, long elapsedMicros, long countPerSecond) {
        return count * 1_000_000 >= countPerSecond * elapsedMicros;
    }

    private Slot getSlot(long locator, long nowMicros) {
        long multiplier = 0x9E3779B97F4A7C15L * (2 * (nowMicros >> HASH_PERIOD_BITS) + 1);
        int index = (int) ((locator * multiplier) >>> (Long.SIZE - SLOT_BITS));
        Slot slot = slots[index];
        if (slot == null) {
            slot = new Slot();
            slots[index] = slot;
        }
        return slot;
    }
}
