package io.causalkv.topology.placement;

import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyRules;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * Chooses, for one keyspace policy, the sites that hold the keys of each home: a greedy start, then a local search that
 * lowers the {@link SiteSelectionCost}. A set is a bit mask of site ids.
 */
final class SiteSelector {
    /** A smaller reduction of the worst survivor's load is not worth moving replicas for. */
    private static final double SURVIVOR_LOAD_STEP = 0.9;
    /** Divided by the fifth power of the number of sites, to which the time of one restart is proportional. */
    private static final double RESTART_BUDGET = 300 * Math.pow(12, 5);

    private static final int MAX_RESTART_COUNT = 300;

    private final Topology topology;
    private final int[] nodeCounts;
    private final List<Site> sites;
    private final List<Site> allowedSites;
    private final int replicaCount;
    private final long allowedSet;
    /** By site, the allowed sites that share no failure group with it. */
    private final long[] independentSets;

    private final long[] previousSets;
    private final long[] sets;
    private final SiteSelectionCost cost;
    /** By home, the write round trip that no move may exceed. */
    private final long[] maxWriteMicros;

    /** See {@link SiteSelectionCost} for the parameters. A site with no nodes holds no replica. */
    SiteSelector(Keyspace policy, Topology topology, int[] nodeCounts, long[] previousSets, int[] otherLoads) {
        this.topology = topology;
        this.nodeCounts = nodeCounts;
        sites = topology.sites();
        List<Site> activeSites =
                sites.stream().filter(site -> nodeCounts[site.id()] > 0).toList();
        TopologyRules.checkPlaceable(policy, activeSites);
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
        maxWriteMicros = new long[sites.size()];
        Arrays.fill(maxWriteMicros, Long.MAX_VALUE);
        int[] allowedCounts = new int[sites.size()];
        allowedSites.forEach(site -> allowedCounts[site.id()] = nodeCounts[site.id()]);
        cost = new SiteSelectionCost(sites, replicaCount, allowedCounts, previousSets, otherLoads);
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
     * @param startSets by home, the sites to start from, or 0
     * @param rebalance whether to move replicas for balance, also during outages, even if all previous sets are still valid
     */
    long[] selectSites(long[] startSets, boolean rebalance) {
        boolean improving = rebalance;
        for (Site home : sites) {
            sets[home.id()] = chooseInitialSet(home, startSets[home.id()]);
            cost.addSet(home.id(), sets[home.id()]);
            improving |= sets[home.id()] != previousSets[home.id()];
        }
        if (!SiteSelectionCost.hasEqualWeights(sites)) {
            // Otherwise a busy home would displace the near replicas of its neighbors.
            limitWriteLatencies();
        }
        if (improving) {
            findLocalMinimum();
        }
        if (rebalance) {
            lowerSurvivorLoad();
        }
        return sets;
    }

    private void findLocalMinimum() {
        boolean improving = true;
        while (improving) {
            improving = improveAnySet(false) || improveAnySet(true);
        }
    }

    /** Lowers the highest load in any outage step by step. No home's writes get slower than it allows. */
    private void lowerSurvivorLoad() {
        var loads = new SurvivorLoads(sites, Outage.listOutages(topology), nodeCounts);
        sites.forEach(home -> loads.updateLoads(home.id(), sets[home.id()], 1));
        boolean allowsSlowerWrites = limitWriteLatencies();
        long[] bestSets;
        do {
            bestSets = sets.clone();
            cost.limitSurvivorLoads(loads, SURVIVOR_LOAD_STEP * loads.getMaxNodeLoad());
            findLocalMinimum();
            if (allowsSlowerWrites) {
                searchWithRestarts();
            }
        } while (loads.getExcessLoad() == 0);
        restoreSets(bestSets);
    }

    /** Forbids moves that make a home's writes slower than it allows, and returns whether any home allows that. */
    private boolean limitWriteLatencies() {
        boolean allowsSlowerWrites = false;
        for (Site home : sites) {
            long writeMicros = cost.computeWriteMicros(home.id(), sets[home.id()]);
            maxWriteMicros[home.id()] = Math.max(writeMicros, home.homePolicy().allowedWriteMicros());
            allowsSlowerWrites |= maxWriteMicros[home.id()] > writeMicros;
        }
        return allowsSlowerWrites;
    }

    /** Repeats the local search from a few random moves away from the best sets so far. */
    private void searchWithRestarts() {
        var random = new Random(0);
        int restartCount = (int) Math.min(MAX_RESTART_COUNT, RESTART_BUDGET / Math.pow(sets.length, 5));
        for (int restart = 0; restart < restartCount; restart++) {
            long[] bestSets = sets.clone();
            long[] bestCost = cost.copyTerms();
            for (int moveCount = 2 + random.nextInt(4); moveCount > 0; moveCount--) {
                int home = random.nextInt(sets.length);
                int from = drawSite(random, sets[home] & ~(1L << home));
                long destinations = findDestinations(home, from);
                if (destinations != 0) {
                    moveReplica(home, from, drawSite(random, destinations));
                }
            }
            findLocalMinimum();
            if (!cost.isLowerThan(bestCost)) {
                restoreSets(bestSets);
            }
        }
    }

    private static int drawSite(Random random, long set) {
        return Long.numberOfTrailingZeros(Long.expand(1L << random.nextInt(Long.bitCount(set)), set));
    }

    private long chooseInitialSet(Site home, long startSet) {
        List<Site> candidates = allowedSites.stream()
                .sorted(Comparator.comparing((Site site) -> !containsSite(startSet, site.id()))
                        .thenComparingInt(site -> home.roundTripMicros().get(site.id()))
                        .thenComparingLong(site -> cost.getMarginalLoad(site.id())))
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
                if (!cost.exceedsImbalanceAfterMove(costLimit, home, from, to)) {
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
        for (long rest = destinations; rest != 0; rest &= rest - 1) {
            long destination = Long.lowestOneBit(rest);
            if (cost.computeWriteMicros(home, (sets[home] & ~(1L << from)) | destination) > maxWriteMicros[home]) {
                destinations &= ~destination;
            }
        }
        return destinations;
    }

    private void moveReplica(int home, int from, int to) {
        replaceSet(home, sets[home] ^ (1L << from | 1L << to));
    }

    private void restoreSets(long[] savedSets) {
        for (int home = 0; home < sets.length; home++) {
            replaceSet(home, savedSets[home]);
        }
    }

    private void replaceSet(int home, long set) {
        cost.removeSet(home, sets[home]);
        sets[home] = set;
        cost.addSet(home, set);
    }
}
