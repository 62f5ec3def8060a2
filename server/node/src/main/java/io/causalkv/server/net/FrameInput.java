package io.causalkv.server.net;

import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.Function;

/**
 * Splits received chunks into frames, each preceded by a 4-byte length, and decodes them in place. It holds no memory
 * while it has no input.
 */
public final class FrameInput {
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private int bytesToDiscard;

    /** Takes ownership of {@code chunk}. */
    public void addChunk(ByteBuf chunk) {
        int discardedBytes = Math.min(bytesToDiscard, chunk.readableBytes());
        bytesToDiscard -= discardedBytes;
        chunk.skipBytes(discardedBytes);
        if (!buffer.isReadable()) {
            buffer = chunk;
            releaseIfEmpty();
            return;
        }
        Frames.appendChunk(buffer, chunk);
    }

    /** See {@link Frames#hasFrame}. */
    public boolean hasFrame(int maxFrameBytes) {
        return Frames.hasFrame(buffer, maxFrameBytes);
    }

    /** Decodes the frame that {@link #hasFrame} found, and consumes it even if it is malformed. */
    public <T> T readFrame(Function<ByteBuf, T> decoder) {
        int inputEnd = buffer.writerIndex();
        int frameEnd = buffer.readInt() + buffer.readerIndex();
        try {
            return Fields.decodeFully(buffer.writerIndex(frameEnd), decoder);
        } finally {
            buffer.setIndex(frameEnd, inputEnd);
            releaseIfEmpty();
        }
    }

    /** Discards the incomplete frame that {@link #hasFrame} checked, including the bytes that are yet to arrive. */
    public void discardIncompleteFrame() {
        bytesToDiscard = buffer.readInt() - buffer.readableBytes();
        clear();
    }

    /** Returns the unconsumed input, starting with the length of the next frame. The caller must not change it. */
    public ByteBuf peekInput() {
        return buffer;
    }

    /** Passes ownership of the unconsumed input to the caller. */
    public ByteBuf takeInput() {
        ByteBuf input = buffer;
        buffer = Unpooled.EMPTY_BUFFER;
        return input;
    }

    public int getByteCount() {
        return buffer.readableBytes();
    }

    public void clear() {
        takeInput().release();
    }

    private void releaseIfEmpty() {
        if (!buffer.isReadable()) {
            clear();
        }
    }
}
