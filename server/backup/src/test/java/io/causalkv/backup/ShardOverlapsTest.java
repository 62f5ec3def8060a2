package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.NodeAllocator;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ShardOverlapsTest {
    @Test
    void selectsEveryShardOfABackupThatHasKeysOfALostShard() {
        ClusterMap map =
                NodeAllocator.allocateNodes(TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}}"), 3);
        ClusterMap backupMap =
                NodeAllocator.allocateNodes(TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}, d: {}}"), 4);

        assertThat(backupMap.getShards())
                .hasSizeGreaterThan(1)
                .map(Shard::id)
                .allMatch(LostShardRestorer.selectBackupShards(backupMap, map, List.of(0))::test);
    }

    @Test
    void findsThePairsOfShardsThatShareAKey() {
        ClusterMap source = createMap("sites: {a: {}, b: {}, c: {}, d: {}}\nkeyspaces: {carts: {replicas: 4}}", 12);
        ClusterMap target =
                createMap("sites: {a: {}, b: {}, c: {}, d: {}, e: {}}\nkeyspaces: {orders: {replicas: 4}}", 10);
        Map<Integer, Set<Integer>> expected = new HashMap<>();
        for (String keyspace : List.of("carts", "orders", "unlisted")) {
            for (String home : Arrays.asList(null, "a", "b", "c", "d")) {
                for (int index = 0; index < 20_000; index++) {
                    long locator = Key.of(keyspace, home, "key" + index, "").getLocator();
                    expected.computeIfAbsent(source.findShard(locator).id(), _ -> new TreeSet<>())
                            .add(target.findShard(locator).id());
                }
            }
        }

        Map<Integer, Set<Integer>> overlaps = ShardOverlaps.findOverlaps(source, target);

        // Two boundaries can differ by one hash, which no sampled key has.
        assertThat(expected)
                .allSatisfy((shardId, targetIds) -> assertThat(overlaps.get(shardId))
                        .containsAll(targetIds)
                        .hasSizeLessThanOrEqualTo(targetIds.size() + 2));
    }

    private static ClusterMap createMap(String topology, int nodeCount) {
        return NodeAllocator.allocateNodes(TopologyReader.parseText("test", topology), nodeCount);
    }
}
