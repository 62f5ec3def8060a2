package io.causalkv.simulator.scenario;

import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/**
 * Damages blocks on any number of replicas at once, but so that two replicas keep each row. The row then survives the
 * loss of one more disk, and the other oracles demand that it is neither lost nor refused for ever.
 */
final class BlockDamager {
    private final SimulatedCluster cluster;
    private final Map<Long, Integer> nodeIdByPartition = new HashMap<>();

    BlockDamager(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void damageBlocks(SimulatedNode node) {
        // A replica that had not received a damaged row would not count as a copy.
        long maxPosition = cluster.getNodes().stream()
                .mapToLong(SimulatedNode::getMinCompletePosition)
                .min()
                .orElseThrow();
        LocatorRanges ranges = LocatorRanges.ofPartitions(node.listKeysOnDisk().stream()
                .mapToLong(key -> Locator.toPartition(key.getLocator()))
                .filter(partition -> cluster.getEnvironment().random().drawChance(0.3)
                        && nodeIdByPartition.computeIfAbsent(partition, _ -> node.getId()) == node.getId()));
        if (!ranges.isEmpty()) {
            node.damageBlocks(ranges, Math.min(maxPosition, cluster.getClusterTimeMicros()));
            cluster.notifyObservers(observer -> observer.handleBlocksDamaged(node, ranges));
        }
    }
}
