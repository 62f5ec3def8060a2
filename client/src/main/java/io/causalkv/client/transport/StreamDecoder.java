package io.causalkv.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates a channel's input and decodes it in place, with backpressure. After an exception from {@link
 * #decodeMessage}, which is passed to {@code exceptionCaught}, it discards all further input.
 */
public abstract class StreamDecoder extends ChannelInboundHandlerAdapter {
    private @Nullable ChannelHandlerContext context;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private boolean paused;
    private boolean decoding;
    private boolean stopped;

    /** Handles the next message of {@code input}, or returns false if that needs more bytes. */
    protected abstract boolean decodeMessage(ByteBuf input);

    /** Returns the undecoded {@code input} followed by {@code chunk}, and takes ownership of both. */
    protected ByteBuf appendChunk(ChannelHandlerContext current, ByteBuf input, ByteBuf chunk) {
        return ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(current.alloc(), input, chunk);
    }

    /** Stops decoding after the current message and stops reading from the socket, or resumes both. */
    public final void setReadingPaused(boolean value) {
        if (paused != value && context != null) {
            paused = value;
            context.channel().config().setAutoRead(!value);
            decodeInput(context);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext removed) {
        stopped = true;
        decodeInput(removed);
    }

    @Override
    public void channelRead(ChannelHandlerContext current, Object message) {
        input = appendChunk(current, input, (ByteBuf) message);
        decodeInput(current);
    }

    private void decodeInput(ChannelHandlerContext current) {
        if (decoding) {
            return;
        }
        decoding = true;
        try {
            boolean progressed = true;
            while (progressed && !paused && !stopped && input.isReadable()) {
                progressed = decodeMessage(input);
            }
        } catch (RuntimeException e) {
            stopped = true;
            exceptionCaught(current, e);
        } finally {
            decoding = false;
            if (stopped || !input.isReadable()) {
                input.release();
                input = Unpooled.EMPTY_BUFFER;
            } else {
                input.discardSomeReadBytes();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext current, Throwable cause) {
        current.fireExceptionCaught(cause);
    }
}
