package io.causalkv.protocol.consensus;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.ConsensusMessage;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.VoteRequest;
import io.causalkv.protocol.message.WriteReport;
import io.causalkv.protocol.model.Guard;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.VoterSet;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.GuardIndex;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.transfer.GapMerge;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The members of one definition of a shard, as this node's replica sees them.
 *
 * @param peerIds the other participants
 */
record ConsensusGroup(LocalNode node, PeerMonitor peers, Replica replica, List<Integer> peerIds) {
    ConsensusGroup(LocalNode node, PeerMonitor peers, Replica replica) {
        this(
                node,
                peers,
                replica,
                replica.listPeers().stream().map(Member::nodeId).toList());
    }

    Register getRegister() {
        return replica.getRegisterState().getRegister();
    }

    /** C1: all members but one, counting joining and dead ones, so that a quorum has one of the two copies of every write. */
    int getQuorumSize() {
        return replica.getShard().countRequiredVotes();
    }

    VoterSet getVoters() {
        return new VoterSet(
                NodeSet.of(IntStream.concat(
                                IntStream.of(node.id()), peerIds.stream().mapToInt(id -> id))
                        .toArray()),
                getQuorumSize());
    }

    /** Returns whether this node and the peers whose ids {@code peerFilter} selects are a quorum. */
    boolean hasQuorumWith(IntPredicate peerFilter) {
        int count = 1;
        for (int peerId : peerIds) {
            count += peerFilter.test(peerId) ? 1 : 0;
        }
        return count >= getQuorumSize();
    }

    /** Returns whether the replica has every write that {@code peerId} knew to be committed when it had {@code watermarks}. */
    boolean hasReachedCommits(int peerId, List<Watermarks> watermarks) {
        return watermarks.stream().allMatch(theirs -> {
            OriginStream stream = replica.findStream(theirs.origin());
            return stream != null
                    && stream.getDecidedThrough() >= theirs.decidedThrough()
                    && !GapMerge.hasUnmergedEntries(stream.getWatermarks(), peerId, theirs)
                    // Closing a gap commits its writes.
                    && !theirs.hasClosedGapOf(stream.getWatermarks());
        });
    }

    /** Returns whether a request that was sent to {@code peerId} at the monotonic time {@code sentAtMicros} should be repeated. */
    boolean isResendDue(int peerId, long sentAtMicros) {
        return node.getMonotonicMicros() - sentAtMicros > node.getRoundTripMicros(peerId) + node.getTimeoutMicros() / 4
                && peers.isResponsive(peerId)
                && !node.router().hasSlowMessage(peerId);
    }

    /** Runs {@code onDurable} once the register reflects {@code change}, unless the shard has changed by then (C1). */
    void logChange(RegisterChange change, Runnable onDurable) {
        if (change.version().ballot().isAbove(getRegister().promised())
                || change.version().sequence() > change.baseSequence()
                || !change.statusesById().isEmpty()) {
            Shard shard = replica.getShard();
            node.commits().stageRecord(new LogRecord.RegisterChanged(shard.id(), shard.rangeEpoch(), change));
        }
        node.commits().runAfterCommit(() -> {
            if (!replica.isReplaced()) {
                onDurable.run();
            }
        });
    }

    /** Returns this node's report on {@code request}. From now until the next commit, its guard binds this node as if it were logged. */
    WriteReport reportWrites(TransactionHandler handler, VoteRequest request) {
        WriteReport report = handler.reportWrites(replica, request);
        Guard guard = request.guard();
        if (guard != null && report.isEmpty()) {
            GuardIndex guards = replica.getRegisterState().getGuards();
            guards.addStagedGuard(guard);
            node.commits().runAfterCommit(() -> guards.removeStagedGuard(guard));
        }
        return report;
    }

    void sendMessage(int peerId, ConsensusMessage message) {
        node.sendMessage(peerId, new PeerMessage.Consensus(replica.getShard(), message));
    }
}
