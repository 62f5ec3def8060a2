package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes compressed blocks, which are their uncompressed size as a varint and one frame, with RocksDB's copy of zstd. */
final class ZstdBlocks {
    static final byte COMPRESSION_TYPE = 7;

    private static final @Nullable MethodHandle DECOMPRESS = NativeHashes.findFunction(
            "ZSTD_decompress", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG));
    private static final @Nullable MethodHandle FIND_FRAME_SIZE = NativeHashes.findFunction(
            "ZSTD_findFrameCompressedSize", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG));

    private ZstdBlocks() {}

    static boolean isAvailable() {
        return DECOMPRESS != null && FIND_FRAME_SIZE != null;
    }

    /** Returns the size of the contents of a block with its trailer, whether or not it is compressed. */
    static long readContentBytes(MemorySegment withTrailer) {
        long size = withTrailer.byteSize() - Block.TRAILER_BYTES;
        return withTrailer.get(JAVA_BYTE, size) == COMPRESSION_TYPE ? new Block(withTrailer).readVarint() : size;
    }

    /** Returns the contents of {@code block}, whose checksum must be verified, or null if its frame is invalid. */
    static @Nullable MemorySegment decompressBlock(MemorySegment block) {
        var header = new Block(block);
        MemorySegment contents = MemorySegment.ofArray(new byte[Math.toIntExact(header.readVarint())]);
        MemorySegment frame = block.asSlice(header.getOffset());
        try {
            long byteCount = (long) Objects.requireNonNull(DECOMPRESS)
                    .invokeExact(contents, contents.byteSize(), frame, frame.byteSize());
            return byteCount == contents.byteSize() ? contents : null;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call ZSTD_decompress", e);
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
