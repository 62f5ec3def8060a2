package io.causalkv.protocol.consensus;

import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.RequiredPeers;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.RegisterState;
import io.causalkv.protocol.state.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * C8: verifies the register of a member that is new, or whose disk may be empty or old. A leader logs each promise and vote before
 * it requests it, so the other participants together have all that this member has forgotten. The member also reaches their
 * watermarks, since its votes and promises stand for the writes that it has acknowledged.
 *
 * <p>The status of a peer whose register is unused serves as its answer.
 */
final class RegisterCopy {
    private final ConsensusGroup group;
    private final LocalNode node;
    private final long copyId;
    private final Map<Integer, List<Watermarks>> watermarksByPeerId = new HashMap<>();
    private final Map<Integer, Long> sentAtMicrosByPeerId = new HashMap<>();
    private final Map<Integer, Register> registersByPeerId = new HashMap<>();

    RegisterCopy(ConsensusGroup group) {
        this.group = group;
        node = group.node();
        copyId = node.router().getIncarnation() + node.getMonotonicMicros();
    }

    void handleReply(int peerId, ConsensusMessage.CopyReply reply) {
        if (reply.copyId() == copyId) {
            registersByPeerId.merge(peerId, reply.register(), Register::uniteWith);
            watermarksByPeerId.putIfAbsent(peerId, reply.watermarks());
        }
    }

    /** Requests the missing answers, or stages the result and returns true. */
    boolean tryFinish() {
        group.peerIds().stream()
                .filter(peerId -> !watermarksByPeerId.containsKey(peerId))
                .forEach(this::requestAnswer);
        if (node.disk().canDetectNextReboot()
                && RequiredPeers.selectRegisterSources(node, group.peers(), group.replica()).members().stream()
                        .allMatch(peer -> hasReachedPeer(peer.nodeId()))) {
            Shard shard = group.replica().getShard();
            node.commits()
                    .stageRecord(new LogRecord.RegisterCopied(
                            shard.id(),
                            shard.rangeEpoch(),
                            uniteRegisters(),
                            node.disk().getUnverifiedTimeMicros()));
            return true;
        }
        logAnswers();
        return false;
    }

    /**
     * A member that has lost its disk counts as rebuilt only once it has logged the answers. That cannot wait for the peers' watermarks,
     * which it may reach only after its own stream has continued.
     */
    private void logAnswers() {
        Replica replica = group.replica();
        if (replica.getPhase() == ReplicaPhase.RECOVERING
                && !replica.getRegisterState().hasLoggedAnswers()
                && watermarksByPeerId.keySet().containsAll(group.peerIds())) {
            Shard shard = replica.getShard();
            node.commits()
                    .stageRecord(new LogRecord.RegisterCopied(
                            shard.id(), shard.rangeEpoch(), uniteRegisters(), RegisterState.UNVERIFIED));
            node.commits().runAfterCommit(replica.getRegisterState()::recordLoggedAnswers);
        }
    }

    /** A peer's clean votes are not this member's. As a proposer, it may have forgotten a validation, which only those votes prove. */
    private Register uniteRegisters() {
        group.peerIds().forEach(peerId -> registersByPeerId.putIfAbsent(peerId, Register.UNUSED));
        Register highest = registersByPeerId.values().stream().reduce(Register.UNUSED, Register::uniteWith);
        Ballot ballot = highest.accepted().ballot();
        var votes = new LoggedVotes(ballot, registersByPeerId);
        return highest.mapDecisions(decision -> decision.withStatus(
                decision.isValidated() || (ballot.nodeId() == node.id() && votes.isValid(decision))
                        ? Decision.Status.VALIDATED
                        : Decision.Status.PROPOSED));
    }

    private void requestAnswer(int peerId) {
        ReplicaStatus status = group.peers().findStatus(peerId, group.replica());
        if (status == null || !group.peers().isResponsive(peerId)) {
            return;
        }
        Long sentAtMicros = sentAtMicrosByPeerId.get(peerId);
        if (!status.hasUsedRegister()) {
            watermarksByPeerId.put(peerId, status.initialized() ? status.streams() : List.of());
        } else if (sentAtMicros == null || group.isResendDue(peerId, sentAtMicros)) {
            sentAtMicrosByPeerId.put(peerId, node.getMonotonicMicros());
            group.sendMessage(peerId, new ConsensusMessage.CopyRequest(copyId));
        }
    }

    private boolean hasReachedPeer(int peerId) {
        List<Watermarks> watermarks = watermarksByPeerId.get(peerId);
        return watermarks != null
                && group.hasReachedCommits(peerId, watermarks)
                && watermarks.stream().allMatch(theirs -> {
                    OriginStream stream = group.replica().findStream(theirs.origin());
                    return stream != null && stream.getReceived() >= theirs.received();
                });
    }
}
