package io.causalkv.monitoring;

import io.causalkv.protocol.ShardCondition;
import io.causalkv.topology.change.SilentNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node contributes to the {@link ClusterStatus}. Its maximum size does not depend on that of the cluster.
 *
 * @param activity null from a release without it
 * @param siteSession null except at the node that collects the summaries of its site
 */
public record NodeSummary(
        int nodeId,
        NodeState state,
        Load load,
        @Nullable CatchUp catchUp,
        List<ShardCondition> shards,
        @Nullable Control control,
        @Nullable NodeActivity activity,
        @Nullable SiteSessionState siteSession) {
    NodeSummary(
            int nodeId,
            NodeState state,
            Load load,
            @Nullable CatchUp catchUp,
            List<ShardCondition> shards,
            @Nullable Control control) {
        this(nodeId, state, load, catchUp, shards, control, null, null);
    }

    NodeSummary withSiteSession(SiteSessionState sessionState) {
        return new NodeSummary(nodeId, state, load, catchUp, shards, control, activity, sessionState);
    }

    /**
     * The node's view of the control plane; null if it runs none. Only the leader counts missing voters.
     *
     * @param silentNodes null from a release without automatic replacement
     */
    public record Control(
            boolean leader,
            long missingVoterCount,
            @Nullable List<SilentNode> silentNodes) {}

    /** The progress of a node with replicas that are behind. Rows count while their transfer is running. */
    public record CatchUp(int currentShardCount, int shardCount, long copiedRowCount) {}

    /** Traffic and lag. Requests are gets, scans and writes, retries included. */
    public record Load(long requestsPerSecond, long refusalsPerSecond, long frontierLagMillis) {
        static final Load NONE = new Load(0, 0, 0);

        Load combineWith(Load other) {
            return new Load(
                    requestsPerSecond + other.requestsPerSecond,
                    refusalsPerSecond + other.refusalsPerSecond,
                    Math.max(frontierLagMillis, other.frontierLagMillis));
        }
    }
}
