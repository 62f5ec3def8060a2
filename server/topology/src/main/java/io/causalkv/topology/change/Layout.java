package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The parts of a change that move no data and wait for no node: sites, groups, nodes, keyspaces, the replacement policy and splits. */
final class Layout {
    private Layout() {}

    /** Returns the map of the next epoch with these parts applied, or {@code current} itself if they already are. */
    static ClusterMap applyLayout(ClusterMap current, ClusterMap target) {
        return applyLayout(current, target, List.of());
    }

    /** As {@link #applyLayout(ClusterMap, ClusterMap)}, but does not remove {@code retainedNodes}. */
    static ClusterMap applyLayout(ClusterMap current, ClusterMap target, List<Node> retainedNodes) {
        int epoch = current.getEpoch() + 1;
        List<Shard> shards = splitShards(current, target, epoch);
        List<Node> nodes = mergeNodes(current, target, retainedNodes);
        // Failure groups state which sites fail together now. Under the old groups, nodes would go on acknowledging
        // writes with both copies in one new group for as long as the replicas take to move.
        List<Site> sites = target.getSites();
        ReplacementPolicy policy = target.getProperties().replacementPolicy();
        if (shards.size() == current.getShards().size()
                && policy.equals(current.getProperties().replacementPolicy())
                && nodes.equals(current.getNodes())
                && sites.equals(current.getSites())
                && target.getKeyspaces().equals(current.getKeyspaces())) {
            return current;
        }
        return current.createSuccessor(sites, nodes, target.getKeyspaces(), shards, target.getRings())
                .withProperties(current.getProperties().withReplacementPolicy(policy));
    }

    /** Returns whether exactly the target's members are in {@code shard}, and all are active. */
    static boolean hasTargetMembers(Shard shard, ClusterMap target) {
        Shard targetShard = target.getShards().get(shard.id());
        return shard.members().size() == targetShard.members().size()
                && shard.members().stream()
                        .allMatch(member ->
                                member.role() == Member.Role.ACTIVE && targetShard.findMember(member.nodeId()) != null);
    }

    private static List<Shard> splitShards(ClusterMap current, ClusterMap target, int epoch) {
        List<Shard> shards = new ArrayList<>(current.getShards());
        for (int shardId = shards.size(); shardId < target.getShards().size(); shardId++) {
            int parentId = shardId;
            while (parentId >= current.getShards().size()) {
                parentId = target.getShards().get(parentId).parentId();
            }
            Shard parent = shards.get(parentId);
            shards.set(parentId, new Shard(parentId, parent.parentId(), epoch, parent.members()));
            shards.add(new Shard(shardId, parentId, epoch, parent.members()));
        }
        return shards;
    }

    /** Returns the target's nodes, {@code retainedNodes}, and the current ones that are still in a shard, by id. */
    static List<Node> mergeNodes(ClusterMap current, ClusterMap target, List<Node> retainedNodes) {
        var memberIds = new BitSet();
        current.getShards().forEach(shard -> shard.members().forEach(member -> memberIds.set(member.nodeId())));
        SortedMap<Integer, Node> nodes = new TreeMap<>();
        memberIds.stream().forEach(nodeId -> nodes.put(nodeId, current.getNode(nodeId)));
        retainedNodes.forEach(node -> nodes.put(node.id(), node));
        target.getNodes().forEach(node -> nodes.put(node.id(), node));
        return List.copyOf(nodes.values());
    }
}
