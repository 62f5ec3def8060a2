package io.causalkv.topology.placement;

import java.util.SortedMap;
import java.util.TreeMap;

/** A shard of the map under construction: some or all keys of a shard of the previous map, and their new nodes. */
final class ShardDraft {
    static final int NO_LANE = -1;

    final int sourceShardId;
    final HashRanges ranges;
    final SortedMap<Integer, Integer> nodeIdsBySite = new TreeMap<>();
    /** The number of partition hashes that the draft has in each ring of its homes. */
    long hashCount;
    /** The lane to which the draft was last moved, or {@link #NO_LANE}. */
    int movedToLane = NO_LANE;

    ShardDraft(int sourceShardId, HashRanges ranges, long hashCount) {
        this.sourceShardId = sourceShardId;
        this.ranges = ranges;
        this.hashCount = hashCount;
    }

    /** Moves {@code removedHashCount} hashes to a new draft with the same nodes. */
    ShardDraft splitOff(long removedHashCount) {
        var child = new ShardDraft(sourceShardId, ranges.removeFraction(removedHashCount, hashCount), removedHashCount);
        child.nodeIdsBySite.putAll(nodeIdsBySite);
        child.movedToLane = movedToLane;
        hashCount -= removedHashCount;
        return child;
    }
}
