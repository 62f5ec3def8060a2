package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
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
 */
public final class StreamCollector {
    private final LocalNode node;
    private final PeerMonitor peers;
    /** Monotonic time at which each dead member was first seen. */
    private final Map<Integer, Long> deadSinceMicros = new HashMap<>();

    public StreamCollector(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
    }

    /** Must run after a commit, so that the records of its previous run have been applied. */
    public void collectStreams() {
        for (Replica replica : node.state().getReplicas()) {
            if (!replica.isInitialized()) {
                initializeIfNoPeerHasMore(replica);
            } else if (replica.isCollecting() && replica.getSelf().hasStream()) {
                collectStream(replica, replica.getSelf(), node.clock().getEstablishedTimeMicros());
            }
            for (Member member : replica.getShard().members()) {
                if (member.role() == Member.Role.DEAD && replica.isInitialized() && isSuccessor(replica)) {
                    long deadMicros = node.getMonotonicMicros()
                            - deadSinceMicros.computeIfAbsent(member.nodeId(), _ -> node.getMonotonicMicros());
                    collectStream(replica, member, node.clock().getTimeMicros() - deadMicros);
                }
            }
        }
    }

    /** A shard whose replicas are all uninitialized is new, or has lost every disk. It starts from what they have. */
    private void initializeIfNoPeerHasMore(Replica replica) {
        Map<Integer, ReplicaStatus> statuses = peers.findAllStatuses(replica);
        if (statuses != null
                && statuses.values().stream().noneMatch(ReplicaStatus::initialized)
                && replica.getStreams().stream().allMatch(stream -> includesAll(stream, statuses.values()))) {
            node.commits()
                    .stageRecord(new LogRecord.ReplicaMarked(replica.getShard().id(), true, replica.isCollecting()));
        }
    }

    private boolean isSuccessor(Replica replica) {
        return replica.getShard().members().stream()
                .filter(member -> member.role() == Member.Role.ACTIVE)
                .limit(1)
                .anyMatch(member -> member.nodeId() == node.id());
    }

    /**
     * Collects the stream of {@code member}, which assigned no position after the cluster time {@code stoppedAtMicros}.
     */
    private void collectStream(Replica replica, Member member, long stoppedAtMicros) {
        OriginStream stream = Objects.requireNonNull(replica.findStream(member.nodeId()));
        boolean isOwn = member.nodeId() == node.id();
        // Positions run ahead of the origin's clock by at most the bound, and its clock by at most as much again.
        long positionBound = stoppedAtMicros + 2 * node.config().maxClockAheadMicros();
        Map<Integer, ReplicaStatus> statuses = peers.findAllStatuses(replica);
        if (statuses == null
                || (!isOwn && stream.getComplete() == Watermarks.SEALED)
                || node.clock().getTimeMicros() <= Math.max(positionBound, member.startPosition())
                || !statuses.values().stream().allMatch(ReplicaStatus::initialized)
                || !includesAll(stream, statuses.values())) {
            return;
        }
        statuses.put(node.id(), replica.getStatus());
        boolean mayHaveLostWrites = false;
        for (OriginStream other : replica.getStreams()) {
            if (other.getOrigin() != member.nodeId()
                    && !haveAllPassed(statuses.values(), other.getOrigin(), positionBound)) {
                // Two stopped streams would wait for each other, so reaching the end of one counts as passing it.
                ReplicaStatus origin = statuses.get(other.getOrigin());
                if ((origin != null && !origin.collecting()) || !haveAllReached(statuses.values(), other)) {
                    return;
                }
                mayHaveLostWrites |= hasWritten(replica, other) && hasWritten(replica, stream);
            }
        }
        if (mayHaveLostWrites) {
            node.reportEvent(
                    NodeEvent.Type.POSSIBLE_DATA_LOSS,
                    "shard=" + replica.getShard().id());
        }
        continueStream(replica, stream, isOwn);
    }

    private void continueStream(Replica replica, OriginStream stream, boolean isOwn) {
        Shard shard = replica.getShard();
        long position = isOwn && stream.getReceived() != Watermarks.SEALED
                ? node.clock().assignPosition(stream.getReceived())
                : Watermarks.SEALED;
        var append = new PeerMessage.Append(
                shard.id(),
                shard.rangeEpoch(),
                stream.getWatermarks(),
                new Watermarks(stream.getOrigin(), position, position),
                List.of(),
                List.of());
        node.commits().stageRecord(append);
        if (isOwn) {
            node.commits().stageRecord(new LogRecord.ReplicaMarked(shard.id(), true, false));
        }
        node.commits()
                .runAfterCommit(() -> replica.listPeers().forEach(peer -> node.sendMessage(peer.nodeId(), append)));
        node.reportEvent(NodeEvent.Type.STREAM_RESUMED, "shard=" + shard.id() + " origin=" + stream.getOrigin());
    }

    private static boolean hasWritten(Replica replica, OriginStream stream) {
        return stream.getReceived()
                > Objects.requireNonNull(replica.getShard().findMember(stream.getOrigin()))
                        .startPosition();
    }

    private static boolean includesAll(OriginStream stream, Collection<ReplicaStatus> statuses) {
        return testWatermarks(statuses, stream.getOrigin(), stream.getWatermarks()::includes);
    }

    private static boolean haveAllReached(Collection<ReplicaStatus> statuses, OriginStream stream) {
        return testWatermarks(statuses, stream.getOrigin(), stream.getWatermarks()::equals);
    }

    private static boolean haveAllPassed(Collection<ReplicaStatus> statuses, int origin, long position) {
        return testWatermarks(statuses, origin, watermarks -> watermarks.complete() >= position);
    }

    private static boolean testWatermarks(
            Collection<ReplicaStatus> statuses, int origin, Predicate<Watermarks> condition) {
        return statuses.stream()
                .map(status -> status.findStream(origin))
                .allMatch(watermarks -> watermarks != null && condition.test(watermarks));
    }
}
