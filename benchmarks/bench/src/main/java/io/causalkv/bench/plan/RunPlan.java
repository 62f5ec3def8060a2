package io.causalkv.bench.plan;

import io.causalkv.bench.data.Dataset;
import io.causalkv.bench.workload.Checkout;
import io.causalkv.bench.workload.Workload;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import java.util.List;
import java.util.Locale;

/**
 * A workload, applied to a cluster. Immutable.
 *
 * @param map the cluster map before the run
 * @param homes the sites that have nodes; a home index is an index into this list
 */
public record RunPlan(
        Workload workload,
        ClusterMap map,
        int warmUpSeconds,
        List<Site> homes,
        Dataset dataset,
        FaultSchedule schedule) {

    public static RunPlan of(Workload workload, ClusterMap map, int warmUpSeconds) {
        if (warmUpSeconds < 0 || warmUpSeconds > Workload.MAX_DURATION_SECONDS) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "the warm-up is %d s, but must be from 0 to %d s",
                    warmUpSeconds,
                    Workload.MAX_DURATION_SECONDS));
        }
        List<Site> homes = listActiveSites(map);
        var dataset =
                new Dataset(workload.keyspaces(), homes.stream().map(Site::name).toList(), workload.seed());
        return new RunPlan(workload, map, warmUpSeconds, homes, dataset, new FaultSchedule(workload, map));
    }

    /** Returns the time at which arrivals begin. */
    public long getWarmUpStartMicros() {
        return -warmUpSeconds * RunClock.MICROS_PER_SECOND;
    }

    /** Returns the time at which arrivals stop. */
    public long getEndMicros() {
        return workload.durationSeconds() * RunClock.MICROS_PER_SECOND;
    }

    /** Returns an upper bound of the keys in the cluster: the dataset's, and a cart, a receipt and an order for each purchase. */
    public long estimateStoredKeyCount() {
        Checkout checkout = workload.checkout();
        return dataset.getKeyCount()
                + (checkout == null ? 0 : (long) (3 * checkout.rate() * (warmUpSeconds + workload.durationSeconds())));
    }

    /** Returns the shard of a key of the dataset under {@code currentMap}. */
    public static Shard getShard(ClusterMap currentMap, Key key) {
        Shard shard = currentMap.findShard(key.getLocator());
        if (shard == null) {
            throw new IllegalStateException(
                    String.format(Locale.ROOT, "key=%s has no shard in epoch %d", key, currentMap.getEpoch()));
        }
        return shard;
    }

    static List<Site> listActiveSites(ClusterMap map) {
        return map.getSites().stream()
                .filter(site -> map.getNodes().stream().anyMatch(node -> node.siteId() == site.id()))
                .toList();
    }
}
