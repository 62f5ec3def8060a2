package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.merge.MergeException;
import io.causalkv.protocol.merge.Round;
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
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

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
    private boolean allowsOutdatedSources;
    private List<RecordedSource> recordedSources = List.of();

    private record Command(
            ShardMerge merge,
            List<SimulatedNode> nodes,
            BiPredicate<SimulatedNode, MergeRequest.Operation> isDelivered,
            CompletableFuture<ShardMerge> result) {}

    public SimulatedOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        environment = cluster.getEnvironment();
        random = environment.random().splitSource();
    }

    public SimulatedOperator allowOutdatedSources() {
        allowsOutdatedSources = true;
        return this;
    }

    /** Every merge reads {@code sources} too. Each serves one merge at a time. */
    public SimulatedOperator setRecordedSources(List<RecordedSource> sources) {
        recordedSources = sources;
        return this;
    }

    /** From now on, merges each shard that a node reports as lost, if {@code shardFilter} accepts it. Sources may be outdated. */
    public void startAcceptingLosses(List<SimulatedNode> otherSources, IntPredicate shardFilter) {
        allowOutdatedSources();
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
        List<SimulatedNode> nodes = Stream.concat(
                        ShardMerge.listMemberIds(cluster.getMap(), shardId).stream()
                                .map(cluster::getNode),
                        otherSources.stream())
                .toList();
        var merge = new ShardMerge(
                cluster.getMap(),
                shardId,
                random.nextLong(),
                Stream.concat(nodes.stream(), recordedSources.stream())
                        .map(Object::toString)
                        .toList(),
                allowsOutdatedSources,
                random.drawOne(3, Integer.MAX_VALUE));
        var command = new Command(merge, nodes, isDelivered, new CompletableFuture<>());
        runStep(command);
        return command.result;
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

    private void runStep(Command command) {
        runRound(command, command.merge.beginStep(), step -> {
            switch (step) {
                case CONTINUE, WAIT ->
                    environment
                            .events()
                            .scheduleAfter(
                                    step == ShardMerge.Step.WAIT ? ShardMerge.POLL_INTERVAL_MICROS : 0,
                                    () -> runStep(command));
                case MAP_CHANGED -> command.result.completeExceptionally(new MergeException("the map has changed"));
                case FINISHED ->
                    runRound(command, command.merge.closeSources(), _ -> command.result.complete(command.merge));
            }
        });
    }

    private <T> void runRound(Command command, Round<T> round, Consumer<T> onResult) {
        var replies = new TreeMap<Integer, MergeReply>();
        Runnable finishIfComplete = () -> {
            try {
                if (replies.size() == round.requestsBySourceIndex().size() && !command.result.isDone()) {
                    onResult.accept(round.replyHandler().apply(replies));
                }
            } catch (MergeException e) {
                command.result.completeExceptionally(e);
            }
        };
        round.requestsBySourceIndex().forEach((index, request) -> {
            if (index >= command.nodes.size()) {
                replies.put(
                        index, recordedSources.get(index - command.nodes.size()).handleRequest(request));
                return;
            }
            SimulatedNode node = command.nodes.get(index);
            boolean isSent = node.isRunning() && command.isDelivered.test(node, request.operation());
            if (isSent) {
                sendRequest(node, request, reply -> {
                    replies.put(index, reply);
                    finishIfComplete.run();
                });
            }
            environment.events().scheduleAfter(isSent ? TIMEOUT_MICROS : 0, () -> {
                if (!replies.containsKey(index)) {
                    command.result.completeExceptionally(new MergeException(node + " does not answer"));
                }
            });
        });
        finishIfComplete.run();
    }

    private void sendRequest(SimulatedNode node, MergeRequest request, Consumer<MergeReply> onReply) {
        environment.traceOperation(() -> "the operator sends " + node + " " + request);
        MergeRequest decoded = MergeCodec.decodeRequest(MergeCodec.encodeRequest(request));
        Consumer<MergeReply> sendReply =
                reply -> runAfterDelay(() -> onReply.accept(MergeCodec.decodeReply(MergeCodec.encodeReply(reply))));
        runAfterDelay(
                () -> node.runAction(protocol -> protocol.getMergeService().handleRequest(decoded, sendReply)));
    }

    private void runAfterDelay(Runnable action) {
        environment.events().scheduleAfter(random.drawBetween(1, MAX_DELAY_MICROS), action);
    }
}
