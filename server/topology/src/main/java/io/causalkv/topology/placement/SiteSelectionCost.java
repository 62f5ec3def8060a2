package io.causalkv.topology.placement;

import io.causalkv.core.map.Site;
import io.causalkv.topology.TopologyRules;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cost of a choice of one set of sites per home, updated incrementally. Costs compare lexicographically, in the
 * order of the term indexes below. A set is a bit mask of site ids.
 */
final class SiteSelectionCost {
    /** The sum of squared replicas per node: minimal when all nodes hold the same amount. */
    private static final int IMBALANCE = 0;
    /** The replicas that must be copied to another site. */
    private static final int MOVES = 1;
    /** The round trips from each home to its two nearest replicas, which bound the latency of a write. */
    private static final int WRITE_LATENCY = 2;
    /** As IMBALANCE, together with the keyspaces that are already placed. */
    private static final int TOTAL_IMBALANCE = 3;
    /** The sum, over pairs of failure groups, of the squared number of sets that their outage makes read-only. */
    private static final int OUTAGE_EXPOSURE = 4;
    /** The round trips from each home to all of its replicas. */
    private static final int DISTANCE = 5;

    private static final long LOAD_SCALE = 1 << 20;

    private final long[] terms = new long[DISTANCE + 1];
    private final int[][] roundTripMicros;
    private final int[][] groupIdsBySite;
    private final int[][] readOnlySetCounts;
    private final long[] loadWeights;
    private final long[] previousSets;
    private final int[] otherLoads;
    private final int[] loads;

    /**
     * Creates the cost of choosing no sets.
     *
     * @param previousSets by home, the sites that hold its keys now, or 0 if it has none
     * @param otherLoads by site, the number of sets of other keyspaces that contain it
     */
    SiteSelectionCost(List<Site> sites, int[] nodeCounts, long[] previousSets, int[] otherLoads) {
        this.previousSets = previousSets;
        this.otherLoads = otherLoads;
        loads = new int[sites.size()];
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

    long[] copyTerms() {
        return terms.clone();
    }

    boolean isLowerThan(long[] otherTerms) {
        return Arrays.compare(terms, otherTerms) < 0;
    }

    /** Returns how much one more replica at a site adds to the imbalance. */
    long getMarginalImbalance(int siteId) {
        return (2L * loads[siteId] + 1) * loadWeights[siteId];
    }

    /** Returns whether the imbalance is now above that of {@code otherTerms} even with a replica moved. */
    boolean exceedsImbalanceAfterMove(long[] otherTerms, int fromSiteId, int toSiteId) {
        long released = (2L * loads[fromSiteId] - 1) * loadWeights[fromSiteId];
        return terms[IMBALANCE] - released + getMarginalImbalance(toSiteId) > otherTerms[IMBALANCE];
    }

    void addSet(int home, long set) {
        updateTerms(home, set, 1);
    }

    void removeSet(int home, long set) {
        updateTerms(home, set, -1);
    }

    private void updateTerms(int home, long set, int sign) {
        long nearest = Integer.MAX_VALUE;
        long secondNearest = Integer.MAX_VALUE;
        for (long rest = set; rest != 0; rest &= rest - 1) {
            int siteId = Long.numberOfTrailingZeros(rest);
            terms[IMBALANCE] += computeSquareChange(loads[siteId], sign) * loadWeights[siteId];
            terms[TOTAL_IMBALANCE] +=
                    computeSquareChange(loads[siteId] + otherLoads[siteId], sign) * loadWeights[siteId];
            loads[siteId] += sign;
            long roundTrip = roundTripMicros[home][siteId];
            terms[DISTANCE] += sign * roundTrip;
            secondNearest = Math.min(secondNearest, Math.max(nearest, roundTrip));
            nearest = Math.min(nearest, roundTrip);
            // Two groups leave a set of four with two sites, which is enough for writes.
            if (Long.bitCount(set) == TopologyRules.MIN_REPLICA_COUNT) {
                for (long others = rest & (rest - 1); others != 0; others &= others - 1) {
                    updateExposure(siteId, Long.numberOfTrailingZeros(others), sign);
                }
            }
        }
        terms[WRITE_LATENCY] += sign * (nearest + secondNearest);
        if (previousSets[home] != 0) {
            terms[MOVES] += (long) sign * Long.bitCount(set & ~previousSets[home]);
        }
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

    private static long computeSquareChange(int value, int sign) {
        return 2L * value * sign + 1;
    }
}
