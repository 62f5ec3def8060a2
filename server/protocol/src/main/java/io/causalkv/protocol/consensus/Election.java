package io.causalkv.protocol.consensus;

import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The first phase of Paxos: collects a quorum's promises of one ballot of this node. */
final class Election {
    private final ConsensusGroup group;
    private final Ballot ballot;
    private final Map<Integer, ConsensusMessage.Promise> promisesByPeerId = new HashMap<>();
    private final Map<Integer, Long> sentAtMicrosByPeerId = new HashMap<>();
    private boolean ownPromiseDurable;

    Election(ConsensusGroup group, Ballot ballot) {
        this.group = group;
        this.ballot = ballot;
    }

    /** C4: the own promise is durable first, so a peer that loses its disk finds the ballot here. */
    void start() {
        group.logChange(RegisterChange.createPromise(ballot), () -> {
            ownPromiseDurable = true;
            group.peerIds().forEach(this::sendPrepare);
        });
    }

    Ballot getBallot() {
        return ballot;
    }

    void handlePromise(int peerId, ConsensusMessage.Promise promise) {
        if (promise.register().promised().equals(ballot)) {
            promisesByPeerId.putIfAbsent(peerId, promise);
        }
    }

    void resendPrepares() {
        for (int peerId : group.peerIds()) {
            Long sentAtMicros = sentAtMicrosByPeerId.get(peerId);
            if (sentAtMicros != null
                    && !promisesByPeerId.containsKey(peerId)
                    && group.isResendDue(peerId, sentAtMicros)) {
                sendPrepare(peerId);
            }
        }
    }

    boolean hasQuorum() {
        return ownPromiseDurable && group.hasQuorumWith(promisesByPeerId::containsKey);
    }

    /** C2: the commits of a quorum include every closed decision. */
    boolean isWon() {
        return ownPromiseDurable
                && group.hasQuorumWith(peerId -> {
                    ConsensusMessage.Promise promise = promisesByPeerId.get(peerId);
                    return promise != null && group.hasReachedCommits(peerId, promise.watermarks());
                });
    }

    /**
     * Returns the highest register with its valid decisions, as validated, and placeholders for the other extensions. An accepted loss gives them up, because the round that
     * replaced one may be among the lost data.
     */
    Register recoverValue() {
        var registersByMemberId = new HashMap<>(Map.of(group.node().id(), group.getRegister()));
        promisesByPeerId.forEach((peerId, promise) -> registersByMemberId.put(peerId, promise.register()));
        Register highest = registersByMemberId.values().stream().reduce(Register.UNUSED, Register::uniteWith);
        if (highest.accepted().ballot().position() <= group.replica().getLoss().acceptedThrough()) {
            return Register.UNUSED;
        }
        var votes = new LoggedVotes(highest.accepted().ballot(), registersByMemberId);
        List<Decision> decisions = highest.decisions().stream()
                .filter(decision -> decision.extendsExpiry() || votes.isValid(decision))
                .map(decision -> votes.isValid(decision)
                        ? decision.withStatus(Decision.Status.VALIDATED)
                        : decision.toPlaceholder(decision.id()))
                .toList();
        return new Register(highest.promised(), highest.accepted(), decisions, highest.guards());
    }

    private void sendPrepare(int peerId) {
        sentAtMicrosByPeerId.put(peerId, group.node().getMonotonicMicros());
        group.sendMessage(peerId, new ConsensusMessage.Prepare(ballot));
    }
}
