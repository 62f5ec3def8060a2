package io.causalkv.server.admin;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.ShardCondition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;

/**
 * Finds the shards that may have lost acknowledged writes, and ends their refusals.
 *
 * @param connector opens connections with the admin right on all keyspaces
 */
public record LostShards(ClusterMap map, Function<Node, NodeConnection> connector) {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int MAX_CONCURRENT_NODES = 64;

    /**
     * The options of a merge.
     *
     * @param sources those that it reads besides the members
     * @param allowsOutdatedSources whether a node among them may restore keys whose deletes the members may have purged
     * @param maxKeysPerSecond a limit on the rate at which it fills the members, or 0
     * @param onProgress receives the number of keys that it has filled
     */
    public record Options(
            List<MergeSource> sources, boolean allowsOutdatedSources, long maxKeysPerSecond, LongConsumer onProgress) {
        public static final Options DEFAULT = new Options(List.of(), false, 0, _ -> {});
    }

    /**
     * The outcome of an acceptance.
     *
     * @param filledKeyCount the number of keys of which a member lacked the newest version
     * @param incompleteShards those in which an acknowledged write may be at none of the sources
     * @param unreadNodeIds the nodes that were removed as dead, and may have such writes
     */
    public record Result(
            List<Integer> acceptedShards,
            long filledKeyCount,
            List<Integer> incompleteShards,
            List<Integer> unreadNodeIds) {}

    /** Returns the shards that any reachable node reports as lost, in ascending order. Throws if no node answers. */
    public List<Integer> listShardIds() throws IOException {
        var failures = new ConcurrentLinkedQueue<IOException>();
        List<Integer> shardIds = map.getNodes().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_NODES, node -> {
                    try (AdminClient admin = AdminClient.connect(connector.apply(node))) {
                        return admin.fetchShardConditions();
                    } catch (IOException e) {
                        failures.add(e);
                        return List.<ShardCondition>of();
                    }
                }))
                .flatMap(List::stream)
                .filter(ShardCondition::lost)
                .map(ShardCondition::shardId)
                .distinct()
                .sorted()
                .toList();
        if (failures.size() == map.getNodes().size()) {
            throw failures.remove();
        }
        return shardIds;
    }

    /** Runs a {@link io.causalkv.protocol.merge.ShardMerge} for each shard, and returns once all of them serve reads. */
    public Result acceptLoss(List<Integer> shardIds, Options options) throws IOException {
        try (var runner = new MergeRunner(map, connector, options)) {
            Result result = runner.mergeShards(shardIds);
            long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
            for (List<Integer> pendingIds = runner.findUnreadableShards(shardIds);
                    !pendingIds.isEmpty();
                    pendingIds = runner.findUnreadableShards(shardIds)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException(
                            ("the loss is accepted, but shards %s are not readable after %s s. Their members may be"
                                            + " waiting for other lost shards; see 'causalkv status'")
                                    .formatted(pendingIds, TIMEOUT.toSeconds()));
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            // A session that starts after the command must start after the acceptance, also by a clock that is a little
            // behind.
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            return result;
        }
    }
}
