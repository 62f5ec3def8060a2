package io.causalkv.bench.workload;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a workload file.
 *
 * @param rate arrivals per second in the whole cluster, or 0 for a closed loop
 * @param siteWeights the relative number of sessions by site name, or empty for equal numbers
 * @param displacedSessionCount additional sessions that each send one request while their site is down
 * @param phases in ascending order of time
 */
public record Workload(
        String name,
        long seed,
        int durationSeconds,
        int userCount,
        double rate,
        SortedMap<String, Double> siteWeights,
        double roamingFraction,
        int displacedSessionCount,
        List<KeyspaceLoad> keyspaces,
        List<Chain> chains,
        List<Phase> phases,
        List<ScheduledFault> faults,
        @Nullable Checkout checkout) {
    public static final int MAX_DURATION_SECONDS = 86_400;
    public static final int MAX_USERS = 100_000_000;
    public static final int MAX_KEYS = 1_000_000_000;
    public static final double MAX_RATE = 1e9;

    public Workload {
        siteWeights = Collections.unmodifiableSortedMap(new TreeMap<>(siteWeights));
        keyspaces = List.copyOf(keyspaces);
        chains = List.copyOf(chains);
        phases = List.copyOf(phases);
        faults = List.copyOf(faults);
    }

    public boolean isClosedLoop() {
        return rate == 0;
    }

    /** Returns the arrival rate of the busiest phase. */
    public double computePeakRate() {
        return rate * phases.stream().mapToDouble(Phase::rateMultiplier).reduce(1, Math::max);
    }

    /** Returns the index in {@link #keyspaces} of the keyspace with {@code keyspaceName}, or -1. */
    public int findKeyspaceIndex(String keyspaceName) {
        return keyspaces.stream().map(KeyspaceLoad::name).toList().indexOf(keyspaceName);
    }
}
