package io.causalkv.server.peer;

import io.causalkv.client.transport.HostResolver;
import io.causalkv.client.transport.Sockets;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.protocol.host.PeerNetwork;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.FrameInput;
import io.causalkv.server.net.FrameOutput;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.net.SocketStream;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to connect to a peer, and the connection that results.
 *
 * <p>Messages are held until the peer has acknowledged the hello. By then it has closed this node's earlier
 * connections, and a hello that it receives late belongs to a connection with no messages, so none is reordered.
 */
final class OutboundConnection implements ByteStream.Listener {
    private static final int MAX_ACKNOWLEDGMENT_BYTES = 4096;
    /** A new attempt is faster than the kernel's second retransmission of a SYN. */
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    /** A TLS handshake between processes that have just started is slow. */
    private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** One late tick counts for at most this fraction of the silence timeout, which is at least 8 ticks. */
    private static final int MIN_CHECKS_PER_TIMEOUT = 8;

    private static final long NEVER = Long.MAX_VALUE;

    private final PeerEnvironment environment;
    private final NodeLoop loop;
    private final PeerHello hello;
    private final long maxHeldBytes;
    private final FrameInput input = new FrameInput();
    private final MessageCompressor compressor;
    private final BiConsumer<ByteBuf, PeerMessage> encoder;
    private @Nullable ByteStream stream;
    private @Nullable FrameOutput output;
    /** The frames that wait for the handshake; null once it has ended. */
    private @Nullable ByteBuf heldFrames = ByteBufAllocator.DEFAULT.ioBuffer();

    private boolean established;
    private @Nullable ErrorCode refusalCode;
    private long remainingTimeoutNanos;
    private long lastCheckNanos;
    private long slowUntilNanos = Long.MIN_VALUE;
    private @Nullable String closeCause;

    /** Starts to connect to the address at {@code addressIndex}, modulo their count. Messages are dropped while {@code maxHeldBytes} wait for the handshake. */
    OutboundConnection(
            PeerEnvironment environment,
            PeerHello hello,
            InetSocketAddress unresolvedAddress,
            int addressIndex,
            long maxHeldBytes,
            BooleanSupplier mayCompress) {
        this.compressor = new MessageCompressor(mayCompress);
        this.encoder = compressor::writeMessage;
        this.maxHeldBytes = maxHeldBytes;
        this.environment = environment;
        this.loop = environment.loop();
        this.hello = hello;
        startTimeout(HANDSHAKE_TIMEOUT_NANOS);
        var _ = HostResolver.SYSTEM
                .resolveHost(unresolvedAddress.getHostString())
                .whenCompleteAsync(
                        (addresses, error) -> {
                            if (error != null) {
                                close("the host name " + unresolvedAddress.getHostString() + " does not resolve");
                            } else if (closeCause == null) {
                                connectSocket(new InetSocketAddress(
                                        addresses.get(Math.floorMod(addressIndex, addresses.size())),
                                        unresolvedAddress.getPort()));
                            }
                        },
                        loop);
    }

    /** Returns false if the message was dropped because the buffer is full. */
    boolean sendMessage(PeerMessage message, boolean deferrable) {
        if (closeCause != null) {
            return false;
        }
        int byteCount;
        if (heldFrames != null && heldFrames.readableBytes() < maxHeldBytes) {
            byteCount = Frames.writeFrame(heldFrames, encoder, message);
        } else if (heldFrames == null && output != null && output.getUnsentBytes() < environment.bufferBytes()) {
            byteCount =
                    deferrable ? output.writeDeferrableFrame(encoder, message) : output.writeFrame(encoder, message);
            expectAcknowledgment();
        } else {
            return false;
        }
        environment.metrics().addCount(Counter.PEER_SENT_BYTES, byteCount);
        return true;
    }

    /**
     * Detects a connection that died with no reset, which TCP would keep for many minutes. A stall of this node does not
     * count, because the acknowledgment may be waiting in the socket.
     */
    void checkTimeout() {
        if (remainingTimeoutNanos == NEVER) {
            return;
        }
        remainingTimeoutNanos -=
                Math.min(loop.getNanos() - lastCheckNanos, environment.silenceTimeoutNanos() / MIN_CHECKS_PER_TIMEOUT);
        lastCheckNanos = loop.getNanos();
        if (remainingTimeoutNanos < 0) {
            close(established ? "sent data was not acknowledged in time" : "the handshake timed out");
        }
    }

    /** Returns whether the peer has accepted the connection, even if it is closed now. */
    boolean isEstablished() {
        return established;
    }

    /** Returns why the process at the address has rejected the hello, or null if it has not. */
    @Nullable
    ErrorCode getRefusalCode() {
        return refusalCode;
    }

    /** Returns why the connection is closed, or null if it is not. */
    @Nullable
    String getCloseCause() {
        return closeCause;
    }

    /** Returns whether the peer has recently reported that a message is slow to arrive. */
    boolean hasSlowMessage() {
        return closeCause == null && loop.getNanos() < slowUntilNanos;
    }

    long getUnsentBytes() {
        return (heldFrames == null ? 0 : heldFrames.readableBytes()) + (output == null ? 0 : output.getUnsentBytes());
    }

    void close(String cause) {
        if (closeCause != null) {
            return;
        }
        closeCause = cause;
        compressor.close();
        input.clear();
        if (heldFrames != null) {
            heldFrames.release();
            heldFrames = null;
        }
        if (stream != null) {
            stream.close();
        }
    }

    @Override
    public void handleChunk(ByteBuf chunk) {
        input.addChunk(chunk);
        try {
            while (closeCause == null && input.hasFrame(MAX_ACKNOWLEDGMENT_BYTES)) {
                Reply reply = input.readFrame(ReplyCodec::readReply);
                if (reply.id() == InboundConnection.SLOW_MESSAGE_ID) {
                    slowUntilNanos = loop.getNanos() + environment.silenceTimeoutNanos() / 2;
                }
                if (reply instanceof Reply.Failure failure) {
                    refusalCode = failure.code();
                    close(failure.code() + ": " + failure.message());
                } else {
                    handleAcknowledgment();
                }
            }
        } catch (InvalidInputException e) {
            close("the reply is malformed: " + e.getMessage());
        }
    }

    @Override
    public void handleClose() {
        close(established ? "the peer closed the connection" : "the connection ended during the handshake");
        input.clear();
    }

    private void handleAcknowledgment() {
        remainingTimeoutNanos = NEVER;
        if (heldFrames != null && stream != null) {
            established = true;
            environment.metrics().addCount(Counter.PEER_CONNECTS, 1);
            ByteBuf frames = heldFrames;
            heldFrames = null;
            stream.writeChunk(frames);
            expectAcknowledgment();
        }
    }

    private void expectAcknowledgment() {
        if (remainingTimeoutNanos == NEVER) {
            startTimeout(environment.silenceTimeoutNanos());
        }
    }

    private void startTimeout(long timeoutNanos) {
        lastCheckNanos = loop.getNanos();
        remainingTimeoutNanos = timeoutNanos;
    }

    private void connectSocket(InetSocketAddress address) {
        Bootstrap bootstrap = Sockets.createBootstrap(loop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var socketStream = new SocketStream(loop, channel, OutboundConnection.this);
                        environment.security().addPeerTls(channel);
                        channel.pipeline().addLast(socketStream);
                        stream = socketStream;
                    }
                });
        Sockets.connectSocket(bootstrap, address, this::sendHello, cause -> close(String.valueOf(cause.getMessage())));
    }

    private void sendHello() {
        output = new FrameOutput(loop, Objects.requireNonNull(stream), PeerNetwork.MAX_DEFERRAL_MICROS);
        output.writeFrame(PeerHello::writeHello, hello);
    }
}
