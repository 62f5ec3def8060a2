package io.causalkv.resp;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.Address;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.map.Node;
import io.causalkv.server.NodeContext;
import io.causalkv.server.security.NodeSecurity;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.ssl.SslContext;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the connections of one node share: the engine, and the limits on their number and memory. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot fail in a way that matters.
final class RespServer {
    /** The memory that a connection may use even when that of all connections is exhausted. */
    static final int GUARANTEED_BYTES = 32 << 10;

    private static final long STALL_CHECK_SECONDS = 1;

    private final NodeContext node;
    private final Node self;
    private final Set<RespConnection> connections = new LinkedHashSet<>();
    private final ScanCursors scanCursors = new ScanCursors();
    private @Nullable ClientEngine engine;
    private long bufferedBytes;
    private long acceptedCount;

    RespServer(NodeContext node, Node self) {
        this.node = node;
        this.self = self;
    }

    NodeSecurity getSecurity() {
        return node.getSecurity();
    }

    ScanCursors getScanCursors() {
        return scanCursors;
    }

    int getConnectionCount() {
        return connections.size();
    }

    String getSiteName() {
        return node.getMap().getSites().get(self.siteId()).name();
    }

    /** Starts the engine on first use, so a node with no Redis client does no work for it. */
    ClientEngine getEngine() {
        if (engine == null) {
            // A node cannot move, so it is the Redis client that changes sites, with its token.
            engine = new LocalHost(node, Address.of(self))
                    .startEngine(EngineConfig.DEFAULT.withSite(getSiteName()).withRebindEnabled(false));
            engine.installMap(node.getMap());
        }
        return engine;
    }

    TokenCodec createTokenCodec() {
        return new TokenCodec(node.getMap().getClusterId(), getSecurity().getTokenKeys());
    }

    void addBufferedBytes(long byteCount) {
        bufferedBytes += byteCount;
    }

    /** Returns whether a connection may buffer {@code byteCount} further bytes. */
    boolean hasMemoryFor(long byteCount) {
        return byteCount <= GUARANTEED_BYTES
                || bufferedBytes + byteCount <= node.getConfig().limits().clientBufferBytes();
    }

    void acceptChannel(Channel channel) {
        if (connections.size() >= node.getConfig().limits().maxConnections()) {
            channel.writeAndFlush(
                            Unpooled.copiedBuffer("-ERR max number of clients reached\r\n", StandardCharsets.US_ASCII))
                    .addListener(ChannelFutureListener.CLOSE);
            return;
        }
        SslContext sslContext = getSecurity().getServerContext();
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        if (acceptedCount++ == 0) {
            node.getEventLoop()
                    .scheduleWithFixedDelay(
                            this::closeStalledConnections, STALL_CHECK_SECONDS, STALL_CHECK_SECONDS, TimeUnit.SECONDS);
        }
        var connection = new RespConnection(this, channel, acceptedCount);
        connections.add(connection);
        channel.closeFuture().addListener(result -> connections.remove(connection));
        channel.pipeline().addLast(connection);
    }

    /** Closes each connection after its current command. */
    CompletableFuture<Void> closeConnections() {
        return CompletableFuture.allOf(List.copyOf(connections).stream()
                .map(RespConnection::closeAfterCommand)
                .toArray(CompletableFuture<?>[]::new));
    }

    private void closeStalledConnections() {
        long maxCheckCount = Math.ceilDiv(
                node.getConfig().limits().stallTimeoutMillis(), TimeUnit.SECONDS.toMillis(STALL_CHECK_SECONDS));
        List.copyOf(connections).forEach(connection -> connection.closeIfStalled(maxCheckCount));
    }
}
