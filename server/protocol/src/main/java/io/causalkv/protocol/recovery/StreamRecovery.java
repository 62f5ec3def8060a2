package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.transfer.RangeRepair;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Takes over a stream whose origin has lost its state: this node's own after a new or old disk, or a dead member's.
 *
 * <p>Once this replica has all that any peer has of the stream, it commits whatever is undecided, since the origin may
 * have acknowledged it, and continues above every position that the origin can have used, or seals the stream. A
 * requirement that only the origin had is lost. So before the stream advances, every replica must be past those
 * positions in the other streams too, and therefore hold any dot that such a requirement named.
 *
 * <p>If a second member has lost its copy too, acknowledged writes may be gone ({@link LostCopies}). The stream then
 * continues only after every replica has recorded that. A dead member's disk cannot return, so its loss is recorded at
 * once. Two members that have started without their data wait for their disks, or for an operator.
 */
public final class StreamRecovery {
    private final LocalNode node;
    private final PeerMonitor peers;
    private final LossMonitor losses;
    private final RangeRepair repair;
    private final SealBarrier sealBarrier;
    /** When each dead member was first seen, relative to the clock's established time, which can be corrected. */
    private final Map<Integer, Long> deadSinceMicros = new HashMap<>();

    public StreamRecovery(LocalNode node, PeerMonitor peers, LossMonitor losses, RangeRepair repair) {
        this.node = node;
        this.peers = peers;
        this.losses = losses;
        this.repair = repair;
        sealBarrier = new SealBarrier(peers);
    }

    /** Must run after a commit, so that the records of its previous run have been applied. */
    public void collectStreams() {
        for (Replica replica : node.state().getReplicas()) {
            if (!replica.isInitialized()) {
                // An acceptance may initialize the replica, and must cover the streams of the members that are dead by
                // then.
                replica.getShard().members().stream()
                        .filter(member -> member.role() == Member.Role.DEAD)
                        .forEach(this::trackDeadMember);
                continue;
            }
            sealBarrier.updateReplica(replica);
            // An open replica counts as recovered, which it is not while a restart would meet a damaged log again.
            if (replica.isCollecting()
                    && replica.getSelf().hasStream()
                    && !node.state().needsCheckpoint()) {
                if (!repair.isCopying(replica)) {
                    collectOwnStream(replica);
                } else if (replica.getPhase() == ReplicaPhase.RECOVERING && isLostDiskRedundant(replica)) {
                    node.commits().stageRecord(replica.createPhaseChange(ReplicaPhase.COLLECTED));
                }
            }
            for (Member member : replica.getShard().members()) {
                if (member.role() == Member.Role.DEAD && isSuccessor(replica)) {
                    collectDeadStream(replica, member);
                }
            }
        }
    }

    /** Returns a bound on the positions that earlier processes of this node have assigned or acknowledged. */
    public static long computeOwnPositionBound(LocalNode node) {
        return computePositionBound(node, node.clock().getEstablishedTimeMicros());
    }

    /** Positions run ahead of an origin's clock by at most the limit, and its clock by at most as much again. */
    static long computePositionBound(LocalNode node, long stoppedAtMicros) {
        return stoppedAtMicros + 2 * node.config().maxClockAheadMicros();
    }

    /**
     * Returns whether each peer alone has all that the lost disk had. The loss of a second disk then loses no write, although the
     * copy of the rows may take hours more.
     */
    private boolean isLostDiskRedundant(Replica replica) {
        Map<Integer, ReplicaStatus> statuses = peers.findAllStatuses(replica);
        return statuses != null
                && statuses.values().stream().allMatch(status -> status.isWholeCopy() && !status.hasGap())
                && haveAllReached(statuses.values(), Objects.requireNonNull(replica.findStream(node.id())))
                && tryCollect(replica, replica.getSelf(), computeOwnPositionBound(node))
                && !mayLackVotes(replica);
    }

    /**
     * C8: a copy of the register assumes that no other member has forgotten a vote. A lost disk therefore counts as one until the answers
     * are logged, so that the loss of a second disk is reported.
     */
    private boolean mayLackVotes(Replica replica) {
        return replica.getPhase() == ReplicaPhase.RECOVERING
                && !replica.getRegisterState().hasLoggedAnswers()
                && !replica.getRegisterState().isVerified(node.disk().getUnverifiedTimeMicros())
                && peers.collectKnownStatuses(replica).values().stream().anyMatch(ReplicaStatus::hasUsedRegister);
    }

    private void collectOwnStream(Replica replica) {
        long positionBound = computeOwnPositionBound(node);
        // A stream opens only after its start position. If every earlier process had ended by then, even by a fast
        // clock, the stream is unused and needs no peer's answer.
        boolean isUnused = replica.getSelf().startPosition()
                        > node.clock().getEstablishedTimeMicros()
                                + node.config().maxClockAheadMicros() / 2
                && !replica.getPhase().mayLackAcknowledgedWrites();
        if (isUnused
                ? node.clock().getTimeMicros() <= replica.getSelf().startPosition()
                : !tryCollect(replica, replica.getSelf(), positionBound) || mayLackVotes(replica)) {
            return;
        }
        if (replica.getPhase() != ReplicaPhase.COLLECTED) {
            node.commits().stageRecord(replica.createPhaseChange(ReplicaPhase.COLLECTED));
        }
        // Once any stream of the node has continued, its original disk counts as rolled back, in all shards. So none
        // continues while some shard may still need that disk.
        if (node.state().getReplicas().stream().noneMatch(this::mayNeedOriginalDisk)
                && node.disk().tryBecomePrimary()) {
            OriginStream stream = Objects.requireNonNull(replica.findStream(node.id()));
            long received = stream.getReceived();
            continueStream(
                    replica,
                    stream,
                    received == Watermarks.SEALED ? received : node.clock().assignPosition(received));
            node.commits()
                    .stageRecord(new LogRecord.PhaseChanged(
                            replica.getShard().id(), ReplicaPhase.COLLECTED, ReplicaPhase.OPEN));
        }
    }

    /** A replica that has reset itself on the primary disk, after a {@link ForkDetector fork}, still has its rows and writes. */
    private boolean mayNeedOriginalDisk(Replica replica) {
        return replica.getSelf().hasStream()
                && (replica.getPhase().mayLackAcknowledgedWrites()
                        || (replica.getPhase() == ReplicaPhase.COLLECTED && repair.isCopying(replica)))
                && !(replica.getLoss().remount().isAheadOfPeers() && node.disk().isPrimary());
    }

    private void collectDeadStream(Replica replica, Member member) {
        OriginStream stream = Objects.requireNonNull(replica.findStream(member.nodeId()));
        long deadSince = trackDeadMember(member);
        if (stream.getDecidedThrough() != Watermarks.SEALED
                && tryCollect(replica, member, computePositionBound(node, deadSince))) {
            continueStream(replica, stream, Watermarks.SEALED);
        }
    }

    /** Returns the cluster time at which this process first saw {@code member} as dead. */
    private long trackDeadMember(Member member) {
        long establishedMicros = node.clock().getEstablishedTimeMicros();
        return establishedMicros
                + deadSinceMicros.computeIfAbsent(
                        member.nodeId(), _ -> node.clock().getTimeMicros() - establishedMicros);
    }

    private boolean isSuccessor(Replica replica) {
        return replica.getShard().members().stream()
                .filter(member -> member.role() == Member.Role.ACTIVE)
                .limit(1)
                .anyMatch(member -> member.nodeId() == node.id());
    }

    /** Returns whether the stream of {@code member}, which has no entry above {@code positionBound}, may continue. */
    private boolean tryCollect(Replica replica, Member member, long positionBound) {
        OriginStream stream = Objects.requireNonNull(replica.findStream(member.nodeId()));
        Map<Integer, ReplicaStatus> statuses = peers.findAllStatuses(replica);
        if (statuses == null
                || node.clock().getTimeMicros() <= Math.max(positionBound, member.startPosition())
                || !statuses.values().stream().allMatch(ReplicaStatus::initialized)
                || !includesAll(stream, statuses.values())) {
            return false;
        }
        statuses.put(node.id(), replica.getStatus());
        for (OriginStream other : replica.getStreams()) {
            if (other.getOrigin() != member.nodeId()
                    && !haveAllPassed(statuses.values(), other.getOrigin(), positionBound)) {
                // Two stopped streams would wait for each other, so reaching the end of one counts as passing it.
                ReplicaStatus origin = statuses.get(other.getOrigin());
                if ((origin != null && !origin.collecting()) || !haveAllReached(statuses.values(), other)) {
                    return false;
                }
            }
        }
        return tryRecordLoss(replica, statuses, positionBound);
    }

    /** Returns whether no write up to {@code positionBound} can be lost, or every replica has recorded that it may be. */
    private boolean tryRecordLoss(Replica replica, Map<Integer, ReplicaStatus> statuses, long positionBound) {
        LostCopies lostCopies = losses.findLostCopies(replica, statuses);
        if (!lostCopies.mayIncludeLastCopy()) {
            return true;
        }
        if (!lostCopies.dependsOnMissingDisks() && replica.getLoss().recordedThrough() < positionBound) {
            losses.recordLoss(replica, positionBound);
        }
        return statuses.values().stream().allMatch(status -> status.loss().recordedThrough() >= positionBound);
    }

    /** Returns the undecided writes inside a {@link Fence} that no member has acknowledged. They must never commit. */
    private List<Long> listFencedPositions(Replica replica, OriginStream stream) {
        int origin = stream.getOrigin();
        long acknowledged = origin == node.id() ? 0 : stream.getAcknowledgedPosition();
        long end = stream.getFence().end();
        for (Member peer : replica.listPeers()) {
            ReplicaStatus status = peers.findStatus(peer.nodeId(), replica);
            if (status != null) {
                acknowledged = Math.max(acknowledged, status.getAcknowledgedPosition(origin));
                end = Math.max(end, status.getFence(origin).end());
            }
        }
        return stream.listUndecidedPositions(acknowledged, end);
    }

    private void continueStream(Replica replica, OriginStream stream, long position) {
        Shard shard = replica.getShard();
        var append = new PeerMessage.Append(
                shard.id(),
                shard.rangeEpoch(),
                stream.getWatermarks(),
                new Watermarks(stream.getOrigin(), position, position),
                List.of(),
                listFencedPositions(replica, stream));
        node.commits().stageRecord(append);
        node.commits()
                .runAfterCommit(() -> replica.listPeers().forEach(peer -> node.sendMessage(peer.nodeId(), append)));
        node.reportEvent(NodeEvent.Type.STREAM_RESUMED, "shard=" + shard.id() + " origin=" + stream.getOrigin());
    }

    static boolean includesAll(OriginStream stream, Collection<ReplicaStatus> statuses) {
        return testWatermarks(statuses, stream.getOrigin(), stream.getWatermarks()::includes);
    }

    private static boolean haveAllReached(Collection<ReplicaStatus> statuses, OriginStream stream) {
        return testWatermarks(
                statuses,
                stream.getOrigin(),
                theirs -> theirs.received() == stream.getReceived()
                        && theirs.decidedThrough() == stream.getDecidedThrough());
    }

    static boolean haveAllPassed(Collection<ReplicaStatus> statuses, int origin, long position) {
        return testWatermarks(statuses, origin, watermarks -> watermarks.decidedThrough() >= position);
    }

    private static boolean testWatermarks(
            Collection<ReplicaStatus> statuses, int origin, Predicate<Watermarks> condition) {
        return statuses.stream()
                .map(status -> status.findStream(origin))
                .allMatch(watermarks -> watermarks != null && condition.test(watermarks));
    }
}
