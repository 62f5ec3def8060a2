package io.causalkv.protocol.recovery;

import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.RequiredPeers;
import java.util.Collection;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Bounds the targets of the requirements that an image of a node may have lost. A target is committed, so some other member
 * had received it before the node's restart. A replica that is past the barrier therefore meets every such requirement.
 *
 * @param positionByOrigin has no entry for the restarted node
 */
record MarkerBarrier(Map<Integer, Long> positionByOrigin) {
    /** {@code statuses} must be from after the restart of {@code restartedId}, and no target is above {@code maxPosition}. */
    static MarkerBarrier computeBarrier(Collection<ReplicaStatus> statuses, int restartedId, long maxPosition) {
        return new MarkerBarrier(statuses.stream()
                .flatMap(status -> status.streams().stream())
                .filter(watermarks -> watermarks.origin() != restartedId)
                .collect(Collectors.toMap(
                        Watermarks::origin, watermarks -> Math.min(watermarks.received(), maxPosition), Math::max)));
    }

    /** Returns whether the {@code watermark} of each stream of {@code status} has reached the barrier. */
    boolean isPassedBy(ReplicaStatus status, ToLongFunction<Watermarks> watermark) {
        return isPassedBy(status, RequiredPeers.NO_PEER, watermark);
    }

    /** The stream of {@code skippedId} gets no more decisions, but its fence covers every write that it ever commits. */
    boolean isPassedBy(ReplicaStatus status, int skippedId, ToLongFunction<Watermarks> watermark) {
        return status.streams().stream()
                .allMatch(stream -> Math.max(
                                watermark.applyAsLong(stream),
                                stream.origin() == skippedId
                                        ? status.getFence(skippedId).end()
                                        : 0)
                        >= positionByOrigin.getOrDefault(stream.origin(), 0L));
    }
}
