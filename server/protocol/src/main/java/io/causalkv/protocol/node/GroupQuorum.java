package io.causalkv.protocol.node;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Decides whether a node hears from enough failure groups to be outside any two that have failed together. */
public final class GroupQuorum {
    private final ClusterMap map;
    private final int groupCount;
    private final int requiredCount;

    /** Creates the quorum among the sites of {@code nodeIds}: three groups, or two where there are fewer than five. */
    public GroupQuorum(ClusterMap map, IntStream nodeIds) {
        this.map = map;
        groupCount = countIndependentSites(nodeIds, 5);
        requiredCount = Math.min(groupCount, Math.clamp(groupCount - 2L, 2, 3));
    }

    /** Returns whether the quorum can be met while any two groups are down. */
    public boolean survivesTwoFailures() {
        return groupCount - 2 >= requiredCount;
    }

    public boolean isMetBy(IntStream nodeIds) {
        return countIndependentSites(nodeIds, requiredCount) >= requiredCount;
    }

    /**
     * Returns the size, up to {@code maxCount}, of the largest set of the nodes' sites that pairwise share no group.
     */
    private int countIndependentSites(IntStream nodeIds, int maxCount) {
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
