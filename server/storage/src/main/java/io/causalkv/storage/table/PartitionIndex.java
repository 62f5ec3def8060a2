package io.causalkv.storage.table;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The top level of a table's index or filter, and the cache addresses of the partitions to which it points. */
final class PartitionIndex {
    static final int NO_PARTITION = -1;

    private final Block topLevel;
    private final int keySuffixBytes;
    private final long[] cacheAddresses;

    PartitionIndex(Block topLevel, int keySuffixBytes) {
        this.topLevel = topLevel;
        this.keySuffixBytes = keySuffixBytes;
        this.cacheAddresses = new long[topLevel.getEntryCount()];
        Arrays.fill(cacheAddresses, PartitionCache.NO_ADDRESS);
    }

    /** Returns the only partition that may cover {@code key}, or {@link #NO_PARTITION} if the key follows the last. */
    int selectPartition(byte[] key) {
        int partition = topLevel.findIndexEntry(key, keySuffixBytes);
        return partition == cacheAddresses.length ? NO_PARTITION : partition;
    }

    BlockHandle getHandle(int partition) {
        return topLevel.readIndexEntry(partition);
    }

    @Nullable
    MemorySegment findCached(PartitionCache cache, int partition) {
        return cache.findPartition(
                cacheAddresses[partition], getHandle(partition).size());
    }

    void addToCache(PartitionCache cache, int partition, MemorySegment contents) {
        if (findCached(cache, partition) == null) {
            cacheAddresses[partition] = cache.addPartition(contents);
        }
    }
}
