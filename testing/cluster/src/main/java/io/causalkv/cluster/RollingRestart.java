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
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Restarts nodes step by step. A step begins only if it makes no key unreadable or unwritable, and stops no transactions. */
public final class RollingRestart {
    /** Covers the delay until all sites have lifted a restarted node's cap, and until clients have reconnected. */
    private static final Duration STABLE_TIME = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Function<Node, NodeConnection> connector;
    private final Restarter restarter;
    private final Duration stepTimeout;
    private ClusterMap map;

    /** Stops nodes gracefully and starts them again. It need not wait until they are ready. */
    public interface Restarter {
        void restartNodes(ClusterMap map, List<Node> nodes) throws IOException;
    }

    /** Nodes by name. {@code skipReasons} has an entry for each of {@code skippedNodes}. */
    public record Result(List<String> restartedNodes, List<String> skippedNodes, Map<String, String> skipReasons) {}

    /**
     * The next step.
     *
     * @param nodes empty if no step is safe
     * @param reasonsByName why each remaining node cannot be restarted; empty if a step is safe or a restarted node has failed
     * @param waitReason null if a step is safe, or if no remaining node is serving
     */
    private record Selection(
            List<Node> nodes,
            Map<String, String> reasonsByName,
            @Nullable String waitReason) {}

    public RollingRestart(
            ClusterMap map, Function<Node, NodeConnection> connector, Restarter restarter, Duration stepTimeout) {
        this.map = map;
        this.connector = connector;
        this.restarter = restarter;
        this.stepTimeout = stepTimeout;
    }

    /**
     * Restarts one node at a time or, if {@code bySite}, one site at a time. Unsafe steps are postponed, and skipped once
     * none of them has become safe within the step timeout.
     *
     * @throws IOException if a restarted node does not serve within the step timeout
     */
    public Result restartAll(boolean bySite, Consumer<String> progress) throws IOException {
        Map<Integer, List<Node>> nodesByStep = map.getNodes().stream()
                .collect(Collectors.groupingBy(
                        bySite ? Node::siteId : Node::id, TreeMap::new, Collectors.toCollection(ArrayList::new)));
        Collection<List<Node>> steps = nodesByStep.values();
        List<Node> restartedNodes = new ArrayList<>();
        while (true) {
            Selection selection = waitForSafeStep(steps, restartedNodes, progress);
            if (selection.nodes.isEmpty()) {
                return new Result(
                        getNames(restartedNodes),
                        List.copyOf(selection.reasonsByName.keySet()),
                        selection.reasonsByName);
            }
            progress.accept(String.format(
                    Locale.ROOT,
                    "Restarting %s (%d of %d nodes done)",
                    formatNames(selection.nodes),
                    restartedNodes.size(),
                    map.getNodes().size()));
            restartAndWait(selection.nodes);
            restartedNodes.addAll(selection.nodes);
            steps.forEach(step -> step.removeAll(selection.nodes));
        }
    }

    private Selection waitForSafeStep(
            Collection<List<Node>> steps, List<Node> restartedNodes, Consumer<String> progress) throws IOException {
        long deadlineNanos = System.nanoTime() + stepTimeout.toNanos();
        Selection selection = selectStep(steps, restartedNodes);
        if (selection.waitReason != null) {
            progress.accept("Waiting: " + selection.waitReason);
        }
        while (selection.waitReason != null && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            selection = selectStep(steps, restartedNodes);
        }
        if (selection.waitReason != null && selection.reasonsByName.isEmpty()) {
            throw createTimeout(selection.waitReason);
        }
        return selection;
    }

    private Selection selectStep(Collection<List<Node>> steps, List<Node> restartedNodes) throws IOException {
        Map<Integer, NodeStatus> statuses = fetchServingStatuses(map.getNodes());
        if (adoptNewerMap(statuses.values())) {
            statuses = fetchServingStatuses(map.getNodes());
        }
        for (Node node : restartedNodes) {
            // A release that fails some time after its start must not reach further nodes.
            if (map.findNode(node.id()) != null && !statuses.containsKey(node.id())) {
                return new Selection(List.of(), Map.of(), getName(node) + " is not serving");
            }
        }
        var check = new StopCheck(map, statuses);
        Map<String, String> reasonsByName = new LinkedHashMap<>();
        String waitReason = null;
        for (List<Node> step : steps) {
            step.removeIf(node -> map.findNode(node.id()) == null);
            step.forEach(node -> reasonsByName.put(getName(node), "it is not serving"));
            List<Node> nodes = step.stream()
                    .filter(node -> check.statuses().containsKey(node.id()))
                    .toList();
            if (!nodes.isEmpty()) {
                String problem = check.findProblem(
                        NodeSet.of(nodes.stream().mapToInt(Node::id).toArray()));
                if (problem == null) {
                    return new Selection(nodes, Map.of(), null);
                }
                String reason =
                        "stopping %s would make keys unavailable, because %s".formatted(formatNames(nodes), problem);
                nodes.forEach(node -> reasonsByName.put(getName(node), reason));
                waitReason = Objects.requireNonNullElse(waitReason, reason);
            }
        }
        return new Selection(List.of(), reasonsByName, waitReason);
    }

    /** Follows a topology change, such as the automatic replacement of a dead node. Returns whether the map has changed. */
    private boolean adoptNewerMap(Collection<NodeStatus> statuses) throws IOException {
        NodeStatus newest = statuses.stream()
                .max(Comparator.comparingInt(NodeStatus::epoch))
                .orElse(null);
        if (newest == null || newest.epoch() <= map.getEpoch()) {
            return false;
        }
        try (NodeConnection connection = connector.apply(map.getNode(newest.nodeId()))) {
            map = AdminClient.awaitResult(connection.fetchMap());
        }
        return true;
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
        return fetchStatuses(nodes).stream()
                .filter(status ->
                        status.available() && status.metrics().getOrDefault(NodeStatus.REJOINING_METRIC, 0L) == 0)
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
        return nodes.stream().map(this::getName).toList();
    }

    /** Also names a node that has left the map. */
    private String getName(Node node) {
        return map.getSites().get(node.siteId()).name() + "/" + node.index();
    }
}
