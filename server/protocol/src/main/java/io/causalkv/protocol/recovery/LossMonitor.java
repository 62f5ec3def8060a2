package io.causalkv.protocol.recovery;

import io.causalkv.core.context.NodeSet;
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

/** Maintains the {@link ShardLoss} of each replica: suspects and records losses, and adopts those of peers. */
public final class LossMonitor {
    private final LocalNode node;
    private final PeerMonitor peers;
    /** See {@link LostCopies#leavingIds()}. */
    private final Map<Integer, NodeSet> leavingIdsByShardId = new HashMap<>();
    /** False while all replicas and their peers are healthy, so that {@link #updateLosses} has nothing to compute. */
    private boolean updateDue;

    private int updatedEpoch = -1;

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
        updateDue |= node.getMap().getEpoch() != updatedEpoch;
        updatedEpoch = node.getMap().getEpoch();
        for (Replica replica : node.state().getReplicas()) {
            if (updateDue
                    || replica.isCollecting()
                    || replica.getLoss().suspectedThrough() > 0
                    || leavingIdsByShardId.containsKey(replica.getShard().id())) {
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

    LostCopies findLostCopies(Replica replica, Map<Integer, ReplicaStatus> statuses) {
        return new LostCopies(
                node.getMap(),
                replica,
                statuses,
                leavingIdsByShardId.getOrDefault(replica.getShard().id(), NodeSet.EMPTY));
    }

    private static ShardLoss extendLoss(Replica replica, long endPosition) {
        return replica.getLoss().recordRange(replica.isInitialized() ? replica.getMinComplete() : 0, endPosition);
    }

    private void trackLeavingMembers(Replica replica) {
        int shardId = replica.getShard().id();
        if (!replica.getPhase().mayLackAcknowledgedWrites()) {
            leavingIdsByShardId.remove(shardId);
            return;
        }
        for (Member peer : replica.listPeers()) {
            if (peer.role() == Member.Role.LEAVING) {
                leavingIdsByShardId.merge(shardId, NodeSet.of(peer.nodeId()), NodeSet::uniteWith);
            }
        }
    }

    private void updateLoss(Replica replica) {
        trackLeavingMembers(replica);
        Map<Integer, ReplicaStatus> statuses = peers.collectKnownStatuses(replica);
        ShardLoss loss = replica.getLoss();
        for (ReplicaStatus status : statuses.values()) {
            loss = loss.uniteWith(status.loss());
        }
        stageLoss(replica, loss.withSuspectedThrough(computeSuspectedThrough(replica, statuses)));
    }

    private long computeSuspectedThrough(Replica replica, Map<Integer, ReplicaStatus> statuses) {
        long previous = replica.getLoss().suspectedThrough();
        // A peer that has been silent since it reported a lost disk may have recovered long ago.
        var recentStatuses = new HashMap<>(statuses);
        // During a topology change, no status may ever have this node's map.
        replica.listPeers()
                .forEach(peer -> recentStatuses.computeIfAbsent(
                        peer.nodeId(), peerId -> peers.findLatestStatus(peerId, replica)));
        recentStatuses.keySet().removeIf(nodeId -> nodeId != node.id() && !peers.isResponsive(nodeId));
        if (!findLostCopies(replica, recentStatuses).mayIncludeLastCopy()
                && !ShardCreator.isCreationRefused(replica, statuses)) {
            return findLostCopies(replica, statuses).rulesOutLoss() ? 0 : previous;
        }
        // A sole survivor has no cluster time after a restart, but its versions are at or below its watermarks.
        long position = previous > 0
                ? previous
                : Math.max(node.clock().getTimeMicros(), replica.getStatus().getMaxReceived());
        if (!node.clock().isEstablished()) {
            return position;
        }
        // A catch-up brings versions from the node's downtime, which a lost write may supersede too. An acceptance must
        // reach the higher bound before the replica's own stream can continue.
        return Math.max(
                position,
                replica.isCollecting()
                        ? StreamCollector.computeOwnPositionBound(node)
                        : node.clock().getEstablishedTimeMicros());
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
