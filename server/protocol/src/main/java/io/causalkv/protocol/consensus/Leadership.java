package io.causalkv.protocol.consensus;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.message.ReadSet;
import io.causalkv.protocol.message.VoteRequest;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.Decision;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.VoterSet;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.WriteConflicts;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's leadership of one shard under one ballot. It gets decisions chosen, and closes those that are published. The caller must
 * publish or replace every decision that is chosen.
 */
public final class Leadership {
    /** With {@link GuardRetention#MAX_BYTES}, keeps the whole value of a register within one log record. */
    static final int MAX_REGISTER_BYTES = 12 << 20;

    private record Proposal(@Nullable Decision added, ReadSet reads, Consumer<List<WriteReport>> onChosen) {}

    /** {@code extensionPosition} is the time of the proposal if its decision extends an expiry, and otherwise 0. */
    private record StagedProposal(
            VoteRequest request, long extensionPosition, WriteReport ownReport, Consumer<List<WriteReport>> onChosen) {
        boolean awaitsMoreThanQuorum() {
            return request.guard() != null || extensionPosition != 0;
        }
    }

    private final ShardConsensus owner;
    private final ConsensusGroup group;
    private final VoterSelector voters;
    private final TransactionHandler handler;
    private final Ballot ballot;
    private final Rounds rounds;
    private final GuardRetention closedGuards = new GuardRetention();
    private final Queue<Proposal> proposals = new ArrayDeque<>();

    /** The open decisions, without those of {@link #removedIds}. */
    private final Map<Long, Decision> decisionsById = new HashMap<>();

    /** The stream positions of the open decisions that have committed, in that order. */
    private final SequencedMap<Long, Long> positionsByDecisionId = new LinkedHashMap<>();

    /** C13: the open decisions with a guard that a member may not have voted on. It may have a conflicting write. */
    private final Set<Long> partlyVotedIds = new HashSet<>();

    /** The decisions that the next round removes. */
    private final List<Long> removedIds = new ArrayList<>();

    private long registerBytes;
    private long sequence = 1;
    private long lastDecisionId;
    private long lastAddedId;
    private boolean started;
    private boolean ended;

    Leadership(
            ShardConsensus owner,
            ConsensusGroup group,
            VoterSelector voters,
            TransactionHandler handler,
            Ballot ballot) {
        this.voters = voters;
        this.owner = owner;
        this.group = group;
        this.handler = handler;
        this.ballot = ballot;
        rounds = new Rounds(group, ballot, this::isActive);
    }

    public Replica getReplica() {
        return group.replica();
    }

    /** Once this is false, no decision may enter the stream, and {@link TransactionHandler#handleLeaderChange} follows within a tick. */
    public boolean isActive() {
        ended = ended || !owner.canUseBallot(ballot);
        return !ended;
    }

    public VoterSelector getVoters() {
        return voters;
    }

    /** Returns a decision with a new id. {@code voterSet} applies from feature level 6. */
    public Decision createDecision(long readPosition, List<WriteItem> items, Context dependencies, VoterSet voterSet) {
        long id = ++lastDecisionId;
        return FeatureLevels.hasLevel6(group.node().getMap())
                ? new Decision(
                        id,
                        readPosition,
                        items,
                        dependencies,
                        Versioned.NO_EXPIRY,
                        null,
                        Decision.Status.PROPOSED,
                        voterSet)
                : new Decision(id, readPosition, items, dependencies);
    }

    /** C5: returns whether its voters have voted for {@code decision} with empty reports. Otherwise it must be replaced. */
    public boolean isValidated(Decision decision) {
        Decision open = decisionsById.get(decision.id());
        return open != null && open.isValidated();
    }

    /**
     * Starts a round with the next log batch, or once the register has room for {@code added}.
     *
     * @param added null if the round only confirms the leadership and {@code reads}
     * @param replaced a chosen decision that will not be published
     * @param onChosen gets the reports of a quorum, which includes this node. It never runs once the leadership has ended
     */
    public void propose(
            @Nullable Decision added,
            @Nullable Decision replaced,
            ReadSet reads,
            Consumer<List<WriteReport>> onChosen) {
        checkInvariant(started, "a proposal precedes the publication of the recovered decisions");
        if (replaced != null && decisionsById.containsKey(replaced.id())) {
            checkInvariant(!positionsByDecisionId.containsKey(replaced.id()), "a published decision was replaced");
            removeDecision(replaced.id());
            if (replaced.extendsExpiry()) {
                Decision placeholder = replaced.toPlaceholder(++lastDecisionId);
                proposals.add(new Proposal(placeholder, ReadSet.EMPTY, _ -> removePlaceholder(placeholder)));
            }
        }
        // The reports on a guard need the watermarks of the evaluation, also in a round that confirms no reads.
        boolean needsWatermarks =
                added != null && added.guard() != null && reads.watermarks().isEmpty();
        proposals.add(new Proposal(
                added, needsWatermarks ? new ReadSet(reads.scope(), getReplica().listWatermarks()) : reads, onChosen));
        owner.requestService();
        group.node().commits().requestFlush();
    }

    /** Records that the entry of {@code decision}, at {@code position} of this node's stream, has committed. */
    public void markPublished(Decision decision, long position) {
        if (isActive()) {
            checkInvariant(isValidated(decision), "a published decision is not validated in the register");
            positionsByDecisionId.put(decision.id(), position);
            owner.requestService();
            startIfRecovered();
        }
    }

    /** Ends the leadership. A later leader publishes the open decisions. */
    public void resign() {
        ended = true;
        owner.dropUnusableBallot();
    }

    /** C2: gets the decisions of earlier leaders chosen under this ballot, and published. */
    void recoverDecisions(Register recovered) {
        List<Decision> decisions = recovered.decisions();
        closedGuards.recoverGuards(recovered.guards());
        decisions.forEach(this::addDecision);
        decisions.stream()
                .filter(decision -> decision.guard() != null)
                .forEach(decision -> partlyVotedIds.add(decision.id()));
        lastDecisionId = decisions.stream().mapToLong(Decision::id).max().orElse(0);
        rounds.startRound(
                RegisterChange.createWhole(new RegisterVersion(ballot, sequence), decisions)
                        .withGuards(recovered.guards()),
                List.of(),
                _ -> true,
                List.of(),
                _ -> decisions.forEach(decision -> {
                    if (decision.isPlaceholder()) {
                        removePlaceholder(decision);
                    } else {
                        handler.publishDecision(this, decision);
                    }
                }));
        startIfRecovered();
    }

    boolean hasStarted() {
        return started;
    }

    Rounds getRounds() {
        return rounds;
    }

    boolean isIdle() {
        return decisionsById.isEmpty() && removedIds.isEmpty() && proposals.isEmpty() && rounds.isIdle();
    }

    /** Returns whether every proposal has its outcome, so that a change of the leader would leave no request indeterminate. */
    boolean isDrained() {
        return proposals.isEmpty() && rounds.isIdle() && positionsByDecisionId.size() == decisionsById.size();
    }

    /** C7: a decision closes once a quorum knows its entry to be committed, since the next leader reaches one of those members. */
    void closeDecisions() {
        var closedIds = positionsByDecisionId.entrySet().stream()
                .takeWhile(published -> isCommittedAtQuorum(published.getValue()))
                .filter(published -> !isPendingExtension(published.getKey(), published.getValue()))
                .filter(published ->
                        !partlyVotedIds.contains(published.getKey()) || voters.isResultVisible(published.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        for (long decisionId : closedIds) {
            positionsByDecisionId.remove(decisionId);
            Guard guard = removeDecision(decisionId).guard();
            if (guard != null) {
                closedGuards.addGuard(guard);
            }
            group.node().commits().requestFlush();
        }
    }

    /** Starts one round for the proposals and removals since the last. */
    void stageRound() {
        if ((proposals.isEmpty() && removedIds.isEmpty()) || !isActive()) {
            return;
        }
        var included = new ArrayList<StagedProposal>();
        var addedDecisions = new ArrayList<Decision>();
        while (!proposals.isEmpty() && hasRoomFor(proposals.element().added)) {
            included.add(stageProposal(proposals.remove(), addedDecisions));
        }
        long baseSequence = sequence;
        if (!addedDecisions.isEmpty() || !removedIds.isEmpty()) {
            sequence++;
        } else if (included.isEmpty()) {
            return;
        }
        var change = new RegisterChange(
                new RegisterVersion(ballot, sequence), baseSequence, addedDecisions, List.copyOf(removedIds));
        if (!removedIds.isEmpty()) {
            change = change.withGuards(closedGuards.takeChange(WriteConflicts.computeHorizon(group.node())));
        }
        removedIds.clear();
        // A round with a guard or an extension waits for more votes, which must not delay the other proposals.
        List<StagedProposal> slow =
                included.stream().filter(StagedProposal::awaitsMoreThanQuorum).toList();
        if (slow.isEmpty() || slow.size() == included.size()) {
            startRound(change, included);
        } else {
            startRound(
                    change,
                    included.stream()
                            .filter(proposal -> !proposal.awaitsMoreThanQuorum())
                            .toList());
            startRound(RegisterChange.createEmpty(change.version()), slow);
        }
    }

    private void startRound(RegisterChange change, List<StagedProposal> included) {
        rounds.startRound(
                change,
                included.stream().map(StagedProposal::request).toList(),
                voterIds -> included.stream()
                        .allMatch(proposal -> proposal.extensionPosition == 0 || hasRequiredVotes(proposal, voterIds)),
                included.stream().map(StagedProposal::ownReport).toList(),
                votes -> finishProposals(included, votes));
    }

    private boolean hasRoomFor(@Nullable Decision decision) {
        return decision == null || registerBytes + decision.getByteCount() <= MAX_REGISTER_BYTES;
    }

    /** A later leader counts the proposer's vote as clean, so a decision that misses a write of this node never enters the register. */
    private StagedProposal stageProposal(Proposal proposal, List<Decision> addedDecisions) {
        Decision added = proposal.added;
        VoteRequest request = added == null || added.isValidated() || added.isPlaceholder()
                ? new VoteRequest(proposal.reads)
                : new VoteRequest(proposal.reads, added.id(), added.guard());
        WriteReport ownReport = group.reportWrites(handler, request);
        if (request.hasDecision() && !ownReport.isEmpty()) {
            request = new VoteRequest(proposal.reads);
        } else if (added != null) {
            addDecision(added);
            addedDecisions.add(added);
        }
        boolean isExtension = added != null && request.hasDecision() && added.extendsExpiry();
        return new StagedProposal(
                request, isExtension ? group.node().clock().peekPosition(0) : 0, ownReport, proposal.onChosen);
    }

    /** The validations are staged first, so no entry of a decision is logged before its validation. */
    private void finishProposals(List<StagedProposal> included, Map<Integer, List<WriteReport>> votesByVoterId) {
        if (!isActive()) {
            return;
        }
        var validatedIds = new ArrayList<Long>();
        var callbacks = new ArrayList<Runnable>();
        for (int index = 0; index < included.size(); index++) {
            int proposalIndex = index;
            StagedProposal proposal = included.get(index);
            List<WriteReport> reports = votesByVoterId.values().stream()
                    .map(vote -> vote.get(proposalIndex))
                    .toList();
            if (proposal.request.hasDecision() && reports.stream().allMatch(WriteReport::isEmpty)) {
                if (hasRequiredVotes(proposal, votesByVoterId.keySet())) {
                    validatedIds.add(proposal.request.decisionId());
                    if (proposal.request.guard() != null
                            && votesByVoterId.size()
                                    < getReplica().getShard().members().size()) {
                        partlyVotedIds.add(proposal.request.decisionId());
                    }
                } else {
                    voters.recordMissingVote();
                }
            }
            callbacks.add(() -> proposal.onChosen.accept(reports));
        }
        if (!validatedIds.isEmpty()) {
            validatedIds.forEach(id -> decisionsById.computeIfPresent(
                    id, (_, decision) -> decision.withStatus(Decision.Status.VALIDATED)));
            group.logChange(
                    RegisterChange.createPromise(ballot).withStatus(validatedIds, Decision.Status.VALIDATED), () -> {});
        }
        for (int index = 0; index < callbacks.size() && isActive(); index++) {
            callbacks.get(index).run();
        }
    }

    private boolean hasRequiredVotes(StagedProposal proposal, Set<Integer> voterIds) {
        Decision decision = Objects.requireNonNull(decisionsById.get(proposal.request.decisionId()));
        return decision.voters().isMetBy(voterIds)
                && (proposal.extensionPosition == 0 || voters.isExtensionSafe(voterIds, proposal.extensionPosition));
    }

    private void removePlaceholder(Decision placeholder) {
        removeDecision(placeholder.id());
        owner.requestService();
        group.node().commits().requestFlush();
        if (isActive()) {
            startIfRecovered();
        }
    }

    private void startIfRecovered() {
        if (!started && positionsByDecisionId.size() == decisionsById.size()) {
            started = true;
            handler.handleLeadershipStarted(this);
        }
    }

    private void addDecision(Decision decision) {
        checkInvariant(
                decision.id() > lastAddedId,
                "the decision with id=%d follows that with id=%d",
                decision.id(),
                lastAddedId);
        lastAddedId = decision.id();
        decisionsById.put(decision.id(), decision);
        registerBytes += decision.getByteCount();
    }

    private Decision removeDecision(long decisionId) {
        Decision removed = Objects.requireNonNull(decisionsById.remove(decisionId), "the decision is not open");
        registerBytes -= removed.getByteCount();
        removedIds.add(decisionId);
        partlyVotedIds.remove(decisionId);
        return removed;
    }

    /**
     * An open decision keeps replicas from reporting the expiry that it extends, so it stays open until their frontiers cover its {@code
     * position}. If that is after the expiry, it also waits for the frontier of an omitted member, which may trail this node's.
     */
    private boolean isPendingExtension(long decisionId, long position) {
        long expiry = Objects.requireNonNull(decisionsById.get(decisionId)).extendedExpiry();
        long limit = group.node().state().getFrontier().getLimit(group.node().id());
        return expiry != Versioned.NO_EXPIRY
                && (!voters.isExtensionVisible(position)
                        || (position >= expiry
                                && limit < position + group.node().getTimeoutMicros()));
    }

    private boolean isCommittedAtQuorum(long position) {
        int nodeId = group.node().id();
        return Objects.requireNonNull(getReplica().findStream(nodeId)).getDecidedThrough() >= position
                && group.hasQuorumWith(peerId -> {
                    ReplicaStatus status = group.peers().findLatestStatus(peerId, getReplica());
                    Watermarks theirs = status == null || !status.initialized() ? null : status.findStream(nodeId);
                    return theirs != null && theirs.decidedThrough() >= position && !theirs.isInsideGap(position);
                });
    }
}
