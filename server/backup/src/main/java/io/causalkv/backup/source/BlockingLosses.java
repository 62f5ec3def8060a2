package io.causalkv.backup.source;

import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.ReplicaPhase;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the losses that must be declared before a removed node can write to a shard. A node that has started without its data
 * opens no stream while any of its shards waits for missing disks.
 *
 * @param lostShardIds the shards with a loss of writes that is not accepted
 * @param phasesByNodeId for each node that has reported, the phases of its replicas by shard id
 */
record BlockingLosses(Set<Integer> lostShardIds, Map<Integer, Map<Integer, ReplicaPhase>> phasesByNodeId) {
    /**
     * Returns the ids of the lost shards that keep every active member of {@code shard} from opening its stream. After a
     * declaration a remount no longer ends the loss, so the result is empty if any active member may open its stream without
     * one. It is also empty once the shard has dropped {@code removedNodeId}: that node may lack deletes whose tombstones are
     * purged, and members without data have no purge horizon with which to reject its older values.
     */
    Set<Integer> findShardIds(Shard shard, int removedNodeId) {
        if (shard.findMember(removedNodeId) == null) {
            return Set.of();
        }
        var shardIds = new TreeSet<Integer>();
        for (Member member : shard.members().stream().filter(Member::isActive).toList()) {
            Map<Integer, ReplicaPhase> phases = phasesByNodeId.getOrDefault(member.nodeId(), Map.of());
            List<Integer> blockingIds = phases.entrySet().stream()
                    .filter(entry -> entry.getValue().mayLackAcknowledgedWrites())
                    .map(Map.Entry::getKey)
                    .filter(lostShardIds::contains)
                    .toList();
            if (blockingIds.isEmpty() || phases.get(shard.id()) == ReplicaPhase.OPEN) {
                return Set.of();
            }
            shardIds.addAll(blockingIds);
        }
        return shardIds;
    }
}
