package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes compressed blocks, which are their uncompressed size as a varint and one frame, with RocksDB's copy of zstd. */
final class ZstdBlocks {
    static final byte COMPRESSION_TYPE = 7;

    private static final @Nullable MethodHandle CONTEXT_SIZE =
            NativeHashes.findFunction("ZSTD_estimateDCtxSize", FunctionDescriptor.of(JAVA_LONG));
    private static final @Nullable MethodHandle INITIALIZE_CONTEXT =
            NativeHashes.findFunction("ZSTD_initStaticDCtx", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG));
    private static final @Nullable MethodHandle DECOMPRESS = NativeHashes.findFunction(
            "ZSTD_decompress_usingDDict",
            FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS));
    private static final @Nullable MethodHandle FIND_FRAME_SIZE = NativeHashes.findFunction(
            "ZSTD_findFrameCompressedSize", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG));

    private ZstdBlocks() {}

    static boolean isAvailable() {
        return CONTEXT_SIZE != null
                && INITIALIZE_CONTEXT != null
                && DECOMPRESS != null
                && FIND_FRAME_SIZE != null
                && ZstdDictionary.isAvailable();
    }

    /** Returns the working memory for the decompressions of one thread. */
    static MemorySegment createContext(Arena arena) {
        try {
            MemorySegment memory =
                    arena.allocate((long) Objects.requireNonNull(CONTEXT_SIZE).invokeExact(), Long.BYTES);
            var _ = (MemorySegment) Objects.requireNonNull(INITIALIZE_CONTEXT).invokeExact(memory, memory.byteSize());
            return memory;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ZSTD_initStaticDCtx", e);
        }
    }

    /** Returns the contents of {@code block}, whose checksum must be verified, or null if its frame is invalid. */
    static @Nullable MemorySegment decompressBlock(MemorySegment block, ZstdDictionary dictionary) {
        try (Arena arena = Arena.ofConfined()) {
            var buffer = MemorySegment.ofArray(new byte[Math.toIntExact(new Block(block).readVarint())]);
            return decompressBlock(block, dictionary, createContext(arena), buffer);
        }
    }

    /** As {@link #decompressBlock(MemorySegment, ZstdDictionary)}, but returns a prefix of {@code buffer}, or null if that is too small. */
    static @Nullable MemorySegment decompressBlock(
            MemorySegment block, ZstdDictionary dictionary, MemorySegment context, MemorySegment buffer) {
        var header = new Block(block);
        long expectedBytes = header.readVarint();
        MemorySegment frame = block.asSlice(header.getOffset());
        try {
            long byteCount = (long) Objects.requireNonNull(DECOMPRESS)
                    .invokeExact(context, buffer, buffer.byteSize(), frame, frame.byteSize(), dictionary.getPointer());
            return byteCount == expectedBytes ? buffer.asSlice(0, byteCount) : null;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ZSTD_decompress_usingDDict", e);
        }
    }

    /** Returns the unverified extent of the compressed block at {@code position}, or null if none starts there. */
    static @Nullable BlockHandle findHandle(MemorySegment file, long position) {
        var header = new Block(file.asSlice(position));
        // An uncompressed block starts with the length of a shared prefix, which is 0.
        if (header.readVarint() == 0) {
            return null;
        }
        MemorySegment rest = file.asSlice(position + header.getOffset());
        try {
            long frameBytes = (long) Objects.requireNonNull(FIND_FRAME_SIZE).invokeExact(rest, rest.byteSize());
            return frameBytes < 0 ? null : new BlockHandle(position, header.getOffset() + frameBytes);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ZSTD_findFrameCompressedSize", e);
        }
    }
}
