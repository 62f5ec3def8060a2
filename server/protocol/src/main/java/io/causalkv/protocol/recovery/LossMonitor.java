package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Member;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.ShardLoss;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.Replica;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Maintains the {@link ShardLoss} of each replica: suspects and records losses, and adopts those of peers. */
public final class LossMonitor {
    private final LocalNode node;
    private final PeerMonitor peers;
    /** False while all replicas and their peers are healthy, so that {@link #updateLosses} has nothing to compute. */
    private boolean updateDue;

    public LossMonitor(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
    }

    public void handleStatus(PeerMessage.Status status) {
        for (int index = 0; index < status.replicas().size(); index++) {
            ReplicaStatus theirs = status.replicas().get(index);
            Replica replica = node.state().findReplica(theirs.shardId());
            updateDue |= theirs.collecting()
                    || (replica != null && !replica.getLoss().includes(theirs.loss()));
        }
    }

    /** Must run after a commit, so that the records of its previous run have been applied. */
    public void updateLosses() {
        for (Replica replica : node.state().getReplicas()) {
            if (updateDue || replica.isCollecting() || replica.getLoss().suspectedThrough() > 0) {
                updateLoss(replica);
            }
        }
        updateDue = false;
    }

    /**
     * Gives up the writes of a shard that may be lost by now, so that its streams continue without the missing disks.
     * It has no effect if the node has no replica of the shard, or does not know the cluster's time yet.
     *
     * @param accepted whether reads resume too; otherwise the caller restores the keys first
     */
    public void declareLoss(int shardId, boolean accepted) {
        Replica replica = node.state().findReplica(shardId);
        if (replica == null || !node.clock().isEstablished()) {
            return;
        }
        ShardLoss loss = extendLoss(
                replica,
                Math.max(node.clock().getTimeMicros(), replica.getLoss().getEndPosition()));
        stageLoss(replica, accepted ? loss.acceptRecordedRange() : loss);
    }

    /** Records that writes which the replica lacks may be lost, up to {@code endPosition}. */
    void recordLoss(Replica replica, long endPosition) {
        stageLoss(replica, extendLoss(replica, endPosition));
    }

    private static ShardLoss extendLoss(Replica replica, long endPosition) {
        return replica.getLoss().recordRange(replica.isInitialized() ? replica.getMinComplete() : 0, endPosition);
    }

    private void updateLoss(Replica replica) {
        Map<Integer, ReplicaStatus> statuses = collectStatuses(replica, _ -> true);
        ShardLoss loss = replica.getLoss();
        for (ReplicaStatus status : statuses.values()) {
            loss = loss.uniteWith(status.loss());
        }
        stageLoss(replica, loss.withSuspectedThrough(computeSuspectedThrough(replica, statuses)));
    }

    private long computeSuspectedThrough(Replica replica, Map<Integer, ReplicaStatus> statuses) {
        long previous = replica.getLoss().suspectedThrough();
        // A peer that has been silent since it reported a lost disk may have recovered long ago.
        Map<Integer, ReplicaStatus> recentStatuses = collectStatuses(replica, peers::isResponsive);
        if (!new LostCopies(node.getMap(), replica, recentStatuses).mayIncludeLastCopy()
                && !ShardCreator.isCreationRefused(replica, statuses)) {
            return new LostCopies(node.getMap(), replica, statuses).rulesOutLoss() ? 0 : previous;
        }
        long position = previous > 0 ? previous : node.clock().getTimeMicros();
        // An acceptance must reach this bound before the replica's own stream can continue.
        return replica.isCollecting() ? Math.max(position, StreamCollector.computeOwnPositionBound(node)) : position;
    }

    private Map<Integer, ReplicaStatus> collectStatuses(Replica replica, IntPredicate peerFilter) {
        var statuses = new HashMap<Integer, ReplicaStatus>();
        statuses.put(node.id(), replica.getStatus());
        for (Member peer : replica.listPeers()) {
            ReplicaStatus status = peers.findStatus(peer.nodeId(), replica);
            if (status != null && peerFilter.test(peer.nodeId())) {
                statuses.put(peer.nodeId(), status);
            }
        }
        return statuses;
    }

    private void stageLoss(Replica replica, ShardLoss loss) {
        ShardLoss previous = replica.getLoss();
        if (loss.equals(previous)) {
            return;
        }
        int shardId = replica.getShard().id();
        node.commits().stageRecord(new LogRecord.LossChanged(shardId, loss));
        if (loss.isFinal() && loss.recordedThrough() > previous.recordedThrough()) {
            node.reportEvent(
                    NodeEvent.Type.POSSIBLE_DATA_LOSS,
                    "shard=" + shardId + " from=" + loss.fromPosition() + " through=" + loss.recordedThrough());
        } else if (loss.acceptedThrough() > previous.acceptedThrough()) {
            node.reportEvent(NodeEvent.Type.LOSS_ACCEPTED, "shard=" + shardId + " through=" + loss.acceptedThrough());
        } else if (loss.isOpen() != previous.isOpen()) {
            node.reportEvent(
                    loss.isOpen() ? NodeEvent.Type.COPIES_MISSING : NodeEvent.Type.COPIES_RETURNED, "shard=" + shardId);
        }
    }
}
