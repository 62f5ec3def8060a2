package io.causalkv.control;

import io.causalkv.control.ControlCommands.VoterStatus;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.server.NodeContext;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.ChangeStepper;
import io.causalkv.topology.change.LeaseGrantorChanges;
import io.causalkv.topology.change.LossRisk;
import io.causalkv.topology.change.Step;
import io.causalkv.topology.change.Target;
import io.causalkv.topology.placement.PlacementReport;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work during one Raft term: polls nodes, commits the next map, and keeps the voters among the target's
 * nodes. Every voter installs the maps that it applies, and the nodes spread them from there.
 *
 * <p>Only {@link #getStatus} and {@link #checkVoters} are thread-safe.
 */
final class Coordinator implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
    private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(200);
    /** Bounds the share of the leader's CPU that polling takes in a large cluster. */
    private static final Duration ROUND_INTERVAL_PER_NODE = Duration.ofMillis(2);

    private static final Duration IDLE_ROUND_INTERVAL = Duration.ofSeconds(10);

    private final NodeContext node;
    private final RaftMember raft;
    private final int generation;
    private final long term;
    private final NodePoller poller;
    private final VoterManager voters;
    private final ChangeStepper stepper = new ChangeStepper();
    private volatile List<Step.Reason> waitReasons = List.of();
    private volatile boolean ready;
    private volatile boolean roundRequested;
    private boolean idle;
    /** The nodes that ran at the last poll. One that the target calls dead hands over its replicas like any other. */
    private NodeSet runningNodes = NodeSet.EMPTY;

    Coordinator(NodeContext node, RaftMember raft, int generation, ControlSettings settings) {
        this.node = node;
        this.raft = raft;
        this.generation = generation;
        term = raft.getTerm();
        poller = new NodePoller(node);
        voters = new VoterManager(raft, poller, generation, settings.deadVoterTimeout());
    }

    boolean isTermCurrent() {
        return raft.isLeader() && raft.getTerm() == term;
    }

    /** Returns whether the coordinator accepts commands. */
    boolean isReady() {
        return ready && isTermCurrent();
    }

    /** Returns whether a round should start before its delay has passed. A change has frequent rounds anyway. */
    boolean isRoundRequested() {
        return idle && roundRequested;
    }

    /** Requests a round, which finds the voters that have lost their state. */
    VoterStatus checkVoters() {
        roundRequested = true;
        return new VoterStatus(
                voters.areVotersFinal(getState().target().placement()),
                raft.getVoterIds(),
                raft.listUpToDateVoterIds());
    }

    /** Does whatever is possible now, and returns the delay until the next round. */
    Duration runRound() throws IOException {
        idle = false;
        roundRequested = false;
        if (!ready) {
            takeOver();
        }
        ControlState state = getState();
        List<Node> polledNodes = listInvolvedNodes(state);
        Map<Integer, NodeReport> reports = poller.fetchReports(polledNodes);
        if (state.revision() != getState().revision()
                || reports.values().stream()
                        .anyMatch(report ->
                                report.progress().epoch() > state.map().getEpoch())) {
            ready = false;
            return MIN_ROUND_INTERVAL;
        }
        runningNodes = NodeReport.findRunningNodes(reports);
        // Before the step, so that a change is never complete while a wiped voter still counts.
        NodeSet lostVoters = voters.findVotersWithLostState(state.map(), reports);
        if (!lostVoters.isEmpty()) {
            voters.removeLostVoter(state.map(), lostVoters);
            return MIN_ROUND_INTERVAL;
        }
        runStep(state, reports);
        voters.updateVoters(state.target().placement(), reports);
        // A new map may have ended a term, whose members the next round records as informed.
        if (getStatus().complete() && state.revision() == getState().revision()) {
            poller.close();
            idle = true;
            return IDLE_ROUND_INTERVAL;
        }
        return MIN_ROUND_INTERVAL.plus(ROUND_INTERVAL_PER_NODE.multipliedBy(polledNodes.size()));
    }

    ControlStatus getStatus() {
        ControlState state = getState();
        List<Integer> voterIds = raft.getVoterIds().stream()
                .sorted(Comparator.comparing(
                        nodeId -> nodeId != node.getConfig().nodeId()))
                .toList();
        boolean complete = ChangeStepper.isComplete(state.map(), state.target())
                && voters.areVotersFinal(state.target().placement());
        return new ControlStatus(state.map(), state.target(), voterIds, complete, waitReasons);
    }

    /** Commits a target that was planned from the current one. Repeating a submission has no effect. */
    void submitTarget(Target target) throws IOException {
        ControlState state = getState();
        if (Arrays.equals(ControlCodec.TARGET.encode(target), ControlCodec.TARGET.encode(state.target()))) {
            return;
        }
        if (target.placement().getClusterId() != state.map().getClusterId()
                || target.version() != state.target().version() + 1
                || target.placement().getShards().size()
                        < state.map().getShards().size()) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    String.format(
                            Locale.ROOT,
                            "change %d was not planned from change %d, the cluster's latest; plan it again",
                            target.version(),
                            state.target().version()));
        }
        // A placement has the highest feature level of the release that planned it.
        if (!FeatureLevels.hasLevel5(target.placement())
                && !state.target()
                        .placement()
                        .getProperties()
                        .replacementPolicy()
                        .equals(ReplacementPolicy.DEFAULT)) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    "an older release planned this change, and would discard the cluster's spares and replacement timeout; use the command line of the nodes' release");
        }
        ControlState next = state.withTarget(target);
        Map<Integer, NodeReport> reports =
                target.deadNodes().isEmpty() ? Map.of() : poller.fetchReports(listInvolvedNodes(next));
        for (LossRisk risk : LossRisk.findRisks(state.map(), target, NodeReport.toProgress(reports))) {
            if (!risk.isAcceptedBy(target)) {
                throw new InvalidInputException(ErrorCode.INVALID_REQUEST, risk.describeLoss(state.map()));
            }
            LOGGER.warn("event=data_loss_accepted detail=\"{}\"", risk.describeLoss(state.map()));
        }
        raft.commitState(next);
        waitReasons = List.of();
        LOGGER.info("event=change_accepted version={}", target.version());
    }

    /** Commits the highest feature level that all nodes support. Every node must report, since it may be older. */
    void raiseFeatureLevel() throws IOException {
        ControlState state = getState();
        ClusterMap map = state.map();
        Map<Integer, NodeReport> reports = poller.fetchReports(map.getNodes());
        int featureLevel = reports.values().stream()
                .mapToInt(NodeReport::maxFeatureLevel)
                .max()
                .orElse(0);
        if (featureLevel <= map.getProperties().featureLevel()) {
            return;
        }
        List<String> blockingNodes = map.getNodes().stream()
                .map(Node::id)
                .filter(nodeId ->
                        !reports.containsKey(nodeId) || reports.get(nodeId).maxFeatureLevel() < featureLevel)
                .map(nodeId -> PlacementReport.formatNode(map, nodeId))
                .toList();
        if (!blockingNodes.isEmpty()) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST,
                    "feature level " + featureLevel + " needs every node, but " + blockingNodes
                            + " do not answer or run an older release");
        }
        raft.commitState(state.withMap(map.createSuccessor(map.getShards())
                .withProperties(map.getProperties().withFeatureLevel(featureLevel))));
        LOGGER.info("event=feature_level_raised level={}", featureLevel);
    }

    /** Commits a map in which {@code nodeIds}, which were removed as dead, count as stopped. Repeating it has no effect. */
    void confirmStopped(NodeSet nodeIds) throws IOException {
        ControlState state = getState();
        for (int nodeId : nodeIds.stream().toArray()) {
            if (state.map().findNode(nodeId) != null || nodeId >= state.target().nextNodeId()) {
                throw new InvalidInputException(
                        ErrorCode.INVALID_REQUEST,
                        "no node with id " + nodeId + " has left the cluster map; 'topology wait' follows a removal");
            }
        }
        if (nodeIds.intersects(LeaseGrantorChanges.findUnconfirmedNodeIds(state.map()))) {
            raft.commitState(state.withMap(LeaseGrantorChanges.confirmStopped(state.map(), nodeIds)));
            LOGGER.info("event=nodes_confirmed_stopped nodes=\"{}\"", nodeIds);
        }
    }

    @Override
    public void close() {
        poller.close();
    }

    /**
     * Compares the group's state with all nodes. The group starts from the nodes' map when it is new, and also when it
     * is behind them, which means that voters came back with old disks.
     */
    private void takeOver() throws IOException {
        ControlState state = raft.getState();
        ClusterMap knownMap =
                state == null || state.map().getEpoch() < node.getMap().getEpoch() ? node.getMap() : state.map();
        Map<Integer, NodeReport> reports = poller.fetchReports(knownMap.getNodes());
        ClusterMap newestMap = poller.fetchNewestMap(knownMap, reports);
        if (newestMap.getProperties().getMinGeneration() > generation
                || reports.values().stream().anyMatch(report -> report.generation() > generation)) {
            throw new IOException("a reset has replaced the Raft group of generation " + generation);
        }
        if (state == null && generation > newestMap.getEpoch()) {
            newestMap = Resets.createFirstMap(newestMap, generation);
        }
        if (state == null || newestMap.getEpoch() > state.map().getEpoch()) {
            long revision = state == null ? 1 : state.revision() + 1;
            raft.commitState(new ControlState(revision, newestMap, ChangePlanner.recoverTarget(newestMap)));
            LOGGER.info("event=map_adopted epoch={}", newestMap.getEpoch());
        }
        ready = true;
        LOGGER.info("event=control_leader generation={} term={}", generation, term);
    }

    private void runStep(ControlState state, Map<Integer, NodeReport> reports) throws IOException {
        long localMicros = node.queryProtocol(
                        protocol -> protocol.getDiagnostics().timeMicros())
                .join();
        // This node may not have established the cluster's time, and a late time is always safe.
        long nowMicros =
                reports.values().stream().mapToLong(NodeReport::timeMicros).reduce(localMicros, Math::max);
        Step step = stepper.computeStep(
                state.map(),
                state.target().withRunningNodes(runningNodes),
                NodeReport.toProgress(reports),
                raft.getPossibleVoterIds(state.map()),
                nowMicros);
        if (step instanceof Step.Install(ClusterMap nextMap)) {
            raft.commitState(state.withMap(nextMap));
            LOGGER.info(
                    "event=map_committed epoch={} change={}",
                    nextMap.getEpoch(),
                    state.target().version());
        }
        waitReasons = step instanceof Step.Wait(List<Step.Reason> reasons) ? reasons : List.of();
    }

    /** Returns the live nodes that are or will be members of unfinished shards, are leaving the map, may be voters, or decide a term. */
    private List<Node> listInvolvedNodes(ControlState state) {
        ClusterMap placement = state.target().placement();
        Stream<Integer> memberIds = ChangeStepper.listPendingShards(state.map(), state.target()).stream()
                .flatMap(shard -> Stream.of(shard, placement.getShards().get(shard.id())))
                .flatMap(shard -> shard.members().stream().map(Member::nodeId));
        Stream<Integer> voterIds = Stream.concat(
                raft.getVoterIds().stream(),
                voters.needsCandidates(placement)
                        ? placement.getNodes().stream().map(Node::id)
                        : Stream.empty());
        NodeSet deadNodes = state.target().deadNodes().subtract(runningNodes);
        Stream<Integer> departingIds = ChangeStepper.listDepartingNodes(state.map(), state.target()).stream()
                .map(Node::id);
        return Stream.of(
                        memberIds,
                        departingIds,
                        voterIds,
                        LeaseGrantorChanges.streamPolledNodeIds(state.map(), state.target())
                                .boxed())
                .flatMap(nodeIds -> nodeIds)
                .distinct()
                .filter(nodeId -> !deadNodes.contains(nodeId) && state.map().findNode(nodeId) != null)
                .map(state.map()::getNode)
                .toList();
    }

    private ControlState getState() {
        return Objects.requireNonNull(raft.getState());
    }
}
