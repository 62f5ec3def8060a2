package io.causalkv.server;

import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.security.NodeSecurity;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the node's own address, while the node opens its storage, whether another process already serves as this node. Its own
 * {@link StartupResponder} only refuses.
 */
final class IdentityCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Endpoint endpoint;
    private final CompletableFuture<Boolean> isAnswered;

    IdentityCheck(NodeConfig config, ClusterMap map, NodeSecurity security) {
        Node self = map.getNode(config.nodeId());
        endpoint = Endpoint.ofNode(map.getClusterId(), self);
        if (self.host().equals(config.listenAddress())) {
            // Only one process can bind that port.
            isAnswered = CompletableFuture.completedFuture(false);
            return;
        }
        var connection = NodeConnection.openConnection(endpoint, security.getNodeClientContext(), "", "", TIMEOUT);
        isAnswered = connection.fetchState().handle((state, _) -> {
            connection.close();
            return state != null;
        });
    }

    /** Call it before the node contacts a peer, whose connections to the other process it would end. */
    void awaitResult() throws IOException {
        if (isAnswered.join()) {
            throw new IOException("another process already runs as node_id=" + endpoint.nodeId() + " at "
                    + endpoint.address() + "; stop it, or give this host its own configuration");
        }
    }
}
