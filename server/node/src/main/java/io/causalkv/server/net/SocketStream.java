package io.causalkv.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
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
    /** Positive inside the methods that a listener calls and that can close the channel. */
    private int listenerCallDepth;

    private boolean closeReported;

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
        if (trySendDirectly(chunk)) {
            chunk.release();
            listenerCallDepth++;
            listener.handleSent();
            listenerCallDepth--;
            return;
        }
        int memoryBytes = chunk.capacity();
        unsentBytes += memoryBytes;
        listenerCallDepth++;
        channel.writeAndFlush(chunk).addListener(result -> {
            unsentBytes -= memoryBytes;
            if (result.isSuccess()) {
                listener.handleSent();
            } else {
                close();
            }
        });
        listenerCallDepth--;
    }

    @Override
    public long getUnsentBytes() {
        return unsentBytes;
    }

    /**
     * Returns for how long the kernel has sent no data, or a long time if that is unknown. A slow reader shows only here,
     * because Linux accepts more bytes only after a third of a send buffer of megabytes has drained.
     */
    public static long readSendIdleNanos(Channel channel) {
        return channel instanceof EpollSocketChannel socket && socket.isOpen()
                ? TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataSent())
                : Long.MAX_VALUE;
    }

    @Override
    public long readSendIdleNanos() {
        return readSendIdleNanos(channel);
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public void close() {
        listenerCallDepth++;
        channel.close();
        listenerCallDepth--;
    }

    /** Passes {@code chunk} to the listener, as if it had just been read. */
    public void deliverChunk(ByteBuf chunk) {
        if (closeReported) {
            chunk.release();
            return;
        }
        loop.refreshTime();
        listener.handleChunk(chunk);
    }

    /**
     * Netty reads a socket that the other side has closed to its end, even while reading is paused, and fires {@link
     * #channelInactive} only after it has read all ready sockets. The listener must release each socket's input before
     * that, or thousands that close at once would exhaust the memory.
     */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.closeFuture().addListener(_ -> reportClose());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        deliverChunk((ByteBuf) message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reportClose();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOGGER.debug("event=connection_failed remote={} cause={}", channel.remoteAddress(), cause.getClass());
        } else {
            LOGGER.error("event=connection_failed remote={}", channel.remoteAddress(), cause);
        }
        close();
        reportClose();
    }

    /**
     * Sends as much of {@code chunk} as the socket takes, unless earlier output waits or the pipeline encrypts, and returns whether that
     * was all. Netty's queue and promise cost a quarter as much as the system call.
     */
    private boolean trySendDirectly(ByteBuf chunk) {
        if (!(channel instanceof EpollSocketChannel epollChannel)
                || !(epollChannel.fd() instanceof Socket socket)
                || !chunk.hasMemoryAddress()
                || channel.pipeline().first() != this
                || !channel.isActive()) {
            return false;
        }
        ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
        if (queue == null || queue.totalPendingWriteBytes() > 0) {
            return false;
        }
        try {
            chunk.skipBytes(socket.sendAddress(chunk.memoryAddress(), chunk.readerIndex(), chunk.writerIndex()));
        } catch (IOException e) {
            // Netty's own write fails too, and closes the channel.
            return false;
        }
        return !chunk.isReadable();
    }

    /** Inside a call by the listener, leaves the report to {@link #channelInactive}, which is a task of its own. */
    private void reportClose() {
        if (!closeReported && listenerCallDepth == 0) {
            closeReported = true;
            loop.refreshTime();
            listener.handleClose();
        }
    }
}
