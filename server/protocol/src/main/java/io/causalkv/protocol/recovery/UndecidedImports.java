package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Member;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a restart from committing imported fields that a deletion of their partition could not see. A deletion proceeds
 * once a fence has lifted this node's cap. The fence also proves that the fields which it withheld were never acknowledged, so they are aborted.
 */
final class UndecidedImports {
    private final LocalNode node;
    private final PeerMonitor peers;

    UndecidedImports(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
    }

    /**
     * Returns whether this node's suspended {@code stream} may resume: it has no undecided imported field, or no fence
     * passes one before its resubmission is visible. Otherwise it stages the decisions, if the members' answers allow that.
     */
    boolean resolveFields(Replica replica, OriginStream stream) {
        long position = findLastFieldPosition(stream);
        if (position == 0) {
            return true;
        }
        var promisingPeers = new ArrayList<ReplicaStatus>();
        boolean haveAllAnswered = true;
        boolean isHeldWithoutPromise = false;
        for (Member peer : replica.listPeers()) {
            ReplicaStatus status = peers.findStatus(peer.nodeId(), replica);
            Watermarks theirs = status == null ? null : status.findStream(node.id());
            if (status == null || theirs == null) {
                haveAllAnswered = false;
            } else if (status.getFence(node.id()).promised() >= position) {
                promisingPeers.add(status);
            } else {
                isHeldWithoutPromise |= theirs.received() >= position;
            }
        }
        long acknowledgedPosition = promisingPeers.stream()
                .mapToLong(status -> status.getAcknowledgedPosition(node.id()))
                .max()
                .orElse(0);
        if (acknowledgedPosition >= position || replica.listPeers().isEmpty()) {
            return true;
        }
        boolean isFenced = promisingPeers.size() == replica.listPeers().size()
                || promisingPeers.stream()
                        .anyMatch(status -> status.getFence(node.id()).end() >= position);
        // If the disk is an old copy, a member that has not answered may know other decisions.
        if (isFenced && haveAllAnswered) {
            stageDecisions(replica, stream, acknowledgedPosition, position);
        }
        return !isFenced && isHeldWithoutPromise;
    }

    /** Returns the position of the last undecided write that is an imported field, or 0. */
    private long findLastFieldPosition(OriginStream stream) {
        long position = 0;
        for (UnsettledWrite write = stream.findNextWrite(stream.getComplete());
                write != null;
                write = stream.findNextWrite(write.getPosition())) {
            if (!write.isCommitted() && node.state().getHolds().isImportedField(write.getEntry())) {
                position = write.getPosition();
            }
        }
        return position;
    }

    /** Commits the undecided writes up to {@code acknowledgedPosition}, and aborts the others up to {@code lastPosition}. */
    private void stageDecisions(Replica replica, OriginStream stream, long acknowledgedPosition, long lastPosition) {
        var append = new PeerMessage.Append(
                replica.getShard().id(),
                replica.getShard().rangeEpoch(),
                stream.getWatermarks().withGaps(List.of()),
                new Watermarks(node.id(), stream.getReceived(), lastPosition),
                List.of(),
                stream.listUndecidedPositions(acknowledgedPosition, lastPosition));
        node.commits().stageRecord(append);
        node.commits()
                .runAfterCommit(() -> replica.listPeers().forEach(peer -> node.sendMessage(peer.nodeId(), append)));
    }
}
