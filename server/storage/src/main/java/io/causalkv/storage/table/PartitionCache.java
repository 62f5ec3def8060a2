package io.causalkv.storage.table;

import io.causalkv.storage.io.NativeMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A circular buffer of the blocks of indexes and filters. It has no index: the owner of an entry remembers its address,
 * which grows without wrapping and so shows whether the entry has been overwritten. Memory is committed on first use.
 */
final class PartitionCache implements AutoCloseable {
    /** An address that is never cached. */
    static final long NO_ADDRESS = 0;

    private final Arena arena = Arena.ofShared();
    private final MemorySegment memory;
    private final long capacity;
    private long tail;

    PartitionCache(long capacity) {
        this.memory = NativeMemory.allocateSegment(arena, capacity);
        this.capacity = capacity;
        this.tail = 2 * capacity;
    }

    /** Copies {@code entry}, which may be in the cache, and returns its address, or {@link #NO_ADDRESS} if it is too large. */
    long addEntry(MemorySegment entry) {
        if (entry.byteSize() > capacity) {
            return NO_ADDRESS;
        }
        long remainingBytes = capacity - tail % capacity;
        long address = entry.byteSize() <= remainingBytes ? tail : tail + remainingBytes;
        MemorySegment.copy(entry, 0, memory, address % capacity, entry.byteSize());
        tail = address + entry.byteSize();
        return address;
    }

    /** The result is valid until the next {@link #addEntry}. */
    @Nullable
    MemorySegment findEntry(long address, long size) {
        return address < tail - capacity ? null : memory.asSlice(address % capacity, size);
    }

    /** Returns whether {@code address} is in the quarter of the buffer that is overwritten next. */
    boolean isNearEviction(long address) {
        return address < tail - capacity / 4 * 3;
    }

    @Override
    public void close() {
        arena.close();
    }
}
