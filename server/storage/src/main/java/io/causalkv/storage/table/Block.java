package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A cursor in an uncompressed block: sorted entries, the offsets of those whose key shares no prefix with its
 * predecessor, and the number of these. In data blocks every entry is such a restart point. See also {@link IndexBlock}.
 */
final class Block {
    /** The compression type and the checksum. */
    static final int TRAILER_BYTES = 5;
    /** The value type and the sequence number that follow a key. */
    static final int KEY_SUFFIX_BYTES = 8;

    /** The higher bits of the count are flags. */
    private static final int RESTART_COUNT_MASK = (1 << 28) - 1;

    private final MemorySegment memory;
    private long offset;
    private int keyLength;
    private int valueLength;

    Block(MemorySegment memory) {
        this.memory = memory;
    }

    /**
     * Returns the contents of the block that precedes the trailer, or null if it is damaged or cannot be decompressed.
     *
     * @param position where the block starts in its file
     */
    static @Nullable MemorySegment verifyBlock(
            MemorySegment withTrailer,
            ChecksumContext context,
            long position,
            Function<MemorySegment, @Nullable MemorySegment> decompressor) {
        long size = withTrailer.byteSize() - TRAILER_BYTES;
        if (withTrailer.get(JAVA_INT_UNALIGNED, size + 1)
                != context.computeChecksum(withTrailer.asSlice(0, size + 1), position)) {
            return null;
        }
        return switch (withTrailer.get(JAVA_BYTE, size)) {
            case 0 -> withTrailer.asSlice(0, size);
            case ZstdBlocks.COMPRESSION_TYPE -> decompressor.apply(withTrailer.asSlice(0, size));
            default -> null;
        };
    }

    MemorySegment getMemory() {
        return memory;
    }

    /** Returns the number of restart points. */
    int getEntryCount() {
        return memory.get(JAVA_INT_UNALIGNED, memory.byteSize() - Integer.BYTES) & RESTART_COUNT_MASK;
    }

    /** Returns the first restart point of an index block whose key is not below {@code key}, or their count. */
    int findIndexRestart(byte[] key, int keySuffixBytes) {
        return findCeiling(key, keySuffixBytes, false);
    }

    long getRestartOffset(int restartIndex) {
        return memory.get(JAVA_INT_UNALIGNED, getRestartsOffset() + (long) restartIndex * Integer.BYTES);
    }

    void seekToRestart(int restartIndex) {
        offset = getRestartOffset(restartIndex);
    }

    void skipBytes(int byteCount) {
        offset += byteCount;
    }

    /** Moves to the newest entry of {@code key} in a data block, and returns whether there is one. */
    boolean seekToDataEntry(byte[] key) {
        int index = findCeiling(key, KEY_SUFFIX_BYTES, true);
        if (index == getEntryCount()) {
            return false;
        }
        seekToKey(index, true);
        return compareKey(key, KEY_SUFFIX_BYTES) == 0;
    }

    /** Returns whether a data block has more than one entry of {@code key}. It moves the cursor. */
    boolean hasOlderEntry(byte[] key) {
        int index = findCeiling(key, KEY_SUFFIX_BYTES, true) + 1;
        if (index >= getEntryCount()) {
            return false;
        }
        seekToKey(index, true);
        return compareKey(key, KEY_SUFFIX_BYTES) == 0;
    }

    int getValueType() {
        return memory.get(JAVA_BYTE, offset + keyLength - KEY_SUFFIX_BYTES);
    }

    /** Returns the entry's sequence number, which is 0 in an ingested table and may be 0 in the last level. */
    long getSequence() {
        return memory.get(JAVA_LONG_UNALIGNED, offset + keyLength - KEY_SUFFIX_BYTES) >>> Byte.SIZE;
    }

    MemorySegment getValue() {
        return memory.asSlice(offset + keyLength, valueLength);
    }

    /** Returns all entries of a metadata block, whose keys are text and may share prefixes. */
    Map<String, Block> readNamedEntries() {
        var entries = new HashMap<String, Block>();
        String name = "";
        for (offset = 0; offset < getRestartsOffset(); offset += keyLength + valueLength) {
            int sharedLength = (int) readVarint();
            keyLength = (int) readVarint();
            valueLength = (int) readVarint();
            byte[] suffix = memory.asSlice(offset, keyLength).toArray(JAVA_BYTE);
            name = name.substring(0, sharedLength) + new String(suffix, StandardCharsets.ISO_8859_1);
            entries.put(name, new Block(MemorySegment.ofArray(getValue().toArray(JAVA_BYTE))));
        }
        return entries;
    }

    /** Passes the next entry of a data block, and returns its key, or null after the last. */
    @Nullable
    MemorySegment readNextKey() {
        if (memory.get(JAVA_INT_UNALIGNED, offset) == 0 || readVarint() != 0) {
            return null;
        }
        keyLength = (int) readVarint();
        valueLength = (int) readVarint();
        MemorySegment key = memory.asSlice(offset, keyLength);
        offset += keyLength + getValue().byteSize();
        return key;
    }

    byte[] copyBytes() {
        return memory.toArray(JAVA_BYTE);
    }

    long getOffset() {
        return offset;
    }

    BlockHandle readHandle() {
        return new BlockHandle(readVarint(), readVarint());
    }

    long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = memory.get(JAVA_BYTE, offset++);
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private int findCeiling(byte[] key, int keySuffixBytes, boolean hasValueLength) {
        int low = 0;
        for (int high = getEntryCount(); low < high; ) {
            int middle = (low + high) >>> 1;
            seekToKey(middle, hasValueLength);
            if (compareKey(key, keySuffixBytes) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    long getRestartsOffset() {
        return memory.byteSize() - (getEntryCount() + 1L) * Integer.BYTES;
    }

    private void seekToKey(int index, boolean hasValueLength) {
        // The entry's first byte is the length of the shared prefix, which is 0.
        offset = getRestartOffset(index) + 1;
        keyLength = (int) readVarint();
        valueLength = hasValueLength ? (int) readVarint() : 0;
    }

    /** Compares the current key with {@code key}. Keys start with a hash, so the loop ends early. */
    private int compareKey(byte[] key, int keySuffixBytes) {
        int length = keyLength - keySuffixBytes;
        for (int index = 0; index < Math.min(length, key.length); index++) {
            int order = Byte.compareUnsigned(memory.get(JAVA_BYTE, offset + index), key[index]);
            if (order != 0) {
                return order;
            }
        }
        return length - key.length;
    }
}
