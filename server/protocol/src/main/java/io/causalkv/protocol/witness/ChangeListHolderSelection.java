package io.causalkv.protocol.witness;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.protocol.node.LocalNode;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Selects the witnesses of a shard in the same way at all of its members. */
final class ChangeListHolderSelection {
    private ChangeListHolderSelection() {}

    /** Returns one reporting node of each site that shares no group with a member in {@code memberIds}, nearest first. */
    static List<Integer> listWitnessIds(LocalNode node, Shard shard, NodeSet memberIds, NodeSet reportingNodes) {
        ClusterMap map = node.getMap();
        List<Site> memberSites = memberIds.stream().mapToObj(map::getSiteOf).toList();
        // A node's shards have members of the same index. Sharing their witnesses bounds its connections.
        int index = shard.members().stream()
                .map(member -> map.findNode(member.nodeId()))
                .filter(Objects::nonNull)
                .mapToInt(Node::index)
                .min()
                .orElse(0);
        Comparator<Node> order = Comparator.comparing((Node other) -> other.index() != index)
                .thenComparingInt(other -> HashCommon.murmurHash3(index << Short.SIZE | other.id()));
        return map.getNodes().stream()
                .filter(other -> reportingNodes.contains(other.id()) && shard.findMember(other.id()) == null)
                .collect(Collectors.toMap(Node::siteId, other -> other, BinaryOperator.minBy(order), TreeMap::new))
                .values()
                .stream()
                .map(Node::id)
                .filter(id -> memberSites.stream().allMatch(map.getSiteOf(id)::isIndependentOf))
                .sorted(Comparator.comparingInt(node::getRoundTripMicros))
                .toList();
    }
}
