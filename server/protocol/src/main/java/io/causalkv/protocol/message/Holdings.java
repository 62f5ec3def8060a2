package io.causalkv.protocol.message;

import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import java.util.List;

/**
 * What one node, or a set of nodes, contributes to the frontier.
 *
 * @param limits the writes that their replicas hold, apart from {@code lags}. From feature level 5, an empty context means that they bound nothing
 */
public record Holdings(NodeStates nodes, Context limits, List<ReplicaLag> lags) {
    /** Returns the report of a laggard, which runs but bounds nothing. */
    public static Holdings createForLaggard(int nodeId) {
        return new Holdings(
                new NodeStates(NodeSet.EMPTY, NodeSet.of(nodeId), false, Context.EMPTY), Context.EMPTY, List.of());
    }

    /** Returns the laggards. Any other running node that is not reporting has the lags of its passed replicas. */
    public NodeSet findLaggards() {
        NodeSet unreported = nodes.stopped().subtract(nodes.reporting());
        return unreported.isEmpty()
                ? unreported
                : unreported.subtract(
                        NodeSet.of(lags.stream().mapToInt(ReplicaLag::nodeId).toArray()));
    }
}
