package io.causalkv.bench.load;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.transport.EventLoops;
import io.causalkv.client.transport.NettyHost;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.storage.io.DescriptorLimit;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Application processes that are connected but send no operation. Each is a real {@link ClientEngine}, so it pings, follows
 * the map and reconnects. They share one thread that carries no load.
 */
public final class IdleClients implements AutoCloseable {
    /** An engine gets every fifth tick, the fewest with which its timeouts keep their length. */
    private static final int TICK_STRIDE = 5;

    /** Real processes do not all start in the same instant. */
    private static final long START_INTERVAL_MILLIS = 2;

    private final EventLoopGroup group = EventLoops.createGroup("idle-clients", 1);
    private final EventLoop loop = group.next();
    private final List<ClientEngine> engines = new ArrayList<>();
    private int tickOffset;

    /** Rejects a count that leaves this process no file descriptor for a second connection of each client. */
    public static void checkClientCount(int clientCount) {
        long maxCount = DescriptorLimit.readProcessLimit() / 2;
        if (clientCount < 0 || clientCount > maxCount) {
            throw new IllegalArgumentException("idle client count is " + clientCount + ", but must be from 0 to "
                    + maxCount + ", half of the limit of file descriptors");
        }
    }

    /** Returns when {@code clientCount} clients have started. Each site gets a share in proportion to its nodes. */
    public void startClients(ClusterAccess access, ClusterMap map, int clientCount) throws InterruptedException {
        var host = new NettyHost(loop, access.credentials().sslContext());
        for (int index = 0; index < clientCount; index++) {
            Node node = map.getNodes().get(index % map.getNodes().size());
            var config = access.createEngineConfig()
                    .withSite(map.getSiteOf(node.id()).name());
            loop.submit(() -> addEngine(new ClientEngine(config, host), map)).sync();
            Thread.sleep(START_INTERVAL_MILLIS);
        }
    }

    @Override
    public void close() {
        loop.execute(() -> engines.forEach(ClientEngine::close));
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private void addEngine(ClientEngine engine, ClusterMap map) {
        if (engines.isEmpty()) {
            var _ = loop.scheduleAtFixedRate(this::handleTick, 0, ClientEngine.TICK_MICROS, TimeUnit.MICROSECONDS);
        }
        engines.add(engine);
        engine.installMap(map);
    }

    private void handleTick() {
        tickOffset = (tickOffset + 1) % TICK_STRIDE;
        for (int index = tickOffset; index < engines.size(); index += TICK_STRIDE) {
            engines.get(index).handleTick();
        }
    }
}
