package io.causalkv.topology.placement;

import io.causalkv.core.map.Site;
import io.causalkv.topology.TopologyRules;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cost of a choice of one set of sites per home, updated incrementally. Costs compare lexicographically, in the
 * order of the term indexes below. A set is a bit mask of site ids.
 */
final class SiteSelectionCost {
    /** The sum of the sites' squared loads above {@code toleratedLoads}, per node. A load is a sum of home weights. */
    private static final int IMBALANCE = 0;
    /** {@link SurvivorLoads#getExcessLoad()}, once {@link #limitSurvivorLoads} has been called. */
    private static final int SURVIVOR_OVERLOAD = 1;
    /** The replicas that must be copied to another site. */
    private static final int MOVES = 2;
    /** The round trips from each home to its two nearest replicas, which bound the latency of a write. */
    private static final int WRITE_LATENCY = 3;
    /** As IMBALANCE, together with the keyspaces that are already placed, and with no tolerance. */
    private static final int TOTAL_IMBALANCE = 4;
    /** The sum, over pairs of failure groups, of the squared number of sets that their outage makes read-only. */
    private static final int OUTAGE_EXPOSURE = 5;
    /** The round trips from each home to all of its replicas. */
    private static final int DISTANCE = 6;

    /** Unequal homes can be balanced ever more finely, and the last percent would take their near replicas away. */
    private static final double TOLERATED_LOAD_RATIO = 1.15;

    private static final long LOAD_SCALE = 1 << 20;

    private final long[] terms = new long[DISTANCE + 1];
    private final int[][] roundTripMicros;
    private final int[][] groupIdsBySite;
    private final int[][] readOnlySetCounts;
    private final long[] loadWeights;
    private final long[] previousSets;
    private final int[] otherLoads;
    private final int[] loads;
    private final int[] toleratedLoads;
    private final int[] homeWeights;
    private @Nullable SurvivorLoads survivorLoads;

    /**
     * Creates the cost of choosing no sets.
     *
     * @param nodeCounts by site, and 0 for a site that may hold no replica
     * @param previousSets by home, the sites that hold its keys now, or 0 if it has none
     * @param otherLoads by site, its load from other keyspaces
     */
    SiteSelectionCost(List<Site> sites, int replicaCount, int[] nodeCounts, long[] previousSets, int[] otherLoads) {
        this.previousSets = previousSets;
        this.otherLoads = otherLoads;
        loads = new int[sites.size()];
        homeWeights =
                sites.stream().mapToInt(site -> site.homePolicy().weight()).toArray();
        double meanNodeLoad = (double) replicaCount
                * IntStream.of(homeWeights).sum()
                / IntStream.of(nodeCounts).sum();
        double toleratedNodeLoad = hasEqualWeights(sites) ? 0 : TOLERATED_LOAD_RATIO * meanNodeLoad;
        toleratedLoads = IntStream.of(nodeCounts)
                .map(nodeCount -> (int) (toleratedNodeLoad * nodeCount))
                .toArray();
        loadWeights = Arrays.stream(nodeCounts)
                .mapToLong(nodeCount -> LOAD_SCALE / Math.max(nodeCount, 1))
                .toArray();
        roundTripMicros = sites.stream()
                .map(site -> site.roundTripMicros().stream()
                        .mapToInt(Integer::intValue)
                        .toArray())
                .toArray(int[][]::new);
        List<String> groups = sites.stream()
                .flatMap(site -> Stream.concat(Stream.of(site.name()), site.failureGroups().stream()))
                .distinct()
                .toList();
        groupIdsBySite = sites.stream()
                .map(site -> IntStream.concat(
                                IntStream.of(groups.indexOf(site.name())),
                                site.failureGroups().stream().mapToInt(groups::indexOf))
                        .toArray())
                .toArray(int[][]::new);
        readOnlySetCounts = new int[groups.size()][groups.size()];
    }

    static boolean hasEqualWeights(List<Site> sites) {
        return sites.stream().map(site -> site.homePolicy().weight()).distinct().count() == 1;
    }

    /** Counts the reads above {@code maxNodeLoad} as a cost. {@code current} must have all sets that were added. */
    void limitSurvivorLoads(SurvivorLoads current, double maxNodeLoad) {
        survivorLoads = current;
        current.setMaxNodeLoad(maxNodeLoad);
        terms[SURVIVOR_OVERLOAD] = current.getExcessLoad();
    }

    long[] copyTerms() {
        return terms.clone();
    }

    boolean isLowerThan(long[] otherTerms) {
        return Arrays.compare(terms, otherTerms) < 0;
    }

    /** Returns the load per node that a site would have halfway through taking one more replica. */
    long getMarginalLoad(int siteId) {
        return (2L * loads[siteId] + 1) * loadWeights[siteId];
    }

    /** Returns whether the imbalance is above that of {@code otherTerms} even with a replica of {@code home} moved. */
    boolean exceedsImbalanceAfterMove(long[] otherTerms, int home, int fromSiteId, int toSiteId) {
        long change = computeImbalanceChange(fromSiteId, -homeWeights[home])
                + computeImbalanceChange(toSiteId, homeWeights[home]);
        return terms[IMBALANCE] + change > otherTerms[IMBALANCE];
    }

    /** Returns the sum of the round trips from {@code home} to the two nearest sites of {@code set}. */
    long computeWriteMicros(int home, long set) {
        long nearest = Integer.MAX_VALUE;
        long secondNearest = Integer.MAX_VALUE;
        for (long rest = set; rest != 0; rest &= rest - 1) {
            long roundTrip = roundTripMicros[home][Long.numberOfTrailingZeros(rest)];
            secondNearest = Math.min(secondNearest, Math.max(nearest, roundTrip));
            nearest = Math.min(nearest, roundTrip);
        }
        return nearest + secondNearest;
    }

    void addSet(int home, long set) {
        updateTerms(home, set, 1);
    }

    void removeSet(int home, long set) {
        updateTerms(home, set, -1);
    }

    private void updateTerms(int home, long set, int sign) {
        int change = sign * homeWeights[home];
        for (long rest = set; rest != 0; rest &= rest - 1) {
            int siteId = Long.numberOfTrailingZeros(rest);
            terms[IMBALANCE] += computeImbalanceChange(siteId, change);
            terms[TOTAL_IMBALANCE] +=
                    computeSquareChange(loads[siteId] + otherLoads[siteId], change) * loadWeights[siteId];
            loads[siteId] += change;
            terms[DISTANCE] += (long) change * roundTripMicros[home][siteId];
            // Two groups leave a set of four with two sites, which is enough for writes.
            if (Long.bitCount(set) == TopologyRules.MIN_REPLICA_COUNT) {
                for (long others = rest & (rest - 1); others != 0; others &= others - 1) {
                    updateExposure(siteId, Long.numberOfTrailingZeros(others), sign);
                }
            }
        }
        terms[WRITE_LATENCY] += change * computeWriteMicros(home, set);
        if (previousSets[home] != 0) {
            terms[MOVES] += (long) change * Long.bitCount(set & ~previousSets[home]);
        }
        if (survivorLoads != null) {
            survivorLoads.updateLoads(home, set, sign);
            terms[SURVIVOR_OVERLOAD] = survivorLoads.getExcessLoad();
        }
    }

    private long computeImbalanceChange(int siteId, int change) {
        long before = Math.max(0, loads[siteId] - toleratedLoads[siteId]);
        long after = Math.max(0, loads[siteId] + change - toleratedLoads[siteId]);
        return (after * after - before * before) * loadWeights[siteId];
    }

    private void updateExposure(int firstSiteId, int secondSiteId, int sign) {
        for (int firstGroup : groupIdsBySite[firstSiteId]) {
            for (int secondGroup : groupIdsBySite[secondSiteId]) {
                int[] counts = readOnlySetCounts[Math.min(firstGroup, secondGroup)];
                int index = Math.max(firstGroup, secondGroup);
                terms[OUTAGE_EXPOSURE] += computeSquareChange(counts[index], sign);
                counts[index] += sign;
            }
        }
    }

    private static long computeSquareChange(int value, int change) {
        return (2L * value + change) * change;
    }
}
