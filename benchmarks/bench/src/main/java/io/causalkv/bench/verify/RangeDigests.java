package io.causalkv.bench.verify;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.DigestRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Divides the keys of a cluster into ranges, and finds those whose digests differ between replicas. */
final class RangeDigests {
    /** Every write in transit makes one range differ, whose keys are then compared one by one. */
    private static final int KEYS_PER_RANGE = 32;

    private static final int MAX_RANGES_PER_NODE = 25_000;

    private final ClusterMap map;
    private final List<List<Node>> replicasByShardId;

    RangeDigests(ClusterMap map) {
        this.map = map;
        replicasByShardId = map.getShards().stream()
                .map(shard -> shard.members().stream()
                        .filter(Member::isServing)
                        .map(member -> map.getNode(member.nodeId()))
                        .toList())
                .toList();
    }

    int chooseHashBitCount(long keyCount) {
        long rangesPerRing = Math.min(
                        keyCount / KEYS_PER_RANGE,
                        (long) MAX_RANGES_PER_NODE * map.getNodes().size())
                / map.getRings().size();
        return Math.clamp(Long.SIZE - 1 - Long.numberOfLeadingZeros(rangesPerRing), 0, DigestRange.MAX_HASH_BIT_COUNT);
    }

    int getReplicaCount(int shardId) {
        return replicasByShardId.get(shardId).size();
    }

    /** Returns, for each node, the ranges that it holds and on whose digests the replicas disagree. */
    Map<Node, Set<DigestRange>> findDifferentRanges(Map<Node, Map<DigestRange, Long>> digestsByNode) {
        Map<Node, Set<DigestRange>> rangesByNode = new HashMap<>();
        digestsByNode.forEach((node, digests) -> digests.forEach((range, digest) -> {
            List<Node> replicas = replicasByShardId.get(range.shardId());
            if (replicas.contains(node)
                    && replicas.stream()
                            .anyMatch(other -> !digest.equals(
                                    digestsByNode.getOrDefault(other, Map.of()).get(range)))) {
                replicas.forEach(replica -> rangesByNode
                        .computeIfAbsent(replica, _ -> new HashSet<>())
                        .add(range));
            }
        }));
        return rangesByNode;
    }
}
