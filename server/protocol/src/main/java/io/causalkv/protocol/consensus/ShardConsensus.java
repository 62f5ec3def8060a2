package io.causalkv.protocol.consensus;

import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.model.Ballot;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.ShardLoss;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerRouter;
import io.causalkv.protocol.recovery.LossMonitor;
import io.causalkv.protocol.recovery.StreamRecovery;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The roles of one replica in its shard's register: voter, candidate and leader. A change of the shard replaces the instance. */
final class ShardConsensus {
    /** An election that has no quorum after this many failure timeouts is abandoned. */
    private static final int ELECTION_TIMEOUT_COUNT = 2;

    private final ConsensusGroup group;
    private final LocalNode node;
    private final Replica replica;
    private final LossMonitor losses;
    private final ConsensusService service;
    private final LeaderSelector selector;
    private final VoterSelector voters;

    /** The highest ballot that this process has used, or has seen in a refusal. */
    private Ballot highestBallot = Ballot.NONE;

    /** The changes of leaders that the register does not reflect yet. */
    private final Queue<RegisterChange> stagedChanges = new ArrayDeque<>();

    private @Nullable RegisterCopy copy;
    private @Nullable Election election;
    private @Nullable Leadership leadership;

    /** The member, possibly this one, that acted under the highest ballot at {@link #leaderHeardAtMicros}. */
    private int heardLeaderId = ConsensusService.NO_LEADER;

    /** The member to which this node is handing the leadership over. */
    private int successorId = ConsensusService.NO_LEADER;

    // Monotonic times.
    private long electionStartMicros;
    private long nextElectionMicros;
    private long leaderHeardAtMicros;

    ShardConsensus(ConsensusGroup group, FrontierTracker frontier, LossMonitor losses, ConsensusService service) {
        this.group = group;
        node = group.node();
        replica = group.replica();
        this.losses = losses;
        this.service = service;
        selector = new LeaderSelector(group, frontier);
        voters = new VoterSelector(group, frontier);
        nextElectionMicros = node.getMonotonicMicros();
        leaderHeardAtMicros = node.getMonotonicMicros();
    }

    ConsensusGroup getGroup() {
        return group;
    }

    /** An election leaves the proposals in flight indeterminate, so a working leader has precedence over the preferred one. */
    int findLeaderId() {
        return hasWorkingLeader() ? heardLeaderId : findPreferredLeaderId();
    }

    @Nullable
    Leadership acquireLeadership() {
        if (successorId != ConsensusService.NO_LEADER) {
            return null;
        }
        dropDeposedLeadership();
        if (leadership != null) {
            requestService();
            recordLeader(node.id());
            return leadership.hasStarted() && leadership.isActive() ? leadership : null;
        }
        if (election == null
                && node.getMonotonicMicros() >= nextElectionMicros
                && canStartElection()
                && group.hasQuorumWith(group.peers()::isResponsive)) {
            startElection();
        }
        return null;
    }

    void handleMessage(int senderId, ConsensusMessage message) {
        switch (message) {
            case ConsensusMessage.Prepare prepare ->
                answerLeader(
                        senderId,
                        RegisterChange.createPromise(prepare.ballot()),
                        () -> new ConsensusMessage.Promise(group.getRegister(), replica.listWatermarks()));
            case ConsensusMessage.Accept accept -> {
                stagedChanges.add(accept.change());
                node.commits().runAfterCommit(stagedChanges::remove);
                PendingVote vote = PendingVote.createVote(group, service.getHandler(), accept, stagedChanges);
                answerLeader(senderId, vote.toChange(), () -> vote.toMessage(group.getRegister()));
            }
            case ConsensusMessage.Promise promise -> {
                observeBallot(promise.register().promised());
                if (election != null) {
                    election.handlePromise(senderId, promise);
                    advanceElection();
                }
            }
            case ConsensusMessage.Vote vote -> {
                observeBallot(vote.promised());
                if (leadership != null) {
                    leadership.getRounds().handleVote(senderId, vote);
                }
            }
            case ConsensusMessage.LeaderRequest _ -> handleLeaderRequest(senderId);
            case ConsensusMessage.HandoverRequest _ -> {
                if ((leadership != null || election != null) && findPreferredLeaderId() == senderId) {
                    successorId = senderId;
                    requestService();
                }
            }
            case ConsensusMessage.CopyRequest request -> {
                if (leadership == null) {
                    answerCopyRequest(senderId, request);
                } else {
                    // An open round may count a clean vote that the sender has forgotten, so its copy needs the
                    // outcome.
                    leadership.getRounds().runAfterOpenRounds(() -> answerCopyRequest(senderId, request));
                }
            }
            case ConsensusMessage.CopyReply reply -> {
                if (copy != null) {
                    copy.handleReply(senderId, reply);
                }
            }
        }
    }

    /** Must run after a commit, so that the records of its previous run have been applied. */
    void handleTick() {
        advanceElection();
        if (ConsensusService.isRegisterVerified(node, replica) || !replica.isInitialized() || mayRegainLostCopy()) {
            copy = null;
        } else {
            copy = copy == null ? new RegisterCopy(group) : copy;
            copy = copy.tryFinish() ? null : copy;
        }
        advanceHandover();
        if (election != null) {
            int timeoutCount = election.hasQuorum() ? PeerRouter.SLOW_LINK_TIMEOUT_COUNT : ELECTION_TIMEOUT_COUNT;
            election.resendPrepares();
            if (node.getMonotonicMicros() - electionStartMicros > timeoutCount * node.getTimeoutMicros()) {
                election = null;
            }
        } else if (leadership == null) {
            requestLeaderIfDue();
        } else if (leadership.getRounds().hasTimedOut()) {
            leadership.resign();
        } else {
            Leadership current = leadership;
            current.getRounds().resendAccepts();
            current.closeDecisions();
            current.getRounds().finishRounds();
        }
    }

    void advanceElection() {
        dropUnusableBallot();
        Election current = election;
        if (current != null && current.isWon()) {
            election = null;
            node.reportEvent(
                    NodeEvent.Type.BECAME_LEADER,
                    "shard=" + replica.getShard().id() + " ballot="
                            + current.getBallot().position());
            leadership = new Leadership(this, group, voters, service.getHandler(), current.getBallot());
            leadership.recoverDecisions(current.recoverValue());
        }
    }

    void stageRound() {
        if (leadership != null) {
            leadership.stageRound();
        }
    }

    /** Returns whether only a message or a request can cause further work. */
    boolean isIdle() {
        return election == null
                && successorId == ConsensusService.NO_LEADER
                && (leadership == null
                        || (leadership.isActive()
                                && leadership.isIdle()
                                && !leadership.getRounds().hasPeerWithoutGuard()))
                && (replica.isReplaced() || !ConsensusService.needsService(node, replica));
    }

    /** Requests the calls for ticks and batches until {@link #isIdle}. */
    void requestService() {
        service.markBusy(this);
    }

    /** Returns whether this node may continue as the candidate or the leader with {@code ballot}. */
    boolean canUseBallot(Ballot ballot) {
        return canVote(ballot) && !replica.isCollecting() && !getHighestBallot().isAbove(ballot);
    }

    void dropUnusableBallot() {
        if (election != null && !canUseBallot(election.getBallot())) {
            election = null;
            delayNextElection();
        }
        Leadership current = leadership;
        if (current != null && !current.isActive()) {
            leadership = null;
            delayNextElection();
            if (current.hasStarted()) {
                service.getHandler().handleLeaderChange(replica);
            }
        }
    }

    /** Only a working leader itself can ask for its replacement. Another sender may be too slow to hear it. */
    private void handleLeaderRequest(int senderId) {
        if (leadership != null && leadership.isActive()) {
            leadership.getRounds().resendValue(senderId);
        } else if (!hasWorkingLeader()) {
            acquireLeadership();
        } else if (heardLeaderId == senderId) {
            // The sender has resigned, so there is no competing election to wait for.
            nextElectionMicros = node.getMonotonicMicros();
            acquireLeadership();
        }
    }

    private void answerLeader(int leaderId, RegisterChange change, Supplier<ConsensusMessage> answer) {
        Ballot ballot = change.version().ballot();
        if (!canVote(ballot)) {
            return;
        }
        boolean isNewLeader = heardLeaderId != leaderId || ballot.isAbove(getHighestBallot());
        if (!getHighestBallot().isAbove(ballot)) {
            recordLeader(leaderId);
        }
        // A validation that this node staged after the change would be missing from its answer.
        highestBallot = Ballot.selectHigher(highestBallot, ballot);
        group.logChange(change, () -> {
            requestService();
            dropUnusableBallot();
            if (isNewLeader && ballot.equals(getHighestBallot())) {
                // Requests that kept waiting here would start a competing election.
                service.getHandler().handleLeaderChange(replica);
            }
            if (canVote(ballot)) {
                group.sendMessage(leaderId, answer.get());
            }
        });
    }

    /** The commit applies all that was accepted from earlier starts of the requester. */
    private void answerCopyRequest(int requesterId, ConsensusMessage.CopyRequest request) {
        node.commits().runAfterCommit(() -> {
            if (!replica.isReplaced()) {
                group.sendMessage(
                        requesterId,
                        new ConsensusMessage.CopyReply(
                                request.copyId(),
                                group.getRegister(),
                                replica.isInitialized() ? replica.listWatermarks() : List.of()));
            }
        });
    }

    /** An idle leader sends no round, so only the statuses tell it of an election that it has missed. */
    private void dropDeposedLeadership() {
        if (leadership == null || !leadership.isIdle()) {
            return;
        }
        for (int peerId : group.peerIds()) {
            ReplicaStatus status = group.peers().findLatestStatus(peerId, replica);
            if (status != null && status.getPromisedPosition() > highestBallot.position()) {
                highestBallot = new Ballot(status.getPromisedPosition(), peerId);
                leadership = null;
            }
        }
    }

    /** Open decisions hold back the purge horizon, and one of them may be chosen and unpublished. */
    private void requestLeaderIfDue() {
        if (replica.isReplaced()
                || group.getRegister().decisions().isEmpty()
                || node.getMonotonicMicros() - leaderHeardAtMicros <= node.getTimeoutMicros()) {
            return;
        }
        recordLeader(ConsensusService.NO_LEADER);
        int leaderId = findPreferredLeaderId();
        if (leaderId == node.id()) {
            acquireLeadership();
        } else if (leaderId != ConsensusService.NO_LEADER) {
            group.sendMessage(leaderId, new ConsensusMessage.LeaderRequest());
        }
    }

    /**
     * Returns whether the peers may lack what only a missing disk has, whose return would end the loss. A final loss ends only by its
     * acceptance, which ends all ballots, and a topology change must not wait for that.
     */
    private boolean mayRegainLostCopy() {
        ShardLoss loss = losses.getCurrentLoss(replica);
        return loss.isOpen() && !loss.isFinal();
    }

    private void advanceHandover() {
        if (successorId == ConsensusService.NO_LEADER) {
            if (heardLeaderId != node.id() && hasWorkingLeader() && findPreferredLeaderId() == node.id()) {
                group.sendMessage(heardLeaderId, new ConsensusMessage.HandoverRequest());
            }
        } else if (leadership == null || leadership.isDrained()) {
            group.sendMessage(successorId, new ConsensusMessage.LeaderRequest());
            recordLeader(successorId);
            successorId = ConsensusService.NO_LEADER;
            election = null;
            if (leadership != null) {
                leadership.resign();
            }
            service.getHandler().handleLeaderChange(replica);
        }
    }

    private int findPreferredLeaderId() {
        return selector.findLeaderId(canStartElection());
    }

    private boolean hasWorkingLeader() {
        return heardLeaderId != ConsensusService.NO_LEADER
                && node.getMonotonicMicros() - leaderHeardAtMicros <= node.getTimeoutMicros()
                && (heardLeaderId == node.id()
                        ? (leadership != null || election != null) && canStartElection()
                        : group.peers().isResponsive(heardLeaderId));
    }

    private void recordLeader(int leaderId) {
        heardLeaderId = leaderId;
        leaderHeardAtMicros = node.getMonotonicMicros();
    }

    private void startElection() {
        long floor = Math.max(
                Math.max(getHighestBallot().position(), replica.getLoss().acceptedThrough()),
                StreamRecovery.computeOwnPositionBound(node));
        election = new Election(group, new Ballot(node.clock().peekPosition(floor), node.id()));
        electionStartMicros = node.getMonotonicMicros();
        highestBallot = election.getBallot();
        recordLeader(node.id());
        election.start();
        requestService();
    }

    /** Lets the member with the higher ballot finish its election and some rounds. */
    private void delayNextElection() {
        long minDelayMicros = node.getTimeoutMicros() / 4;
        nextElectionMicros =
                node.getMonotonicMicros() + node.host().random().nextLong(minDelayMicros, 3 * minDelayMicros);
    }

    private void observeBallot(Ballot ballot) {
        highestBallot = Ballot.selectHigher(highestBallot, ballot);
        dropUnusableBallot();
    }

    private Ballot getHighestBallot() {
        return Ballot.selectHigher(highestBallot, group.getRegister().promised());
    }

    private boolean canStartElection() {
        return isVoter()
                && replica.getSelf().isActive()
                && !replica.isCollecting()
                && service.getHandler().canCoordinateWrites(replica);
    }

    /** An accepted loss ends all earlier ballots, whose promises may be among the lost data. */
    private boolean canVote(Ballot ballot) {
        return isVoter() && ballot.position() > replica.getLoss().acceptedThrough();
    }

    private boolean isVoter() {
        return replica.isInitialized()
                && ConsensusService.isRegisterVerified(node, replica)
                && !losses.getCurrentLoss(replica).isOpen();
    }
}
