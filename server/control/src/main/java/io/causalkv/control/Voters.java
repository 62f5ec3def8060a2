package io.causalkv.control;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.topology.TopologyRules;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Chooses the nodes of the Raft group. With five in different failure groups, a majority survives any two groups. */
final class Voters {
    private static final int MAX_VOTER_COUNT = 5;

    private Voters() {}

    /**
     * Returns up to five nodes of {@code map} at sites that pairwise share no failure group, spread over regions.
     *
     * @param currentIds voters to keep where possible, even if they are down
     * @param isEligible whether another node may become a voter
     */
    static List<Node> selectVoters(ClusterMap map, Collection<Integer> currentIds, IntPredicate isEligible) {
        Map<Site, Node> candidates = new LinkedHashMap<>();
        map.getNodes().stream()
                .filter(node -> currentIds.contains(node.id()) || isEligible.test(node.id()))
                .sorted(Comparator.comparing((Node node) -> !currentIds.contains(node.id()))
                        .thenComparingLong(node -> computeRankInRegion(map, map.getSiteOf(node.id())))
                        .thenComparingInt(Node::id))
                .forEach(node -> candidates.putIfAbsent(map.getSiteOf(node.id()), node));
        return TopologyRules.findIndependentSites(List.of(), List.copyOf(candidates.keySet()), MAX_VOTER_COUNT).stream()
                .map(site -> Objects.requireNonNull(candidates.get(site)))
                .toList();
    }

    /** As {@link #selectVoters}, but keeps one of {@code deadIds} only if the group would be smaller without it. */
    static List<Node> replaceDeadVoters(
            ClusterMap map, List<Integer> currentIds, List<Integer> deadIds, IntPredicate isEligible) {
        IntPredicate isCandidate = isEligible.and(nodeId -> !deadIds.contains(nodeId));
        List<Integer> keptIds = currentIds;
        for (int deadId : deadIds) {
            List<Integer> otherIds =
                    keptIds.stream().filter(nodeId -> nodeId != deadId).toList();
            if (selectVoters(map, otherIds, isCandidate).size()
                    >= selectVoters(map, keptIds, isCandidate).size()) {
                keptIds = otherIds;
            }
        }
        return selectVoters(map, keptIds, isCandidate);
    }

    private static long computeRankInRegion(ClusterMap map, Site site) {
        return map.getSites().subList(0, site.id()).stream()
                .filter(other -> other.region().equals(site.region()))
                .count();
    }
}
