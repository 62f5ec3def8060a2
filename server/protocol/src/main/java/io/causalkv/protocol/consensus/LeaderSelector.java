package io.causalkv.protocol.consensus;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Ring;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Names the member that should lead a shard. Nodes may disagree, which costs elections and never safety. */
final class LeaderSelector {
    private static final int INELIGIBLE = -1;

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

    /**
     * Returns the first of the best candidates with an open stream, or {@link ConsensusService#NO_LEADER}. This node is ranked as its
     * peers rank it, so that two members do not each prefer themselves.
     */
    int findLeaderId(boolean canLeadLocally) {
        int leaderId = ConsensusService.NO_LEADER;
        int leaderRank = INELIGIBLE;
        for (int nodeId : candidateIds) {
            int rank = rankCandidate(nodeId, canLeadLocally);
            if (rank > leaderRank) {
                leaderId = nodeId;
                leaderRank = rank;
            }
        }
        return leaderId;
    }

    /** Being able to win counts most, then being live, and then having all rows. */
    private int rankCandidate(int nodeId, boolean canLeadLocally) {
        boolean isEligible = canLeadLocally;
        boolean hasAllRows = group.replica().hasAllRows();
        if (nodeId != group.node().id()) {
            ReplicaStatus status = group.peers().findLatestStatus(nodeId, group.replica());
            isEligible = status != null && !status.collecting() && group.peers().isResponsive(nodeId);
            hasAllRows = status != null && status.hasAllRows();
        }
        if (!isEligible) {
            return INELIGIBLE;
        }
        return (lacksClosedGap(nodeId) ? 0 : 4)
                + (frontier.getLiveNodes().contains(nodeId) ? 2 : 0)
                + (hasAllRows ? 1 : 0);
    }

    /**
     * C2: returns whether {@code nodeId} cannot win until a silent member returns. It then needs the promises of all others, and cannot close
     * a gap that one of them has closed.
     */
    private boolean lacksClosedGap(int nodeId) {
        if (group.peerIds().stream().filter(group.peers()::isResponsive).count() >= group.getQuorumSize()) {
            return false;
        }
        List<Watermarks> streams = listWatermarks(nodeId);
        return IntStream.concat(
                        IntStream.of(group.node().id()),
                        group.peerIds().stream().mapToInt(id -> id))
                .mapToObj(this::listWatermarks)
                .flatMap(List::stream)
                .anyMatch(theirs -> streams.stream()
                        .anyMatch(own -> own.origin() == theirs.origin() && theirs.hasClosedGapOf(own)));
    }

    /** Returns an empty list for a silent member. */
    private List<Watermarks> listWatermarks(int nodeId) {
        if (nodeId == group.node().id()) {
            return group.replica().listWatermarks();
        }
        ReplicaStatus status = group.peers().findLatestStatus(nodeId, group.replica());
        return status != null && group.peers().isResponsive(nodeId) ? status.streams() : List.of();
    }
}
