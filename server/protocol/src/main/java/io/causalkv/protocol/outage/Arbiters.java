package io.causalkv.protocol.outage;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.node.GroupQuorum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Selects the <em>arbiters</em> of a node: a few nodes of every other site, which keep the id of its exclusion in memory. {@link #QUORUM_SIZE} of
 * them end an exclusion, and all but one confirm it, so the two sets intersect.
 */
public final class Arbiters {
    static final int QUORUM_SIZE = 2;

    /** A site that takes writes reaches two other sites, or one in a cluster of under five failure groups. */
    private static final int COUNT_PER_SITE = 2;

    private static final int COUNT_PER_SITE_WITH_FEW_GROUPS = 3;

    /** Faults within two of this many independent groups leave a whole site beside the node's own. */
    private static final int MIN_GROUP_COUNT = 4;

    private Arbiters() {}

    /** Returns none if faults within two failure groups could leave a shard of {@code nodeId} writable, but without a quorum of arbiters. */
    public static NodeSet selectArbiterIds(ClusterMap map, int nodeId) {
        Node self = map.findNode(nodeId);
        if (self == null || !FeatureLevels.hasLevel6(map)) {
            return NodeSet.EMPTY;
        }
        var quorum = GroupQuorum.createForCluster(map);
        boolean hasFewGroups = quorum.getRequiredCount() <= QUORUM_SIZE;
        int countPerSite = hasFewGroups ? COUNT_PER_SITE_WITH_FEW_GROUPS : COUNT_PER_SITE;
        NodeSet participantIds = map.findParticipantIds();
        if (hasFewGroups && quorum.countIndependentSites(participantIds.stream(), MIN_GROUP_COUNT) < MIN_GROUP_COUNT) {
            return NodeSet.EMPTY;
        }
        NodeSet arbiterIds = NodeSet.EMPTY;
        for (List<Node> siteNodes : map.getNodes().stream()
                .filter(node -> node.siteId() != self.siteId()
                        && !map.getProperties().deadNodeIds().contains(node.id()))
                .collect(Collectors.groupingBy(Node::siteId, Collectors.toCollection(ArrayList::new)))
                .values()) {
            if (hasFewGroups
                    && siteNodes.size() < countPerSite
                    && siteNodes.stream().anyMatch(node -> participantIds.contains(node.id()))) {
                return NodeSet.EMPTY;
            }
            // The rotation spreads the work, and the sort is stable. A node without a replica may not have started yet.
            Collections.rotate(siteNodes, self.index());
            arbiterIds = arbiterIds.uniteWith(NodeSet.of(siteNodes.stream()
                    .sorted(Comparator.comparing(node -> !participantIds.contains(node.id())))
                    .limit(countPerSite)
                    .mapToInt(Node::id)
                    .toArray()));
        }
        return arbiterIds.stream().count() < QUORUM_SIZE ? NodeSet.EMPTY : arbiterIds;
    }

    /** Returns whether {@code nodeIds} has one of every quorum of {@code arbiterIds}. */
    static boolean intersectsEveryQuorum(NodeSet arbiterIds, NodeSet nodeIds) {
        return arbiterIds.subtract(nodeIds).stream().count() < QUORUM_SIZE;
    }

    /** Returns whether {@code nodeIds} has a quorum of {@code arbiterIds}, or all of fewer. */
    static boolean containsQuorum(NodeSet arbiterIds, NodeSet nodeIds) {
        return nodeIds.containsAll(arbiterIds)
                || arbiterIds.intersectWith(nodeIds).stream().count() >= QUORUM_SIZE;
    }
}
