package io.causalkv.server.admin;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * The result of the command {@code status}.
 *
 * @param available whether the node takes part in the frontier and accepts writes
 * @param processCpuNanos user and system time of the process
 * @param metrics counters (names end in {@code _total}) and gauges, by Prometheus name with labels
 * @param diagnostics the protocol's {@code NodeDiagnostics}
 */
public record NodeStatus(
        int nodeId,
        String site,
        int index,
        long pid,
        int epoch,
        boolean available,
        long uptimeMillis,
        long processCpuNanos,
        Map<String, Long> metrics,
        JsonNode diagnostics) {
    public static final String COMMAND = "status";

    /** The gauge that is 1 while a node with a new disk waits for the control plane to restore its voters. */
    public static final String REJOINING_METRIC = "control_rejoining";

    public boolean hasReplica(int shardId) {
        return diagnostics
                .path("replicas")
                .valueStream()
                .anyMatch(replica -> replica.path("status").path("shard_id").asInt() == shardId);
    }

    /** Returns whether the replica may not vote on transactions yet, as after a reboot until it has copied the shard's register. */
    public boolean mayWithholdVote(int shardId) {
        return diagnostics
                .path("replicas")
                .valueStream()
                .anyMatch(replica -> replica.path("status").path("shard_id").asInt() == shardId
                        && replica.path("awaits_checkpoint").asBoolean(false));
    }

    /** Returns the number of rows that the current copy of the shard has received. */
    public long getTransferredRowCount(int shardId) {
        return diagnostics
                .path("replicas")
                .valueStream()
                .filter(replica -> replica.path("status").path("shard_id").asInt() == shardId)
                .mapToLong(replica -> replica.path("transferred_row_count").asLong(0))
                .sum();
    }

    /** Returns the shards of which the node is still copying rows. Until it ends, further ranges may turn out to be lost. */
    public Set<Integer> findCopyingShardIds() {
        return diagnostics
                .path("replicas")
                .valueStream()
                .filter(replica -> replica.path("copying").asBoolean(false))
                .map(replica -> replica.path("status").path("shard_id").asInt())
                .collect(Collectors.toSet());
    }
}
