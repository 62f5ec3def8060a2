package io.causalkv.protocol.node;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides whether a node hears from enough failure groups to be outside any two that have failed together. */
public final class GroupQuorum {
    private final ClusterMap map;
    private final int requiredCount;

    /** Creates the quorum among the sites of {@code nodeIds}: three groups, or two where there are fewer than five. */
    public GroupQuorum(ClusterMap map, IntStream nodeIds) {
        this.map = map;
        int groupCount = countIndependentSites(nodeIds, 5);
        requiredCount = Math.min(groupCount, Math.clamp(groupCount - 2L, 2, 3));
    }

    /**
     * Returns the quorum of the whole cluster. A site whose nodes have changed since the first map counts only while it has
     * a replica, since a new node cannot run before a map has it.
     */
    public static GroupQuorum createForCluster(ClusterMap map) {
        return new GroupQuorum(map, listCountedNodeIds(map));
    }

    /** Returns the nodes of {@link #createForCluster}. */
    public static IntStream listCountedNodeIds(ClusterMap map) {
        NodeSet participantIds = map.findParticipantIds();
        Set<Integer> changedSiteIds = map.getProperties().leaseGrantorTerms().stream()
                .filter(term -> term.firstEpoch() > 0)
                .map(LeaseGrantorTerm::siteId)
                .collect(Collectors.toSet());
        return map.getNodes().stream()
                .filter(node -> participantIds.contains(node.id()) || !changedSiteIds.contains(node.siteId()))
                .mapToInt(Node::id);
    }

    public int getRequiredCount() {
        return requiredCount;
    }

    public boolean isMetBy(IntStream nodeIds) {
        return countIndependentSites(nodeIds, requiredCount) >= requiredCount;
    }

    /**
     * Returns whether the quorum is met by the site of {@code nodeId}, and those of which {@code filter} accepts most nodes. Unlike {@link
     * #isMetBy}, two sides of a partition agree on it: most nodes of a site that run on one side are silent on the other.
     */
    public boolean isMetBySiteMajorities(int nodeId, IntPredicate filter) {
        var marginsBySiteId = new HashMap<Integer, Integer>();
        map.getNodes()
                .forEach(node -> marginsBySiteId.merge(node.siteId(), filter.test(node.id()) ? 1 : -1, Integer::sum));
        return isMetBy(map.getNodes().stream()
                .filter(node -> node.id() == nodeId || marginsBySiteId.getOrDefault(node.siteId(), 0) > 0)
                .mapToInt(Node::id));
    }

    /**
     * Returns the size, up to {@code maxCount}, of the largest set of the nodes' sites that pairwise share no group.
     */
    public int countIndependentSites(IntStream nodeIds, int maxCount) {
        var siteIds = new BitSet();
        nodeIds.forEach(nodeId -> {
            Node node = map.findNode(nodeId);
            if (node != null) {
                siteIds.set(node.siteId());
            }
        });
        return searchIndependentSites(
                siteIds.stream().mapToObj(map.getSites()::get).toList(), maxCount);
    }

    private static int searchIndependentSites(List<Site> sites, int maxCount) {
        int bestCount = 0;
        for (int index = 0; index < sites.size() && bestCount < maxCount; index++) {
            List<Site> rest = sites.subList(index + 1, sites.size()).stream()
                    .filter(sites.get(index)::isIndependentOf)
                    .toList();
            bestCount = Math.max(bestCount, 1 + searchIndependentSites(rest, maxCount - 1));
        }
        return bestCount;
    }
}
