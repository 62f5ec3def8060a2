package io.causalkv.topology.change;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.placement.KeyShares;
import io.causalkv.topology.placement.PlacementReport;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What remains to be done between a map and a target: the result of a dry run. Nodes are named {@code SITE/INDEX}.
 *
 * @param copyCount the number of replicas of shards to copy
 * @param movedShare the size of those copies, as a share of all stored data by the estimate of {@link KeyShares}
 * @param minMovedShare the net growth of all nodes that grow: no way to reach the same loads moves less
 * @param balance the balance at the target
 */
public record ChangeSummary(
        List<String> addedNodes,
        List<String> removedNodes,
        List<String> deadNodes,
        int splitCount,
        int copyCount,
        double movedShare,
        double minMovedShare,
        PlacementReport.Balance balance) {
    public static ChangeSummary summarizeChange(ClusterMap current, Target target) {
        ClusterMap placement = target.placement();
        double[] shares = KeyShares.computeShares(placement, listRingsWithKeys(current, placement));
        double[] growthByNodeId = new double[target.nextNodeId()];
        int copyCount = 0;
        double stored = 0;
        double moved = 0;
        for (Shard shard : Layout.applyLayout(current, placement).getShards()) {
            double share = shares[shard.id()];
            for (Member member : shard.members()) {
                stored += share;
                growthByNodeId[member.nodeId()] -= share;
            }
            for (Member member : placement.getShards().get(shard.id()).members()) {
                growthByNodeId[member.nodeId()] += share;
                if (shard.findMember(member.nodeId()) == null) {
                    copyCount++;
                    moved += share;
                }
            }
        }
        double minMoved = placement.getNodes().stream()
                .mapToDouble(node -> Math.max(0, growthByNodeId[node.id()]))
                .sum();
        return new ChangeSummary(
                listNodesMissingFrom(current, placement),
                listNodesMissingFrom(placement, current),
                current.getNodes().stream()
                        .filter(node -> target.deadNodes().contains(node.id()))
                        .map(node -> PlacementReport.formatNode(current, node.id()))
                        .toList(),
                placement.getShards().size() - current.getShards().size(),
                copyCount,
                moved / stored,
                minMoved / stored,
                PlacementReport.computeBalance(placement));
    }

    /** Returns the rings of {@code placement} except those of new homes, which are empty. */
    static List<Ring> listRingsWithKeys(ClusterMap current, ClusterMap placement) {
        Set<Integer> homeTags = current.getSites().stream()
                .map(site -> Locator.computeTag(site.name()))
                .collect(Collectors.toSet());
        return placement.getRings().stream()
                .filter(ring -> ring.homeTag() == Locator.NO_HOME || homeTags.contains(ring.homeTag()))
                .toList();
    }

    private static List<String> listNodesMissingFrom(ClusterMap other, ClusterMap map) {
        return map.getNodes().stream()
                .map(Node::id)
                .filter(nodeId -> other.findNode(nodeId) == null)
                .map(nodeId -> PlacementReport.formatNode(map, nodeId))
                .toList();
    }
}
