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

    private NativeHashes() {}

    static boolean areAvailable() {
        return HASH != null && CHECKSUM != null;
    }

    static long computeFilterHash(byte[] key) {
        try {
            return (long) Objects.requireNonNull(HASH).invokeExact(MemorySegment.ofArray(key), (long) key.length);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call rocksdb::Hash64", e);
        }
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
