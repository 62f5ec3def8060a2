package io.causalkv.bench.plan;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import java.util.Comparator;
import java.util.List;

/**
 * How long the operations of one site on one shard may take, given the replicas that are live.
 *
 * @param local whether the site has a live replica
 * @param nearestSiteId the site of the nearest live replica, or {@link #NO_SITE}
 * @param writable whether the live replicas span two failure groups
 */
public record LatencyBudget(boolean local, int nearestSiteId, boolean writable, int readMicros, int writeMicros) {
    public static final int NO_SITE = -1;

    private static final int LOCAL_READ_MICROS = 5_000;
    private static final int REMOTE_READ_ALLOWANCE_MICROS = 10_000;
    private static final int WRITE_ALLOWANCE_MICROS = 15_000;

    /** Computes a budget. A round trip to a replica that does not exist counts as 0. */
    public static LatencyBudget computeBudget(ClusterMap map, FaultPeriod period, Site site, Shard shard) {
        List<Node> replicas = period.findReachableReplicas(map, site, shard);
        if (replicas.isEmpty()) {
            return new LatencyBudget(false, NO_SITE, false, REMOTE_READ_ALLOWANCE_MICROS, WRITE_ALLOWANCE_MICROS);
        }
        Node nearest = replicas.stream()
                .min(Comparator.comparing((Node node) -> node.siteId() != site.id())
                        .thenComparingInt(node -> getRoundTripMicros(site, node)))
                .orElseThrow();
        int firstTripMicros = getRoundTripMicros(site, nearest);
        int secondTripMicros = period.findAcknowledgers(map, nearest, shard).stream()
                .mapToInt(other -> getRoundTripMicros(map.getSiteOf(nearest.id()), other))
                .min()
                .orElse(0);
        boolean local = nearest.siteId() == site.id();
        return new LatencyBudget(
                local,
                nearest.siteId(),
                period.isWritable(map, site, shard),
                local ? LOCAL_READ_MICROS : firstTripMicros + REMOTE_READ_ALLOWANCE_MICROS,
                firstTripMicros + secondTripMicros + WRITE_ALLOWANCE_MICROS);
    }

    private static int getRoundTripMicros(Site site, Node node) {
        return site.roundTripMicros().get(node.siteId());
    }
}
