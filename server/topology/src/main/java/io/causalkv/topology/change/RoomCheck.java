package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.change.SilentNode.Reason;
import io.causalkv.topology.placement.KeyShares;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Estimates whether the nodes of a site have the disk space for the replicas that a placement gives them. */
record RoomCheck(ClusterMap map, Map<Integer, DiskUsage> usageByNodeId) {
    /** The part of a node's space that stays free, for compactions and for the error of the estimate. */
    private static final double RESERVED_SHARE = 0.15;

    /** Returns why the nodes of {@code siteId} cannot take their replicas in {@code placement}, or null if they can. */
    @Nullable
    Reason findObstacle(ClusterMap placement, int siteId) {
        Map<Integer, Double> bytesByReceiverId = estimateIncomingBytes(placement);
        bytesByReceiverId.keySet().removeIf(nodeId -> placement.getNode(nodeId).siteId() != siteId);
        // The nodes of a host may share a volume.
        Map<String, Double> bytesByHost = new HashMap<>();
        bytesByReceiverId.forEach(
                (nodeId, bytes) -> bytesByHost.merge(placement.getNode(nodeId).host(), bytes, Double::sum));
        for (int receiverId : bytesByReceiverId.keySet()) {
            DiskUsage usage = usageByNodeId.get(receiverId);
            if (usage == null) {
                return Reason.RECEIVER_DOWN;
            }
            double remainingBytes = usage.freeBytes()
                    - bytesByHost.getOrDefault(placement.getNode(receiverId).host(), 0.0);
            if (remainingBytes <= RESERVED_SHARE * (usage.storeBytes() + usage.freeBytes())) {
                return Reason.NO_ROOM;
            }
        }
        return null;
    }

    /** Includes the whole size of the copies that are in progress. */
    private Map<Integer, Double> estimateIncomingBytes(ClusterMap placement) {
        ClusterMap layout = Layout.applyLayout(map, placement);
        double[] shardShares = KeyShares.computeShares(layout);
        Map<Integer, Double> sharesByNodeId = new HashMap<>();
        layout.getShards()
                .forEach(shard -> listServingIds(shard)
                        .forEach(nodeId -> sharesByNodeId.merge(nodeId, shardShares[shard.id()], Double::sum)));
        Map<Integer, Double> bytesByReceiverId = new TreeMap<>();
        for (Shard shard : layout.getShards()) {
            List<Integer> servingIds = listServingIds(shard);
            double shardBytes = servingIds.stream()
                    .mapToDouble(nodeId ->
                            getStoreBytes(nodeId) * shardShares[shard.id()] / sharesByNodeId.getOrDefault(nodeId, 1.0))
                    .max()
                    .orElse(0);
            placement.getShards().get(shard.id()).members().stream()
                    .filter(member -> !servingIds.contains(member.nodeId()))
                    .forEach(member -> bytesByReceiverId.merge(member.nodeId(), shardBytes, Double::sum));
        }
        return bytesByReceiverId;
    }

    private long getStoreBytes(int nodeId) {
        DiskUsage usage = usageByNodeId.get(nodeId);
        return usage == null ? 0 : usage.storeBytes();
    }

    private static List<Integer> listServingIds(Shard shard) {
        return shard.members().stream()
                .filter(Member::isServing)
                .map(Member::nodeId)
                .toList();
    }
}
