package io.causalkv.monitoring;

import io.causalkv.server.metrics.RequestKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How fast one node has been in the last five seconds, and what it has served. Its maximum size does not depend on the traffic.
 *
 * @param laggingOriginId the node whose writes this one has received least recently, or -1
 */
public record NodeActivity(
        Speed speed,
        int laggingOriginId,
        List<Rate> keys,
        List<Rate> keyspaces,
        List<Rate> users,
        List<SlowRequest> slowRequests) {

    /**
     * The latencies, disk use and lag of a node.
     *
     * @param readP99Millis of gets and scans, from arrival to reply; null if there were none
     * @param writeP99Millis of writes and transactions; null if there were none
     * @param logWriteMillis the mean duration of a write to the log, or the age of the one in flight if that is higher
     * @param stalledShare the share of time for which the node could not run
     */
    public record Speed(
            @Nullable Double readP99Millis,
            @Nullable Double writeP99Millis,
            double logWriteMillis,
            double stalledShare,
            long replicationLagMillis,
            long storeBytes,
            long freeBytes) {
        private static final double MAX_STALLED_SHARE = 1.0 / 3;
        private static final double MAX_LOG_WRITE_MILLIS = 250;

        /** Returns 1 or more for a slow node. Latencies do not count, because a slow peer raises them too. */
        double computeSlowness() {
            return Math.max(stalledShare / MAX_STALLED_SHARE, logWriteMillis / MAX_LOG_WRITE_MILLIS);
        }
    }

    /**
     * The estimated rate of a key, a keyspace or a user.
     *
     * @param keyspace that of the key or the keyspace itself; null for a user
     */
    public record Rate(String name, @Nullable String keyspace, double requestsPerSecond) {}

    /** A request that took unusually long. Its {@code key} is null for a user who may not read the keyspace. */
    public record SlowRequest(
            RequestKind kind, String keyspace, @Nullable String key, long durationMillis, long ageSeconds) {}
}
