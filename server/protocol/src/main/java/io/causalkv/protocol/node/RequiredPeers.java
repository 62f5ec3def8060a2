package io.causalkv.protocol.node;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.state.Replica;
import java.util.List;
import java.util.OptionalLong;

/**
 * The peers whose answers a replica needs about what a restart may have lost. They are all peers, except one that every other member
 * had excluded by then: it holds nothing of that period, and later catches up as any replica that is behind.
 *
 * @param skippedId that peer, or {@link #NO_PEER}
 */
public record RequiredPeers(List<Member> members, int skippedId) {
    public static final int NO_PEER = -1;

    /** In {@link ReplicaStatus#extensions}: the id of the excluded member plus 1, and the position of its exclusion. */
    private static final int PEER_TAG = 30;

    private static final int POSITION_TAG = 31;

    /** The tag of {@link #getAwaitedId}, whose value is that id plus 1. */
    private static final int AWAITED_TAG = 32;

    /** Returns the peers that may know of entries, promises or votes after {@code position} that the others lack. */
    public static RequiredPeers selectPeers(LocalNode node, PeerMonitor peers, Replica replica, long position) {
        List<Member> all = replica.listPeers();
        for (Member skipped : all) {
            if (findPosition(node, replica, skipped.nodeId()).orElse(Long.MAX_VALUE) >= position) {
                continue;
            }
            List<Member> others =
                    all.stream().filter(peer -> !peer.equals(skipped)).toList();
            if (others.stream()
                    .map(peer -> peers.findStatus(peer.nodeId(), replica))
                    .allMatch(status -> status != null
                            && status.extensions().getValue(PEER_TAG) == skipped.nodeId() + 1
                            && status.extensions().getValue(POSITION_TAG) < position)) {
                return new RequiredPeers(others, skipped.nodeId());
            }
        }
        return new RequiredPeers(all, NO_PEER);
    }

    /** Returns the peers from which {@code replica} must copy the register (C8). */
    public static RequiredPeers selectRegisterSources(LocalNode node, PeerMonitor peers, Replica replica) {
        return selectPeers(node, peers, replica, node.disk().getUnverifiedTimeMicros());
    }

    /** Returns a silent peer without whose register {@code replica} cannot vote, or {@link #NO_PEER}. */
    public static int findAwaitedId(LocalNode node, PeerMonitor peers, Replica replica) {
        if (replica.getRegisterState().isVerified(node.disk().getUnverifiedTimeMicros())
                || !node.clock().isEstablished()
                || node.clock().getTimeMicros() - node.clock().getEstablishedTimeMicros() <= node.getTimeoutMicros()) {
            return NO_PEER;
        }
        return selectRegisterSources(node, peers, replica).members.stream()
                .mapToInt(Member::nodeId)
                .filter(peerId -> !peers.isResponsive(peerId))
                .findFirst()
                .orElse(NO_PEER);
    }

    /** Returns the sender's {@link #findAwaitedId}, which it reports from feature level 6. */
    public static int getAwaitedId(ReplicaStatus status) {
        return (int) status.extensions().getValue(AWAITED_TAG) - 1;
    }

    /** Returns {@code base}, which is the status of {@code replica}, with the members that this node awaits and has excluded. */
    static ReplicaStatus extendStatus(LocalNode node, PeerMonitor peers, Replica replica, ReplicaStatus base) {
        if (!FeatureLevels.hasLevel6(node.getMap())) {
            return base;
        }
        ReplicaStatus status = base.withExtension(AWAITED_TAG, findAwaitedId(node, peers, replica) + 1);
        for (Member member : replica.getShard().members()) {
            OptionalLong position = findPosition(node, replica, member.nodeId());
            if (position.isPresent()) {
                return status.withExtension(PEER_TAG, member.nodeId() + 1)
                        .withExtension(POSITION_TAG, position.getAsLong());
            }
        }
        return status;
    }

    /** A replica that has lost its copy needs every peer, since it may have been the second copy of an earlier write. */
    private static OptionalLong findPosition(LocalNode node, Replica replica, int peerId) {
        return replica.getPhase() == ReplicaPhase.OPEN
                ? node.excludedPeers().findPosition(peerId, node.getMap().getEpoch())
                : OptionalLong.empty();
    }
}
