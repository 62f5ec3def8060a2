package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DigestRange;
import io.causalkv.server.admin.SnapshotHandle;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Snapshots of all replicas from about one instant. They can be compared at any later time, so the duration of the
 * comparison neither delays the proved time of agreement nor overlaps with the load.
 */
final class ClusterSnapshot {
    /** Every write in transit makes one range differ, whose keys are then compared one by one. */
    private static final int KEYS_PER_RANGE = 32;

    private static final int MAX_RANGES_PER_NODE = 25_000;
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);
    /** A node reads all its rows before it answers. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(15);

    private final TargetCluster cluster;
    private final ClusterMap map;
    private final TargetCluster.Replies<SnapshotHandle> handles;

    ClusterSnapshot(TargetCluster cluster, ClusterMap map, Collection<Node> nodes) throws InterruptedException {
        this.cluster = cluster;
        this.map = map;
        handles = cluster.callNodes(nodes, OPEN_TIMEOUT, (_, client) -> client.openSnapshot());
    }

    /** Returns whether every node has a snapshot under the map, with a complete position of at least {@code minPosition}. */
    boolean isComplete(long minPosition) {
        return handles.failures().isEmpty()
                && handles.results().values().stream()
                        .allMatch(
                                handle -> handle.epoch() == map.getEpoch() && handle.completePosition() >= minPosition);
    }

    /**
     * Adds the keys of the ranges whose digests differ to {@code comparison}. Returns false if a node failed.
     *
     * @param findKeyId is negative for a key to ignore
     */
    boolean compareRanges(long keyCount, ToIntFunction<Key> findKeyId, ReplicaComparison comparison)
            throws InterruptedException {
        Set<Node> nodes = handles.results().keySet();
        long rangesPerRing = Math.min(keyCount / KEYS_PER_RANGE, (long) MAX_RANGES_PER_NODE * nodes.size())
                / map.getRings().size();
        int hashBitCount =
                Math.clamp(Long.SIZE - 1 - Long.numberOfLeadingZeros(rangesPerRing), 0, DigestRange.MAX_HASH_BIT_COUNT);
        var digests = cluster.callNodes(
                nodes, READ_TIMEOUT, (node, client) -> client.fetchRangeDigests(getSnapshotId(node), hashBitCount));
        if (!digests.failures().isEmpty()) {
            return false;
        }
        Map<Node, Set<DigestRange>> rangesByNode = findDifferentRanges(digests.results());
        var dumps = cluster.callNodes(rangesByNode.keySet(), READ_TIMEOUT, (node, client) -> {
            addEntries(
                    client, getSnapshotId(node), Objects.requireNonNull(rangesByNode.get(node)), findKeyId, comparison);
            return true;
        });
        return dumps.failures().isEmpty();
    }

    /** Ignores failures: a dump has already ended some snapshots, and the others expire. */
    void releaseSnapshots() throws InterruptedException {
        cluster.callNodes(handles.results().keySet(), OPEN_TIMEOUT, (node, client) -> {
            client.dumpRanges(getSnapshotId(node), List.of(), _ -> {});
            return true;
        });
    }

    private Map<Node, Set<DigestRange>> findDifferentRanges(Map<Node, Map<DigestRange, Long>> digestsByNode) {
        List<List<Node>> replicasByShardId =
                map.getShards().stream().map(this::listReplicas).toList();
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

    private void addEntries(
            AdminClient client,
            long snapshotId,
            Set<DigestRange> ranges,
            ToIntFunction<Key> findKeyId,
            ReplicaComparison comparison)
            throws IOException {
        int hashBitCount = ranges.iterator().next().hashBitCount();
        client.dumpRanges(snapshotId, List.copyOf(ranges), entry -> {
            long locator = entry.key().getLocator();
            Shard shard = map.findShard(locator);
            if (shard == null || !ranges.contains(DigestRange.ofLocator(shard.id(), locator, hashBitCount))) {
                return;
            }
            int keyId = findKeyId.applyAsInt(entry.key());
            if (keyId >= 0) {
                comparison.addEntry(keyId, listReplicas(shard).size(), entry);
            }
        });
    }

    private List<Node> listReplicas(Shard shard) {
        return shard.members().stream()
                .filter(Member::isServing)
                .map(member -> map.getNode(member.nodeId()))
                .toList();
    }

    private long getSnapshotId(Node node) {
        return Objects.requireNonNull(handles.results().get(node)).id();
    }
}
