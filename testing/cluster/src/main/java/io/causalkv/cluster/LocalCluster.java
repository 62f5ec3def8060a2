package io.causalkv.cluster;

import io.causalkv.cluster.ClusterState.LocalNode;
import io.causalkv.cluster.ClusterState.NodeProcess;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.topology.NodeAddress;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A cluster with one JVM for each node, on the loopback address. The nodes use the class path of the calling process.
 * Thread-safe. All state is in the cluster's directory, so other processes may {@link #open} the cluster too.
 */
public final class LocalCluster implements Closeable {
    /** Long enough for dozens of JVMs to start on two cores. */
    public static final Duration READY_TIMEOUT = Duration.ofMinutes(4);

    private final ClusterDirectory directory;
    private final ProcessController processes;
    private final Ownership ownership;
    private volatile boolean closed;

    /** What {@link #close} releases. */
    private enum Ownership {
        NOTHING,
        PROCESSES,
        PROCESSES_AND_DIRECTORY
    }

    private LocalCluster(Path root, Ownership ownership) {
        this.ownership = ownership;
        directory = new ClusterDirectory(root);
        processes = new ProcessController(directory, ownership == Ownership.NOTHING);
    }

    /** Creates a cluster in {@code directory}, and returns when all its nodes are available. */
    public static LocalCluster start(Path directory, ClusterOptions options) throws IOException {
        Files.createDirectories(directory);
        return new LocalCluster(directory, options.detached ? Ownership.NOTHING : Ownership.PROCESSES)
                .createNodes(options);
    }

    /** As {@link #start}, in a temporary directory that is deleted on {@link #close} and when the JVM shuts down. */
    public static LocalCluster startTemporary(ClusterOptions options) throws IOException {
        var cluster = new LocalCluster(Files.createTempDirectory("causalkv-"), Ownership.PROCESSES_AND_DIRECTORY);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::closeAtShutdown, "cluster-shutdown"));
        return cluster.createNodes(options);
    }

    /** Returns the existing cluster in {@code directory}. Nodes that this instance starts outlive the process. */
    public static LocalCluster open(Path directory) {
        if (!exists(directory)) {
            throw new IllegalArgumentException(
                    "%s contains no cluster of 'cluster start'; create one, or reach other nodes with --seed"
                            .formatted(directory));
        }
        return new LocalCluster(directory, Ownership.NOTHING);
    }

    public static boolean exists(Path directory) {
        return new ClusterDirectory(directory).containsCluster();
    }

    public Path getDirectory() {
        return directory.getRoot();
    }

    /** Returns the initial map, or the newest one that was given to {@link #recordMap} or {@link #addNode}. */
    public ClusterMap getMap() throws IOException {
        return directory.readMap();
    }

    /** Returns {@code host:port} of every node. */
    public List<String> getSeedAddresses() throws IOException {
        return directory.readState().nodes().stream()
                .map(local -> local.node().host() + ":" + local.node().port())
                .toList();
    }

    /** Returns the credentials of the admin user, or {@link ClientCredentials#NONE} unless the cluster is secure. */
    public ClientCredentials readCredentials() throws IOException {
        return directory.readCredentials();
    }

    public List<NodeInfo> listNodes() throws IOException {
        ClusterState state = directory.readState();
        Set<Integer> unpowered = createInjector(state).findNodeIds(state.faults(), FaultAction.POWER_LOSS::equals);
        return state.nodes().stream()
                .map(local -> describeNode(
                        state, local, unpowered.contains(local.node().id())))
                .toList();
    }

    public List<Fault> listFaults() throws IOException {
        return List.copyOf(directory.readState().faults());
    }

    /**
     * Returns the user and system time of all node processes since the cluster was created, including those that were
     * killed. A process that exited by itself counts up to the last call.
     */
    public long readCpuNanos() throws IOException {
        return updateState(ClusterState::sampleCpuTimes).processes().values().stream()
                .mapToLong(NodeProcess::getTotalCpuNanos)
                .sum();
    }

    /** Applies {@code faults} in the same instant. They add to the active ones. */
    public void injectFaults(List<Fault> faults) throws IOException {
        updateState(state -> createInjector(state).injectFaults(faults));
    }

    /** Ends active faults and restarts their nodes, unless another fault stops them. It does not wait for the nodes. */
    public void healFaults(List<Fault> faults) throws IOException {
        updateState(state -> {
            for (Fault fault : faults) {
                if (!state.faults().contains(fault)) {
                    throw new IllegalArgumentException("the fault '%s' is not active".formatted(fault));
                }
            }
            FaultInjector injector = createInjector(state);
            injector.runNodes(injector.endFaults(faults));
        });
    }

    /** Ends all faults, and restarts every node that is down, other than by {@link #stopNode}. It does not wait. */
    public void healAll() throws IOException {
        updateState(state -> {
            FaultInjector injector = createInjector(state);
            injector.endFaults(List.copyOf(state.faults()));
            injector.runNodes(new TreeSet<>(state.listNodeIds()));
        });
    }

    /** Waits until every node that no fault stops, and no change has removed, reports that it is available. */
    public void waitUntilReady(Duration timeout) throws IOException {
        ClusterState state = directory.readState();
        List<Integer> nodeIds = createInjector(state).selectRunnable(new TreeSet<>(state.listNodeIds()));
        var probe = new ReadinessProbe(directory, state);
        probe.waitUntilReady(nodeIds, timeout);
        recordMap(probe.getNewestMap());
    }

    /** Returns unused ports for a node that is to be added, apart from those of stopped nodes and {@code reserved}. */
    public NodeAddress allocateAddress(List<NodeAddress> reserved) throws IOException {
        List<Integer> takenPorts = Stream.concat(
                        directory.readState().nodes().stream()
                                .map(local -> local.node().port()),
                        reserved.stream().map(NodeAddress::port))
                .toList();
        while (true) {
            int port = NodePorts.findFreeRange(1);
            if (takenPorts.stream().allMatch(taken -> Math.abs(taken - port) >= NodePorts.PORTS_PER_NODE)) {
                return NodePorts.createAddress(NodeConfig.DEFAULT_LISTEN_ADDRESS, port);
            }
        }
    }

    /**
     * Records {@code map} if it is newer, so that fault targets follow a change of nodes or failure groups. A node that
     * it no longer has is not restarted.
     */
    public void recordMap(ClusterMap map) throws IOException {
        updateState(state -> {
            if (map.getEpoch() > directory.readMap().getEpoch()) {
                createInjector(state).endFaultsMissingFrom(map);
                state.listNodeIds().stream()
                        .filter(nodeId -> map.findNode(nodeId) == null)
                        .forEach(state.stoppedNodeIds()::add);
                directory.writeMap(map);
            }
        });
    }

    /** Configures and starts a node that {@code map} added, unless it is already local. It does not wait. */
    public void addNode(ClusterMap map, int nodeId) throws IOException {
        recordMap(map);
        updateState(state -> {
            if (!state.listNodeIds().contains(nodeId)) {
                new NodeProvisioner(directory, state).addNode(map, nodeId);
                processes.startNodes(state, List.of(nodeId));
            }
        });
    }

    /** Shuts a node down gracefully. It stays down until {@link #startNode}. */
    public void stopNode(int nodeId) throws IOException {
        updateState(state -> {
            state.stoppedNodeIds().add(state.getNode(nodeId).node().id());
            processes.terminateNodes(state, List.of(nodeId));
        });
    }

    /** Starts a node that is down, unless a fault stops it. It does not wait. */
    public void startNode(int nodeId) throws IOException {
        updateState(state -> {
            state.stoppedNodeIds().remove(nodeId);
            createInjector(state).runNodes(Set.of(nodeId));
        });
    }

    /** Shuts nodes down gracefully and starts them again, with this process's class path. It does not wait. */
    public void restartNodes(List<Integer> nodeIds) throws IOException {
        updateState(state -> {
            processes.terminateNodes(state, nodeIds);
            createInjector(state).runNodes(new TreeSet<>(nodeIds));
        });
    }

    /** Ends all faults and shuts all nodes down gracefully. The data stays, and {@link #healAll} starts them again. */
    public void stop() throws IOException {
        updateState(state -> {
            createInjector(state).endFaults(List.copyOf(state.faults()));
            processes.terminateNodes(state, state.listNodeIds());
        });
    }

    /** Kills the nodes if this instance started the cluster and it is not detached. */
    @Override
    public synchronized void close() throws IOException {
        if (closed || ownership == Ownership.NOTHING) {
            return;
        }
        closed = true;
        killAllNodes();
        if (ownership == Ownership.PROCESSES_AND_DIRECTORY) {
            FileTrees.deleteTree(directory.getRoot());
        }
    }

    private LocalCluster createNodes(ClusterOptions options) throws IOException {
        updateState(state -> {
            if (!state.nodes().isEmpty()) {
                throw new IllegalArgumentException("%s already contains a cluster".formatted(directory.getRoot()));
            }
            new NodeProvisioner(directory, state).createCluster(options);
        });
        try {
            healAll();
            waitUntilReady(READY_TIMEOUT);
            return this;
        } catch (IOException | RuntimeException e) {
            if (ownership == Ownership.NOTHING) {
                killAllNodes();
            }
            close();
            throw e;
        }
    }

    private void killAllNodes() throws IOException {
        directory.updateState(state -> processes.killNodes(state, state.listNodeIds()));
    }

    private void closeAtShutdown() {
        try {
            close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ClusterState updateState(ClusterDirectory.Update update) throws IOException {
        return directory.updateState(state -> {
            if (closed) {
                throw new IOException("the cluster in %s is closed".formatted(directory.getRoot()));
            }
            update.apply(state);
        });
    }

    private FaultInjector createInjector(ClusterState state) throws IOException {
        return new FaultInjector(directory, processes, state);
    }

    private NodeInfo describeNode(ClusterState state, LocalNode local, boolean unpowered) {
        Node node = local.node();
        ProcessIdentity process =
                state.findLiveProcesses(List.of(node.id())).stream().findFirst().orElse(null);
        NodeInfo.State processState = NodeInfo.State.STOPPED;
        if (process != null) {
            NodeInfo.State suspendedState = unpowered ? NodeInfo.State.POWERED_OFF : NodeInfo.State.PAUSED;
            processState = process.isSuspended() ? suspendedState : NodeInfo.State.RUNNING;
        }
        return new NodeInfo(
                node.id(),
                local.site(),
                node.index(),
                process == null ? null : process.pid(),
                processState,
                node.host(),
                node.port(),
                node.respPort(),
                node.httpPort(),
                directory.getDataDirectory(local).toString(),
                directory.getLogFile(local).toString());
    }
}
