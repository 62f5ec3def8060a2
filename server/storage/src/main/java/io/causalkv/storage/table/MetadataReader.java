package io.causalkv.storage.table;

import io.causalkv.storage.io.AsyncReader;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Reads metadata of any size from one table file, and waits for each read. {@code reader} must have no read in progress. */
record MetadataReader(AsyncReader reader, int descriptor) {
    private static final int SECTOR_BYTES = 512;
    /** Bounds the allocation for a handle from a footer without a checksum. */
    private static final int MAX_METADATA_BYTES = 16 << 20;

    /** The table is damaged, unreadable, in another format, or not the one that the manifest lists. */
    static final class UnsupportedTableException extends Exception {
        private static final long serialVersionUID = 1;
    }

    static void checkSupported(boolean condition) throws UnsupportedTableException {
        if (!condition) {
            throw new UnsupportedTableException();
        }
    }

    /** Returns the alignment that direct reads of the file need. */
    int detectAlignment() {
        return tryRead(SECTOR_BYTES, 1, SECTOR_BYTES) == null ? AsyncReader.MAX_ALIGNMENT : SECTOR_BYTES;
    }

    /** Returns the verified contents of a block, on the heap. */
    MemorySegment readBlock(BlockHandle handle, ChecksumContext context) throws UnsupportedTableException {
        checkSupported(handle.size() >= Integer.BYTES && handle.size() <= MAX_METADATA_BYTES);
        MemorySegment block = Block.verifyBlock(
                readRange(handle.position(), (int) handle.size() + Block.TRAILER_BYTES),
                context,
                handle.position(),
                compressed -> ZstdBlocks.decompressBlock(compressed, ZstdDictionary.NONE));
        if (block == null) {
            throw new UnsupportedTableException();
        }
        return block;
    }

    MemorySegment readRange(long position, int length) throws UnsupportedTableException {
        MemorySegment copy = MemorySegment.ofArray(new byte[length]);
        for (int offset = 0; offset < length; offset += AsyncReader.MAX_READ_BYTES) {
            MemorySegment part = tryRead(
                    position + offset,
                    Math.min(length - offset, AsyncReader.MAX_READ_BYTES),
                    AsyncReader.MAX_ALIGNMENT);
            if (part == null) {
                throw new UnsupportedTableException();
            }
            copy.asSlice(offset).copyFrom(part);
        }
        return copy;
    }

    private @Nullable MemorySegment tryRead(long position, int length, int alignment) {
        int readIndex = reader.addRead(descriptor, position, length, alignment);
        reader.executeReads();
        return reader.getResult(readIndex);
    }
}
