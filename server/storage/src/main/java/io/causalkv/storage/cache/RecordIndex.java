package io.causalkv.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A hash table from key to record offset, with linear probing and a fixed size. A slot holds a 31-bit hash and the
 * offset, so a lookup touches only the record that it finds, and a removal touches none.
 */
final class RecordIndex {
    static final long NOT_FOUND = -1;

    private static final int HASH_BITS = 31;
    private static final int OFFSET_BITS = Long.SIZE - HASH_BITS;
    private static final long EMPTY = 0;
    private static final int CACHE_LINE_BYTES = 64;

    private final MemorySegment slots;
    private final long slotCount;
    private final Records records;
    /** Random, so that clients cannot choose keys that collide. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    private final long multiplier = ThreadLocalRandom.current().nextLong() | 0x4000_0000_0000_0001L;

    RecordIndex(MemorySegment slots, Records records) {
        this.slots = slots;
        this.slotCount = slots.byteSize() / Long.BYTES;
        this.records = records;
    }

    /** Returns a positive hash. */
    int computeHash(byte[] encodedKey) {
        int lastIndex = encodedKey.length - Long.BYTES;
        long state = seed + encodedKey.length;
        for (int index = 0; index < lastIndex; index += Long.BYTES) {
            state = mixWord(state ^ Records.readWord(encodedKey, index));
        }
        state = mixWord(mixWord(state ^ Records.readWord(encodedKey, lastIndex)));
        return Math.max(1, (int) (state >>> OFFSET_BITS));
    }

    long findRecord(int hash, byte[] encodedKey) {
        for (long slot = getHomeSlot(hash); ; slot = getNextSlot(slot)) {
            long entry = getEntry(slot);
            if (entry == EMPTY) {
                return NOT_FOUND;
            }
            if (entry >>> OFFSET_BITS == hash) {
                long offset = getOffset(entry);
                if (records.hasKey(offset, encodedKey)) {
                    return offset;
                }
            }
        }
    }

    /**
     * Reads the slots of {@code hashes}, and then the headers of their records. Java has no prefetch instruction, but
     * the processor overlaps the cache misses of a short loop whose loads are independent.
     *
     * @return a value without meaning, which the caller stores so that the compiler keeps the loads
     */
    long prefetchRecords(int[] hashes, long[] entries, int count) {
        for (int index = 0; index < count; index++) {
            entries[index] = getEntry(getHomeSlot(hashes[index]));
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            long offset = getOffset(entries[index]);
            // The header, the key and the version span two cache lines.
            sum += records.getSize(offset) + records.getSize(offset + CACHE_LINE_BYTES);
        }
        return sum;
    }

    void insertRecord(int hash, long offset) {
        setEntry(findSlot(hash, EMPTY), createEntry(hash, offset));
    }

    void moveRecord(int hash, long oldOffset, long newOffset) {
        setEntry(findSlot(hash, createEntry(hash, oldOffset)), createEntry(hash, newOffset));
    }

    /** Removes an entry, and moves back the later ones of its cluster that could no longer be found. */
    void removeRecord(int hash, long offset) {
        long gap = findSlot(hash, createEntry(hash, offset));
        for (long slot = getNextSlot(gap); getEntry(slot) != EMPTY; slot = getNextSlot(slot)) {
            long home = getHomeSlot((int) (getEntry(slot) >>> OFFSET_BITS));
            if (gap <= slot ? home <= gap || home > slot : home <= gap && home > slot) {
                setEntry(gap, getEntry(slot));
                gap = slot;
            }
        }
        setEntry(gap, EMPTY);
    }

    private long findSlot(int hash, long expectedEntry) {
        long slot = getHomeSlot(hash);
        for (long entry; (entry = getEntry(slot)) != expectedEntry; slot = getNextSlot(slot)) {
            if (entry == EMPTY) {
                throw new IllegalStateException(
                        String.format(Locale.ROOT, "the cache index lacks entry=%016x", expectedEntry));
            }
        }
        return slot;
    }

    private long mixWord(long word) {
        return (word * multiplier) ^ Math.unsignedMultiplyHigh(word, multiplier);
    }

    private static long createEntry(int hash, long offset) {
        return ((long) hash << OFFSET_BITS) | (offset / Records.ALIGNMENT);
    }

    private static long getOffset(long entry) {
        return (entry & ((1L << OFFSET_BITS) - 1)) * Records.ALIGNMENT;
    }

    private long getHomeSlot(int hash) {
        return (hash * slotCount) >>> HASH_BITS;
    }

    private long getNextSlot(long slot) {
        return slot + 1 == slotCount ? 0 : slot + 1;
    }

    private long getEntry(long slot) {
        return slots.get(JAVA_LONG_UNALIGNED, slot * Long.BYTES);
    }

    private void setEntry(long slot, long entry) {
        slots.set(JAVA_LONG_UNALIGNED, slot * Long.BYTES, entry);
    }
}
