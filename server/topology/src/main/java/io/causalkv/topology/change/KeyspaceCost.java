package io.causalkv.topology.change;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.placement.Availability;
import io.causalkv.topology.placement.KeyShares;
import io.causalkv.topology.placement.PlacementReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a change does to the data and the latency of one keyspace. The bytes are estimates: the measured size of the
 * nodes' stores, divided by {@link KeyShares}.
 *
 * @param deletedBytes the size of the copies that nodes give up
 * @param writeLatencies the homes whose write round trip changes
 */
public record KeyspaceCost(String keyspace, long copiedBytes, long deletedBytes, List<WriteLatency> writeLatencies) {
    /** The {@link PlacementReport.HomePlacement#writeRoundTripMs()} of a home before and after the change. */
    public record WriteLatency(String home, double beforeMs, double afterMs) {}

    /**
     * Returns the costs of the keyspaces that the change affects.
     *
     * @param storeBytesByNodeId has no entry for a node that did not answer
     */
    public static List<KeyspaceCost> estimateCosts(
            ClusterMap current, ClusterMap placement, Map<Integer, Long> storeBytesByNodeId) {
        double keyspaceBytes = estimateUniqueBytes(current, storeBytesByNodeId)
                / placement.getKeyspaces().size();
        List<Shard> splitShards = Layout.applyLayout(current, placement).getShards();
        List<KeyspaceCost> costs = new ArrayList<>();
        for (Keyspace keyspace : placement.getKeyspaces()) {
            double[] shares = KeyShares.computeShares(
                    placement,
                    ChangeSummary.listRingsWithKeys(current, placement).stream()
                            .filter(ring -> ring.keyspaceTag() == keyspace.getTag())
                            .toList());
            double copiedShare = 0;
            double deletedShare = 0;
            for (Shard before : splitShards) {
                Shard after = placement.getShards().get(before.id());
                copiedShare += shares[before.id()] * countMembersMissingFrom(before, after);
                deletedShare += shares[before.id()] * countMembersMissingFrom(after, before);
            }
            List<WriteLatency> latencies = listLatencyChanges(current, placement, keyspace);
            if (copiedShare > 0 || deletedShare > 0 || !latencies.isEmpty()) {
                costs.add(new KeyspaceCost(
                        Availability.getLabel(keyspace),
                        Math.round(copiedShare * keyspaceBytes),
                        Math.round(deletedShare * keyspaceBytes),
                        latencies));
            }
        }
        return costs;
    }

    /** Returns the size of one copy of all keys. */
    private static double estimateUniqueBytes(ClusterMap map, Map<Integer, Long> storeBytesByNodeId) {
        double[] shares = KeyShares.computeShares(map);
        double measuredShare = map.getShards().stream()
                .mapToDouble(shard -> shares[shard.id()]
                        * shard.members().stream()
                                .filter(member -> storeBytesByNodeId.containsKey(member.nodeId()))
                                .count())
                .sum();
        return measuredShare == 0
                ? 0
                : storeBytesByNodeId.values().stream()
                                .mapToDouble(Long::doubleValue)
                                .sum()
                        / measuredShare;
    }

    private static List<WriteLatency> listLatencyChanges(ClusterMap current, ClusterMap placement, Keyspace keyspace) {
        return current.getSites().stream()
                .map(home -> new WriteLatency(
                        home.name(),
                        PlacementReport.describeHome(current, keyspace, home).writeRoundTripMs(),
                        PlacementReport.describeHome(
                                        placement,
                                        keyspace,
                                        placement.getSites().get(home.id()))
                                .writeRoundTripMs()))
                .filter(latency -> latency.beforeMs != latency.afterMs)
                .toList();
    }

    private static int countMembersMissingFrom(Shard other, Shard shard) {
        return (int) shard.members().stream()
                .filter(member -> other.findMember(member.nodeId()) == null)
                .count();
    }
}
