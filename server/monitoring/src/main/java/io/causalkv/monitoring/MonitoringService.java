package io.causalkv.monitoring;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.map.Node;
import io.causalkv.server.NodeContext;
import io.causalkv.server.NodeService;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/** Starts a node's HTTP port and diagnostic commands. They run on a thread of their own, which is idle until asked. */
public final class MonitoringService implements NodeService {
    @Override
    public Closeable start(NodeContext node) throws IOException {
        EventLoopGroup group = EventLoops.createGroup("causalkv-monitoring", 1);
        EventLoop loop = group.next();
        var collector = new StatusCollector(node, loop);
        Closeable stop = () -> {
            collector.close();
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        };
        try {
            collector.registerCommands();
            node.registerAdminCommand(ReplicaExplanation.COMMAND, new ExplainKeyCommand(node, loop));
            Node self = node.getMap().findNode(node.getConfig().nodeId());
            if (self != null && self.httpPort() != 0) {
                var address = new InetSocketAddress(
                        InetAddress.getByName(node.getConfig().listenAddress()), self.httpPort());
                new HttpPort(
                                node.getSecurity(),
                                new HttpRoutes(node, collector, loop),
                                node.getAdmission().limits().reservedConnectionCount())
                        .bindPort(loop, address);
            }
            return stop;
        } catch (IOException | RuntimeException e) {
            stop.close();
            throw e;
        }
    }
}
