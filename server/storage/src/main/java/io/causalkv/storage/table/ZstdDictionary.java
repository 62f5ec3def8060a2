package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The dictionary of a table's data blocks, prepared for decompression in native memory. Any thread may use it. */
final class ZstdDictionary implements AutoCloseable {
    static final ZstdDictionary NONE = new ZstdDictionary(MemorySegment.NULL, 0);

    /** The first four bytes of a trained dictionary. */
    static final int MAGIC_NUMBER = 0xEC30A437;

    /** The decoding tables that zstd adds to the contents. */
    private static final int OVERHEAD_BYTES = 27 << 10;

    private static final @Nullable MethodHandle CREATE =
            NativeHashes.findFunction("ZSTD_createDDict", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG));
    private static final @Nullable MethodHandle FREE =
            NativeHashes.findFunction("ZSTD_freeDDict", FunctionDescriptor.of(JAVA_LONG, ADDRESS));

    private final MemorySegment pointer;
    private final long byteCount;

    private ZstdDictionary(MemorySegment pointer, long byteCount) {
        this.pointer = pointer;
        this.byteCount = byteCount;
    }

    static boolean isAvailable() {
        return CREATE != null && FREE != null;
    }

    /** Copies {@code contents}. If they are empty or invalid, the result decodes only blocks that need no dictionary. */
    static ZstdDictionary createDictionary(MemorySegment contents) {
        if (contents.byteSize() == 0) {
            return NONE;
        }
        try {
            return new ZstdDictionary(
                    (MemorySegment) Objects.requireNonNull(CREATE).invokeExact(contents, contents.byteSize()),
                    contents.byteSize() + OVERHEAD_BYTES);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ZSTD_createDDict", e);
        }
    }

    MemorySegment getPointer() {
        return pointer;
    }

    long getByteCount() {
        return byteCount;
    }

    @Override
    public void close() {
        try {
            var _ = (long) Objects.requireNonNull(FREE).invokeExact(pointer);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ZSTD_freeDDict", e);
        }
    }
}
