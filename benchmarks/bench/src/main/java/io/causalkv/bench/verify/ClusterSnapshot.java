package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DigestRange;
import io.causalkv.server.admin.SnapshotHandle;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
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
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(10);
    /** A node reads all its rows before it answers. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(15);

    private final TargetCluster cluster;
    private final ClusterMap map;
    private final RangeDigests rangeDigests;
    private final TargetCluster.Replies<SnapshotHandle> handles;

    ClusterSnapshot(TargetCluster cluster, ClusterMap map, Collection<Node> nodes) throws InterruptedException {
        this.cluster = cluster;
        this.map = map;
        rangeDigests = new RangeDigests(map);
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
        int hashBitCount = rangeDigests.chooseHashBitCount(keyCount);
        var digests = cluster.callNodes(
                nodes, READ_TIMEOUT, (node, client) -> client.fetchRangeDigests(getSnapshotId(node), hashBitCount));
        if (!digests.failures().isEmpty()) {
            return false;
        }
        Map<Node, Set<DigestRange>> rangesByNode = rangeDigests.findDifferentRanges(digests.results());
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
                comparison.addEntry(keyId, rangeDigests.getReplicaCount(shard.id()), entry);
            }
        });
    }

    private long getSnapshotId(Node node) {
        return Objects.requireNonNull(handles.results().get(node)).id();
    }
}
