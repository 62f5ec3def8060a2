package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import java.util.Map;

/**
 * A node's recent report of its durable state.
 *
 * @param epoch the epoch of the node's map
 * @param replicas by shard id
 * @param liveThroughByNodeId for silent nodes, the cluster time up to which the node has logged that they may have committed writes
 */
public record NodeProgress(int epoch, Map<Integer, ReplicaProgress> replicas, Map<Integer, Long> liveThroughByNodeId) {
    public NodeProgress(int epoch, Map<Integer, ReplicaProgress> replicas) {
        this(epoch, replicas, Map.of());
    }

    /**
     * The state of one replica that a change depends on.
     *
     * @param collecting whether its own stream stands still, or there is evidence that its disk is an old image; false while it waits for the creation of its shard, since it has lost nothing
     * @param maxReceived the highest {@code received} watermark of the streams that are not sealed
     * @param awaitsCheckpoint whether a sealed stream has an entry that is not yet durable in the version store
     * @param hasGap whether the watermarks of some stream skip positions of which another member may hold writes
     * @param completeByOrigin the {@code decidedThrough} watermark of each stream; {@link #SEALED} once it has ended
     * @param lackedOriginIds the origins whose writes the node may have acknowledged with another volume, and has not copied since
     * @param gapStartByUnansweredId for each member that has not verified the disk of a restarted one, the lowest position at which such a disk ended
     */
    public record ReplicaProgress(
            boolean initialized,
            boolean collecting,
            long maxReceived,
            boolean awaitsCheckpoint,
            boolean hasGap,
            Map<Integer, Long> completeByOrigin,
            NodeSet lackedOriginIds,
            Map<Integer, Long> gapStartByUnansweredId) {
        public static final long SEALED = Long.MAX_VALUE;

        long getComplete(int origin) {
            return completeByOrigin.getOrDefault(origin, 0L);
        }
    }
}
