package io.causalkv.protocol.consensus;

import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.VoteRequest;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerRouter;
import io.causalkv.protocol.node.WriteConflicts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The second phase of Paxos under one ballot. Any number of rounds can be in flight, and they finish in any order. */
final class Rounds {
    /** A round that has no quorum after this many failure timeouts ends the leadership. */
    private static final int ROUND_TIMEOUT_COUNT = 2;

    private record Round(
            RegisterVersion version,
            List<VoteRequest> requests,
            Predicate<Set<Integer>> hasRequiredVotes,
            long sentAtMicros,
            Map<Integer, List<WriteReport>> reportsByVoterId,
            Consumer<Map<Integer, List<WriteReport>>> onChosen) {}

    private final ConsensusGroup group;
    private final LocalNode node;
    private final Ballot ballot;

    private final BooleanSupplier isActive;
    private final SequencedMap<Long, Round> roundsByNumber = new LinkedHashMap<>();
    private final Map<Integer, Long> resentAtMicrosByPeerId = new HashMap<>();
    /** By the number of the last round that must finish first. */
    private final NavigableMap<Long, List<Runnable>> actionsByRoundNumber = new TreeMap<>();

    /** The last round that each peer has accepted. */
    private final Map<Integer, Long> acceptedRoundNumbersByPeerId = new HashMap<>();

    private long lastRoundNumber;

    /** The rounds that wait for the own vote to be logged. They need ticks for their timeout too. */
    private int stagedRoundCount;

    /** The last round that has added a guard, its monotonic time, and the highest timestamp of all such guards. */
    private long guardRoundNumber;

    private long guardSentAtMicros;
    private long maxGuardTimestamp;

    Rounds(ConsensusGroup group, Ballot ballot, BooleanSupplier isActive) {
        this.group = group;
        node = group.node();
        this.ballot = ballot;

        this.isActive = isActive;
    }

    /** C4: logs the own vote, and then requests the others. {@code onChosen} gets each voter's reports on {@code requests}. The round waits beyond its quorum, for up to the failure timeout, until its voters satisfy {@code hasRequiredVotes}. */
    void startRound(
            RegisterChange change,
            List<VoteRequest> requests,
            Predicate<Set<Integer>> hasRequiredVotes,
            List<WriteReport> ownReports,
            Consumer<Map<Integer, List<WriteReport>>> onChosen) {
        stagedRoundCount++;
        group.logChange(change, () -> {
            stagedRoundCount--;
            if (isActive.getAsBoolean()) {
                long roundNumber = ++lastRoundNumber;
                recordGuards(roundNumber, change);
                roundsByNumber.put(
                        roundNumber,
                        new Round(
                                change.version(),
                                requests,
                                hasRequiredVotes,
                                node.getMonotonicMicros(),
                                new TreeMap<>(),
                                onChosen));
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
            return;
        }
        acceptedRoundNumbersByPeerId.merge(voterId, vote.roundNumber(), Math::max);
        if (round != null) {
            round.reportsByVoterId.put(voterId, vote.reports());
            finishRound(vote.roundNumber(), round);
        }
    }

    /** Finishes the rounds that have waited long enough for their last votes. */
    void finishRounds() {
        List.copyOf(roundsByNumber.keySet())
                .forEach(number -> finishRound(number, Objects.requireNonNull(roundsByNumber.get(number))));
    }

    /** Runs {@code action} once the rounds that are in flight now have finished, which they may never do. */
    void runAfterOpenRounds(Runnable action) {
        actionsByRoundNumber
                .computeIfAbsent(lastRoundNumber, _ -> new ArrayList<>())
                .add(action);
        runDueActions();
    }

    boolean isIdle() {
        return roundsByNumber.isEmpty() && stagedRoundCount == 0;
    }

    /** Returns whether a peer may lack a guard that is still needed. It would admit a conflicting write, and stall its stream. */
    boolean hasPeerWithoutGuard() {
        return group.peerIds().stream().anyMatch(this::mayLackGuard);
    }

    boolean hasTimedOut() {
        int timeoutCount = group.peerIds().stream().anyMatch(node.router()::hasSlowMessage)
                ? PeerRouter.SLOW_LINK_TIMEOUT_COUNT
                : ROUND_TIMEOUT_COUNT;
        return !roundsByNumber.isEmpty()
                && node.getMonotonicMicros() - roundsByNumber.firstEntry().getValue().sentAtMicros
                        > timeoutCount * node.getTimeoutMicros();
    }

    void resendAccepts() {
        for (int peerId : group.peerIds()) {
            if (roundsByNumber.values().stream()
                            .anyMatch(round -> !round.reportsByVoterId.containsKey(peerId)
                                    && group.isResendDue(peerId, round.sentAtMicros))
                    || isGuardResendDue(peerId)) {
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
                        RegisterChange.createWhole(register.accepted(), register.decisions())
                                .withGuards(register.guards()),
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

    private void recordGuards(long roundNumber, RegisterChange change) {
        Stream.concat(
                        change.addedDecisions().stream().map(Decision::guard).filter(Objects::nonNull),
                        change.addedGuards().guards().stream())
                .forEach(guard -> {
                    guardRoundNumber = roundNumber;
                    guardSentAtMicros = node.getMonotonicMicros();
                    maxGuardTimestamp = Math.max(maxGuardTimestamp, guard.computeMaxTimestamp());
                });
    }

    private boolean mayLackGuard(int peerId) {
        return acceptedRoundNumbersByPeerId.getOrDefault(peerId, 0L) < guardRoundNumber
                && maxGuardTimestamp > WriteConflicts.computeHorizon(node);
    }

    /** A member that must copy the register gets no value, and one that does not vote gets few. */
    private boolean isGuardResendDue(int peerId) {
        ReplicaStatus status = mayLackGuard(peerId) ? group.peers().findLatestStatus(peerId, group.replica()) : null;
        long sentAtMicros = Math.max(guardSentAtMicros, resentAtMicrosByPeerId.getOrDefault(peerId, guardSentAtMicros));
        return status != null
                && status.getForgottenThrough() == 0
                && group.isResendDue(peerId, sentAtMicros + node.getTimeoutMicros());
    }

    private void runDueActions() {
        while (!actionsByRoundNumber.isEmpty()
                && (roundsByNumber.isEmpty()
                        || actionsByRoundNumber.firstKey()
                                < roundsByNumber.firstEntry().getKey())) {
            actionsByRoundNumber.pollFirstEntry().getValue().forEach(Runnable::run);
        }
    }

    private void finishRound(long roundNumber, Round round) {
        // A copy of the register that skips an excluded peer could not count its vote.
        round.reportsByVoterId.keySet().removeIf(node.excludedPeers()::containsPeer);
        if (round.reportsByVoterId.size() >= group.getQuorumSize() && !awaitsVote(round)) {
            roundsByNumber.remove(roundNumber);
            round.onChosen.accept(round.reportsByVoterId);
            runDueActions();
        }
    }

    /**
     * A quorum makes a guard safe. But a write that conflicts with it at another member would stall that member's stream and fail, so the
     * round waits for the votes that are about to arrive, and the decision yields.
     */
    private boolean awaitsVote(Round round) {
        if (node.getMonotonicMicros() - round.sentAtMicros <= node.getTimeoutMicros()
                && !round.hasRequiredVotes.test(round.reportsByVoterId.keySet())) {
            return true;
        }
        return round.requests.stream().anyMatch(request -> request.guard() != null)
                && group.peerIds().stream()
                        .anyMatch(peerId -> !round.reportsByVoterId.containsKey(peerId)
                                && group.peers().isResponsive(peerId)
                                && node.getMonotonicMicros() - round.sentAtMicros
                                        <= node.getRoundTripMicros(peerId) + node.getTimeoutMicros() / 4);
    }
}
