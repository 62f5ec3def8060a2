package io.causalkv.checker;

import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import java.util.ArrayList;
import java.util.List;

/** Copy-on-write sets of 512 bits, one cache line each, identified by handles. Not thread-safe. */
final class BitsetPool {
    static final int BIT_COUNT = 512;
    static final int EMPTY = 0;

    private static final int WORD_COUNT = BIT_COUNT / Long.SIZE;

    /** A sweep can need gigabytes of sets. One growing array would need 2.5 times that while it is copied. */
    static final int SETS_PER_PAGE = 1 << 10;

    private final List<long[]> pages = new ArrayList<>(List.of(new long[SETS_PER_PAGE * WORD_COUNT]));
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
        return (getPage(handle)[getOffset(handle) + bit / Long.SIZE] & 1L << bit) != 0;
    }

    /** Returns the handle of the set with {@code bit} added. */
    int setBit(int handle, int bit) {
        if (getBit(handle, bit)) {
            return handle;
        }
        int result = makeMutable(handle);
        getPage(result)[getOffset(result) + bit / Long.SIZE] |= 1L << bit;
        return result;
    }

    /** Returns the handle of the union. {@code sharedHandle} must be shared. */
    int uniteSets(int handle, int sharedHandle) {
        if (handle == EMPTY || handle == sharedHandle) {
            return sharedHandle;
        }
        long[] page = getPage(handle);
        long[] sharedPage = getPage(sharedHandle);
        long addedBits = 0;
        for (int index = 0; index < WORD_COUNT; index++) {
            addedBits |= sharedPage[getOffset(sharedHandle) + index] & ~page[getOffset(handle) + index];
        }
        if (addedBits == 0) {
            return handle;
        }
        int result = makeMutable(handle);
        for (int index = 0; index < WORD_COUNT; index++) {
            getPage(result)[getOffset(result) + index] |= sharedPage[getOffset(sharedHandle) + index];
        }
        return result;
    }

    private int makeMutable(int handle) {
        if (!sharedHandles[handle]) {
            return handle;
        }
        int copy = handleCount++;
        if (copy / SETS_PER_PAGE == pages.size()) {
            pages.add(new long[SETS_PER_PAGE * WORD_COUNT]);
        }
        sharedHandles = BooleanArrays.grow(sharedHandles, handleCount);
        System.arraycopy(getPage(handle), getOffset(handle), getPage(copy), getOffset(copy), WORD_COUNT);
        sharedHandles[copy] = false;
        return copy;
    }

    private long[] getPage(int handle) {
        return pages.get(handle / SETS_PER_PAGE);
    }

    private static int getOffset(int handle) {
        return handle % SETS_PER_PAGE * WORD_COUNT;
    }
}
