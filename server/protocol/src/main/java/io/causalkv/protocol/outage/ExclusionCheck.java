package io.causalkv.protocol.outage;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.consensus.ConsensusService;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import org.jspecify.annotations.Nullable;

/** Decides whether this node still needs anything that only a silent peer may have. */
final class ExclusionCheck {
    private static final int MIN_MEMBER_COUNT = 3;

    private ExclusionCheck() {}

    /** Returns whether every shard that this node shares with {@code peerId} allows the exclusion. */
    static boolean mayExcludePeer(LocalNode node, int peerId) {
        return node.state().getReplicas().stream()
                .filter(replica -> replica.getShard().findMember(peerId) != null)
                .allMatch(replica -> replica.getShard().members().size() >= MIN_MEMBER_COUNT
                        && replica.getShard().members().stream().allMatch(Member::isActive)
                        && isFenced(node, replica.findStream(peerId))
                        && hasRecovered(node, replica)
                        && !hasOpenRange(node, replica));
    }

    /** Only a member that hears all the others renews a fence, so no two members of a shard are excluded. */
    private static boolean isFenced(LocalNode node, @Nullable OriginStream stream) {
        return stream != null && stream.getFence().end() > node.clock().getTimeMicros() - node.getTimeoutMicros() / 2;
    }

    private static boolean hasRecovered(LocalNode node, Replica replica) {
        return replica.getPhase() == ReplicaPhase.OPEN
                && !replica.isSuspended()
                && !replica.hasGap()
                && !replica.getLoss().isOpen()
                && !ConsensusService.awaitsRegisterCopy(node, replica);
    }

    /** The peer may not have closed its gap of such a range, or may have published the range itself. */
    private static boolean hasOpenRange(LocalNode node, Replica replica) {
        ClusterMap map = node.getMap();
        return replica.getStreams().stream()
                .flatMap(stream -> node.gaps().getTable().getOpenRanges(stream.getOrigin()).stream())
                .anyMatch(range -> map.isDescendant(replica.getShard().id(), range.shardId()));
    }
}
