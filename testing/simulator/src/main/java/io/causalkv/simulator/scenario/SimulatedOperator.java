package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.merge.MergeException;
import io.causalkv.protocol.merge.MergeSource;
import io.causalkv.protocol.merge.ShardMerge;
import io.causalkv.protocol.message.MergeCodec;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.SeededRandom;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/** Runs the production {@link ShardMerge} as {@code accept-loss} does, with delayed requests and with interruptions. */
public final class SimulatedOperator {
    private static final long MAX_DELAY_MICROS = 40 * MILLISECOND;
    private static final long TIMEOUT_MICROS = 10 * SECOND;
    private static final List<Class<?>> INTERRUPTED_OPERATIONS =
            List.of(MergeRequest.Fill.class, MergeRequest.Prepare.class, MergeRequest.Commit.class);

    private final SimulatedCluster cluster;
    private final Environment environment;
    private final SeededRandom random;
    private final BitSet busyShardIds = new BitSet();
    private boolean hasRestartedNode;

    public SimulatedOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        environment = cluster.getEnvironment();
        random = environment.random().splitSource();
    }

    /** From now on, merges each shard that a node reports as lost, if {@code shardFilter} accepts it. */
    public void startAcceptingLosses(List<SimulatedNode> otherSources, IntPredicate shardFilter) {
        environment
                .events()
                .scheduleRepeating(
                        SECOND / 2,
                        () -> cluster.getNodes().stream()
                                .filter(SimulatedNode::isRunning)
                                .flatMap(node -> node.getProtocol().getInspector().listShardConditions().stream())
                                .filter(ShardCondition::lost)
                                .map(ShardCondition::shardId)
                                .distinct()
                                .filter(shardId -> !busyShardIds.get(shardId) && shardFilter.test(shardId))
                                .toList()
                                .forEach(shardId -> startUnreliableMerge(shardId, otherSources)));
    }

    /**
     * Starts one command. The result is the merge once it has finished, or its failure.
     *
     * @param isDelivered selects the requests that reach their node; the first that does not ends the command
     */
    public CompletableFuture<ShardMerge> startMerge(
            int shardId,
            List<SimulatedNode> otherSources,
            BiPredicate<SimulatedNode, MergeRequest.Operation> isDelivered) {
        var merge = new ShardMerge(
                cluster.getMap(),
                shardId,
                random.nextLong(),
                nodeId -> createSource(cluster.getNode(nodeId), isDelivered),
                otherSources.stream()
                        .map(node -> createSource(node, isDelivered))
                        .toList(),
                random.drawOne(3, Integer.MAX_VALUE));
        var result = new CompletableFuture<ShardMerge>();
        runStep(merge, result);
        return result;
    }

    private void startUnreliableMerge(int shardId, List<SimulatedNode> otherSources) {
        busyShardIds.set(shardId);
        Class<?> interrupted = random.drawChance(0.4) ? random.drawElement(INTERRUPTED_OPERATIONS) : Void.class;
        var _ = startMerge(
                        shardId,
                        otherSources,
                        (node, operation) -> !interrupted.isInstance(operation) || injectFault(node))
                .whenComplete((_, failure) -> {
                    environment
                            .counters()
                            .incrementSum(failure == null ? "operator.finished_merges" : "operator.interrupted_merges");
                    environment.traceOperation(() -> "the merge of shard " + shardId + " ends with failure=" + failure);
                    busyShardIds.clear(shardId);
                });
    }

    /** Returns whether a request still reaches {@code node}, which may crash around that time. */
    private boolean injectFault(SimulatedNode node) {
        if (!hasRestartedNode && random.drawChance(0.3)) {
            hasRestartedNode = true;
            environment.events().scheduleAfter(random.nextLong(3 * MAX_DELAY_MICROS), () -> {
                environment.counters().incrementSum("operator.restarts_during_merges");
                node.killNode();
                node.startNode();
            });
        }
        return random.nextBoolean();
    }

    private void runStep(ShardMerge merge, CompletableFuture<ShardMerge> result) {
        var _ = merge.runStep()
                .whenComplete((step, failure) -> environment
                        .events()
                        .scheduleAfter(step == ShardMerge.Step.WAIT ? ShardMerge.POLL_INTERVAL_MICROS : 0, () -> {
                            if (failure != null && !(failure.getCause() instanceof MergeException)) {
                                throw new IllegalStateException("a step of the merge has failed", failure);
                            } else if (failure != null || step == ShardMerge.Step.MAP_CHANGED) {
                                result.completeExceptionally(
                                        failure != null ? failure : new MergeException("the map has changed"));
                            } else if (step == ShardMerge.Step.FINISHED) {
                                var _ = merge.closeSources();
                                result.complete(merge);
                            } else {
                                runStep(merge, result);
                            }
                        }));
    }

    private MergeSource createSource(
            SimulatedNode node, BiPredicate<SimulatedNode, MergeRequest.Operation> isDelivered) {
        return new MergeSource() {
            @Override
            public String getName() {
                return node.toString();
            }

            @Override
            public CompletableFuture<MergeReply> sendRequest(MergeRequest request) {
                var reply = new CompletableFuture<MergeReply>();
                boolean isSent = node.isRunning() && isDelivered.test(node, request.operation());
                if (isSent) {
                    environment
                            .events()
                            .scheduleAfter(
                                    random.drawBetween(1, MAX_DELAY_MICROS),
                                    () -> deliverRequest(node, request, reply));
                }
                environment
                        .events()
                        .scheduleAfter(
                                isSent ? TIMEOUT_MICROS : 0,
                                () -> reply.completeExceptionally(new MergeException(node + " does not answer")));
                return reply;
            }
        };
    }

    private void deliverRequest(SimulatedNode node, MergeRequest request, CompletableFuture<MergeReply> reply) {
        environment.traceOperation(() -> node + " <- operator " + request);
        node.runAction(protocol -> protocol.getMergeService()
                .handleRequest(
                        MergeCodec.decodeRequest(MergeCodec.encodeRequest(request)),
                        result -> environment
                                .events()
                                .scheduleAfter(
                                        random.drawBetween(1, MAX_DELAY_MICROS),
                                        () -> reply.complete(MergeCodec.decodeReply(MergeCodec.encodeReply(result))))));
    }
}
