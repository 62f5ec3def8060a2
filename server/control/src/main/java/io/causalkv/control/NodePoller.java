package io.causalkv.control;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.Json;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.topology.change.DiskUsage;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Sends commands to nodes over connections that it opens on demand and keeps. Not thread-safe. */
final class NodePoller implements AutoCloseable {
    private static final long POLL_TIMEOUT_MILLIS = 3000;

    private static final Duration NODE_REQUEST_TIMEOUT = Duration.ofSeconds(15);

    private final Function<Node, NodeConnection> connector;
    private final IntPredicate isPartitioned;
    private final Map<Integer, NodeConnection> connections = new HashMap<>();

    NodePoller(Function<Node, NodeConnection> connector) {
        this.connector = connector;
        isPartitioned = _ -> false;
    }

    /** Creates a poller with the rights of {@code node}, to which its emulated partitions apply. */
    NodePoller(NodeContext node) {
        connector = peer -> node.connectToNode(peer, NODE_REQUEST_TIMEOUT);
        isPartitioned = new EmulatedLinks(node)::isPartitioned;
    }

    /** Returns the disk usage of those of {@code nodes} that answer, by node id. */
    Map<Integer, DiskUsage> fetchDiskUsage(Collection<Node> nodes) {
        return pollNodes(nodes, NodeStatus.COMMAND, json -> {
            Map<String, Long> metrics = Json.decode(json, NodeStatus.class).metrics();
            return new DiskUsage(
                    metrics.getOrDefault("storage_store_disk_bytes", 0L),
                    metrics.getOrDefault("storage_free_disk_bytes", 0L));
        });
    }

    /** Asks all {@code nodes} at once, and returns the reports of those that answer, by node id. */
    Map<Integer, NodeReport> fetchReports(Collection<Node> nodes) {
        return pollNodes(nodes, ControlCommands.REPORT, ControlCodec.REPORT::decode);
    }

    /** Runs a command with no payload on all {@code nodes} at once, and returns the results that arrive, by node id. */
    <T> Map<Integer, T> pollNodes(Collection<Node> nodes, String command, Function<byte[], T> decoder) {
        Map<Integer, CompletableFuture<Optional<byte[]>>> replies = new HashMap<>();
        for (Node node : nodes) {
            replies.computeIfAbsent(
                    node.id(),
                    _ -> runCommand(node, command, ControlCommands.NO_PAYLOAD)
                            .thenApply(Optional::of)
                            .orTimeout(POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                            .exceptionally(_ -> Optional.empty()));
        }
        Map<Integer, T> results = new TreeMap<>();
        replies.forEach(
                (nodeId, reply) -> reply.join().ifPresent(payload -> results.put(nodeId, decoder.apply(payload))));
        return results;
    }

    /** Returns the newest map that any of the reporting nodes has, which is {@code map} if none is ahead of it. */
    ClusterMap fetchNewestMap(ClusterMap map, Map<Integer, NodeReport> reports) {
        return reports.entrySet().stream()
                .filter(entry -> entry.getValue().progress().epoch() > map.getEpoch())
                .max(Map.Entry.comparingByValue(
                        Comparator.comparingInt(report -> report.progress().epoch())))
                .map(entry ->
                        getConnection(map.getNode(entry.getKey())).fetchMap().join())
                .orElse(map);
    }

    CompletableFuture<byte[]> runCommand(Node node, String command, byte[] payload) {
        if (isPartitioned.test(node.id())) {
            return CompletableFuture.failedFuture(new CausalKvException(
                    new Failure(ErrorCode.UNREACHABLE, "node " + node.id() + " is behind an emulated partition")));
        }
        return getConnection(node).runAdminCommand(command, payload);
    }

    /** Closes the connections. The poller stays usable. */
    @Override
    public void close() {
        connections.values().forEach(NodeConnection::close);
        connections.clear();
    }

    private NodeConnection getConnection(Node node) {
        return connections.compute(node.id(), (_, old) -> old == null || old.isClosed() ? connector.apply(node) : old);
    }
}
