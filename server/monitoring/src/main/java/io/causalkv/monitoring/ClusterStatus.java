package io.causalkv.monitoring;

import com.fasterxml.jackson.annotation.JsonValue;
import io.causalkv.monitoring.NodeSummary.CatchUp;
import io.causalkv.monitoring.NodeSummary.Load;
import io.causalkv.server.security.Principal;
import io.causalkv.topology.change.SilentNode;
import io.causalkv.topology.placement.Availability;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it: the result of {@code /status.json} and of the command {@code cluster-status}. Its
 * size grows with the number of sites, not of nodes, unless all nodes are requested.
 *
 * @param clusterId in hexadecimal
 * @param observer the node that collected the status
 * @param availability the shares of keys whose reads and writes some replica would serve
 * @param load its lag is the highest among serving nodes
 * @param problemNodes the first of the {@code problemNodeCount} nodes that are not serving or are catching up
 * @param problemShards the first of the {@code problemShardCount} shards that are not readable, the lost ones first
 * @param shardsWithoutQuorum the first of the {@code shardWithoutQuorumCount} shards that are writable but refuse transactions. Both
 *     are null from release 0.4.0
 * @param silentNodes the nodes that have been silent for longest, with what their replacement waits for
 * @param activity null from a release without it
 */
public record ClusterStatus(
        String clusterId,
        int epoch,
        String observer,
        Health health,
        String headline,
        String explanation,
        int nodeCount,
        int servingNodeCount,
        Availability availability,
        Load load,
        List<GroupStatus> failureGroups,
        List<SiteStatus> sites,
        int problemNodeCount,
        List<ProblemNode> problemNodes,
        int problemShardCount,
        List<ProblemShard> problemShards,
        @Nullable Integer shardWithoutQuorumCount,
        @Nullable List<ShardWithoutQuorum> shardsWithoutQuorum,
        List<SilentNode> silentNodes,
        @Nullable ClusterActivity activity) {
    public static final String COMMAND = "cluster-status";

    /** As {@link #COMMAND}, with a row for every node. */
    public static final String ALL_NODES_COMMAND = "cluster-status-all-nodes";

    /** See {@link ClusterActivity#selectFor}. */
    ClusterStatus selectFor(Principal principal, boolean includesAllNodes) {
        return new ClusterStatus(
                clusterId,
                epoch,
                observer,
                health,
                headline,
                explanation,
                nodeCount,
                servingNodeCount,
                availability,
                load,
                failureGroups,
                sites,
                problemNodeCount,
                problemNodes,
                problemShardCount,
                problemShards,
                shardWithoutQuorumCount,
                shardsWithoutQuorum,
                silentNodes,
                activity == null ? null : activity.selectFor(principal, includesAllNodes));
    }

    /** Whether all, some or none of a set of nodes are serving. The cluster is DOWN if some key is not readable. */
    public enum Health {
        UP,
        DEGRADED,
        DOWN;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * A shard that is not readable.
     *
     * @param lost whether it waits for missing volumes, a restore or the acceptance of its loss
     */
    public record ProblemShard(int id, boolean lost, List<String> replicas) {}

    /** A shard that is writable, but refuses transactions until {@code awaitedNodes} serve again or are replaced. */
    public record ShardWithoutQuorum(int id, List<String> awaitedNodes) {}

    /** A named failure group. */
    public record GroupStatus(String name, Health health, List<String> sites) {}

    /** A site that has nodes. Its {@code load} is null if none of them answered, and its {@code redisSession} if that is unknown. */
    public record SiteStatus(
            String name,
            String region,
            List<String> failureGroups,
            Health health,
            Map<NodeState, Integer> nodeCounts,
            @Nullable Load load,
            @Nullable SiteSessionState redisSession) {}

    /** A node that is not serving, or that is catching up. */
    public record ProblemNode(
            String name, NodeState state, @Nullable CatchUp catchUp) {}
}
