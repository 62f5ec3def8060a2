package io.causalkv.backup.source;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import java.util.List;
import java.util.Map;

/** Decides whether the members of a lost shard have read all surviving rows, so that no further damage will be found. */
final class CopyCompletion {
    private CopyCompletion() {}

    /**
     * A member that has not reported may not have started, and a shard with too few members waits for a copy slot.
     *
     * @param isCopyingByNodeId has an entry for each node that has reported a replica of the shard
     */
    static boolean isCopyComplete(ClusterMap map, int shardId, Map<Integer, Boolean> isCopyingByNodeId) {
        List<Member> participants = map.getShards().get(shardId).members().stream()
                .filter(Member::isParticipant)
                .toList();
        return participants.size() >= findReplicaCount(map, shardId)
                && participants.stream().noneMatch(member -> isCopyingByNodeId.getOrDefault(member.nodeId(), true));
    }

    private static int findReplicaCount(ClusterMap map, int shardId) {
        return map.getRings().stream()
                .filter(ring -> ring.slices().stream().anyMatch(slice -> slice.shardId() == shardId))
                .flatMap(
                        ring -> map.getKeyspaces().stream().filter(keyspace -> keyspace.getTag() == ring.keyspaceTag()))
                .mapToInt(Keyspace::replicaCount)
                .min()
                .orElse(0);
    }
}
