package io.causalkv.server;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.message.MergeCodec;
import io.causalkv.server.admin.AuditLog;
import io.causalkv.server.admin.LossCommand;
import io.causalkv.server.admission.ConnectionAcceptor;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.security.NodeSecurity;
import io.causalkv.storage.NodeStorage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a node's volume only as a source of a merge or an export. It has no peers, serves no key, logs nothing and leaves the
 * superblock alone, so it can run beside the node itself.
 */
public final class SalvageServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SalvageServer.class);

    private final ResourceStack resources = new ResourceStack();
    private final NodeLoop loop = new NodeLoop("causalkv-salvage", EventLoops.createHandlerFactory());

    private SalvageServer() {
        resources.addResource(loop::stopLoop);
    }

    /** Replays the log of {@code config}, and listens on {@code port}. */
    public static SalvageServer start(NodeConfig config, int port) throws IOException {
        if (port < 1 || port > 65_535) {
            throw new IllegalArgumentException("--salvage needs a port from 1 to 65535, but has " + port);
        }
        if (!Files.isDirectory(config.getStorageDirectory())) {
            throw new IllegalArgumentException(
                    config.getStorageDirectory() + " does not exist, so there is nothing to salvage");
        }
        var server = new SalvageServer();
        try {
            server.openVolume(config, port);
            return server;
        } catch (IOException | RuntimeException e) {
            server.close();
            throw e;
        }
    }

    /** Returns the error that stopped the server, if one ever does. */
    public CompletableFuture<Throwable> getFailure() {
        return loop.getFailure();
    }

    @Override
    public void close() {
        resources.close();
    }

    private void openVolume(NodeConfig config, int port) throws IOException {
        ClusterMap map = config.readInitialMap();
        NodeSecurity security = NodeSecurity.loadSecurity(config);
        NodeStorage storage = NodeStorage.open(
                config.getStorageDirectory(),
                map.getClusterId(),
                config.nodeId(),
                config.storage(),
                loop.createGuardedExecutor(),
                loop::reportFailure);
        resources.addResource(storage::close);
        resources.addResource(loop::stopLoop);
        NodeRuntime runtime = loop.callAndWait(() -> {
            var created = new NodeRuntime(config, map, loop, storage, null, security, Thread::startVirtualThread);
            storage.replayLog(created.getProtocol()::replayRecord);
            created.startSalvage();
            return created;
        });
        var losses = new LossCommand(runtime.getProtocol(), Thread::startVirtualThread);
        runtime.getAdminCommands()
                .registerCommand(MergeCodec.COMMAND, AuditLog.createCommand(losses::executeMergeRequest));
        var acceptor = new ConnectionAcceptor(
                loop,
                security.isEnabled(),
                runtime.getAdmission(),
                config.limits().stallTimeoutMillis());
        resources.addResource(acceptor);
        acceptor.bindPort(
                new InetSocketAddress(config.listenAddress(), port),
                "salvage",
                new NativePort(runtime, loop, security, config.limits()));
        LOGGER.info("event=salvaging node={} address={} port={}", config.nodeId(), config.listenAddress(), port);
    }
}
