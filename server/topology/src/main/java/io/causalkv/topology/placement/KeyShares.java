package io.causalkv.topology.placement;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Site;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Estimates the share of keys in each shard. A map does not know the sizes of keyspaces, so every keyspace counts the
 * same. Within it, each home counts by its weight, and the keys with no home as the lightest home.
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
        Map<Integer, Integer> weightsByHomeTag = new HashMap<>();
        for (Site home : map.getSites()) {
            weightsByHomeTag.put(
                    Locator.computeTag(home.name()), home.homePolicy().weight());
        }
        int minWeight = Collections.min(weightsByHomeTag.values());
        ToIntFunction<Ring> getWeight = ring -> weightsByHomeTag.getOrDefault(ring.homeTag(), minWeight);
        double totalWeight = rings.stream().mapToInt(getWeight).asDoubleStream().sum();
        for (Ring ring : rings) {
            double hashCount = Locator.PARTITION_HASH_COUNT * totalWeight / getWeight.applyAsInt(ring);
            for (int index = 0; index < ring.slices().size(); index++) {
                shares[ring.slices().get(index).shardId()] +=
                        RingTable.getRange(ring.slices(), index).getLength() / hashCount;
            }
        }
        return shares;
    }
}
