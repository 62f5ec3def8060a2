package io.causalkv.server.admin;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.server.admin.LossCommand.Declaration;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Finds the shards that may have lost acknowledged writes, and ends their refusals. Nodes that do not answer learn the
 * outcome from their peers.
 *
 * @param connector opens connections with the admin right on all keyspaces
 */
public record LostShards(ClusterMap map, Function<Node, NodeConnection> connector) {
    private static final int MAX_CONCURRENT_NODES = 64;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Returns the shards that any reachable node reports as lost, in ascending order. */
    public List<Integer> listShardIds() throws IOException {
        return sendDeclaration(map.getNodes(), new Declaration(false, List.of())).stream()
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
        List<Node> members = declaration.shardIds().stream()
                .flatMap(shardId -> map.getShards().get(shardId).members().stream())
                .filter(Member::isParticipant)
                .map(member -> map.getNode(member.nodeId()))
                .distinct()
                .toList();
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            List<ShardCondition> conditions = sendDeclaration(members, declaration);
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

    /** Returns the conditions at the nodes that answer, and throws if none of them does. */
    private List<ShardCondition> sendDeclaration(List<Node> nodes, Declaration declaration) throws IOException {
        var failures = new ConcurrentLinkedQueue<IOException>();
        List<ShardCondition> conditions = nodes.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_NODES, node -> {
                    try (AdminClient admin = AdminClient.connect(connector.apply(node))) {
                        return admin.declareLoss(declaration);
                    } catch (IOException e) {
                        failures.add(e);
                        return List.<ShardCondition>of();
                    }
                }))
                .flatMap(List::stream)
                .toList();
        if (!nodes.isEmpty() && failures.size() == nodes.size()) {
            throw failures.remove();
        }
        return conditions;
    }
}
