package io.causalkv.server.admin;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.server.admin.LossCommand.Declaration;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Finds the shards that may have lost acknowledged writes, and ends their refusals. Nodes that do not answer learn the
 * outcome from their peers.
 *
 * @param connector opens connections with the admin right on all keyspaces
 */
public record LostShards(ClusterMap map, Function<Node, NodeConnection> connector) {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Returns the shards that any reachable node reports as lost, in ascending order. */
    public List<Integer> listShardIds() throws IOException {
        return LossMembers.callNodes(map.getNodes(), node -> {
                    try (AdminClient admin = AdminClient.connect(connector.apply(node))) {
                        return admin.fetchShardConditions();
                    }
                })
                .stream()
                .filter(ShardCondition::lost)
                .map(ShardCondition::shardId)
                .distinct()
                .sorted()
                .toList();
    }

    /** Stops waiting for the missing disks, and returns once the shards are writable. Their reads stay refused. */
    public void reopenShards(Collection<Integer> shardIds) throws IOException {
        declareUntil(
                new Declaration(false, List.copyOf(shardIds)),
                replicas -> replicas.stream().anyMatch(ShardCondition::writable),
                "are not writable");
    }

    /** Returns once the shards serve what is left of their keys. */
    public void acceptLoss(Collection<Integer> shardIds) throws IOException {
        declareUntil(
                new Declaration(true, List.copyOf(shardIds)),
                replicas -> replicas.stream().noneMatch(ShardCondition::lost)
                        && replicas.stream().anyMatch(ShardCondition::readable),
                "are not readable");
    }

    private void declareUntil(Declaration declaration, Predicate<List<ShardCondition>> isDone, String problem)
            throws IOException {
        try (var members = new LossMembers(map, connector, declaration.shardIds())) {
            repeatDeclaration(members, declaration, isDone, problem);
        }
    }

    /** Replicas notice a loss at different times, so one declaration may not suffice. */
    private static void repeatDeclaration(
            LossMembers members, Declaration declaration, Predicate<List<ShardCondition>> isDone, String problem)
            throws IOException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            members.checkLossUnchanged();
            List<ShardCondition> conditions = members.sendDeclaration(declaration);
            List<Integer> pendingIds = declaration.shardIds().stream()
                    .filter(shardId -> !isDone.test(conditions.stream()
                            .filter(condition -> condition.shardId() == shardId)
                            .toList()))
                    .toList();
            if (pendingIds.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(("the loss is recorded, but shards %s %s after %s s. Start or remove their"
                                + " replicas that are down; see 'causalkv status'")
                        .formatted(pendingIds, problem, TIMEOUT.toSeconds()));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
