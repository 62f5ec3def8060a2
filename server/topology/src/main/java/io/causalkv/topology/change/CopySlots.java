package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Counts, for each node, its shards that have a joining member. Any member may be the source of the copy. */
final class CopySlots {
    private final Map<Integer, Integer> copyCounts = new HashMap<>();
    private final int maxCopiesPerNode;

    CopySlots(ClusterMap map, Target target) {
        maxCopiesPerNode = target.maxCopiesPerNode();
        for (Shard shard : map.getShards()) {
            // A joining member that the target omits may be dropped only after another copy, so it holds no slot.
            Shard targetShard = target.placement().getShards().get(shard.id());
            if (shard.members().stream()
                    .anyMatch(member ->
                            member.role() == Member.Role.JOINING && targetShard.findMember(member.nodeId()) != null)) {
                occupySlots(shard.members());
            }
        }
    }

    Optional<Member> findBusyMember(List<Member> members) {
        return members.stream()
                .filter(member -> copyCounts.getOrDefault(member.nodeId(), 0) >= maxCopiesPerNode)
                .findFirst();
    }

    void occupySlots(List<Member> members) {
        members.stream()
                .filter(Member::isParticipant)
                .forEach(member -> copyCounts.merge(member.nodeId(), 1, Integer::sum));
    }
}
