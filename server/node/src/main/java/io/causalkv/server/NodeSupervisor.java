package io.causalkv.server;

import io.causalkv.protocol.node.ConflictingDiskException;
import io.causalkv.server.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node until it is asked to stop or it fails. */
final class NodeSupervisor {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeSupervisor.class);

    private final NodeConfig config;
    private final Supplier<List<NodeService>> serviceFactory;
    private final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();

    NodeSupervisor(NodeConfig config, Supplier<List<NodeService>> serviceFactory) {
        this.config = config;
        this.serviceFactory = serviceFactory;
    }

    /** Starts a graceful stop. Thread-safe. */
    void requestStop() {
        stopRequest.complete(true);
    }

    /**
     * Returns after a graceful stop.
     *
     * @throws IOException if the node cannot start, or has failed and no longer answers or acknowledges anything
     */
    void runNode() throws IOException {

        try (NodeServer server = NodeServer.start(config, serviceFactory.get())) {
            CompletableFuture.anyOf(stopRequest, server.getFailure()).join();
            if (!server.getFailure().isDone()) {
                server.drainRequests();
                return;
            }
            Throwable failure = server.getFailure().join();
            if (failure instanceof ConflictingDiskException e) {
                throw e;
            }
            LOGGER.error("event=node_failed", failure);
            throw switch (failure) {
                case IOException e -> new IOException("the node stopped after a storage failure: " + e.getMessage(), e);
                default -> new IOException("the node stopped after an internal error: " + failure, failure);
            };
        }
    }
}
