package io.causalkv.protocol.consensus;

import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.VoteRequest;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerRouter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The second phase of Paxos under one ballot. Any number of rounds can be in flight, and they finish in any order. */
final class Rounds {
    /** A round that has no quorum after this many failure timeouts ends the leadership. */
    private static final int ROUND_TIMEOUT_COUNT = 2;

    private record Round(
            RegisterVersion version,
            List<VoteRequest> requests,
            long sentAtMicros,
            Map<Integer, List<WriteReport>> reportsByVoterId,
            Consumer<Collection<List<WriteReport>>> onChosen) {}

    private final ConsensusGroup group;
    private final LocalNode node;
    private final Ballot ballot;

    private final BooleanSupplier isActive;
    private final SequencedMap<Long, Round> roundsByNumber = new LinkedHashMap<>();
    private final Map<Integer, Long> resentAtMicrosByPeerId = new HashMap<>();
    /** By the number of the last round that must finish first. */
    private final NavigableMap<Long, List<Runnable>> actionsByRoundNumber = new TreeMap<>();

    private long lastRoundNumber;

    Rounds(ConsensusGroup group, Ballot ballot, BooleanSupplier isActive) {
        this.group = group;
        node = group.node();
        this.ballot = ballot;

        this.isActive = isActive;
    }

    /** C4: logs the own vote, and then requests the others. {@code onChosen} gets each voter's reports on {@code requests}. */
    void startRound(
            RegisterChange change,
            List<VoteRequest> requests,
            List<WriteReport> ownReports,
            Consumer<Collection<List<WriteReport>>> onChosen) {
        group.logChange(change, () -> {
            if (isActive.getAsBoolean()) {
                long roundNumber = ++lastRoundNumber;
                roundsByNumber.put(
                        roundNumber,
                        new Round(change.version(), requests, node.getMonotonicMicros(), new TreeMap<>(), onChosen));
                var accept = new ConsensusMessage.Accept(roundNumber, change, requests);
                group.peerIds().forEach(peerId -> group.sendMessage(peerId, accept));
                Register register = group.getRegister();
                handleVote(
                        node.id(),
                        new ConsensusMessage.Vote(
                                ballot,
                                roundNumber,
                                register.promised(),
                                register.accepted().includes(change.version()),
                                ownReports));
            }
        });
    }

    void handleVote(int voterId, ConsensusMessage.Vote vote) {
        Round round = roundsByNumber.get(vote.roundNumber());
        if (!vote.ballot().equals(ballot) || !vote.promised().equals(ballot)) {
            return;
        }
        if (!vote.accepted()) {
            resendValue(voterId);
        } else if (round != null) {
            round.reportsByVoterId.put(voterId, vote.reports());
            if (round.reportsByVoterId.size() >= group.getQuorumSize()) {
                roundsByNumber.remove(vote.roundNumber());
                round.onChosen.accept(round.reportsByVoterId.values());
                runDueActions();
            }
        }
    }

    /** Runs {@code action} once the rounds that are in flight now have finished, which they may never do. */
    void runAfterOpenRounds(Runnable action) {
        actionsByRoundNumber
                .computeIfAbsent(lastRoundNumber, _ -> new ArrayList<>())
                .add(action);
        runDueActions();
    }

    boolean isIdle() {
        return roundsByNumber.isEmpty();
    }

    boolean hasTimedOut() {
        int timeoutCount = group.peerIds().stream().anyMatch(node.router()::hasSlowMessage)
                ? PeerRouter.SLOW_LINK_TIMEOUT_COUNT
                : ROUND_TIMEOUT_COUNT;
        return !isIdle()
                && node.getMonotonicMicros() - roundsByNumber.firstEntry().getValue().sentAtMicros
                        > timeoutCount * node.getTimeoutMicros();
    }

    void resendAccepts() {
        for (int peerId : group.peerIds()) {
            if (roundsByNumber.values().stream()
                    .anyMatch(round -> !round.reportsByVoterId.containsKey(peerId)
                            && group.isResendDue(peerId, round.sentAtMicros))) {
                resendValue(peerId);
            }
        }
    }

    /** Sends the whole value to a peer that lacks a change, and then each round on which it has not voted. */
    void resendValue(int peerId) {
        Register register = group.getRegister();
        Long resentAtMicros = resentAtMicrosByPeerId.get(peerId);
        if (!register.accepted().ballot().equals(ballot)
                || (resentAtMicros != null && !group.isResendDue(peerId, resentAtMicros))) {
            return;
        }
        resentAtMicrosByPeerId.put(peerId, node.getMonotonicMicros());
        group.sendMessage(
                peerId,
                new ConsensusMessage.Accept(
                        ++lastRoundNumber,
                        RegisterChange.createWhole(register.accepted(), register.decisions()),
                        List.of()));
        roundsByNumber.forEach((roundNumber, round) -> {
            if (!round.reportsByVoterId.containsKey(peerId)) {
                group.sendMessage(
                        peerId,
                        new ConsensusMessage.Accept(
                                roundNumber, RegisterChange.createEmpty(round.version), round.requests));
            }
        });
    }

    private void runDueActions() {
        while (!actionsByRoundNumber.isEmpty()
                && (isIdle()
                        || actionsByRoundNumber.firstKey()
                                < roundsByNumber.firstEntry().getKey())) {
            actionsByRoundNumber.pollFirstEntry().getValue().forEach(Runnable::run);
        }
    }
}
