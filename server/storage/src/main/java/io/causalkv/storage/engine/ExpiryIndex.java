package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * The keys of the rows that expire, ordered by the time at which {@link ExpiryPurger} examines them. An entry is {@link
 * EngineKeys#EXPIRY_PREFIX}, that time and the encoded key, with an empty value.
 *
 * <p>A flush adds an entry without a read, so the entry of an overwritten row stays until it is due. A distant expiry is
 * therefore first indexed at a time that is rounded down by up to half of its distance: a key that is rewritten with the
 * same time to live then has at most five entries. The purger moves the last one to the expiry itself.
 *
 * <p>A partition tombstone is indexed at its position, so that the fields which it masks are swept long before it is purged.
 */
final class ExpiryIndex {
    private static final int KEY_OFFSET = 1 + Long.BYTES;

    /** About 4 seconds. */
    private static final long RESOLUTION_MICROS = 1L << 22;

    /** About 18 minutes. */
    private static final long MIN_DISTANT_MICROS = 1L << 30;

    private static final byte[] EMPTY_VALUE = {};

    private ExpiryIndex() {}

    /** Adds the entries of {@code rows}, which are sorted by key, and returns their count. */
    static int writeEntries(TableWriter table, List<EncodedRow> rows) throws RocksDBException {
        var rowIndexesByTime = new TreeMap<Long, IntStream.Builder>();
        for (int index = 0; index < rows.size(); index++) {
            MemorySegment payload = rows.get(index).payload();
            long expiry = findExpiry(payload, rows.get(index)::copyKey);
            if (expiry != Versioned.NO_EXPIRY) {
                rowIndexesByTime
                        .computeIfAbsent(
                                computeInitialTime(expiry, RowCodec.readPosition(payload, 0)), _ -> IntStream.builder())
                        .add(index);
            }
        }
        int entryCount = 0;
        for (Map.Entry<Long, IntStream.Builder> bucket : rowIndexesByTime.entrySet()) {
            for (int index : bucket.getValue().build().toArray()) {
                addEntry(table, encodeEntry(bucket.getKey(), rows.get(index).copyKey()));
                entryCount++;
            }
        }
        return entryCount;
    }

    /** Returns the expiry under which a row is indexed, or {@link Versioned#NO_EXPIRY} if it has no entry. */
    static long findExpiry(MemorySegment payload, Supplier<byte[]> encodedKey) {
        return RowCodec.isTombstone(payload) && PartitionHeader.isTombstoneKey(Key.fromEncoded(encodedKey.get()))
                ? RowCodec.readPosition(payload, 0)
                : RowCodec.readExpiry(payload, 0);
    }

    static void addEntry(TableWriter table, byte[] entry) throws RocksDBException {
        table.putEntry(entry, EMPTY_VALUE);
    }

    /** Returns the time of the entry that a flush adds for a row. */
    static long computeInitialTime(long expiry, long position) {
        long distanceMicros = expiry - position;
        return distanceMicros < MIN_DISTANT_MICROS
                ? computeFinalTime(expiry)
                : expiry & -(Long.highestOneBit(distanceMicros) / 2);
    }

    /** Returns the time of the entry through which a row is removed. */
    static long computeFinalTime(long expiry) {
        return expiry | (RESOLUTION_MICROS - 1);
    }

    static byte[] encodeEntry(long timeMicros, byte[] encodedKey) {
        return ByteBuffer.allocate(KEY_OFFSET + encodedKey.length)
                .put(EngineKeys.EXPIRY_PREFIX)
                .putLong(timeMicros)
                .put(encodedKey)
                .array();
    }

    /** Returns a key between the entries below {@code timeMicros} and the others. */
    static byte[] getSeekKey(long timeMicros) {
        return encodeEntry(timeMicros, EMPTY_VALUE);
    }

    static long readTime(byte[] entry) {
        return ByteBuffer.wrap(entry).getLong(1);
    }

    static Key readKey(byte[] entry) {
        return Key.fromEncoded(Arrays.copyOfRange(entry, KEY_OFFSET, entry.length));
    }

    static int compareRowKeys(byte[] first, byte[] second) {
        return Arrays.compareUnsigned(first, KEY_OFFSET, first.length, second, KEY_OFFSET, second.length);
    }
}
