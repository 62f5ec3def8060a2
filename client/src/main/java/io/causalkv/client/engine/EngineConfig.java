package io.causalkv.client.engine;

import io.causalkv.client.model.Address;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import java.util.List;
import java.util.Locale;

/**
 * The parameters of a {@link ClientEngine}.
 *
 * @param seeds nodes that supply the cluster map; unused after {@link ClientEngine#installMap}
 * @param site the preferred site, or empty for that of the first seed that answers
 * @param user empty if the cluster needs no credentials
 * @param timeoutMicros the time limit of an operation, retries included
 * @param maxOperations the bound on operations in flight or queued; further ones fail with OVERLOADED
 * @param rebindEnabled whether the engine moves to another site while the preferred one is unavailable
 * @param returnPeriodMicros the period over which traffic moves back to the preferred site
 * @param clusterId the cluster that the seeds must belong to, or 0 for that of the first to answer
 */
public record EngineConfig(
        List<Address> seeds,
        String site,
        String user,
        String password,
        long timeoutMicros,
        int maxOperations,
        boolean rebindEnabled,
        long returnPeriodMicros,
        int clusterId,
        CacheMode cacheMode) {
    /** A century. Longer durations are reduced to it, so that no deadline overflows. */
    private static final long MAX_DURATION_MICROS = 36_500L * 24 * 3600 * 1_000_000;

    public static final EngineConfig DEFAULT =
            new EngineConfig(List.of(), "", "", "", 5_000_000, 65_536, true, 5_000_000, 0, CacheMode.HOT_KEYS);

    public EngineConfig {
        seeds = List.copyOf(seeds);
        if (timeoutMicros <= 0 || maxOperations <= 0 || returnPeriodMicros < 0) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(
                            Locale.ROOT,
                            "timeoutMicros=%d and maxOperations=%d must be positive, and returnPeriodMicros=%d not negative",
                            timeoutMicros,
                            maxOperations,
                            returnPeriodMicros));
        }
        timeoutMicros = Math.min(timeoutMicros, MAX_DURATION_MICROS);
        returnPeriodMicros = Math.min(returnPeriodMicros, MAX_DURATION_MICROS);
    }

    public EngineConfig withSeeds(List<Address> value) {
        return new EngineConfig(
                value,
                site,
                user,
                password,
                timeoutMicros,
                maxOperations,
                rebindEnabled,
                returnPeriodMicros,
                clusterId,
                cacheMode);
    }

    public EngineConfig withSite(String value) {
        return new EngineConfig(
                seeds,
                value,
                user,
                password,
                timeoutMicros,
                maxOperations,
                rebindEnabled,
                returnPeriodMicros,
                clusterId,
                cacheMode);
    }

    public EngineConfig withCredentials(String newUser, String newPassword) {
        return new EngineConfig(
                seeds,
                site,
                newUser,
                newPassword,
                timeoutMicros,
                maxOperations,
                rebindEnabled,
                returnPeriodMicros,
                clusterId,
                cacheMode);
    }

    public EngineConfig withTimeoutMicros(long value) {
        return new EngineConfig(
                seeds,
                site,
                user,
                password,
                value,
                maxOperations,
                rebindEnabled,
                returnPeriodMicros,
                clusterId,
                cacheMode);
    }

    public EngineConfig withMaxOperations(int value) {
        return new EngineConfig(
                seeds,
                site,
                user,
                password,
                timeoutMicros,
                value,
                rebindEnabled,
                returnPeriodMicros,
                clusterId,
                cacheMode);
    }

    public EngineConfig withRebindEnabled(boolean value) {
        return new EngineConfig(
                seeds,
                site,
                user,
                password,
                timeoutMicros,
                maxOperations,
                value,
                returnPeriodMicros,
                clusterId,
                cacheMode);
    }

    public EngineConfig withReturnPeriodMicros(long value) {
        return new EngineConfig(
                seeds, site, user, password, timeoutMicros, maxOperations, rebindEnabled, value, clusterId, cacheMode);
    }

    public EngineConfig withClusterId(int value) {
        return new EngineConfig(
                seeds,
                site,
                user,
                password,
                timeoutMicros,
                maxOperations,
                rebindEnabled,
                returnPeriodMicros,
                value,
                cacheMode);
    }

    public EngineConfig withCacheMode(CacheMode value) {
        return new EngineConfig(
                seeds,
                site,
                user,
                password,
                timeoutMicros,
                maxOperations,
                rebindEnabled,
                returnPeriodMicros,
                clusterId,
                value);
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return "EngineConfig[seeds=%s, site=%s, user=%s]".formatted(seeds, site, user);
    }
}
