package io.causalkv.core.wire;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.netty.buffer.ByteBuf;
import java.util.Locale;
import java.util.function.BiConsumer;

/** The framing of all connections to a node's native port: each message follows its length of 4 bytes. */
public final class Frames {
    /** Netty pools smaller buffers. Each growth of a larger one allocates, clears and copies it. */
    private static final int LARGE_BUFFER_BYTES = 256 << 10;
    /** Bounds the memory that a sender can reserve with a length alone. */
    private static final int MAX_RESERVATION_RATIO = 8;

    private Frames() {}

    /** Makes room for {@code byteCount} more bytes. A large buffer grows to that size and not to a power of two. */
    public static ByteBuf reserveBytes(ByteBuf buffer, int byteCount) {
        if (byteCount >= LARGE_BUFFER_BYTES && byteCount > buffer.writableBytes()) {
            long capacity = (long) buffer.writerIndex() + byteCount + LARGE_BUFFER_BYTES / 8;
            buffer.capacity((int) Math.min(capacity, buffer.maxCapacity()));
        }
        return buffer;
    }

    /**
     * Appends {@code chunk} to {@code input}, which starts at a frame, and releases it. If the frame is large, {@code
     * input} grows to its size in one step.
     */
    public static void appendChunk(ByteBuf input, ByteBuf chunk) {
        try {
            input.discardReadBytes();
            long receivedBytes = (long) input.readableBytes() + chunk.readableBytes();
            long length = input.readableBytes() < Integer.BYTES ? 0 : input.getUnsignedInt(0);
            if (length >= LARGE_BUFFER_BYTES
                    && length > input.capacity()
                    && length <= MAX_RESERVATION_RATIO * receivedBytes) {
                // The last chunk may continue with the next frame.
                reserveBytes(input, (int) length - input.readableBytes() + LARGE_BUFFER_BYTES);
            }
            input.writeBytes(chunk);
        } finally {
            chunk.release();
        }
    }

    /** Appends the frame of {@code message}, and returns its size with the length. */
    public static <T> int writeFrame(ByteBuf output, BiConsumer<ByteBuf, T> encoder, T message) {
        int startIndex = output.writerIndex();
        try {
            encoder.accept(output.writeInt(0), message);
        } catch (RuntimeException | Error e) {
            output.writerIndex(startIndex); // A partial frame would corrupt all that follow it.
            throw e;
        }
        int byteCount = output.writerIndex() - startIndex;
        output.setInt(startIndex, byteCount - Integer.BYTES);
        return byteCount;
    }

    /**
     * Returns whether {@code input} starts with a whole frame.
     *
     * @throws InvalidInputException if the frame's length exceeds {@code maxFrameBytes}
     */
    public static boolean hasFrame(ByteBuf input, int maxFrameBytes) {
        if (input.readableBytes() < Integer.BYTES) {
            return false;
        }
        long length = input.getUnsignedInt(input.readerIndex());
        if (length > maxFrameBytes) {
            throw new InvalidInputException(
                    ErrorCode.FRAME_TOO_LARGE,
                    String.format(Locale.ROOT, "frame has %d bytes; the limit is %d", length, maxFrameBytes));
        }
        return input.readableBytes() - Integer.BYTES >= length;
    }
}
