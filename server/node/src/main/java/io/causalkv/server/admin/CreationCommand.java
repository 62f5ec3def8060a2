package io.causalkv.server.admin;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.server.security.Principal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Lets a node create its shards until it stops, if the payload is not empty, and returns its {@link Progress}. */
public record CreationCommand(ProtocolNode protocol, Executor blockingExecutor) {
    public static final String NAME = "create-shards";

    /** Whether one of the node's replicas waits for its creation, and whether one lacks a shard that has existed. */
    public record Progress(boolean waiting, boolean lost) {}

    /** Runs the command on all nodes of {@code map}, and throws if one does not answer. */
    public static Progress callNodes(ClusterMap map, Function<Node, NodeConnection> connector, boolean allowsCreation)
            throws IOException {
        List<NodeConnection> connections =
                map.getNodes().stream().map(connector).toList();
        try {
            List<CompletableFuture<byte[]>> results = connections.stream()
                    .map(connection -> connection.runAdminCommand(NAME, new byte[allowsCreation ? 1 : 0]))
                    .toList();
            var reports = new ArrayList<Progress>();
            for (int index = 0; index < results.size(); index++) {
                try {
                    reports.add(Json.decode(results.get(index).join(), Progress.class));
                } catch (CompletionException e) {
                    Node node = map.getNodes().get(index);
                    throw new IOException(
                            "all nodes must run, but %s/%s has failed: %s"
                                    .formatted(
                                            map.getSiteOf(node.id()).name(),
                                            node.index(),
                                            results.get(index).exceptionNow().getMessage()),
                            e);
                }
            }
            return new Progress(
                    reports.stream().anyMatch(Progress::waiting),
                    reports.stream().anyMatch(Progress::lost));
        } finally {
            connections.forEach(NodeConnection::close);
        }
    }

    public CompletableFuture<byte[]> executeRequest(Principal principal, byte[] payload) {
        if (payload.length > 0) {
            AuditLog.logAction(principal, "create_cluster");
            protocol.setCreationAllowed(true);
        }
        var replicas = protocol.getDiagnostics().replicas();
        var progress = new Progress(
                replicas.stream().anyMatch(replica -> replica.status().phase() == ReplicaPhase.NEW),
                replicas.stream().anyMatch(replica -> replica.status().loss().isOpen()));
        return CompletableFuture.supplyAsync(() -> Json.encode(progress), blockingExecutor);
    }
}
