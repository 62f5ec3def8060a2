package io.causalkv.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * Detects that a universal compaction, which may write a second copy of the whole store, no longer fits on the volume.
 * RocksDB would repeat it without end. Not thread-safe.
 */
final class CompactionSpace {
    /** A shorter shortage may be another program that is filling the volume, and a restart would then fail. */
    static final int CONFIRMATION_COUNT = 3;

    private final Path storeDirectory;
    private final long minFreeBytes;
    private final LongSupplier freeBytes;
    private int shortageCount;

    CompactionSpace(Path storeDirectory, long minFreeBytes, LongSupplier freeBytes) {
        this.storeDirectory = storeDirectory;
        this.minFreeBytes = minFreeBytes;
        this.freeBytes = freeBytes;
    }

    /** Returns whether a second copy of the closed store would leave {@code minFreeBytes}. */
    boolean canCopyStore() {
        return measureTableBytes() <= Math.max(0, freeBytes.getAsLong() - minFreeBytes);
    }

    /**
     * Returns whether {@link #CONFIRMATION_COUNT} consecutive calls have found space for a restart, but not for a copy
     * of {@code liveTableBytes}. Other tables, such as the output of a running compaction, count as free space.
     */
    boolean confirmShortage(long liveTableBytes) {
        long spareBytes = freeBytes.getAsLong() + Math.max(0, measureTableBytes() - liveTableBytes) - minFreeBytes;
        shortageCount = spareBytes > 0 && spareBytes < liveTableBytes ? shortageCount + 1 : 0;
        return shortageCount >= CONFIRMATION_COUNT;
    }

    private long measureTableBytes() {
        // Unlike Files.size, File.length accepts a table that a compaction has just deleted.
        File[] tables = storeDirectory.toFile().listFiles((_, name) -> name.endsWith(".sst"));
        long byteCount = 0;
        for (File table : tables == null ? new File[0] : tables) {
            byteCount += table.length();
        }
        return byteCount;
    }
}
