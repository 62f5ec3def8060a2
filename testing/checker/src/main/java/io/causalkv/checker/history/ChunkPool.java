package io.causalkv.checker.history;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The native memory of a history, in chunks that can be allocated before a recorder needs them. Thread-safe. */
final class ChunkPool implements AutoCloseable {
    private final Arena arena = Arena.ofShared();
    private final Queue<MemorySegment> spareChunks = new ConcurrentLinkedQueue<>();

    MemorySegment takeChunk() {
        MemorySegment spare = spareChunks.poll();
        return spare != null ? spare : allocateChunk();
    }

    void ensureSpareChunks(long chunkCount) {
        for (long missing = chunkCount - spareChunks.size(); missing > 0; missing--) {
            spareChunks.add(allocateChunk());
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    /** The arena zeroes the chunk, which touches each of its pages. */
    private MemorySegment allocateChunk() {
        return arena.allocate(RowLayout.CHUNK_ROWS * RowLayout.ROW_BYTES, Long.BYTES);
    }
}
