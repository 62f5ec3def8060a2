package io.causalkv.topology.placement;

import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The reads that each site serves in each outage, as a sum of home weights, updated incrementally. A set is a bit mask
 * of site ids.
 *
 * <p>The model follows the client. The users of a home are at that site. If it is down they rebind to the nearest
 * survivor that shares no group with it, and they read from the replica that is nearest to where they are. Writes are
 * left out, because every replica receives them with or without an outage.
 */
final class SurvivorLoads {
    private final List<Site> sites;
    private final List<Outage> outages;
    private final int[] nodeCounts;
    /** By home and then by outage, the site to which the home's users are bound. */
    private final Site[][] boundSites;
    /** By outage and then by site. */
    private final int[][] loads;

    private final int[] maxLoads;
    private long excessLoad;

    SurvivorLoads(List<Site> sites, List<Outage> outages, int[] nodeCounts) {
        this.sites = sites;
        this.outages = outages;
        this.nodeCounts = nodeCounts;
        boundSites = sites.stream().map(this::findBoundSites).toArray(Site[][]::new);
        loads = new int[outages.size()][sites.size()];
        maxLoads = new int[sites.size()];
        Arrays.fill(maxLoads, Integer.MAX_VALUE);
    }

    /** Adds the reads of {@code home}, whose replicas are {@code set}, if {@code sign} is 1; removes them if -1. */
    void updateLoads(int home, long set, int sign) {
        int change = sign * sites.get(home).homePolicy().weight();
        for (int index = 0; index < loads.length; index++) {
            long survivors = set & ~outages.get(index).downSet();
            if (survivors != 0) {
                int siteId = findNearestSite(boundSites[home][index], survivors);
                excessLoad -= getExcessLoad(index, siteId);
                loads[index][siteId] += change;
                excessLoad += getExcessLoad(index, siteId);
            }
        }
    }

    double getNodeLoad(int outageIndex, int siteId) {
        return (double) loads[outageIndex][siteId] / Math.max(1, nodeCounts[siteId]);
    }

    int findBusiestSite(int outageIndex) {
        return IntStream.range(0, sites.size())
                .boxed()
                .max(Comparator.comparingDouble(siteId -> getNodeLoad(outageIndex, siteId)))
                .orElseThrow();
    }

    double getMaxNodeLoad() {
        return IntStream.range(0, loads.length)
                .mapToDouble(index -> getNodeLoad(index, findBusiestSite(index)))
                .max()
                .orElseThrow();
    }

    /** Sets the load of a node above which reads count toward {@link #getExcessLoad()}. */
    void setMaxNodeLoad(double maxNodeLoad) {
        excessLoad = 0;
        for (int siteId = 0; siteId < maxLoads.length; siteId++) {
            maxLoads[siteId] = (int) (maxNodeLoad * nodeCounts[siteId]);
            for (int index = 0; index < loads.length; index++) {
                excessLoad += getExcessLoad(index, siteId);
            }
        }
    }

    /** Returns the sum over all outages and sites. Unlike the maximum, it falls with each step toward the limit. */
    long getExcessLoad() {
        return excessLoad;
    }

    private int getExcessLoad(int outageIndex, int siteId) {
        return Math.max(0, loads[outageIndex][siteId] - maxLoads[siteId]);
    }

    private Site[] findBoundSites(Site home) {
        List<Site> preferred = sites.stream()
                .filter(site -> nodeCounts[site.id()] > 0)
                .sorted(Comparator.comparing((Site site) -> site.id() != home.id() && !site.isIndependentOf(home))
                        .thenComparing(Topology.orderByDistanceFrom(home)))
                .toList();
        return outages.stream()
                .map(outage -> preferred.stream()
                        .filter(site -> !outage.isDown(site.id()))
                        .findFirst()
                        .orElse(home))
                .toArray(Site[]::new);
    }

    private static int findNearestSite(Site origin, long set) {
        if (SiteSelector.containsSite(set, origin.id())) {
            return origin.id();
        }
        List<Integer> roundTrips = origin.roundTripMicros();
        int nearestId = Long.numberOfTrailingZeros(set);
        for (long rest = set; rest != 0; rest &= rest - 1) {
            int siteId = Long.numberOfTrailingZeros(rest);
            nearestId = roundTrips.get(siteId) < roundTrips.get(nearestId) ? siteId : nearestId;
        }
        return nearestId;
    }
}
