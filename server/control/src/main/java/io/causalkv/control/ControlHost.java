package io.causalkv.control;

import io.causalkv.control.ControlCommands.Start;
import io.causalkv.control.NodeReport.RaftRole;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.server.NodeContext;
import io.causalkv.storage.io.Disk;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.Target;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft member within one node. Until the node becomes a voter it has no thread and loads no Ratis class; from
 * then on, one thread runs the {@link Coordinator} whenever the node leads. Thread-safe.
 */
final class ControlHost implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlHost.class);
    private static final String GENERATION_PREFIX = "generation-";
    private static final long TICK_MILLIS = 200;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MISSING_VOTER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RESUME_DELAY = Duration.ofSeconds(5);
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final NodeContext node;
    private final ControlSettings settings;
    private final Path directory;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("causalkv-control").daemon().factory());

    private volatile int generation;
    private volatile @Nullable RaftMember raft;
    private volatile @Nullable Coordinator coordinator;
    private boolean ticking;
    private long nextRoundNanos;

    /** An action on the control thread. */
    private interface Task {
        void run() throws IOException;
    }

    ControlHost(NodeContext node, ControlSettings settings) throws IOException {
        this.settings = settings;
        this.node = node;
        directory = node.getConfig().dataDirectory().resolve("control");
        generation = findNewestGeneration(directory);
    }

    /** Restarts the Raft server in the background if the node was a voter, so that an unfinished change goes on. */
    void resumeVoting() {
        if (generation != NodeReport.NO_GENERATION) {
            var _ = startVoting(new Start(generation, List.of())).exceptionally(error -> {
                LOGGER.error("event=control_start_failed directory={} cause=\"{}\"", directory, error.getMessage());
                if (!RaftVolume.hasFreeSpace(directory)) {
                    scheduleResume();
                }
                return ControlCommands.NO_PAYLOAD;
            });
        }
    }

    CompletableFuture<NodeReport> createReport() {
        RaftMember member = raft;
        Coordinator leader = coordinator;
        RaftRole runningRole = leader != null && leader.isReady() ? RaftRole.LEADER : RaftRole.FOLLOWER;
        RaftRole role = member != null && member.isRunning() ? runningRole : RaftRole.STOPPED;
        return node.queryProtocol(ProtocolNode::getDiagnostics)
                .thenCombine(
                        node.fetchHeardNodes(),
                        (diagnostics, heardNodes) -> NodeReport.createReport(
                                generation, role, settings.maxFeatureLevel(), heardNodes, diagnostics));
    }

    /** Returns the state of a voter, the implied state of a founder before the first change, and otherwise null. */
    @Nullable
    ControlState findState() {
        RaftMember member = raft;
        ControlState state = member != null && member.isRunning() ? member.getState() : null;
        ClusterMap map = node.getMap();
        if (state != null || map.getEpoch() > 0) {
            return state;
        }
        boolean isFounder = listFounderIds(map).contains(node.getConfig().nodeId());
        return isFounder ? new ControlState(0, map, ChangePlanner.recoverTarget(map)) : null;
    }

    /** Returns the voters that this node knows, or the founders if it is in no group. */
    List<Integer> listVoterIds() {
        RaftMember member = raft;
        return member != null && member.isRunning() ? member.getVoterIds() : listFounderIds(node.getMap());
    }

    boolean hasRaftState() {
        return generation != NodeReport.NO_GENERATION;
    }

    /** Only the leader counts missing voters: those that do not answer it, and those that the group lacks. */
    void exportMetrics(Map<String, Long> target) {
        RaftMember member = raft;
        long missingCount = 0;
        boolean isLeader = member != null && member.isLeader();
        if (member != null && isLeader) {
            List<Integer> voterIds = member.getVoterIds();
            int answeringCount = voterIds.size()
                    - member.listSilentVoterIds(MISSING_VOTER_TIMEOUT).size();
            missingCount = Math.max(
                    0, Voters.selectVoters(node.getMap(), voterIds, _ -> true).size() - answeringCount);
        }
        target.put("control_leader", isLeader ? 1L : 0L);
        target.put("control_missing_voters", missingCount);
    }

    /** Fails with STORAGE_UNAVAILABLE if the Raft server cannot start, upon which the leader replaces this voter. */
    CompletableFuture<byte[]> startVoting(Start start) {
        return runTask(() -> {
            try {
                startMember(start);
            } catch (IOException | RuntimeException exception) {
                throw new InvalidInputException(
                        executor.isShutdown() ? ErrorCode.RECOVERING : ErrorCode.STORAGE_UNAVAILABLE,
                        exception.toString());
            }
        });
    }

    /** The voters hold everything that was committed, so the state of a node outside the group is not needed. */
    CompletableFuture<byte[]> joinGroup(Start start) {
        return runTask(() -> {
            try {
                startMember(start);
            } catch (IOException | RuntimeException exception) {
                LOGGER.warn("event=control_state_discarded cause=\"{}\"", exception.toString());
                Disk.deleteRecursively(directory.resolve(GENERATION_PREFIX + start.generation()));
                startMember(start);
            }
        });
    }

    CompletableFuture<byte[]> submitTarget(byte[] payload) {
        return runTask(() -> {
            Target target = ControlCodec.TARGET.decode(payload);
            getCoordinator().submitTarget(target);
            nextRoundNanos = System.nanoTime();
        });
    }

    CompletableFuture<byte[]> confirmStopped(byte[] payload) {
        return runTask(() -> {
            getCoordinator().confirmStopped(ControlCodec.NODE_IDS.decode(payload));
            nextRoundNanos = System.nanoTime();
        });
    }

    CompletableFuture<byte[]> raiseFeatureLevel() {
        return runTask(() -> getCoordinator().raiseFeatureLevel());
    }

    /** Returns the coordinator, or throws a retryable error if this node does not lead. */
    Coordinator getCoordinator() {
        Coordinator leader = coordinator;
        if (leader == null || !leader.isReady()) {
            throw new InvalidInputException(ErrorCode.RECOVERING, "the node is not the leader of the control plane");
        }
        return leader;
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        try {
            if (!executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                LOGGER.warn("event=control_close_timed_out timeout_s={}", CLOSE_TIMEOUT_SECONDS);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        stopVoting();
    }

    private void startMember(Start start) throws IOException {
        RaftMember member = raft;
        // A founder that crashed before the first election has restarted with no voters.
        boolean running = member != null
                && member.isRunning()
                && (start.founderIds().isEmpty() || !member.getVoterIds().isEmpty());
        if (start.generation() < Math.max(generation, getMinGeneration())
                || (start.generation() == generation && running)) {
            return;
        }
        stopVoting();
        List<Node> founders =
                start.founderIds().stream().map(node.getMap()::getNode).toList();
        generation = start.generation();
        raft = new RaftMember(node, directory.resolve(GENERATION_PREFIX + generation), generation, founders);
        LOGGER.info("event=control_started generation={}", generation);
        if (!ticking) {
            ticking = true;
            var _ = executor.scheduleWithFixedDelay(this::handleTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void handleTick() {
        try {
            RaftMember member = raft;
            Coordinator leader = coordinator;
            String storageFailure = member == null ? null : member.findStorageFailure();
            if (storageFailure != null) {
                LOGGER.error("event=control_write_failed directory={} cause=\"{}\"", directory, storageFailure);
                scheduleResume();
                stopVoting();
            } else if (leader != null && !leader.isTermCurrent()) {
                stopLeading();
            } else if (member != null && (!member.isRunning() || generation < getMinGeneration())) {
                stopVoting();
            } else if (member != null && needsRestart(member)) {
                stopVoting();
                resumeVoting();
            } else if (leader == null && member != null && member.isLeader()) {
                coordinator = new Coordinator(node, member, generation, settings);
                nextRoundNanos = System.nanoTime();
            } else if (leader != null && (System.nanoTime() - nextRoundNanos >= 0 || leader.isRoundRequested())) {
                nextRoundNanos = System.nanoTime() + leader.runRound().toNanos();
            }
        } catch (IOException | RuntimeException exception) {
            LOGGER.warn("event=control_round_failed cause=\"{}\"", exception.toString());
            nextRoundNanos = System.nanoTime() + RETRY_DELAY.toNanos();
        }
    }

    /** Resumes voting once the volume has space. */
    private void scheduleResume() {
        Runnable attempt = () -> {
            if (RaftVolume.hasFreeSpace(directory)) {
                resumeVoting();
            } else {
                scheduleResume();
            }
        };
        if (!executor.isShutdown()) {
            var _ = executor.schedule(attempt, RESUME_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private boolean needsRestart(RaftMember member) {
        // Only a restart makes Ratis close the connections that the previous certificates have authenticated.
        return member.getTlsMaterial() != node.getSecurity().getTlsMaterial() || member.hasWrongFollowers();
    }

    /** Returns the generation below which a reset has replaced every Raft group. */
    private int getMinGeneration() {
        return node.getMap().getProperties().getMinGeneration();
    }

    private void stopLeading() {
        Coordinator leader = coordinator;
        coordinator = null;
        if (leader != null) {
            leader.close();
        }
    }

    private void stopVoting() throws IOException {
        stopLeading();
        RaftMember member = raft;
        raft = null;
        if (member != null) {
            member.close();
        }
    }

    /** Runs {@code task} on the control thread. The server bounds the number of commands that wait for it. */
    private CompletableFuture<byte[]> runTask(Task task) {
        if (executor.isShutdown()) {
            throw new InvalidInputException(ErrorCode.RECOVERING, "the node is shutting down");
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        task.run();
                        return ControlCommands.NO_PAYLOAD;
                    } catch (IOException exception) {
                        throw new InvalidInputException(ErrorCode.UNREACHABLE, exception.toString());
                    }
                },
                executor);
    }

    private static List<Integer> listFounderIds(ClusterMap map) {
        return Voters.selectVoters(map, List.of(), _ -> true).stream()
                .map(Node::id)
                .toList();
    }

    private static int findNewestGeneration(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return NodeReport.NO_GENERATION;
        }
        try (Stream<Path> children = Files.list(directory)) {
            return children.map(child -> child.getFileName().toString())
                    .filter(name -> name.matches(GENERATION_PREFIX + "1?[0-9]{1,9}"))
                    .mapToInt(name -> Integer.parseInt(name.substring(GENERATION_PREFIX.length())))
                    .max()
                    .orElse(NodeReport.NO_GENERATION);
        }
    }
}
