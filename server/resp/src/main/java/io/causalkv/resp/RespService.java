package io.causalkv.resp;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.NodeContext;
import io.causalkv.server.NodeService;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves the Redis protocol on the node's {@code respPort}, unless that is 0, and deletes expired hashes. */
public final class RespService implements NodeService {
    private static final long STOP_TIMEOUT_SECONDS = 2;

    @Override
    public Closeable start(NodeContext node) throws IOException {
        Node self = node.getMap().findNode(node.getConfig().nodeId());
        if (self == null) {
            return () -> {};
        }
        var server = new RespServer(node, self);
        new ExpiredHashSweeper(server).pollRepeatedly();
        if (self.respPort() == 0) {
            return () -> {};
        }
        EventLoop loop = node.getEventLoop();
        ClusterMap map = node.getMap();
        loop.execute(() -> RedisKeys.bindMap(map));
        Channel listener = node.getAcceptor()
                .bindPort(
                        new InetSocketAddress(node.getConfig().listenAddress(), self.respPort()),
                        "the Redis protocol",
                        server);
        return () -> {
            if (!loop.isShuttingDown()) {
                listener.close().awaitUninterruptibly(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                CompletableFuture.<Void>completedFuture(null)
                        .thenComposeAsync(_ -> server.closeConnections(), loop)
                        .completeOnTimeout(
                                null,
                                Math.max(
                                        TimeUnit.SECONDS.toMillis(STOP_TIMEOUT_SECONDS),
                                        node.getRemainingDrainTime().toMillis()),
                                TimeUnit.MILLISECONDS)
                        .join();
            }
        };
    }
}
