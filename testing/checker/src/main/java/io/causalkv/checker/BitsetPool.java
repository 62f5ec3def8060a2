package io.causalkv.checker;

import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Copy-on-write sets of 512 bits, one cache line each, identified by handles. Not thread-safe. */
final class BitsetPool {
    static final int BIT_COUNT = 512;
    static final int EMPTY = 0;

    private static final int WORD_COUNT = BIT_COUNT / Long.SIZE;

    private long[] words = new long[WORD_COUNT];
    private boolean[] sharedHandles = {true};
    private int handleCount = 1;

    /** Invalidates all handles but {@link #EMPTY}. */
    void clear() {
        handleCount = 1;
    }

    /** Makes the set immutable, so that it may have several owners. */
    int shareSet(int handle) {
        sharedHandles[handle] = true;
        return handle;
    }

    boolean getBit(int handle, int bit) {
        return (words[handle * WORD_COUNT + bit / Long.SIZE] & 1L << bit) != 0;
    }

    /** Returns the handle of the set with {@code bit} added. */
    int setBit(int handle, int bit) {
        if (getBit(handle, bit)) {
            return handle;
        }
        int result = makeMutable(handle);
        words[result * WORD_COUNT + bit / Long.SIZE] |= 1L << bit;
        return result;
    }

    /** Returns the handle of the union. {@code sharedHandle} must be shared. */
    int uniteSets(int handle, int sharedHandle) {
        if (handle == EMPTY || handle == sharedHandle) {
            return sharedHandle;
        }
        long addedBits = 0;
        for (int index = 0; index < WORD_COUNT; index++) {
            addedBits |= words[sharedHandle * WORD_COUNT + index] & ~words[handle * WORD_COUNT + index];
        }
        if (addedBits == 0) {
            return handle;
        }
        int result = makeMutable(handle);
        for (int index = 0; index < WORD_COUNT; index++) {
            words[result * WORD_COUNT + index] |= words[sharedHandle * WORD_COUNT + index];
        }
        return result;
    }

    private int makeMutable(int handle) {
        if (!sharedHandles[handle]) {
            return handle;
        }
        int copy = handleCount++;
        words = LongArrays.grow(words, Math.multiplyExact(handleCount, WORD_COUNT));
        sharedHandles = BooleanArrays.grow(sharedHandles, handleCount);
        System.arraycopy(words, handle * WORD_COUNT, words, copy * WORD_COUNT, WORD_COUNT);
        sharedHandles[copy] = false;
        return copy;
    }
}
