package io.causalkv.simulator.scenario;

import io.causalkv.core.Key;
import java.util.List;

/**
 * The traffic of one simulation.
 *
 * @param keys all keys; the first few are hot
 * @param userCount the number of closed loops of operations
 * @param meanSessionLength the mean number of operations before a user starts a new session
 * @param deleteFraction the share of writes that are deletes
 * @param roamingFraction the share of operations before which the session moves to another site
 * @param rebindEnabled false to keep clients at their site when it fails, so that they stay on its side of a partition
 */
public record WorkloadProfile(
        List<Key> keys,
        int userCount,
        int meanSessionLength,
        long maxThinkMicros,
        double writeFraction,
        double deleteFraction,
        double roamingFraction,
        long timeoutMicros,
        boolean rebindEnabled) {}
