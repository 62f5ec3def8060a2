package io.causalkv.protocol.consensus;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Ring;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.state.Replica;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Names the member that should lead a shard. Nodes may disagree, which costs elections and never safety. */
final class LeaderSelector {
    private final ConsensusGroup group;
    private final FrontierTracker frontier;

    /** The active members, with the one at the shard's home first. */
    private final List<Integer> candidateIds;

    LeaderSelector(ConsensusGroup group, FrontierTracker frontier) {
        this.group = group;
        this.frontier = frontier;
        ClusterMap map = group.node().getMap();
        int shardId = group.replica().getShard().id();
        Set<Integer> homeTags = map.getRings().stream()
                .filter(ring -> ring.slices().stream().anyMatch(slice -> slice.shardId() == shardId))
                .map(Ring::homeTag)
                .collect(Collectors.toSet());
        candidateIds = group.replica().getShard().members().stream()
                .filter(Member::isActive)
                .map(Member::nodeId)
                .sorted(Comparator.comparing(nodeId -> !homeTags.contains(
                        Locator.computeTag(map.getSiteOf(nodeId).name()))))
                .toList();
    }

    /** Returns the first live candidate with an open stream, preferring one that has all rows, or {@link ConsensusService#NO_LEADER}. */
    int findLeaderId(boolean canLeadLocally) {
        Replica replica = group.replica();
        int leaderId = ConsensusService.NO_LEADER;
        for (int nodeId : candidateIds) {
            boolean isEligible = canLeadLocally;
            boolean hasAllRows = replica.hasAllRows();
            if (nodeId != group.node().id()) {
                ReplicaStatus status = group.peers().findLatestStatus(nodeId, replica);
                isEligible = status != null
                        && !status.collecting()
                        && group.peers().isResponsive(nodeId)
                        && frontier.getLiveNodes().contains(nodeId);
                hasAllRows = status != null && status.hasAllRows();
            }
            if (isEligible && hasAllRows) {
                return nodeId;
            }
            if (isEligible && leaderId == ConsensusService.NO_LEADER) {
                leaderId = nodeId;
            }
        }
        return leaderId;
    }
}
