package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Node;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps the lease grantors of the site sessions in step with the nodes. Their successors take a node that has left the map
 * for stopped, so a running node leaves only after it has learned that it is no lease grantor. A node that is removed as dead
 * may only be cut off, and is taken for stopped only once it is not among the {@link LeaseGrantorTerm#uninformedIds}.
 *
 * @param expectsStarts see {@link LeaseGrantorTerm#recordTerms}
 */
public record LeaseGrantorChanges(
        ClusterMap current, Target target, Map<Integer, NodeProgress> reports, boolean expectsStarts) {
    /** Returns the removed nodes that may still serve the session of some site. */
    public static NodeSet findUnconfirmedNodeIds(ClusterMap map) {
        return NodeSet.of(
                streamUninformedIds(map).filter(id -> map.findNode(id) == null).toArray());
    }

    /** Returns the successor of {@code current} in which the removed nodes {@code stoppedIds} count as stopped. */
    public static ClusterMap confirmStopped(ClusterMap current, NodeSet stoppedIds) {
        return LeaseGrantorTerm.recordStops(current.createSuccessor(current.getShards()), stoppedIds);
    }

    /** Returns the nodes whose reports may show that they have started, or that they know of the end of a term. */
    public static IntStream streamPolledNodeIds(ClusterMap current, Target target) {
        NodeSet memberIds = current.findParticipantIds();
        return IntStream.concat(
                target.placement().getNodes().stream().mapToInt(Node::id).filter(id -> !memberIds.contains(id)),
                streamUninformedIds(current));
    }

    /** Returns {@code next} with lease grantors that are neither dead nor about to leave the map. */
    ClusterMap recordTerms(ClusterMap next) {
        List<Node> candidates = Layout.mergeNodes(next, target.placement(), List.of()).stream()
                .filter(node -> !target.deadNodes().contains(node.id()))
                .toList();
        NodeSet memberIds = next.findParticipantIds();
        return LeaseGrantorTerm.recordTerms(
                current,
                next,
                candidates,
                nodeId -> memberIds.contains(nodeId) || reports.containsKey(nodeId),
                expectsStarts,
                this::getReportedEpoch);
    }

    boolean isLeaseGrantor(Node node) {
        return findTermEndEpoch(node) == Integer.MAX_VALUE;
    }

    boolean mayGrantLeases(Node node) {
        return !target.deadNodes().contains(node.id()) && getReportedEpoch(node.id()) < findTermEndEpoch(node);
    }

    private int getReportedEpoch(int nodeId) {
        NodeProgress report = reports.get(nodeId);
        return report == null ? 0 : report.epoch();
    }

    private static IntStream streamUninformedIds(ClusterMap map) {
        return map.getProperties().leaseGrantorTerms().stream().flatMapToInt(term -> term.uninformedIds().stream());
    }

    /** Returns the epoch at which the last term of {@code node} ended, the maximum if it has not, or 0 if it had none. */
    private int findTermEndEpoch(Node node) {
        int endEpoch = 0;
        for (int siteId = 0; siteId < current.getSites().size(); siteId++) {
            int nextTermEpoch = Integer.MAX_VALUE;
            for (LeaseGrantorTerm term :
                    LeaseGrantorTerm.listTerms(current, siteId).reversed()) {
                endEpoch = term.nodeIds().contains(node.id()) ? Math.max(endEpoch, nextTermEpoch) : endEpoch;
                nextTermEpoch = term.firstEpoch();
            }
        }
        return endEpoch;
    }
}
