package io.causalkv.control;

import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.control.ControlCommands.Start;
import io.causalkv.control.NodeReport.RaftRole;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.NodeContext;
import io.causalkv.server.admin.Json;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.NodeProgress;
import io.causalkv.topology.change.SilenceTracker;
import io.causalkv.topology.change.SilentNode;
import io.causalkv.topology.change.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's connection to the control plane. It finds the leader, and follows it to another node. Not thread-safe.
 */
public final class ControlClient implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration DEATH_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration DEATH_POLL_INTERVAL = Duration.ofMillis(500);

    private final NodePoller poller;
    private final Duration leaderTimeout;
    private ClusterMap map;
    private @Nullable Node leader;

    /** Thrown when no leader is elected in time. */
    public static final class NoLeaderException extends IOException {
        private static final long serialVersionUID = 1;

        NoLeaderException(Duration timeout, String detail) {
            super(String.format(
                    Locale.ROOT,
                    "the control plane has had no leader for %d s (%s); it needs a majority of its voters",
                    timeout.toSeconds(),
                    detail));
        }
    }

    /**
     * Creates a client.
     *
     * @param map any recent map of the cluster
     * @param connector opens a connection with the rights of a cluster administrator
     * @param leaderTimeout how long a call waits for an election
     */
    public ControlClient(ClusterMap map, Function<Endpoint, NodeConnection> connector, Duration leaderTimeout) {
        this.map = map;
        this.leaderTimeout = leaderTimeout;
        poller = new NodePoller(node -> connector.apply(Endpoint.ofNode(map.getClusterId(), node)));
    }

    /** Creates a client that runs within {@code node}. */
    ControlClient(NodeContext node, Duration leaderTimeout) {
        this.leaderTimeout = leaderTimeout;
        map = node.getMap();
        poller = new NodePoller(node);
    }

    /** Returns a node's map. Fails if the user lacks the right to administer, which polls would take for an outage. */
    public static ClusterMap fetchMapAsAdministrator(NodeConnection node) {
        return node.runAdminCommand(ControlCommands.REPORT, ControlCommands.NO_PAYLOAD)
                .thenCompose(_ -> node.fetchMap())
                .join();
    }

    /** Returns the newest map of any reachable node. It needs no leader. */
    public ClusterMap fetchNewestMap() {
        pollAllNodes();
        return map;
    }

    /** Returns the leader's view. For a cluster that was never changed, this does not start the control plane. */
    public ControlStatus fetchStatus() throws IOException {
        return leader == null && isUnchanged(pollAllNodes())
                ? new ControlStatus(map, ChangePlanner.recoverTarget(map), List.of(), true, List.of())
                : fetchLeaderStatus();
    }

    private ControlStatus fetchLeaderStatus() throws IOException {
        ControlStatus status =
                ControlCodec.STATUS.decode(callLeader(ControlCommands.STATUS, ControlCommands.NO_PAYLOAD));
        map = status.map();
        return status;
    }

    /** Returns the progress of each node that is reachable now, by node id. */
    public Map<Integer, NodeProgress> fetchProgress() {
        return NodeReport.toProgress(pollAllNodes());
    }

    /**
     * Returns those of {@code nodeIds} from which neither this client nor any node that it reaches has heard for 5 s. It
     * returns at once if they all answer.
     */
    public List<Integer> findDeadNodes(List<Integer> nodeIds) {
        var silence = new SilenceTracker();
        Predicate<Integer> isDead = nodeId -> silence.isSilentFor(nodeId, DEATH_TIMEOUT);
        long startNanos = System.nanoTime();
        while (!nodeIds.isEmpty()) {
            Map<Integer, NodeReport> reports = pollAllNodes();
            silence.recordPoll(NodeReport.findSilentNodes(map, reports), NodeSet.EMPTY, System.nanoTime());
            // The peers of a node that has just died report it as heard for a few more seconds.
            boolean hasWaited = System.nanoTime() - startNanos > DEATH_TIMEOUT.toNanos();
            if (nodeIds.stream()
                    .allMatch(isDead.or(reports::containsKey)
                            .or(nodeId -> hasWaited && !silence.isSilentFor(nodeId, Duration.ZERO)))) {
                break;
            }
            LockSupport.parkNanos(DEATH_POLL_INTERVAL.toNanos());
        }
        return nodeIds.stream().filter(isDead).toList();
    }

    /** Raises the cluster's feature level to the highest that all its nodes support, and returns the resulting map. */
    public ClusterMap raiseFeatureLevel() throws IOException {
        callLeader(ControlCommands.UPGRADE, ControlCommands.NO_PAYLOAD);
        return fetchStatus().map();
    }

    /** Declares that {@code nodeIds}, which were removed as dead, no longer run. */
    public void confirmStopped(NodeSet nodeIds) throws IOException {
        callLeader(ControlCommands.CONFIRM_STOPPED, ControlCodec.NODE_IDS.encode(nodeIds));
    }

    /** Returns the disk space of the store of each of {@code nodeIds} that answers, by node id. */
    public Map<Integer, Long> fetchStoreBytes(Set<Integer> nodeIds) {
        return poller
                .fetchDiskUsage(map.getNodes().stream()
                        .filter(node -> nodeIds.contains(node.id()))
                        .toList())
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().storeBytes()));
    }

    /** Returns the silent nodes that any voter observes. It needs no leader. */
    public List<SilentNode> fetchSilentNodes() {
        return SilentNode.mergeObservations(
                poller
                        .pollNodes(map.getNodes(), SilentNode.COMMAND, json -> Json.decode(json, SilentNode[].class))
                        .values()
                        .stream()
                        .flatMap(Stream::of));
    }

    /** Returns once {@code target} is committed. From then on the change does not depend on this client. */
    public void submitTarget(Target target) throws IOException {
        callLeader(ControlCommands.SUBMIT, ControlCodec.TARGET.encode(target));
    }

    /**
     * Replaces a Raft group that has lost its majority for good by a new one on reachable nodes, which starts from
     * their newest map. The target of an unfinished change is lost.
     *
     * @throws IllegalArgumentException if the group has a leader
     */
    public ControlStatus resetControlPlane() throws IOException {
        if (hasWorkingGroup()) {
            throw new IllegalArgumentException("the control plane works, so it needs no reset");
        }
        Map<Integer, NodeReport> reports = pollAllNodes();
        List<Node> founders = Voters.selectVoters(map, List.of(), reports::containsKey);
        if (founders.isEmpty()) {
            throw new NoLeaderException(leaderTimeout, "no node answers");
        }
        int highestKnown = Math.max(findGeneration(reports), map.getEpoch());
        startGroup(Resets.selectGeneration(highestKnown, founders.getFirst().id()), founders);
        return fetchLeaderStatus();
    }

    @Override
    public void close() {
        poller.close();
    }

    /** Returns whether no reachable node has seen the start of the control plane. */
    private boolean isUnchanged(Map<Integer, NodeReport> reports) {
        return findGeneration(reports) == NodeReport.NO_GENERATION && map.getEpoch() == 0;
    }

    /** Returns whether there is a leader, or a majority of the founders that a first change would start. */
    private boolean hasWorkingGroup() throws IOException {
        Map<Integer, NodeReport> reports = pollAllNodes();
        if (isUnchanged(reports)) {
            List<Node> founders = Voters.selectVoters(map, List.of(), _ -> true);
            return 2
                            * founders.stream()
                                    .filter(node -> reports.containsKey(node.id()))
                                    .count()
                    > founders.size();
        }
        try {
            fetchLeaderStatus();
            return true;
        } catch (NoLeaderException expected) {
            return false;
        }
    }

    private byte[] callLeader(String command, byte[] payload) throws IOException {
        long startNanos = System.nanoTime();
        String detail = "no node reports that it leads";
        while (System.nanoTime() - startNanos < leaderTimeout.toNanos()) {
            try {
                Node candidate = leader != null ? leader : findLeader().orElse(null);
                leader = null;
                if (candidate != null) {
                    byte[] result =
                            poller.runCommand(candidate, command, payload).join();
                    leader = candidate;
                    return result;
                }
            } catch (CompletionException exception) {
                // FOREIGN_CLUSTER: the former leader is dead, and a node of another cluster has its address.
                if (!(exception.getCause() instanceof CausalKvException cause
                        && (cause.isRetryable() || cause.getCode() == ErrorCode.FOREIGN_CLUSTER))) {
                    throw exception;
                }
                detail = String.valueOf(cause.getMessage());
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
        throw new NoLeaderException(leaderTimeout, detail);
    }

    /** Returns the leader of the newest generation. If there is none, starts the Raft servers that can elect one. */
    private Optional<Node> findLeader() {
        Map<Integer, NodeReport> reports = pollAllNodes();
        int generation = findGeneration(reports);
        Optional<Node> found =
                streamMembers(reports, generation, RaftRole.LEADER).findFirst();
        if (found.isPresent()) {
            return found;
        }
        if (map.getEpoch() == 0 && generation <= 0) {
            // The founders depend only on the first map, so concurrent clients start the same group.
            startGroup(0, Voters.selectVoters(map, List.of(), _ -> true));
        } else if (generation != NodeReport.NO_GENERATION) {
            sendStart(streamMembers(reports, generation, RaftRole.STOPPED).toList(), new Start(generation, List.of()));
        }
        return Optional.empty();
    }

    private void startGroup(int generation, List<Node> founders) {
        sendStart(
                founders, new Start(generation, founders.stream().map(Node::id).toList()));
    }

    /** A majority is enough, so this does not wait for any node. A node logs its own failure to start. */
    private void sendStart(List<Node> nodes, Start start) {
        byte[] payload = ControlCodec.START.encode(start);
        for (Node node : nodes) {
            var _ = poller.runCommand(node, ControlCommands.START, payload);
        }
    }

    private Stream<Node> streamMembers(Map<Integer, NodeReport> reports, int generation, RaftRole role) {
        return map.getNodes().stream().filter(node -> {
            NodeReport report = reports.get(node.id());
            return report != null && report.generation() == generation && report.role() == role;
        });
    }

    /** Polls the nodes of the newest map that any node has. */
    private Map<Integer, NodeReport> pollAllNodes() {
        while (true) {
            List<Node> polledNodes = map.getNodes();
            Map<Integer, NodeReport> reports = poller.fetchReports(polledNodes);
            map = poller.fetchNewestMap(map, reports);
            if (map.getNodes().equals(polledNodes)) {
                return reports;
            }
        }
    }

    private static int findGeneration(Map<Integer, NodeReport> reports) {
        return reports.values().stream().mapToInt(NodeReport::generation).max().orElse(NodeReport.NO_GENERATION);
    }
}
