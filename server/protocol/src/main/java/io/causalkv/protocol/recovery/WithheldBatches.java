package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Member;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps a restart from committing an atomic batch that would split a transaction which ran while this node was down (C12). The promises of
 * all other members prove that they never acknowledged the writes which their fences withheld, so those are aborted.
 */
final class WithheldBatches {
    private WithheldBatches() {}

    /** Stages the decisions of this node's suspended {@code stream} up to its last undecided batch, if that was withheld. Returns whether it has. */
    static boolean tryAbortBatches(LocalNode node, PeerMonitor peers, Replica replica, OriginStream stream) {
        long position = findLastPosition(
                stream, write -> write.getEntry().isBatch() && !write.getEntry().isResult());
        // A dead member may have acknowledged what all others have promised to withhold.
        if (position == 0 || !replica.getShard().members().stream().allMatch(Member::isParticipant)) {
            return false;
        }
        boolean hasUsedRegister = false;
        long acknowledgedPosition = 0;
        for (Member peer : replica.listPeers()) {
            ReplicaStatus status = peers.findStatus(peer.nodeId(), replica);
            if (status == null
                    || status.findStream(node.id()) == null
                    || status.getFence(node.id()).promised() < position) {
                return false;
            }
            hasUsedRegister |= status.hasUsedRegister();
            acknowledgedPosition = Math.max(acknowledgedPosition, status.getAcknowledgedPosition(node.id()));
        }
        if (!hasUsedRegister || acknowledgedPosition >= position) {
            return false;
        }
        stageDecisions(node, replica, stream, acknowledgedPosition, position);
        return true;
    }

    /** Returns the position of the last undecided write that {@code filter} selects, or 0. */
    static long findLastPosition(OriginStream stream, Predicate<UnsettledWrite> filter) {
        long position = 0;
        for (UnsettledWrite write = stream.findNextWrite(stream.getDecidedThrough());
                write != null;
                write = stream.findNextWrite(write.getPosition())) {
            if (!write.isCommitted() && filter.test(write)) {
                position = write.getPosition();
            }
        }
        return position;
    }

    /** Commits the undecided writes up to {@code acknowledgedPosition}, and aborts the others up to {@code lastPosition}. */
    static void stageDecisions(
            LocalNode node, Replica replica, OriginStream stream, long acknowledgedPosition, long lastPosition) {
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
