package io.causalkv.client.transport;

import io.causalkv.core.Limits;
import io.causalkv.core.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;

/** Splits a stream into frames, each preceded by a 4-byte length, without allocating for each frame. */
public abstract class FrameDecoder extends StreamDecoder {
    private static final int LARGE_FRAME_BYTES = 256 << 10;

    /** Returns whether an incomplete large frame must not occupy direct memory. */
    protected boolean buffersLargeFramesOnHeap() {
        return false;
    }

    /** Handles the readable bytes of {@code frame}, which is valid only during the call and must not be released. */
    protected abstract void handleFrame(ByteBuf frame);

    @Override
    protected final ByteBuf appendChunk(ChannelHandlerContext current, ByteBuf input, ByteBuf chunk) {
        if (buffersLargeFramesOnHeap()
                && input.isDirect()
                && input.readableBytes() >= Integer.BYTES
                && input.getUnsignedInt(input.readerIndex()) >= LARGE_FRAME_BYTES) {
            ByteBuf heapInput = Unpooled.buffer().writeBytes(input);
            Frames.appendChunk(heapInput, chunk);
            input.release();
            return heapInput;
        }
        // A chunk that TLS has produced may be a slice, which cannot grow.
        if (!input.isReadable() || input.maxCapacity() < Integer.MAX_VALUE || input.refCnt() > 1) {
            return super.appendChunk(current, input, chunk);
        }
        Frames.appendChunk(input, chunk);
        return input;
    }

    @Override
    protected final boolean decodeMessage(ByteBuf input) {
        if (!Frames.hasFrame(input, Limits.MAX_FRAME_BYTES)) {
            return false;
        }
        int inputEnd = input.writerIndex();
        int frameEnd = input.readInt() + input.readerIndex();
        handleFrame(input.writerIndex(frameEnd));
        input.setIndex(frameEnd, inputEnd);
        return true;
    }
}
