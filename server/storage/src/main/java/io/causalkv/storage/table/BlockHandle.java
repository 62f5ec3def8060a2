package io.causalkv.storage.table;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The position of a block in its file, and its size without the trailer. */
record BlockHandle(long position, long size) {
    /** Returns the position that follows the block's trailer. */
    long getEnd() {
        return position + size + Block.TRAILER_BYTES;
    }

    /** Returns whether the block and its trailer fit in a file of {@code fileBytes}. */
    boolean isWithin(long fileBytes) {
        return position >= 0 && size >= 0 && size <= fileBytes - Block.TRAILER_BYTES - position;
    }

    /** Returns the block, or null if it is damaged or outside {@code file}. */
    @Nullable
    Block findBlock(MemorySegment file, ChecksumContext context) {
        return findBlock(file, context, ZstdDictionary.NONE);
    }

    /** As {@link #findBlock(MemorySegment, ChecksumContext)}, for a data block. */
    @Nullable
    Block findBlock(MemorySegment file, ChecksumContext context, ZstdDictionary dictionary) {
        if (size < Integer.BYTES || !isWithin(file.byteSize())) {
            return null;
        }
        MemorySegment contents = Block.verifyBlock(
                file.asSlice(position, size + Block.TRAILER_BYTES),
                context,
                position,
                block -> ZstdBlocks.decompressBlock(block, dictionary));
        return contents == null ? null : new Block(contents);
    }
}
