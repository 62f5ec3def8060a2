package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Reads, verifies and decompresses the blocks of one batch. Not thread-safe. */
final class BlockFetcher implements AutoCloseable {
    private static final int NO_READ = -1;

    private final AsyncReader reader;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment zstdContext = ZstdBlocks.createContext(arena);
    private final MemorySegment contentBuffer = arena.allocate(AsyncReader.MAX_READ_BYTES);
    private int lastAddedIndex = NO_READ;
    private int lastDescriptor;
    private long lastPosition;
    private int decodedIndex = NO_READ;
    private @Nullable MemorySegment decodedBlock;

    private BlockFetcher(AsyncReader reader) {
        this.reader = reader;
    }

    /** Returns null if the platform has no asynchronous reads. */
    static @Nullable BlockFetcher tryCreateFetcher() {
        AsyncReader reader = AsyncReader.tryCreateReader();
        return reader == null ? null : new BlockFetcher(reader);
    }

    /** Returns the reader, for use before the first {@link #addRead} of a round and after its last {@link #decodeBlock}. */
    AsyncReader getReader() {
        return reader;
    }

    long getReadCount() {
        return reader.getExecutedCount();
    }

    /** Adds a block to the next {@link #executeReads}, unless it is the one added last, and returns the index of its read. */
    int addRead(TableFile table, BlockHandle handle) {
        if (lastAddedIndex == NO_READ || table.getDescriptor() != lastDescriptor || handle.position() != lastPosition) {
            lastDescriptor = table.getDescriptor();
            lastPosition = handle.position();
            lastAddedIndex = reader.addRead(
                    lastDescriptor, lastPosition, (int) handle.size() + Block.TRAILER_BYTES, table.getAlignment());
        }
        return lastAddedIndex;
    }

    void executeReads() {
        reader.executeReads();
        lastAddedIndex = NO_READ;
        decodedIndex = NO_READ;
    }

    /** Returns the contents, which are valid until the next call, or null if the block is damaged or too large. */
    @Nullable
    MemorySegment decodeBlock(int readIndex, TableFile table, BlockHandle handle) {
        if (readIndex != decodedIndex) {
            decodedIndex = readIndex;
            MemorySegment result = reader.getResult(readIndex);
            decodedBlock = result == null
                    ? null
                    : Block.verifyBlock(
                            result,
                            table.getContext(),
                            handle.position(),
                            block -> ZstdBlocks.decompressBlock(
                                    block, table.getDictionary(), zstdContext, contentBuffer));
        }
        return decodedBlock;
    }

    @Override
    public void close() {
        reader.close();
        arena.close();
    }
}
