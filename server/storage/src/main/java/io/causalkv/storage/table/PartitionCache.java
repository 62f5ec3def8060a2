package io.causalkv.storage.table;

import io.causalkv.storage.io.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A circular buffer of index and filter partitions. It has no index: a table remembers the address of each partition,
 * which grows without wrapping and so shows whether the partition has been overwritten.
 */
final class PartitionCache {
    /** An address that is never cached. */
    static final long NO_ADDRESS = 0;

    private final MemorySegment memory;
    private final long capacity;
    private long tail;

    PartitionCache(Arena arena, long capacity) {
        this.memory = NativeMemory.allocateSegment(arena, capacity);
        this.capacity = capacity;
        this.tail = 2 * capacity;
    }

    /** Copies {@code partition}, which must not exceed the capacity, and returns its address. */
    long addPartition(MemorySegment partition) {
        long remainingBytes = capacity - tail % capacity;
        long address = partition.byteSize() <= remainingBytes ? tail : tail + remainingBytes;
        MemorySegment.copy(partition, 0, memory, address % capacity, partition.byteSize());
        tail = address + partition.byteSize();
        return address;
    }

    /** The result is valid until the next {@link #addPartition}. */
    @Nullable
    MemorySegment findPartition(long address, long size) {
        return address < tail - capacity ? null : memory.asSlice(address % capacity, size);
    }
}
