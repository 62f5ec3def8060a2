package io.causalkv.protocol.replication;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.Comparator;
import java.util.List;

/** Predicts whose acknowledgment will commit a stream's next write. Only the append to that follower is urgent. */
final class NearestFollower {
    private static final class Candidate {
        final int nodeId;
        final long roundTripMicros;
        long acknowledgedPosition;

        Candidate(int nodeId, long roundTripMicros) {
            this.nodeId = nodeId;
            this.roundTripMicros = roundTripMicros;
        }
    }

    private final LocalNode node;

    /** Statuses acknowledge heartbeats, so even in an idle stream a follower lags by less than this and its round trip. */
    private final long maxLagMicros;

    /** Nearest first. */
    private Candidate[] candidates = {};

    NearestFollower(LocalNode node) {
        this.node = node;
        maxLagMicros = node.getTimeoutMicros() / 4;
    }

    /** Returns the other second copies of {@code origin} that are nearer to it than {@code node}, a follower. */
    static NodeSet listNearerPeerIds(LocalNode node, Replica replica, int origin) {
        ClusterMap map = node.getMap();
        List<Integer> roundTripMicros = map.getSiteOf(origin).roundTripMicros();
        int ownMicros = roundTripMicros.get(map.getNode(node.id()).siteId());
        return NodeSet.of(replica.listPeers().stream()
                .filter(peer -> peer.nodeId() != origin && peer.isSecondCopyFor(origin, map))
                .mapToInt(Member::nodeId)
                .filter(peerId -> roundTripMicros.get(map.getNode(peerId).siteId()) < ownMicros)
                .toArray());
    }

    void setCandidates(NodeSet secondCopies) {
        candidates = secondCopies.stream()
                .mapToObj(nodeId -> new Candidate(nodeId, node.getRoundTripMicros(nodeId)))
                .sorted(Comparator.comparingLong(candidate -> candidate.roundTripMicros))
                .toArray(Candidate[]::new);
    }

    void recordAcknowledgment(int peerId, long received) {
        for (Candidate candidate : candidates) {
            if (candidate.nodeId == peerId) {
                candidate.acknowledgedPosition = received;
            }
        }
    }

    /** Returns whether {@code peerId} is a candidate, and no nearer one keeps up with a stream at {@code position}. */
    boolean isAwaited(int peerId, long position) {
        for (Candidate candidate : candidates) {
            if (candidate.nodeId == peerId) {
                return true;
            }
            if (position - candidate.acknowledgedPosition <= candidate.roundTripMicros + maxLagMicros) {
                return false;
            }
        }
        return false;
    }
}
