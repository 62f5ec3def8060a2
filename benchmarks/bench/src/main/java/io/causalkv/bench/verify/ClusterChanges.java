package io.causalkv.bench.verify;

import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.LossExtent;
import io.causalkv.server.admin.ChangeCommands.TableState;
import io.causalkv.server.admin.ChangeScope;
import io.causalkv.server.admin.DigestRange;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The tables in which all replicas track the versions that they store above one timestamp. Comparing them reads no row, so
 * its cost does not depend on the size of the stores.
 */
final class ClusterChanges {
    private static final Duration TRACK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    private final TargetCluster cluster;
    private final Set<Node> nodes;
    private final RangeDigests ranges;
    private final ChangeScope scope;

    ClusterChanges(TargetCluster cluster, ClusterMap map, long keyCount, long sinceTimestamp) {
        this.cluster = cluster;
        nodes = ReplicaReader.listReplicaNodes(map);
        ranges = new RangeDigests(map);
        scope = new ChangeScope(sinceTimestamp, map.getEpoch(), ranges.chooseHashBitCount(keyCount));
    }

    /**
     * Starts the tables that do not exist, as at a node that has restarted, and keeps all for {@code lease}. A node that does
     * not answer counts as loading.
     */
    TableState trackChanges(Duration lease) throws InterruptedException {
        var replies = cluster.callNodes(nodes, TRACK_TIMEOUT, (_, client) -> client.trackChanges(scope, lease));
        Collection<TableState> states = replies.results().values();
        if (states.contains(TableState.UNAVAILABLE)) {
            return TableState.UNAVAILABLE;
        }
        return replies.failures().isEmpty() && !states.contains(TableState.LOADING)
                ? TableState.READY
                : TableState.LOADING;
    }

    /** Adds the changed keys of the ranges whose digests differ to {@code comparison}. Returns false if a node failed. */
    boolean compareRanges(ReplicaComparison comparison) throws InterruptedException {
        var digests = cluster.callNodes(nodes, READ_TIMEOUT, (_, client) -> client.fetchChangeDigests(scope));
        if (!digests.failures().isEmpty()) {
            return false;
        }
        Map<Node, Set<DigestRange>> rangesByNode = ranges.findDifferentRanges(digests.results());
        var listings = cluster.callNodes(rangesByNode.keySet(), READ_TIMEOUT, (node, client) -> {
            Map<Integer, Long> horizonsByShardId = client.fetchLossExtents().stream()
                    .collect(Collectors.toMap(LossExtent::shardId, LossExtent::purgeHorizon));
            client.listChanges(
                    scope,
                    List.copyOf(Objects.requireNonNull(rangesByNode.get(node))),
                    (range, entry) -> comparison.addChange(
                            range,
                            ranges.getReplicaCount(range.shardId()),
                            entry,
                            horizonsByShardId.getOrDefault(range.shardId(), 0L)));
            return true;
        });
        return listings.failures().isEmpty();
    }
}
