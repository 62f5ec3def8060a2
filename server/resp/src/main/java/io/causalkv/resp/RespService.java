package io.causalkv.resp;

import io.causalkv.client.transport.Sockets;
import io.causalkv.core.map.Node;
import io.causalkv.server.NodeContext;
import io.causalkv.server.NodeService;
import io.causalkv.server.admission.ReadAllocator;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves the Redis protocol on the node's {@code respPort}, unless that is 0. */
public final class RespService implements NodeService {
    private static final long STOP_TIMEOUT_SECONDS = 2;
    private static final int MAX_READ_BYTES = 64 << 10;

    @Override
    public Closeable start(NodeContext node) throws IOException {
        Node self = node.getMap().findNode(node.getConfig().nodeId());
        if (self == null || self.respPort() == 0) {
            return () -> {};
        }
        var server = new RespServer(node, self);
        EventLoop loop = node.getEventLoop();
        ServerBootstrap bootstrap = Sockets.createServerBootstrap(loop)
                // One read in each iteration, so that a deep pipeline does not hold up replication.
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ReadAllocator(node.getAdmission().memory(), MAX_READ_BYTES, 1))
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server.acceptChannel(channel);
                    }
                });
        Channel listener = Sockets.bindSocket(
                bootstrap,
                new InetSocketAddress(node.getConfig().listenAddress(), self.respPort()),
                "the Redis protocol");
        return () -> {
            if (!loop.isShuttingDown()) {
                listener.close().awaitUninterruptibly(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                CompletableFuture.<Void>completedFuture(null)
                        .thenComposeAsync(_ -> server.closeConnections(), loop)
                        .completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
            }
        };
    }
}
