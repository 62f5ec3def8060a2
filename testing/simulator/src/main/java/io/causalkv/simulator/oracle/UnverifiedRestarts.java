package io.causalkv.simulator.oracle;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records the shards in which the nodes cannot rule out that an image has lost a write: before the shard had recovered, one member
 * restarted and another lost its disk, or two rebooted.
 */
public final class UnverifiedRestarts implements ClusterObserver {
    private final SimulatedCluster cluster;

    // The nodes with each fault from which their shards have not recovered yet.
    private final BitSet restartedIds = new BitSet();
    private final BitSet rebootedIds = new BitSet();
    private final BitSet lostIds = new BitSet();

    private final Map<Integer, Integer> rebootCountByNodeId = new HashMap<>();
    private final Map<Integer, Long> unverifiedMicrosByNodeId = new HashMap<>();
    private final BitSet unverifiedShardIds = new BitSet();

    private UnverifiedRestarts(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public static UnverifiedRestarts observeCluster(SimulatedCluster cluster) {
        var restarts = new UnverifiedRestarts(cluster);
        cluster.addObserver(restarts);
        return restarts;
    }

    /**
     * A shard with an unverified restart must refuse the tokens of an image's lost period, since the other member may have lost its copy
     * of a write. A forged frontier gives tokens the same limits.
     */
    public boolean isDueToLostPeriod(List<Key> readKeys, Failure failure) {
        return failure.code() == ErrorCode.DATA_LOST
                && failure.message().contains("old image")
                && readKeys.stream().anyMatch(key -> isInUnverifiedShard(key) && mayHaveLostPeriod(key));
    }

    private boolean mayHaveLostPeriod(Key key) {
        return hasForgedFrontier() || cluster.getReplicas(key).stream().anyMatch(SimulatedNode::hasRestoredImage);
    }

    private boolean hasForgedFrontier() {
        return cluster.getEnvironment().counters().getSum("fault.raise_frontier") > 0;
    }

    /** A forged frontier above the stream of a restarted node is the evidence of a clone, so that start counts as a reboot. */
    private void recordRefutedRestarts() {
        if (hasForgedFrontier()) {
            restartedIds.stream()
                    .filter(id -> cluster.getNode(id).getUnverifiedTimeMicros()
                            > unverifiedMicrosByNodeId.getOrDefault(id, Long.MAX_VALUE))
                    .forEach(rebootedIds::set);
            recordUnverifiedShards();
        }
    }

    public boolean isInUnverifiedShard(Key key) {
        recordRefutedRestarts();
        return unverifiedShardIds.stream()
                .anyMatch(shardId ->
                        cluster.getMap().isDescendant(cluster.getShard(key).id(), shardId));
    }

    @Override
    public void handleNodeStopping(SimulatedNode node) {
        recordRefutedRestarts();
        for (int nodeId : restartedIds.stream().filter(this::hasRecovered).toArray()) {
            List.of(restartedIds, rebootedIds, lostIds).forEach(nodeIds -> nodeIds.clear(nodeId));
        }
        rebootCountByNodeId.put(node.getId(), node.getRebootCount());
        unverifiedMicrosByNodeId.put(node.getId(), node.getUnverifiedTimeMicros());
    }

    @Override
    public void handleDiskReplaced(SimulatedNode node) {
        lostIds.set(node.getId());
    }

    @Override
    public void handleNodeStarted(SimulatedNode node) {
        Integer rebootCountAtStop = rebootCountByNodeId.get(node.getId());
        if (rebootCountAtStop != null) {
            restartedIds.set(node.getId());
            if (node.getRebootCount() > rebootCountAtStop) {
                rebootedIds.set(node.getId());
            }
            recordUnverifiedShards();
        }
    }

    @Override
    public void handleMapCommitted(ClusterMap previousMap) {
        recordUnverifiedShards();
    }

    private void recordUnverifiedShards() {
        cluster.getMap().getShards().stream()
                .filter(this::canHideLoss)
                .forEach(shard -> unverifiedShardIds.set(shard.id()));
    }

    private boolean canHideLoss(Shard shard) {
        return shard.members().stream()
                .filter(member -> restartedIds.get(member.nodeId()))
                .anyMatch(restarted -> shard.members().stream()
                        .filter(other -> other.nodeId() != restarted.nodeId())
                        .anyMatch(other -> other.role() == Member.Role.DEAD
                                || lostIds.get(other.nodeId())
                                || (rebootedIds.get(restarted.nodeId()) && rebootedIds.get(other.nodeId()))));
    }

    /** Returns whether all members of the node's shards have rebuilt their replicas, and have closed every gap. */
    private boolean hasRecovered(int nodeId) {
        return cluster.getMap().getShards().stream()
                .filter(shard -> shard.findMember(nodeId) != null)
                .flatMap(shard -> shard.members().stream())
                .map(member -> cluster.getNode(member.nodeId()))
                .distinct()
                .allMatch(node -> node.hasRebuiltReplicas()
                        && hasResumedStreams(node.getProtocol().getDiagnostics()));
    }

    private static boolean hasResumedStreams(NodeDiagnostics diagnostics) {
        return diagnostics.available()
                && diagnostics.replicas().stream()
                        .noneMatch(replica -> replica.status().hasGap());
    }
}
