package io.causalkv.control;

import io.causalkv.core.Limits;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.change.Target;
import io.causalkv.topology.placement.Placement;
import java.util.List;

/**
 * Separates the maps of a new Raft group from those of the group that it replaces. The new generation is also the epoch
 * of the group's first map, and lies beyond the epochs that the replaced group may have used.
 */
final class Resets {
    /** Exceeds the number of maps that a replaced group commits before any of its nodes hears of the reset. */
    private static final int EPOCH_BLOCK_SIZE = 4096;
    /** Exceeds the number of ids that abandoned maps may have used, which a growth to 1,000 nodes in blocks does not reach. */
    private static final int SKIPPED_NODE_ID_COUNT = 4096;

    private Resets() {}

    /**
     * Returns a generation at least one block above {@code highestKnown}, the highest epoch or generation of any
     * reachable node. Two resets that reach no common node have different values of {@code founderId}, and so get
     * different blocks.
     */
    static int selectGeneration(int highestKnown, int founderId) {
        return Math.multiplyExact(highestKnown / EPOCH_BLOCK_SIZE + 2 + founderId, EPOCH_BLOCK_SIZE);
    }

    static ClusterMap createFirstMap(ClusterMap newestMap, int generation) {
        ClusterMap map = newestMap.createResetSuccessor(generation);
        Target target = Target.createInitial(newestMap);
        int nextNodeId = Math.min(target.nextNodeId() + SKIPPED_NODE_ID_COUNT, Limits.MAX_NODE_ID + 1);
        List<Integer> nextIndexes = target.nextIndexes().stream()
                .map(index -> index + Placement.MAX_NODES_PER_SITE)
                .toList();
        return map.withProperties(map.getProperties().withNextIds(nextNodeId, nextIndexes));
    }
}
