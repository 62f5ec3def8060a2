package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/** Probes RocksDB's cache-local Bloom filters. */
final class BloomFilters {
    /** The markers of the filter's kind, the number of probes, and two reserved bytes. */
    private static final int METADATA_BYTES = 5;

    private static final int LINE_BYTES = 64;
    private static final int LINE_ADDRESS_BITS = 9;
    private static final int MAX_PROBE_COUNT = 30;
    private static final int PROBE_MULTIPLIER = 0x9E3779B9;

    private BloomFilters() {}

    /** Returns false only if the filter is of the known kind and lacks the key with {@code hash}. */
    static boolean mayContainKey(MemorySegment filter, long hash) {
        long size = filter.byteSize() - METADATA_BYTES;
        if (size < LINE_BYTES || filter.get(JAVA_BYTE, size) != -1 || filter.get(JAVA_BYTE, size + 1) != 0) {
            return true;
        }
        int probeCount = Byte.toUnsignedInt(filter.get(JAVA_BYTE, size + 2));
        long line = ((Integer.toUnsignedLong((int) hash) * (size / LINE_BYTES)) >>> Integer.SIZE) * LINE_BYTES;
        int state = (int) (hash >>> Integer.SIZE);
        for (int probe = 0; probe < probeCount && probeCount <= MAX_PROBE_COUNT; probe++) {
            int bit = state >>> (Integer.SIZE - LINE_ADDRESS_BITS);
            if ((filter.get(JAVA_BYTE, line + bit / Byte.SIZE) & (1 << (bit % Byte.SIZE))) == 0) {
                return false;
            }
            state *= PROBE_MULTIPLIER;
        }
        return true;
    }
}
