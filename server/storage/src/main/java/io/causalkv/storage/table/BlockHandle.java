package io.causalkv.storage.table;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The position of a block in its file, and its size without the trailer. */
record BlockHandle(long position, long size) {
    /** Returns the position that follows the block's trailer. */
    long getEnd() {
        return position + size + Block.TRAILER_BYTES;
    }

    /** Returns the block, or null if it is damaged or outside {@code file}. */
    @Nullable
    Block findBlock(MemorySegment file) {
        if (position < 0 || size < Integer.BYTES || size > file.byteSize() - Block.TRAILER_BYTES - position) {
            return null;
        }
        MemorySegment contents = Block.verifyBlock(file.asSlice(position, size + Block.TRAILER_BYTES));
        return contents == null ? null : new Block(contents);
    }
}
