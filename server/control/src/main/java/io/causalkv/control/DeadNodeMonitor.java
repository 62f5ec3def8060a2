package io.causalkv.control;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.protocol.NodeDiagnostics;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.Json;
import io.causalkv.topology.change.DiskUsage;
import io.causalkv.topology.change.ReplacementPlanner;
import io.causalkv.topology.change.SilenceTracker;
import io.causalkv.topology.change.SilenceTracker.Observation;
import io.causalkv.topology.change.SilentNode;
import io.causalkv.topology.change.SilentNode.Reason;
import io.causalkv.topology.change.Target;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the silence of nodes, and submits the targets of the {@link ReplacementPlanner} as an operator would. Every
 * voter does so, and before the first change every founder, so a change of leader restarts no timeout. They adopt the starts of
 * silences from each other, so that those survive a rolling restart. The leader accepts only a successor of its latest target. While all nodes take part in the frontier, the monitor sends nothing.
 */
final class DeadNodeMonitor implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeadNodeMonitor.class);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);
    private static final long MIN_POLL_INTERVAL_SECONDS = 1;
    private static final long MAX_POLL_INTERVAL_SECONDS = 10;
    private static final int POLLS_PER_TIMEOUT = 20;

    private final NodeContext node;
    private final Supplier<@Nullable ControlState> stateSupplier;
    private final Supplier<List<Integer>> voterIdSupplier;
    private final NodePoller poller;
    private final Thread thread =
            Thread.ofPlatform().name("causalkv-dead-nodes").daemon().unstarted(this::runRounds);

    private SilenceTracker silence = new SilenceTracker();
    private volatile List<SilentNode> silentNodes = List.of();
    private volatile Observation observation = Observation.NONE;
    private volatile boolean closed;

    /** Creates a monitor. {@code stateSupplier} returns null while this node is neither a voter nor a founder. */
    DeadNodeMonitor(
            NodeContext node, Supplier<@Nullable ControlState> stateSupplier, Supplier<List<Integer>> voterIdSupplier) {
        this.voterIdSupplier = voterIdSupplier;
        this.node = node;
        this.stateSupplier = stateSupplier;
        poller = new NodePoller(node);
    }

    void startMonitoring() {
        thread.start();
    }

    /** Thread-safe. */
    List<SilentNode> listSilentNodes() {
        return SilentNode.mergeObservations(silentNodes.stream());
    }

    /** Thread-safe. */
    Observation getObservation() {
        return observation;
    }

    /** Thread-safe. */
    void exportMetrics(Map<String, Long> target) {
        for (Reason reason : Reason.values()) {
            target.put(
                    "silent_nodes{reason=\"" + reason + "\"}",
                    silentNodes.stream()
                            .filter(silent -> silent.reason() == reason)
                            .count());
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }

    private void runRounds() {
        try (poller) {
            long elapsedSeconds = 0;
            while (!closed) {
                TimeUnit.SECONDS.sleep(MIN_POLL_INTERVAL_SECONDS);
                elapsedSeconds += MIN_POLL_INTERVAL_SECONDS;
                // A restarted voter must adopt the starts of silences before the other voters restart too.
                if (!silence.hasPolled() || elapsedSeconds >= getPollIntervalSeconds()) {
                    elapsedSeconds = 0;
                    runRound();
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private long getPollIntervalSeconds() {
        int timeoutSeconds = node.getMap().getProperties().replacementPolicy().timeoutSeconds();
        return timeoutSeconds == ReplacementPolicy.DISABLED
                ? MAX_POLL_INTERVAL_SECONDS
                : Math.min(timeoutSeconds / POLLS_PER_TIMEOUT, MAX_POLL_INTERVAL_SECONDS);
    }

    private void runRound() throws InterruptedException {
        try {
            ControlState state = stateSupplier.get();
            if (state == null) {
                silence = new SilenceTracker();
                observation = Observation.NONE;
            }
            publishNodes(state == null ? List.of() : observeNodes(state.map(), state.target()));
            if (silentNodes.isEmpty()) {
                poller.close();
            }
        } catch (ExecutionException | RuntimeException exception) {
            LOGGER.warn("event=replacement_round_failed cause=\"{}\"", exception.toString());
        }
    }

    private List<SilentNode> observeNodes(ClusterMap map, Target target)
            throws ExecutionException, InterruptedException {
        NodeDiagnostics diagnostics =
                node.queryProtocol(ProtocolNode::getDiagnostics).get();
        // Such a node is cut off, has no cluster time, or its Raft state is outdated.
        if (!diagnostics.connected() || diagnostics.timeMicros() == 0 || diagnostics.epoch() > map.getEpoch()) {
            return List.of();
        }
        NodeSet silentIds = findSilentNodes(map, diagnostics.liveNodes());
        silence.recordPoll(silentIds, ReplacementPlanner.findOutageNodeIds(map, target, silentIds), System.nanoTime());
        exchangeSilenceStarts(map, diagnostics.timeMicros());
        ReplacementPolicy policy = target.placement().getProperties().replacementPolicy();
        boolean hasDueNode = silence.getSilenceByNodeId().entrySet().stream()
                .anyMatch(entry ->
                        policy.isDue(entry.getValue()) && !target.deadNodes().contains(entry.getKey()));
        List<Node> polledNodes = listNodes(map, nodeId -> hasDueNode && !silentIds.contains(nodeId));
        Map<Integer, DiskUsage> usage = poller.fetchDiskUsage(polledNodes);
        ReplacementPlanner.Decision decision = new ReplacementPlanner(
                        map,
                        target,
                        silence.getSilenceByNodeId(),
                        observation.startMicrosByNodeId(),
                        NodeReport.toProgress(poller.fetchReports(polledNodes)),
                        usage)
                .computeDecision();
        Target nextTarget = decision.nextTarget();
        if (nextTarget == null || trySubmitTarget(nextTarget)) {
            return decision.silentNodes();
        }
        return decision.silentNodes().stream()
                .map(silent -> silent.reason() == Reason.IN_PROGRESS
                                && !target.deadNodes().contains(silent.nodeId())
                        ? silent.withReason(Reason.CONTROL_PLANE)
                        : silent)
                .toList();
    }

    private void exchangeSilenceStarts(ClusterMap map, long pollMicros) {
        Set<Integer> silentIds = silence.getSilenceByNodeId().keySet();
        if (!silentIds.isEmpty() && FeatureLevels.hasLevel6(map)) {
            List<Integer> voterIds = voterIdSupplier.get();
            List<Node> others = listNodes(
                    map, id -> voterIds.contains(id) && id != node.getConfig().nodeId() && !silentIds.contains(id));
            poller.pollNodes(others, ControlCommands.SILENCE_STARTS, json -> Json.decode(json, Observation.class))
                    .values()
                    .forEach(other -> silence.adoptStarts(other, pollMicros));
        }
        observation = new Observation(pollMicros, silence.computeSilenceStarts(pollMicros));
    }

    /**
     * Polls the nodes outside {@code liveIds} and the other members of their shards, since a node that is slow or
     * catching up is outside the frontier too. A site without any live node has an outage, and costs no poll.
     */
    private NodeSet findSilentNodes(ClusterMap map, NodeSet liveIds) {
        NodeSet absentIds =
                NodeSet.of(map.getNodes().stream().mapToInt(Node::id).toArray()).subtract(liveIds);
        Set<Integer> liveSiteIds =
                listNodes(map, liveIds::contains).stream().map(Node::siteId).collect(Collectors.toSet());
        IntPredicate isSuspect = nodeId -> absentIds.contains(nodeId)
                && liveSiteIds.contains(map.getNode(nodeId).siteId());
        Set<Integer> peerIds = map.getShards().stream()
                .filter(shard ->
                        shard.members().stream().mapToInt(Member::nodeId).anyMatch(isSuspect))
                .flatMap(shard -> shard.members().stream().map(Member::nodeId))
                .collect(Collectors.toSet());
        return absentIds.subtract(
                NodeReport.findRunningNodes(poller.fetchReports(listNodes(map, isSuspect.or(peerIds::contains)))));
    }

    private boolean trySubmitTarget(Target target) {
        try (var client = new ControlClient(node, LEADER_TIMEOUT)) {
            client.submitTarget(target);
            LOGGER.warn("event=replacement_started change={} dead_nodes=\"{}\"", target.version(), target.deadNodes());
            return true;
        } catch (IOException | CompletionException exception) {
            LOGGER.warn(
                    "event=replacement_not_accepted change={} cause=\"{}\"", target.version(), exception.getMessage());
            return false;
        }
    }

    private void publishNodes(List<SilentNode> nodes) {
        Map<Integer, Reason> previousReasons =
                silentNodes.stream().collect(Collectors.toMap(SilentNode::nodeId, SilentNode::reason));
        nodes.stream()
                .filter(silent ->
                        silent.silenceSeconds() > 0 && silent.reason() != previousReasons.get(silent.nodeId()))
                .forEach(silent -> LOGGER.info(
                        "event=node_silent node={} silence_s={} reason={}",
                        silent.nodeId(),
                        silent.silenceSeconds(),
                        silent.reason()));
        silentNodes = nodes;
    }

    private static List<Node> listNodes(ClusterMap map, IntPredicate idFilter) {
        return map.getNodes().stream()
                .filter(candidate -> idFilter.test(candidate.id()))
                .toList();
    }
}
