package io.causalkv.protocol.outage;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;

/**
 * Leaves evidence that two nodes have committed writes together, which survives if one of them returns as an image and the other stays
 * down. An automatic replacement must then wait. Normally the image itself has the other's stream up to its end. If either stream is
 * further behind, as after an outage, this node counts the peer's acknowledgments only once a third node has logged that both run.
 */
public final class LivenessAnnouncer {
    /** The replacement waits for a stream that ends up to 3 s before an image. One second is for the error of clocks. */
    private static final long MAX_STREAM_LAG_MICROS = 2_000_000;

    private static final long NOTICE_MICROS = 5_000_000;
    private static final long CLOCK_ERROR_MICROS = 1_000_000;

    /** Streams that lag by more need notices, which are renewed in time for a laggard whose statuses are seconds apart. */
    private static final long MAX_UNANNOUNCED_LAG_MICROS = 1_500_000;

    private static final long RENEWAL_LEAD_MICROS = 3_000_000;
    private static final int FIRST_WITNESS_COUNT = 3;
    private static final int ATTEMPTS_PER_TIMEOUT = 5;

    private final LocalNode node;
    private final PeerMonitor peers;

    /** The peers that need a notice, and have been heard since the last. */
    private final BitSet duePeerIds = new BitSet();

    /** By peer id, the cluster time up to which every image of either node has such evidence. */
    private long[] coveredThroughMicros = new long[0];

    private NodeSet arbiterIds = NodeSet.EMPTY;
    private int arbiterEpoch = -1;
    private NodeSet unansweredIds = NodeSet.EMPTY;
    private long sentAtMicros = Long.MIN_VALUE / 2;

    public LivenessAnnouncer(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
    }

    /**
     * Returns whether an acknowledgment of {@code peerId} counts now, and otherwise requests a notice. Without {@link Arbiters}, two nodes
     * must take writes although they reach no third one.
     */
    public boolean requestCoverage(int peerId) {
        if (node.clock().getTimeMicros() <= getCoveredThrough(peerId)
                || getArbiterIds().isEmpty()) {
            return true;
        }
        duePeerIds.set(peerId);
        sendNoticeIfDue();
        return false;
    }

    /** Call it for each status of a peer that has replicas. */
    public void handleStatus(int peerId, PeerMessage.Status status) {
        if (!FeatureLevels.hasLevel6(node.getMap())) {
            return;
        }
        if (!node.clock().isEstablished()) {
            duePeerIds.set(peerId);
            return;
        }
        long nowMicros = node.clock().getTimeMicros();
        // Streams that have caught up say nothing about an image from before that.
        long position = nowMicros <= getCoveredThrough(peerId) ? findCommonPosition(peerId, status, nowMicros) : 0;
        raiseCoveredThrough(peerId, position + MAX_STREAM_LAG_MICROS);
        if (nowMicros - position > MAX_UNANNOUNCED_LAG_MICROS
                && getCoveredThrough(peerId) - nowMicros < RENEWAL_LEAD_MICROS) {
            duePeerIds.set(peerId);
            sendNoticeIfDue();
        }
    }

    /** Call it in each tick. */
    public void sendNoticeIfDue() {
        long elapsedMicros = node.getMonotonicMicros() - sentAtMicros;
        if (duePeerIds.isEmpty()
                || !node.clock().isEstablished()
                || elapsedMicros < node.config().tickMicros()
                || node.getMap().findNode(node.id()) == null) {
            return;
        }
        long nowMicros = node.clock().getTimeMicros();
        NodeSet dueIds = NodeSet.of(duePeerIds.stream()
                .filter(peerId -> getCoveredThrough(peerId) - nowMicros < RENEWAL_LEAD_MICROS)
                .toArray());
        boolean isRetry = unansweredIds.containsAll(dueIds);
        if (!dueIds.isEmpty() && isRetry && elapsedMicros < node.getTimeoutMicros() / ATTEMPTS_PER_TIMEOUT) {
            return;
        }
        duePeerIds.clear();
        if (!dueIds.isEmpty()) {
            var notice =
                    new PeerMessage.LivenessNotice(dueIds.uniteWith(NodeSet.of(node.id())), nowMicros + NOTICE_MICROS);
            selectWitnessIds(unansweredIds.intersects(dueIds)).stream()
                    .filter(id -> !dueIds.equals(NodeSet.of(id)))
                    .forEach(id -> node.sendMessage(id, notice));
            unansweredIds = unansweredIds.uniteWith(dueIds);
            sentAtMicros = node.getMonotonicMicros();
        }
    }

    /** Needs a verified disk. */
    public void handleNotice(int senderId, PeerMessage.LivenessNotice notice) {
        node.commits().stageRecord(notice);
        node.commits().runAfterCommit(() -> node.sendMessage(senderId, new PeerMessage.LivenessLogged(notice)));
    }

    public void handleReply(int witnessId, PeerMessage.LivenessNotice notice) {
        NodeSet peerIds = notice.nodeIds().subtract(NodeSet.of(node.id(), witnessId));
        peerIds.stream().forEach(id -> raiseCoveredThrough(id, notice.throughMicros() - CLOCK_ERROR_MICROS));
        unansweredIds = unansweredIds.subtract(peerIds);
    }

    /** Returns a position up to which both nodes have logged the decisions of each other's streams, at most {@code nowMicros}. */
    private long findCommonPosition(int peerId, PeerMessage.Status status, long nowMicros) {
        long position = nowMicros;
        for (ReplicaStatus theirs : status.replicas()) {
            Replica replica = node.state().findReplica(theirs.shardId(), theirs.rangeEpoch());
            OriginStream peerStream = replica == null ? null : replica.findStream(peerId);
            Watermarks ownStream = theirs.findStream(node.id());
            position = peerStream == null || ownStream == null
                    ? 0
                    : Math.min(position, Math.min(peerStream.getDecidedThrough(), ownStream.decidedThrough()));
        }
        return position;
    }

    /** Peers already have connections. A node of the same site may be restored together with this one. */
    private NodeSet selectWitnessIds(boolean isRetry) {
        int siteId = node.getMap().getSiteOf(node.id()).id();
        int[] peerIds = peers.getPeerIds().stream()
                .filter(id -> peers.isResponsive(id)
                        && node.getMap().findNode(id) != null
                        && node.getMap().getSiteOf(id).id() != siteId)
                .sorted(Comparator.comparingInt(node::getRoundTripMicros))
                .limit(FIRST_WITNESS_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
        return isRetry || peerIds.length < 2 ? NodeSet.of(peerIds).uniteWith(getArbiterIds()) : NodeSet.of(peerIds);
    }

    private NodeSet getArbiterIds() {
        if (arbiterEpoch != node.getMap().getEpoch()) {
            arbiterEpoch = node.getMap().getEpoch();
            arbiterIds = Arbiters.selectArbiterIds(node.getMap(), node.id());
        }
        return arbiterIds;
    }

    private long getCoveredThrough(int peerId) {
        return peerId < coveredThroughMicros.length ? coveredThroughMicros[peerId] : -1;
    }

    private void raiseCoveredThrough(int peerId, long timeMicros) {
        if (peerId >= coveredThroughMicros.length) {
            coveredThroughMicros = Arrays.copyOf(coveredThroughMicros, peerId + 1);
        }
        coveredThroughMicros[peerId] = Math.max(coveredThroughMicros[peerId], timeMicros);
    }
}
