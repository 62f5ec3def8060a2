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

    /** A key is hot if {@code readCount} consecutive reads at {@code minReadsPerSecond} see at most {@code maxChangeCount} changes. */
    enum Threshold {
        /** A hit saves a round trip to another site. One of 250 ms limits a synchronous caller to 4 reads a second. */
        LOW(12, 3, 1),
        /** A hit saves only a node's work. */
        HIGH(256, 500, 4);

        private final int readCount;
        final int minReadsPerSecond;
        private final int maxChangeCount;

        Threshold(int readCount, int minReadsPerSecond, int maxChangeCount) {
            this.readCount = readCount;
            this.minReadsPerSecond = minReadsPerSecond;
            this.maxChangeCount = maxChangeCount;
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

    /** Counts a read that returned {@code version}, and returns whether it completes a window in which the key was hot. */
    boolean recordRead(long locator, @Nullable Version version, Threshold threshold, long nowMicros) {
        Slot slot = getSlot(locator, nowMicros);
        boolean retained = slot.readCount > 0 && nowMicros - slot.lastReadMicros <= SLOT_RETENTION_MICROS;
        if (retained && slot.locator != locator) {
            return false;
        }
        long versionId = version == null ? 0 : version.id();
        if (!retained
                || !reachesRate(threshold.readCount, nowMicros - slot.firstReadMicros, threshold.minReadsPerSecond)) {
            slot.locator = locator;
            slot.firstReadMicros = nowMicros;
            slot.readCount = 0;
            slot.changeCount = 0;
        } else if (versionId != slot.versionId) {
            slot.changeCount++;
        }
        slot.versionId = versionId;
        slot.lastReadMicros = nowMicros;
        if (++slot.readCount < threshold.readCount) {
            return false;
        }
        // A short window cannot show a flood, since replies arrive in batches.
        boolean flooded = reachesRate(slot.readCount, nowMicros - slot.firstReadMicros, FLOOD_READS_PER_SECOND);
        boolean hot = slot.changeCount <= threshold.maxChangeCount || slot.readCount >= FLOOD_READS_PER_SECOND;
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
        int index = (int) (locator * multiplier >>> (Long.SIZE - SLOT_BITS));
        Slot slot = slots[index];
        if (slot == null) {
            slot = new Slot();
            slots[index] = slot;
        }
        return slot;
    }
}
