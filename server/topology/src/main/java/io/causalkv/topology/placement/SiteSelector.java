package io.causalkv.topology.placement;

import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.topology.TopologyRules;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses, for one keyspace policy, the sites that hold the keys of each home: a greedy start, then a local search that
 * lowers the {@link SiteSelectionCost}. A set is a bit mask of site ids.
 */
final class SiteSelector {
    private final List<Site> sites;
    private final List<Site> allowedSites;
    private final int replicaCount;
    private final long allowedSet;
    /** By site, the allowed sites that share no failure group with it. */
    private final long[] independentSets;

    private final long[] previousSets;
    private final long[] sets;
    private final SiteSelectionCost cost;

    /** See {@link SiteSelectionCost} for the parameters. A site with no nodes holds no replica. */
    SiteSelector(Keyspace policy, List<Site> sites, int[] nodeCounts, long[] previousSets, int[] otherLoads) {
        List<Site> activeSites =
                sites.stream().filter(site -> nodeCounts[site.id()] > 0).toList();
        TopologyRules.checkPlaceable(policy, activeSites);
        this.sites = sites;
        this.previousSets = previousSets;
        replicaCount = policy.replicaCount();
        allowedSites = activeSites.stream()
                .filter(site -> TopologyRules.isAllowed(policy, site))
                .toList();
        allowedSet = toSet(allowedSites);
        independentSets = sites.stream()
                .mapToLong(site -> toSet(
                        allowedSites.stream().filter(site::isIndependentOf).toList()))
                .toArray();
        sets = new long[sites.size()];
        cost = new SiteSelectionCost(sites, nodeCounts, previousSets, otherLoads);
    }

    static long toSet(List<Site> sites) {
        return sites.stream().mapToLong(site -> 1L << site.id()).reduce(0, (first, second) -> first | second);
    }

    static boolean containsSite(long set, int siteId) {
        return (set >>> siteId & 1) != 0;
    }

    /**
     * Returns the set of each home.
     *
     * @param rebalance whether to move replicas for balance even if all previous sets are still valid
     */
    long[] selectSites(boolean rebalance) {
        boolean improving = rebalance;
        for (Site home : sites) {
            sets[home.id()] = chooseInitialSet(home);
            cost.addSet(home.id(), sets[home.id()]);
            improving |= sets[home.id()] != previousSets[home.id()];
        }
        while (improving) {
            improving = improveAnySet(false) || improveAnySet(true);
        }
        return sets;
    }

    private long chooseInitialSet(Site home) {
        List<Site> candidates = allowedSites.stream()
                .sorted(Comparator.comparing((Site site) -> !containsSite(previousSets[home.id()], site.id()))
                        .thenComparingInt(site -> home.roundTripMicros().get(site.id()))
                        .thenComparingLong(site -> cost.getMarginalImbalance(site.id())))
                .toList();
        List<Site> required = containsSite(allowedSet, home.id()) ? List.of(home) : List.of();
        return toSet(TopologyRules.findIndependentSites(required, candidates, replicaCount));
    }

    /**
     * Tries to move each replica that is not at its home to each other site.
     *
     * @param chained whether another home's replica may then leave that site, which covers swaps
     */
    private boolean improveAnySet(boolean chained) {
        boolean improved = false;
        for (int home = 0; home < sets.length; home++) {
            for (int from = 0; from < sets.length; from++) {
                for (long rest = findDestinations(home, from); rest != 0; rest &= rest - 1) {
                    int to = Long.numberOfTrailingZeros(rest);
                    long[] previousCost = cost.copyTerms();
                    moveReplica(home, from, to);
                    if (cost.isLowerThan(previousCost) || (chained && tryMoveFrom(to, home, previousCost))) {
                        improved = true;
                        break;
                    }
                    moveReplica(home, to, from);
                }
            }
        }
        return improved;
    }

    /** Moves one replica away from the site {@code from}, if that brings the cost below {@code costLimit}. */
    private boolean tryMoveFrom(int from, int excludedHome, long[] costLimit) {
        for (int home = 0; home < sets.length; home++) {
            for (long rest = home == excludedHome ? 0 : findDestinations(home, from); rest != 0; rest &= rest - 1) {
                int to = Long.numberOfTrailingZeros(rest);
                if (!cost.exceedsImbalanceAfterMove(costLimit, from, to)) {
                    moveReplica(home, from, to);
                    if (cost.isLowerThan(costLimit)) {
                        return true;
                    }
                    moveReplica(home, to, from);
                }
            }
        }
        return false;
    }

    /** Returns the sites that could replace {@code from} in the set of {@code home}. */
    private long findDestinations(int home, int from) {
        if (from == home || !containsSite(sets[home], from)) {
            return 0;
        }
        long destinations = allowedSet & ~sets[home];
        for (long rest = sets[home] & ~(1L << from); rest != 0; rest &= rest - 1) {
            destinations &= independentSets[Long.numberOfTrailingZeros(rest)];
        }
        return destinations;
    }

    private void moveReplica(int home, int from, int to) {
        cost.removeSet(home, sets[home]);
        sets[home] ^= 1L << from | 1L << to;
        cost.addSet(home, sets[home]);
    }
}
