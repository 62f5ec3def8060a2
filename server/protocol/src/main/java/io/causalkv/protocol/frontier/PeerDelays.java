package io.causalkv.protocol.frontier;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.Replica;
import java.util.BitSet;
import java.util.List;

/**
 * Compares how each live peer follows this node's streams with how it follows its fastest other origin. A delay that they
 * share, as in an overload or at a slow peer, is not attributed to this node.
 *
 * @param comparedIds the live peers that follow both this node and another live one
 * @param delayedIds those of them with which this node's round trip, through both logs, is much slower
 * @param stalledIds those of them that are about to stop bounding this node's stream
 */
record PeerDelays(NodeSet comparedIds, NodeSet delayedIds, NodeSet stalledIds) {
    /** A round trip is slow above twice that of the peer's fastest origin, of which only one direction is known. */
    private static final int REFERENCE_FACTOR = 4;

    private static final long UNKNOWN = Long.MAX_VALUE;

    static PeerDelays measureDelays(LocalNode node, PeerMonitor peers, NodeSet liveNodes) {
        long statusIntervalMicros =
                RoundSchedule.STATUS_INTERVAL_TICKS * node.config().tickMicros();
        // The margin exceeds a heartbeat interval and any terrestrial round trip, which the topology need not state.
        long marginMicros = Math.max(node.getTimeoutMicros() / 2, 2 * statusIntervalMicros);
        var comparedIds = new BitSet();
        var delayedIds = new BitSet();
        var stalledIds = new BitSet();
        for (int peerId : peers.getPeerIds()) {
            PeerMonitor.ReceivedStatus received = liveNodes.contains(peerId) ? peers.findReceivedStatus(peerId) : null;
            if (received == null) {
                continue;
            }
            long ownPosition = UNKNOWN;
            long referenceMicros = UNKNOWN;
            long peerTimeMicros = received.status().clusterTimeMicros();
            for (ReplicaStatus status : received.status().replicas()) {
                for (Watermarks stream : status.isWholeCopy() ? status.streams() : List.<Watermarks>of()) {
                    if (stream.origin() == node.id()) {
                        ownPosition = isExtendingStream(node, status.shardId())
                                ? Math.min(ownPosition, stream.received())
                                : ownPosition;
                    } else if (liveNodes.contains(stream.origin()) && stream.received() != Watermarks.SEALED) {
                        long transitMicros = getTransitMicros(node.getMap(), stream.origin(), peerId);
                        referenceMicros =
                                Math.clamp(peerTimeMicros - stream.received() - transitMicros, 0, referenceMicros);
                    }
                }
            }
            if (ownPosition != UNKNOWN && referenceMicros != UNKNOWN) {
                long statusAgeMicros = node.getMonotonicMicros() - received.receivedAtMicros();
                long roundTripMicros = node.clock().getTimeMicros()
                        - statusAgeMicros
                        - ownPosition
                        + node.commits().getBatchAgeMicros();
                long excessMicros =
                        roundTripMicros - node.getRoundTripMicros(peerId) - REFERENCE_FACTOR * referenceMicros;
                // An overdue status counts if it is queued behind other messages. Silence is a failure, and no delay.
                long overdueMicros = statusAgeMicros > 2 * statusIntervalMicros
                                && node.host().network().isReceivingMessage(peerId, Lane.REPLICATION)
                        ? statusAgeMicros - 2 * statusIntervalMicros
                        : 0;
                comparedIds.set(peerId);
                delayedIds.set(peerId, excessMicros + overdueMicros > marginMicros);
                stalledIds.set(peerId, excessMicros > marginMicros * 3 / 2);
            }
        }
        return new PeerDelays(NodeSet.copyOf(comparedIds), NodeSet.copyOf(delayedIds), NodeSet.copyOf(stalledIds));
    }

    /** Returns whether the frontier is about to pass all other live members of the shard, and they are a majority of its live members. */
    boolean hasStalledMajority(Replica replica, NodeSet liveNodes) {
        int stalledCount = 0;
        for (Member peer : replica.listPeers()) {
            if (stalledIds.contains(peer.nodeId())) {
                stalledCount++;
            } else if (liveNodes.contains(peer.nodeId())) {
                return false;
            }
        }
        return stalledCount > 1;
    }

    private static boolean isExtendingStream(LocalNode node, int shardId) {
        Replica replica = node.state().findReplica(shardId);
        return replica != null
                && replica.isInitialized()
                && !replica.isCollecting()
                && !replica.isSuspended()
                && replica.getSelf().isActive();
    }

    private static long getTransitMicros(ClusterMap map, int senderId, int receiverId) {
        Node sender = map.findNode(senderId);
        return sender == null || map.findNode(receiverId) == null
                ? 0
                : map.getSiteOf(receiverId).roundTripMicros().get(sender.siteId()) / 2;
    }
}
