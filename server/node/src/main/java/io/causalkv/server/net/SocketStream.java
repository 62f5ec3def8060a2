package io.causalkv.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link ByteStream} on a Netty channel. It must be the last handler of the pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
public final class SocketStream extends ChannelInboundHandlerAdapter implements ByteStream {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketStream.class);

    private final NodeLoop loop;
    private final Channel channel;
    private Listener listener;
    private long unsentBytes;

    public SocketStream(NodeLoop loop, Channel channel, Listener listener) {
        this.loop = loop;
        this.channel = channel;
        this.listener = listener;
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void writeChunk(ByteBuf chunk) {
        int memoryBytes = chunk.capacity();
        unsentBytes += memoryBytes;
        channel.writeAndFlush(chunk).addListener(result -> {
            unsentBytes -= memoryBytes;
            if (result.isSuccess()) {
                listener.handleSent();
            } else {
                close();
            }
        });
    }

    @Override
    public long getUnsentBytes() {
        return unsentBytes;
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public void close() {
        channel.close();
    }

    /** Passes {@code chunk} to the listener, as if it had just been read. */
    public void deliverChunk(ByteBuf chunk) {
        loop.refreshTime();
        listener.handleChunk(chunk);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        deliverChunk((ByteBuf) message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        loop.refreshTime();
        listener.handleClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("event=connection_failed remote={} cause={}", channel.remoteAddress(), cause.getClass());
        } else {
            LOGGER.error("event=connection_failed remote={}", channel.remoteAddress(), cause);
        }
        close();
    }
}
