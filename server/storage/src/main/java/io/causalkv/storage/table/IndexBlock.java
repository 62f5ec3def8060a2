package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A cursor in a block of an index. An entry that shares a prefix with the preceding key has only the rest of its key, and the
 * difference between the sizes of its data block and the preceding one, which is adjacent.
 */
final class IndexBlock {
    private final MemorySegment memory;
    private final Block block;
    private byte[] key = new byte[64];
    private int keyLength;
    private long position;
    private long size;
    private int restartIndex;
    private int indexAfterRestart = -1;

    /** Creates a cursor that is before the first entry. */
    IndexBlock(MemorySegment memory) {
        this.memory = memory;
        block = new Block(memory);
    }

    int getRestartCount() {
        return block.getEntryCount();
    }

    /** Moves to the first entry that is not below {@code target}, and returns whether there is one. */
    boolean seekToCeiling(byte[] target, int keySuffixBytes) {
        restartIndex = Math.max(0, block.findIndexRestart(target, keySuffixBytes) - 1);
        indexAfterRestart = -1;
        block.seekToRestart(restartIndex);
        while (advanceToNext()) {
            if (Arrays.compareUnsigned(key, 0, keyLength - keySuffixBytes, target, 0, target.length) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** Moves to the next entry, and returns whether there is one. */
    boolean advanceToNext() {
        if (block.getOffset() >= block.getRestartsOffset()) {
            return false;
        }
        indexAfterRestart++;
        if (restartIndex + 1 < getRestartCount() && block.getOffset() == block.getRestartOffset(restartIndex + 1)) {
            restartIndex++;
            indexAfterRestart = 0;
        }
        int sharedLength = (int) block.readVarint();
        int ownLength = (int) block.readVarint();
        keyLength = sharedLength + ownLength;
        if (keyLength > key.length) {
            key = Arrays.copyOf(key, 2 * keyLength);
        }
        MemorySegment.copy(memory, JAVA_BYTE, block.getOffset(), key, sharedLength, ownLength);
        block.skipBytes(ownLength);
        if (sharedLength == 0) {
            position = block.readVarint();
            size = block.readVarint();
        } else {
            long zigzagDifference = block.readVarint();
            position += size + Block.TRAILER_BYTES;
            size += (zigzagDifference >>> 1) ^ -(zigzagDifference & 1);
        }
        return true;
    }

    /** Returns the index of the entry in a block with a restart point every {@code restartInterval} entries. */
    int getEntryIndex(int restartInterval) {
        return restartIndex * restartInterval + indexAfterRestart;
    }

    BlockHandle getHandle() {
        return new BlockHandle(position, size);
    }

    byte[] copyKey() {
        return Arrays.copyOf(key, keyLength);
    }
}
