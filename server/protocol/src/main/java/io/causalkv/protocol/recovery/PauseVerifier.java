package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Member;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process from extending its streams after a pause until the running nodes have reported what they have of them. The process
 * may have continued from a snapshot of its memory, and a heartbeat would then pass the entries of the lost period and erase the evidence.
 */
public final class PauseVerifier {
    private static final long NEVER = Long.MAX_VALUE;

    private final LocalNode node;
    private final PeerMonitor peers;
    private final FrontierTracker tracker;
    private final DiskVerifier diskVerifier;
    private long lastTimeMicros;
    /** The cluster time at the end of the last pause, or 0 once all streams have passed it. */
    private long resumedAtMicros;
    /** The cluster time of the first status or frontier from after that pause. */
    private long contactAtMicros = NEVER;

    public PauseVerifier(LocalNode node, PeerMonitor peers, FrontierTracker tracker, DiskVerifier diskVerifier) {
        this.node = node;
        this.peers = peers;
        this.tracker = tracker;
        this.diskVerifier = diskVerifier;
    }

    /** Call it in each tick. A pause is a jump of cluster time by over a failure timeout, whether the monotonic clock or a peer causes it. */
    public void detectPause() {
        long nowMicros = node.clock().getTimeMicros();
        if (lastTimeMicros > 0 && nowMicros - lastTimeMicros > node.getTimeoutMicros()) {
            resumedAtMicros = nowMicros;
            contactAtMicros = NEVER;
        }
        lastTimeMicros = nowMicros;
    }

    /** Returns the replicas whose streams the next batch must not extend. If a peer proves a rollback, it stages that. */
    public List<Replica> verifyStreams() {
        detectPause();
        if (resumedAtMicros == 0) {
            return List.of();
        }
        List<Replica> paused =
                node.state().getReplicas().stream().filter(this::isPaused).toList();
        if (paused.isEmpty()) {
            resumedAtMicros = 0;
        } else if (paused.stream().anyMatch(this::isBehindPeer)) {
            node.clock().resetEstablishedTime();
            diskVerifier.stageRollback(resumedAtMicros);
            return node.state().getReplicas();
        } else if (hasRecentFrontier() || peers.getPeerIds().stream().anyMatch(this::hasRecentStatus)) {
            contactAtMicros = Math.min(contactAtMicros, lastTimeMicros);
        }
        return paused.stream().filter(replica -> !mayResume(replica)).toList();
    }

    private boolean isPaused(Replica replica) {
        OriginStream own = replica.findStream(node.id());
        return own != null
                && own.getReceived() < resumedAtMicros
                && !replica.isCollecting()
                && !replica.isSuspended()
                && !replica.getUnconfirmedAppends().isForked();
    }

    /** A member that a gap has skipped may have entries from before this process, which its {@link ForkDetector} handles. */
    private boolean isBehindPeer(Replica replica) {
        Watermarks own = Objects.requireNonNull(replica.findStream(node.id())).getWatermarks();
        return replica.listPeers().stream()
                .filter(peer ->
                        own.gaps().stream().noneMatch(gap -> gap.unansweredIds().contains(peer.nodeId())))
                .map(peer -> findRecentWatermarks(replica, peer))
                .anyMatch(theirs -> theirs != null && !own.includes(theirs));
    }

    private boolean mayResume(Replica replica) {
        boolean isPassed = diskVerifier.isPassedByFrontier(replica);
        if (replica.listPeers().stream().allMatch(peer -> findRecentWatermarks(replica, peer) != null)) {
            return !isPassed || haveAllPassedBarrier(replica);
        }
        return lastTimeMicros - node.getTimeoutMicros() / 2 > contactAtMicros
                && (!isPassed || (hasRecentFrontier() && !diskVerifier.isRefutedByFrontier(replica)));
    }

    /** A collecting member waits for this stream, and so do its undecided writes, so it must not wait then. */
    private boolean haveAllPassedBarrier(Replica replica) {
        OriginStream own = Objects.requireNonNull(replica.findStream(node.id()));
        Collection<ReplicaStatus> statuses = peers.collectKnownStatuses(replica).values();
        MarkerBarrier barrier = MarkerBarrier.computeBarrier(statuses, node.id(), resumedAtMicros);
        return own.getDecidedThrough() < own.getReceived()
                || statuses.stream().anyMatch(ReplicaStatus::collecting)
                || statuses.stream().allMatch(status -> barrier.isPassedBy(status, Watermarks::getGaplessComplete));
    }

    private @Nullable Watermarks findRecentWatermarks(Replica replica, Member peer) {
        ReplicaStatus status = hasRecentStatus(peer.nodeId()) ? peers.findStatus(peer.nodeId(), replica) : null;
        return status == null ? null : status.findStream(node.id());
    }

    private boolean hasRecentStatus(int peerId) {
        PeerMonitor.ReceivedStatus received = peers.findReceivedStatus(peerId);
        return received != null && isRecent(received.status().clusterTimeMicros());
    }

    private boolean hasRecentFrontier() {
        return isRecent(tracker.getHeardFrontier().getTimestamp());
    }

    private boolean isRecent(long timeMicros) {
        return timeMicros > resumedAtMicros - node.getTimeoutMicros() / 2;
    }
}
