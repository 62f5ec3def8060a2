package io.causalkv.protocol.replication;

import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.WriteConflicts;
import io.causalkv.protocol.state.Replica;
import java.util.HashMap;
import java.util.Map;

/**
 * C12: finds the plain writes of one origin that a follower may have acknowledged only because it no longer had a guard against them. Such a
 * write commits, but may lose to a transaction that has not seen it, so its writer must not hear of a success.
 */
final class AcknowledgmentCheck {
    private final LocalNode node;
    private final Map<Integer, Long> forgottenThroughByPeerId = new HashMap<>();
    private boolean hasPeerUsedRegister;
    private int acknowledgerId = -1;

    AcknowledgmentCheck(LocalNode node) {
        this.node = node;
    }

    /** A peer's first status precedes its acknowledgments. */
    void recordStatus(int peerId, ReplicaStatus status) {
        hasPeerUsedRegister |= status.hasUsedRegister();
        if (status.getForgottenThrough() == 0) {
            forgottenThroughByPeerId.remove(peerId);
        } else {
            forgottenThroughByPeerId.put(peerId, status.getForgottenThrough());
        }
    }

    /** Records that {@code peerId} has acknowledged the highest position. */
    void recordAcknowledger(int peerId) {
        acknowledgerId = peerId;
    }

    void inheritFrom(AcknowledgmentCheck predecessor) {
        forgottenThroughByPeerId.putAll(predecessor.forgottenThroughByPeerId);
        hasPeerUsedRegister |= predecessor.hasPeerUsedRegister;
        acknowledgerId = predecessor.acknowledgerId;
    }

    /** Returns whether the commit of {@code entry} may be reported. */
    boolean isReportable(Replica replica, Entry entry) {
        if (!(entry instanceof Entry.Write write)
                || write.isResult()
                || !(hasPeerUsedRegister
                        || replica.getRegisterState().getRegister().isUsed())) {
            return true;
        }
        long timestamp = write.items().getFirst().version().timestamp();
        // Only a pause of this node lets a client's write outlast the guards. Imports and resubmissions can be older
        // from the start.
        if (node.clock().getTimeMicros() - timestamp > WriteConflicts.getMaxCommitAgeMicros(node)) {
            return write.position() - timestamp > node.config().maxVersionAgeMicros();
        }
        return forgottenThroughByPeerId.isEmpty()
                || timestamp > forgottenThroughByPeerId.getOrDefault(acknowledgerId, 0L)
                || !WriteConflicts.isGuardable(node, write.items());
    }
}
