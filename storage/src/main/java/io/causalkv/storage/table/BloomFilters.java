package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** Probes RocksDB's cache-local Bloom filters. Its native library must be loaded first. */
final class BloomFilters {
    /** The markers of the filter's kind, the number of probes, and two reserved bytes. */
    private static final int METADATA_BYTES = 5;

    private static final int LINE_BYTES = 64;
    private static final int LINE_ADDRESS_BITS = 9;
    private static final int MAX_PROBE_COUNT = 30;
    private static final int PROBE_MULTIPLIER = 0x9E3779B9;
    /** {@code rocksdb::Hash64(const char*, size_t)}, with which the filters were built. */
    private static final @Nullable MethodHandle HASH = SymbolLookup.loaderLookup()
            .find("_ZN7rocksdb6Hash64EPKcm")
            .map(address -> Linker.nativeLinker()
                    .downcallHandle(
                            address,
                            FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG),
                            Linker.Option.critical(true)))
            .orElse(null);

    private BloomFilters() {}

    /** Returns 0 if the library does not export its hash function, in which case no filter excludes a key. */
    static long computeHash(byte[] key) {
        try {
            return HASH == null ? 0 : (long) HASH.invokeExact(MemorySegment.ofArray(key), (long) key.length);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the hash function of RocksDB", e);
        }
    }

    /** Returns false only if the filter is of the known kind and lacks the key with {@code hash}. */
    static boolean mayContainKey(MemorySegment filter, long hash) {
        long size = filter.byteSize() - METADATA_BYTES;
        if (HASH == null
                || size < LINE_BYTES
                || filter.get(JAVA_BYTE, size) != -1
                || filter.get(JAVA_BYTE, size + 1) != 0) {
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
