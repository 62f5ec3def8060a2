package io.causalkv.cluster;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.AdminException;
import io.causalkv.server.admin.Json;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.topology.placement.PlacementReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restarts nodes step by step. A step begins only if it makes no key unreadable or unwritable. */
public final class RollingRestart {
    /** Covers the delay until all sites have lifted a restarted node's cap, and until clients have reconnected. */
    private static final Duration STABLE_TIME = Duration.ofSeconds(3);

    private final ClusterMap map;
    private final Function<Node, NodeConnection> connector;
    private final Restarter restarter;
    private final Duration stepTimeout;

    /** Stops nodes gracefully and starts them again. It need not wait until they are ready. */
    public interface Restarter {
        void restartNodes(ClusterMap map, List<Node> nodes) throws IOException;
    }

    /** Nodes by name. A node is skipped if it was not serving at its turn. */
    public record Result(List<String> restartedNodes, List<String> skippedNodes) {}

    public RollingRestart(
            ClusterMap map, Function<Node, NodeConnection> connector, Restarter restarter, Duration stepTimeout) {
        this.map = map;
        this.connector = connector;
        this.restarter = restarter;
        this.stepTimeout = stepTimeout;
    }

    /**
     * Restarts one node at a time or, if {@code bySite}, one site at a time.
     *
     * @throws IOException if a step does not become safe, or its nodes do not serve again, within the step timeout
     */
    public Result restartAll(boolean bySite, Consumer<String> progress) throws IOException {
        var result = new Result(new ArrayList<>(), new ArrayList<>());
        Map<Integer, List<Node>> steps = map.getNodes().stream()
                .collect(Collectors.groupingBy(bySite ? Node::siteId : Node::id, TreeMap::new, Collectors.toList()));
        for (List<Node> step : steps.values()) {
            Set<Integer> servingIds = findServingNodes(step);
            Map<Boolean, List<Node>> byServing =
                    step.stream().collect(Collectors.partitioningBy(node -> servingIds.contains(node.id())));
            List<Node> nodes = byServing.getOrDefault(true, List.of());
            result.skippedNodes().addAll(getNames(byServing.getOrDefault(false, List.of())));
            if (!nodes.isEmpty()) {
                waitUntilSafe(nodes, progress);
                progress.accept(String.format(
                        Locale.ROOT,
                        "Restarting %s (%d of %d nodes done)",
                        formatNames(nodes),
                        result.restartedNodes().size(),
                        map.getNodes().size()));
                restartAndWait(nodes);
                result.restartedNodes().addAll(getNames(nodes));
            }
        }
        return result;
    }

    private void waitUntilSafe(List<Node> nodes, Consumer<String> progress) throws IOException {
        String problem = findProblem(nodes);
        if (problem == null) {
            return;
        }
        problem = "stopping %s would make keys unavailable, because %s".formatted(formatNames(nodes), problem);
        progress.accept("Waiting: " + problem);
        if (!Polling.waitUntil(() -> findProblem(nodes) == null, stepTimeout)) {
            throw new IOException(problem);
        }
    }

    private @Nullable String findProblem(List<Node> nodes) throws IOException {
        return new StopCheck(map, fetchServingStatuses(map.getNodes()))
                .findProblem(NodeSet.of(nodes.stream().mapToInt(Node::id).toArray()));
    }

    private void restartAndWait(List<Node> nodes) throws IOException {
        long startNanos = System.nanoTime();
        restarter.restartNodes(map, nodes);
        for (Node node : nodes) {
            Polling.Condition restarted = () -> fetchStatuses(List.of(node)).stream()
                    .anyMatch(status ->
                            TimeUnit.MILLISECONDS.toNanos(status.uptimeMillis()) < System.nanoTime() - startNanos);
            if (!Polling.waitUntil(restarted, stepTimeout)) {
                throw createTimeout("%s has not restarted".formatted(formatNames(List.of(node))));
            }
        }
        long deadlineNanos = System.nanoTime() + stepTimeout.toNanos();
        Polling.Condition allServing = () -> findServingNodes(nodes).size() == nodes.size();
        do {
            if (!Polling.waitUntil(allServing, Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
                throw createTimeout("%s is not serving".formatted(formatNames(nodes)));
            }
        } while (Polling.waitUntil(() -> !allServing.isMet(), STABLE_TIME));
    }

    /** Returns the statuses of the nodes that answer. Throws if one refuses permanently, as for a lack of rights. */
    private List<NodeStatus> fetchStatuses(List<Node> nodes) throws IOException {
        List<CompletableFuture<byte[]>> replies = new ArrayList<>();
        for (Node node : nodes) {
            NodeConnection connection = connector.apply(node);
            replies.add(connection
                    .runAdminCommand(NodeStatus.COMMAND, new byte[0])
                    .whenComplete((_, _) -> connection.close()));
        }
        List<NodeStatus> statuses = new ArrayList<>();
        for (CompletableFuture<byte[]> reply : replies) {
            try {
                statuses.add(Json.decode(AdminClient.awaitResult(reply), NodeStatus.class));
            } catch (AdminException e) {
                if (!e.getCode().isRetryable() && e.getCode() != ErrorCode.FOREIGN_CLUSTER) {
                    throw e;
                }
            }
        }
        return statuses;
    }

    private Set<Integer> findServingNodes(List<Node> nodes) throws IOException {
        return fetchServingStatuses(nodes).keySet();
    }

    /** A ping would not do: it reports a node as available once any one of its replicas serves reads. */
    private Map<Integer, NodeStatus> fetchServingStatuses(List<Node> nodes) throws IOException {
        List<NodeStatus> statuses = fetchStatuses(nodes);
        if (statuses.stream().anyMatch(status -> status.epoch() > map.getEpoch())) {
            throw new IOException(
                    "the cluster map has changed; restart the nodes when the topology change is complete");
        }
        return statuses.stream()
                .filter(NodeStatus::available)
                .collect(Collectors.toMap(NodeStatus::nodeId, status -> status, (first, _) -> first));
    }

    private IOException createTimeout(String problem) {
        return new IOException(String.format(
                Locale.ROOT, "%s after %d s; no further node was restarted", problem, stepTimeout.toSeconds()));
    }

    private String formatNames(List<Node> nodes) {
        return String.join(", ", getNames(nodes));
    }

    private List<String> getNames(List<Node> nodes) {
        return nodes.stream()
                .map(node -> PlacementReport.formatNode(map, node.id()))
                .toList();
    }
}
