package io.causalkv.protocol.recovery;

import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnconfirmedAppends;
import java.util.List;

/**
 * Detects, without a clock, that this process has continued from a snapshot of its memory; see {@link UnconfirmedAppends}. Its streams
 * may have passed the entries of the lost run by then, so the replicas discard their watermarks too.
 */
public final class SnapshotDetector {
    private final LocalNode node;
    private final DiskVerifier diskVerifier;
    private boolean isRollbackStaged;

    public SnapshotDetector(LocalNode node, DiskVerifier diskVerifier) {
        this.node = node;
        this.diskVerifier = diskVerifier;
    }

    /** Call it after the clock has followed {@code status}, and before that counts as an acknowledgment. */
    public void handleStatus(PeerMessage.Status status) {
        boolean isForked = false;
        for (ReplicaStatus theirs : status.replicas()) {
            Replica replica = node.state().findReplica(theirs.shardId(), theirs.rangeEpoch());
            isForked |= replica != null && theirs.initialized() && detectFork(replica, theirs.streams());
        }
        if (isForked && !isRollbackStaged) {
            stageRollback();
        }
    }

    /** Returns whether {@code replica} has lost a run, given the {@code watermarks} of an initialized follower. */
    public boolean detectFork(Replica replica, List<Watermarks> watermarks) {
        OriginStream own = replica.findStream(node.id());
        UnconfirmedAppends appends = replica.getUnconfirmedAppends();
        // While a gap is open, a member can have the positions of an earlier process, which ForkDetector handles.
        if (own != null && own.getGaps().isEmpty() && !replica.isCollecting() && !replica.isSuspended()) {
            for (Watermarks theirs : watermarks) {
                if (theirs.origin() == node.id() && theirs.received() != Watermarks.SEALED) {
                    appends.verifyWatermark(theirs.received());
                }
            }
        }
        return appends.isForked();
    }

    private void stageRollback() {
        isRollbackStaged = true;
        node.clock().resetEstablishedTime();
        diskVerifier.stageRollback(node.clock().getTimeMicros());
        for (Replica replica : node.state().getReplicas()) {
            replica.getUnconfirmedAppends().markForked();
            node.commits()
                    .stageRecord(new LogRecord.ReplicaReset(replica.getShard().id()));
        }
        node.commits().runAfterCommit(() -> isRollbackStaged = false);
    }
}
