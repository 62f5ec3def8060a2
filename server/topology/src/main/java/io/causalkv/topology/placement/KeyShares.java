package io.causalkv.topology.placement;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Ring;
import java.util.List;

/**
 * Estimates the share of keys in each shard. A map does not know the sizes of keyspaces or homes, so every keyspace
 * counts the same, and within it every home does, "no home" included.
 */
public final class KeyShares {
    private KeyShares() {}

    /** Returns, by shard id, the share of all keys. */
    public static double[] computeShares(ClusterMap map) {
        return computeShares(map, map.getRings());
    }

    /** Returns, by shard id, the share of the keys of one of the map's keyspaces. */
    public static double[] computeShares(ClusterMap map, Keyspace keyspace) {
        int tag = keyspace.getTag();
        return computeShares(
                map,
                map.getRings().stream()
                        .filter(ring -> ring.keyspaceTag() == tag)
                        .toList());
    }

    /** Returns, by shard id, the share of the keys of some of the map's rings. */
    public static double[] computeShares(ClusterMap map, List<Ring> rings) {
        double[] shares = new double[map.getShards().size()];
        double hashCount = (double) Locator.PARTITION_HASH_COUNT * rings.size();
        for (Ring ring : rings) {
            for (int index = 0; index < ring.slices().size(); index++) {
                shares[ring.slices().get(index).shardId()] +=
                        RingTable.getRange(ring.slices(), index).getLength() / hashCount;
            }
        }
        return shares;
    }
}
