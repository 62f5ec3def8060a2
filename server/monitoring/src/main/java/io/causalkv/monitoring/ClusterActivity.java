package io.causalkv.monitoring;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.monitoring.NodeActivity.Rate;
import io.causalkv.monitoring.NodeActivity.SlowRequest;
import io.causalkv.monitoring.NodeActivity.Speed;
import io.causalkv.server.security.Principal;
import io.causalkv.server.security.Right;
import io.causalkv.topology.placement.PlacementReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The speed of the nodes that answered, and the busiest keys, keyspaces and users. It leaves a node only through {@link #selectFor}.
 *
 * @param nodes the first of {@code nodeCount}, the slow ones first and then by their lag
 * @param frontierWait null if no node is serving
 * @param slowRequests the slowest of the recent ones
 */
public record ClusterActivity(
        int nodeCount,
        List<NodeRow> nodes,
        @Nullable FrontierWait frontierWait,
        List<Rate> keys,
        List<Rate> keyspaces,
        List<Rate> users,
        List<SlowRequestRow> slowRequests) {
    private static final int MAX_NODE_COUNT = 12;
    private static final int MAX_SLOW_REQUEST_COUNT = 10;

    /** The figures of one node. */
    public record NodeRow(String name, NodeState state, boolean slow, long requestsPerSecond, Speed speed) {}

    /** The frontier waits longest for the writes of {@code origin} to reach {@code receiver}, which may be the same node. */
    public record FrontierWait(String origin, String receiver, long lagMillis) {}

    /** A slow request and the node that answered it. */
    public record SlowRequestRow(String node, SlowRequest request) {}

    private record Source(String name, NodeSummary summary, NodeActivity activity) {}

    static ClusterActivity combineSummaries(ClusterMap map, Collection<NodeSummary> summaries) {
        List<Source> sources = summaries.stream()
                .filter(summary -> summary.activity() != null && map.findNode(summary.nodeId()) != null)
                .map(summary -> new Source(
                        PlacementReport.formatNode(map, summary.nodeId()),
                        summary,
                        Objects.requireNonNull(summary.activity())))
                .toList();
        return new ClusterActivity(
                sources.size(),
                listNodeRows(sources),
                findFrontierWait(map, sources),
                sumRates(sources, NodeActivity::keys),
                sumRates(sources, NodeActivity::keyspaces),
                sumRates(sources, NodeActivity::users),
                sources.stream()
                        .flatMap(source -> source.activity.slowRequests().stream()
                                .map(request -> new SlowRequestRow(source.name, request)))
                        .sorted(Comparator.comparingLong(row -> -row.request.durationMillis()))
                        .limit(MAX_SLOW_REQUEST_COUNT)
                        .toList());
    }

    /** Returns what {@code principal} may see: the keys that it may read, and other users only if it administers the cluster. */
    ClusterActivity selectFor(Principal principal, boolean includesAllNodes) {
        return new ClusterActivity(
                nodeCount,
                nodes.stream()
                        .limit(includesAllNodes ? nodeCount : MAX_NODE_COUNT)
                        .toList(),
                frontierWait,
                selectHighest(keys.stream()
                        .filter(rate -> principal.hasRight(Objects.requireNonNull(rate.keyspace()), Right.READ))),
                selectHighest(keyspaces.stream()),
                selectHighest(users.stream()
                        .filter(rate ->
                                principal.isClusterAdmin() || rate.name().equals(principal.getName()))),
                slowRequests.stream()
                        .map(row -> hideUnreadableKey(row, principal))
                        .toList());
    }

    List<String> listSlowNodeNames() {
        return nodes.stream().filter(NodeRow::slow).map(NodeRow::name).toList();
    }

    private static List<NodeRow> listNodeRows(List<Source> sources) {
        return sources.stream()
                .map(source -> new NodeRow(
                        source.name,
                        source.summary.state(),
                        source.activity.speed().computeSlowness() >= 1,
                        source.summary.load().requestsPerSecond(),
                        source.activity.speed()))
                .sorted(Comparator.comparingDouble((NodeRow row) -> row.slow ? -row.speed.computeSlowness() : 0)
                        .thenComparingLong(row -> -row.speed.replicationLagMillis())
                        .thenComparing(NodeRow::name))
                .toList();
    }

    private static @Nullable FrontierWait findFrontierWait(ClusterMap map, List<Source> sources) {
        return sources.stream()
                .filter(source -> source.summary.state() == NodeState.SERVING
                        && source.activity.laggingOriginId() >= 0
                        && map.findNode(source.activity.laggingOriginId()) != null)
                .map(source -> new FrontierWait(
                        PlacementReport.formatNode(map, source.activity.laggingOriginId()),
                        source.name,
                        source.activity.speed().replicationLagMillis()))
                .max(Comparator.comparingLong(FrontierWait::lagMillis))
                .orElse(null);
    }

    private static List<Rate> sumRates(List<Source> sources, Function<NodeActivity, List<Rate>> getRates) {
        return ActivitySummarizer.sumRates(sources.stream().flatMap(source -> getRates.apply(source.activity).stream()))
                .toList();
    }

    private static List<Rate> selectHighest(Stream<Rate> rates) {
        return rates.limit(ActivitySummarizer.MAX_RATE_COUNT).toList();
    }

    private static SlowRequestRow hideUnreadableKey(SlowRequestRow row, Principal principal) {
        SlowRequest request = row.request;
        return principal.hasRight(request.keyspace(), Right.READ)
                ? row
                : new SlowRequestRow(
                        row.node,
                        new SlowRequest(
                                request.kind(),
                                request.keyspace(),
                                null,
                                request.durationMillis(),
                                request.ageSeconds()));
    }
}
