package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An intact block of data entries or range deletions. Its keys include their {@linkplain Block#KEY_SUFFIX_BYTES suffix}.
 *
 * @param hasSequenceNumbers false if the sequence number of every entry is 0
 */
record BlockSummary(BlockHandle handle, byte[] firstKey, byte[] lastKey, int entryCount, boolean hasSequenceNumbers) {
    /**
     * Returns the unverified extent of the block that starts at {@code position}, or null if it has none. No index is needed: the
     * entries end where the first restart offset, which is 0, reads as an empty key, and a zstd frame shows its own length.
     */
    static @Nullable BlockHandle findHandle(MemorySegment file, long position) {
        try {
            BlockHandle handle = ZstdBlocks.findHandle(file, position);
            if (handle == null) {
                var entries = new Block(file.asSlice(position));
                long entryCount = 0;
                while (entries.readNextKey() != null) {
                    entryCount++;
                }
                handle = new BlockHandle(position, entries.getOffset() + (entryCount + 1) * Integer.BYTES);
            }
            return handle.isWithin(file.byteSize()) ? handle : null;
        } catch (IndexOutOfBoundsException e) {
            return null;
        }
    }

    /** Returns the block that starts at {@code position}, or null if it is damaged. */
    static @Nullable BlockSummary parseBlock(
            MemorySegment file, ChecksumContext context, long position, ZstdDictionary dictionary) {
        BlockHandle handle = findHandle(file, position);
        if (handle == null) {
            return null;
        }
        try {
            Block entries = handle.findBlock(file, context, dictionary);
            if (entries == null) {
                return null;
            }
            MemorySegment firstKey = entries.readNextKey();
            MemorySegment lastKey = null;
            int entryCount = 0;
            boolean hasSequenceNumbers = false;
            for (MemorySegment key = firstKey; key != null; key = entries.readNextKey()) {
                lastKey = key;
                entryCount++;
                hasSequenceNumbers |=
                        key.get(JAVA_LONG_UNALIGNED, key.byteSize() - Block.KEY_SUFFIX_BYTES) >>> Byte.SIZE != 0;
            }
            return firstKey == null || lastKey == null
                    ? null
                    : new BlockSummary(
                            handle,
                            firstKey.toArray(JAVA_BYTE),
                            lastKey.toArray(JAVA_BYTE),
                            entryCount,
                            hasSequenceNumbers);
        } catch (IndexOutOfBoundsException e) {
            return null;
        }
    }

    byte[] getFirstUserKey() {
        return Arrays.copyOf(firstKey, firstKey.length - Block.KEY_SUFFIX_BYTES);
    }

    byte[] getLastUserKey() {
        return Arrays.copyOf(lastKey, lastKey.length - Block.KEY_SUFFIX_BYTES);
    }
}
