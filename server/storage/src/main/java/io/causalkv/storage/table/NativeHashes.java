package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The hash functions with which RocksDB built the tables, from its native library, which must be loaded first. */
final class NativeHashes {
    /** {@code rocksdb::Hash64(const char*, size_t)}. */
    private static final @Nullable MethodHandle HASH =
            findFunction("_ZN7rocksdb6Hash64EPKcm", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG));
    /** {@code rocksdb::ComputeBuiltinChecksum(ChecksumType, const char*, size_t)}. */
    private static final @Nullable MethodHandle CHECKSUM = findFunction(
            "_ZN7rocksdb22ComputeBuiltinChecksumENS_12ChecksumTypeEPKcm",
            FunctionDescriptor.of(JAVA_INT, JAVA_BYTE, ADDRESS, JAVA_LONG));

    /** {@code rocksdb::Hash2x64(const char*, size_t, uint64_t seed, uint64_t* high, uint64_t* low)}. */
    private static final @Nullable MethodHandle WIDE_HASH = findFunction(
            "_ZN7rocksdb8Hash2x64EPKcmmPmS2_",
            FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_LONG, ADDRESS, ADDRESS));

    private NativeHashes() {}

    static boolean areAvailable() {
        return HASH != null && CHECKSUM != null && WIDE_HASH != null;
    }

    static long computeFilterHash(byte[] key) {
        try {
            return (long) Objects.requireNonNull(HASH).invokeExact(MemorySegment.ofArray(key), (long) key.length);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call rocksdb::Hash64", e);
        }
    }

    /** Returns the half of the 128-bit hash of {@code databaseId} that a {@link TableId} includes. */
    static long computeIdHash(byte[] databaseId, long seed) {
        long[] high = new long[1];
        try {
            Objects.requireNonNull(WIDE_HASH)
                    .invokeExact(
                            MemorySegment.ofArray(databaseId),
                            (long) databaseId.length,
                            seed,
                            MemorySegment.ofArray(high),
                            MemorySegment.ofArray(new long[1]));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call rocksdb::Hash2x64", e);
        }
        return high[0];
    }

    static int computeChecksum(MemorySegment bytes) {
        try {
            return (int) Objects.requireNonNull(CHECKSUM)
                    .invokeExact(TableFormat.CHECKSUM.getValue(), bytes, bytes.byteSize());
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call rocksdb::ComputeBuiltinChecksum", e);
        }
    }

    static @Nullable MethodHandle findFunction(String symbol, FunctionDescriptor descriptor) {
        return SymbolLookup.loaderLookup()
                .find(symbol)
                .map(address -> Linker.nativeLinker().downcallHandle(address, descriptor, Linker.Option.critical(true)))
                .orElse(null);
    }
}
