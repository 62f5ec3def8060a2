package io.causalkv.storage.table;

import io.causalkv.storage.io.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A circular buffer of the blocks of indexes and filters. It has no index: the owner of an entry remembers its address,
 * which grows without wrapping and so shows whether the entry has been overwritten. It can grow, and commits
 * memory on first use.
 */
final class PartitionCache implements AutoCloseable {
    /** An address that is never cached. */
    static final long NO_ADDRESS = 0;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment memory;
    private long capacity;
    /** The addresses of offset 0 in the previous and the current pass through the buffer. */
    private long previousLapAddress = NO_ADDRESS + 1;

    private long lapAddress = previousLapAddress;
    private long tailOffset;

    PartitionCache(long capacity, long maxCapacity) {
        this.memory = NativeMemory.allocateSegment(arena, maxCapacity);
        this.capacity = capacity;
    }

    /** Raises the capacity to {@code byteCount}, within the maximum. It keeps all entries. */
    void growTo(long byteCount) {
        capacity = Math.clamp(byteCount, capacity, memory.byteSize());
    }

    /** Copies {@code entry}, which may be in the cache, and returns its address, or {@link #NO_ADDRESS} if it is too large. */
    long addEntry(MemorySegment entry) {
        if (entry.byteSize() > capacity) {
            return NO_ADDRESS;
        }
        if (tailOffset + entry.byteSize() > capacity) {
            previousLapAddress = lapAddress;
            lapAddress += tailOffset;
            tailOffset = 0;
        }
        long address = lapAddress + tailOffset;
        MemorySegment.copy(entry, 0, memory, tailOffset, entry.byteSize());
        tailOffset += entry.byteSize();
        return address;
    }

    /** The result is valid until the next {@link #addEntry}. */
    @Nullable
    MemorySegment findEntry(long address, long size) {
        if (address >= lapAddress) {
            return memory.asSlice(address - lapAddress, size);
        }
        return address - previousLapAddress >= tailOffset ? memory.asSlice(address - previousLapAddress, size) : null;
    }

    /** Returns whether a quarter of the capacity in further entries would overwrite {@code address}. */
    boolean isNearEviction(long address) {
        long offset = address >= lapAddress ? address - lapAddress + capacity : address - previousLapAddress;
        return offset - tailOffset < capacity / 4;
    }

    @Override
    public void close() {
        arena.close();
    }
}
