package io.causalkv.server.admission;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.client.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the connections of the ports that applications use. With TLS, threads of its own accept them and run their
 * handshakes, and a connection moves to the node's loop only afterwards. The tens of thousands of clients that reconnect
 * after a restart therefore use all cores, and do not stop replication. See journal/reconnect-storm.md.
 */
public final class ConnectionAcceptor implements Closeable {
    private static final int MAX_THREAD_COUNT = 8;

    /**
     * Far above the handshakes that start in an iteration, or sockets would wait in the kernel, oldest first. It also lets
     * a busy aggregator accept all nodes of its site before their handshakes time out.
     */
    private static final int ACCEPTS_PER_ITERATION = 256;

    /** What a port does with each of its connections. */
    public interface Port {
        /** Returns the context for the next connection, or null for no TLS. Any thread may call it. */
        @Nullable
        SslContext getSslContext();

        /** Sets the channel's options before its first read. Any thread may call it. */
        void configureChannel(Channel channel);

        /** Adds the port's handlers, on the node's loop. */
        void acceptChannel(Channel channel);
    }

    private final EventLoop nodeLoop;
    private final @Nullable EventLoopGroup handshakeLoops;
    private final PendingHandshakes pending;
    private final long timeoutMillis;
    private final Map<EventLoop, HandshakeQueue> queues = new ConcurrentHashMap<>();

    /** Creates an acceptor that closes a connection whose handshake takes longer than {@code timeoutMillis}. */
    public ConnectionAcceptor(EventLoop nodeLoop, boolean usesTls, AdmissionControl admission, long timeoutMillis) {
        this(
                nodeLoop,
                usesTls,
                new PendingHandshakes(
                        admission.limits().handshakeCount() + admission.limits().clientConnectionCount(),
                        admission.clientConnections()),
                timeoutMillis);
    }

    ConnectionAcceptor(EventLoop nodeLoop, boolean usesTls, PendingHandshakes pending, long timeoutMillis) {
        this.nodeLoop = nodeLoop;
        this.timeoutMillis = timeoutMillis;
        this.pending = pending;
        handshakeLoops = usesTls
                ? EventLoops.createGroup(
                        "causalkv-tls",
                        Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors()))
                : null;
    }

    /** Returns the listening channel. Blocks. {@code protocolName} appears in the message of a failure. */
    public Channel bindPort(InetSocketAddress address, String protocolName, Port port) throws IOException {
        // Netty's epoll transport takes a new socket's descriptor for a short read, and would stop after each.
        var acceptLimit = new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(ACCEPTS_PER_ITERATION);
        ServerBootstrap bootstrap = Sockets.createServerBootstrap(handshakeLoops == null ? nodeLoop : handshakeLoops)
                .option(ChannelOption.RECVBUF_ALLOCATOR, acceptLimit)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        startConnection(channel, port);
                    }
                });
        return Sockets.bindSocket(bootstrap, address, protocolName);
    }

    /**
     * Counts an accepted {@code channel} among the handshakes, of which the oldest may be closed, until it closes or the
     * returned action runs.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot fail in a way that matters.
    public Runnable awaitAuthentication(Channel channel) {
        Runnable remover = pending.addSocket(channel::close);
        channel.closeFuture().addListener(_ -> remover.run());
        return remover;
    }

    @Override
    public void close() {
        if (handshakeLoops != null) {
            handshakeLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private void startConnection(Channel channel, Port port) {
        port.configureChannel(channel);
        SslContext sslContext = port.getSslContext();
        if (sslContext == null) {
            port.acceptChannel(channel);
            return;
        }
        var handshake = new TlsHandshake(channel, sslContext, timeoutMillis, nodeLoop, port::acceptChannel);
        channel.pipeline().addLast(handshake);
        handshake.addEndListener(pending.addSocket(handshake::abortHandshake));
        queues.computeIfAbsent(channel.eventLoop(), HandshakeQueue::new).addHandshake(handshake);
    }
}
