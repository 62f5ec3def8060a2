package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.DeletionRule;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import io.causalkv.topology.change.Step.Condition;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Proves that the other members of one shard hold every acknowledged write of a departing member, so that a map may
 * drop it. An instance is valid for one list of members and one target.
 *
 * <p>The proof uses no clock. Once every participant has reported under a map in which the member is no second copy, no
 * further write can depend on it. The highest position that any of them has received is the barrier. The other
 * members must then be complete up to it in the streams of the active members, and have all of the other streams.
 */
final class Handover {
    private static final long NO_BARRIER = -1;

    private final Shard shard;
    private Map<Integer, ReplicaProgress> replicasByNodeId = Map.of();
    private long barrierPosition = NO_BARRIER;

    Handover(Shard shard) {
        this.shard = shard;
    }

    /** Adopts a round of reports, which has one from every live participant under the current map. */
    void updateReports(Map<Integer, ReplicaProgress> newReplicasByNodeId) {
        replicasByNodeId = newReplicasByNodeId;
        if (barrierPosition == NO_BARRIER) {
            barrierPosition = replicasByNodeId.values().stream()
                    .mapToLong(ReplicaProgress::maxReceived)
                    .max()
                    .orElseThrow();
        }
    }

    /** {@code remaining} is the shard without the members that the same step has already dropped. */
    boolean canDropMember(ClusterMap map, Shard remaining, Member departing) {
        return DeletionRule.canDeleteCopy(
                map, remaining, departing.nodeId(), nodeId -> findUnmetCondition(nodeId) == null);
    }

    /** Returns whether the participant {@code nodeId} is complete up to the barrier in every active member's stream. */
    boolean hasPassedBarrier(int nodeId) {
        return shard.members().stream()
                .filter(Member::isActive)
                .allMatch(origin -> getReplica(nodeId).getComplete(origin.nodeId()) >= barrierPosition);
    }

    /** Returns what the participant {@code nodeId} must do before it replaces the copy of a departing member. */
    @Nullable
    Condition findUnmetCondition(int nodeId) {
        ReplicaProgress replica = getReplica(nodeId);
        if (!replica.initialized()) {
            return Condition.COPY;
        }
        // A member that has lost its disk may need the departing one for writes above the barrier too.
        if (replica.collecting()) {
            return Condition.STREAM_START;
        }
        if (shard.members().stream()
                .filter(origin -> origin.hasStream() && !origin.isActive())
                .anyMatch(origin -> replica.getComplete(origin.nodeId()) != ReplicaProgress.SEALED)) {
            return Condition.SEAL;
        }
        if (!hasPassedBarrier(nodeId) || replica.hasGap()) {
            return Condition.HANDOVER;
        }
        // A map without the member discards its stream, so the stream's writes must be durable in the version store.
        return replica.awaitsCheckpoint() ? Condition.CHECKPOINT : null;
    }

    private ReplicaProgress getReplica(int nodeId) {
        return Objects.requireNonNull(replicasByNodeId.get(nodeId));
    }
}
