package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.causalkv.storage.io.AsyncReader;
import io.causalkv.storage.table.MetadataReader.UnsupportedTableException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A table's index or filter. Its top level is an entry of the {@link PartitionCache}: the block, followed by the cache
 * address of each partition to which it points. So the heap that a table takes does not depend on its size.
 */
final class PartitionIndex {
    /** {@code contents} is null unless the partition is cached, and is valid until the next change of the cache. */
    record Partition(
            int index, BlockHandle handle, @Nullable MemorySegment contents) {}

    private final int descriptor;
    private final ChecksumContext context;
    private final BlockHandle topLevelHandle;
    private final int keySuffixBytes;
    private final int restartInterval;
    private long entryAddress = PartitionCache.NO_ADDRESS;
    private long entryBytes;

    PartitionIndex(
            int descriptor,
            ChecksumContext context,
            BlockHandle topLevelHandle,
            int keySuffixBytes,
            int restartInterval) {
        this.restartInterval = restartInterval;
        this.descriptor = descriptor;
        this.context = context;
        this.topLevelHandle = topLevelHandle;
        this.keySuffixBytes = keySuffixBytes;
    }

    /** Returns the only partition that may cover {@code key}, or null if the key follows the last. It may read the top level. */
    @Nullable
    Partition findPartition(byte[] key, PartitionCache cache, AsyncReader reader) throws UnsupportedTableException {
        MemorySegment entry = cache.findEntry(entryAddress, entryBytes);
        if (entry == null) {
            entry = cacheEntry(cache, readEntry(reader));
        } else if (cache.isNearEviction(entryAddress)) {
            // Its eviction would make all its partitions unreachable.
            entry = cacheEntry(cache, entry);
        }
        var topLevel = new IndexBlock(entry.asSlice(0, topLevelHandle.size()));
        if (!topLevel.seekToCeiling(key, keySuffixBytes)) {
            return null;
        }
        int index = topLevel.getEntryIndex(restartInterval);
        BlockHandle handle = topLevel.getHandle();
        return new Partition(
                index, handle, cache.findEntry(entry.get(JAVA_LONG_UNALIGNED, getAddressOffset(index)), handle.size()));
    }

    void addToCache(PartitionCache cache, int partitionIndex, MemorySegment contents) {
        long offset = getAddressOffset(partitionIndex);
        MemorySegment entry = cache.findEntry(entryAddress, entryBytes);
        if (entry != null && cache.findEntry(entry.get(JAVA_LONG_UNALIGNED, offset), contents.byteSize()) == null) {
            long address = cache.addEntry(contents);
            // The partition may have overwritten the top level.
            if (cache.findEntry(entryAddress, entryBytes) != null) {
                entry.set(JAVA_LONG_UNALIGNED, offset, address);
            }
        }
    }

    private MemorySegment readEntry(AsyncReader reader) throws UnsupportedTableException {
        MemorySegment block = new MetadataReader(reader, descriptor).readBlock(topLevelHandle, context);
        MetadataReader.checkSupported(block.byteSize() == topLevelHandle.size());
        entryBytes = getAddressOffset(new Block(block).getEntryCount() * restartInterval);
        return MemorySegment.ofArray(new byte[Math.toIntExact(entryBytes)]).copyFrom(block);
    }

    /** Returns the cached copy of {@code entry}, or {@code entry} if the cache is too small for it. */
    private MemorySegment cacheEntry(PartitionCache cache, MemorySegment entry) {
        entryAddress = cache.addEntry(entry);
        MemorySegment copy = cache.findEntry(entryAddress, entryBytes);
        return copy == null ? entry : copy;
    }

    private long getAddressOffset(int partitionIndex) {
        return topLevelHandle.size() + (long) partitionIndex * Long.BYTES;
    }
}
