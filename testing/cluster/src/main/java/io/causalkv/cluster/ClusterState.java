package io.causalkv.cluster;

import io.causalkv.core.map.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The contents of {@code cluster.json}. The collections are mutable; see {@link ClusterDirectory#updateState}.
 *
 * @param processes the latest process of each node, by node id; it may have exited
 * @param stoppedNodeIds nodes that were stopped on purpose, which a heal does not restart
 */
record ClusterState(
        int formatVersion,
        List<LocalNode> nodes,
        Map<Integer, NodeProcess> processes,
        Set<Integer> stoppedNodeIds,
        List<Fault> faults) {
    static final int FORMAT_VERSION = 1;

    /** A node, and how to start its process. An empty {@code cpuList} pins nothing. */
    record LocalNode(Node node, String site, String directoryName, List<String> jvmOptions, String cpuList) {
        String getName() {
            return site + "/" + node.index();
        }
    }

    /**
     * A process of a node.
     *
     * @param earlierCpuNanos the CPU time of all the node's earlier processes
     * @param cpuNanos the CPU time of this process when it was last sampled
     */
    record NodeProcess(ProcessIdentity identity, long earlierCpuNanos, long cpuNanos) {
        NodeProcess sampleCpuTime() {
            return new NodeProcess(identity, earlierCpuNanos, Math.max(cpuNanos, identity.readCpuNanos()));
        }

        long getTotalCpuNanos() {
            return earlierCpuNanos + cpuNanos;
        }
    }

    static ClusterState createEmpty() {
        return new ClusterState(FORMAT_VERSION, new ArrayList<>(), new HashMap<>(), new HashSet<>(), new ArrayList<>());
    }

    List<Integer> listNodeIds() {
        return nodes.stream().map(local -> local.node().id()).toList();
    }

    LocalNode getNode(int nodeId) {
        return nodes.stream()
                .filter(local -> local.node().id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        String.format(Locale.ROOT, "nodeId=%d is not a local node", nodeId)));
    }

    List<ProcessIdentity> findLiveProcesses(Collection<Integer> nodeIds) {
        return nodeIds.stream()
                .map(processes::get)
                .filter(Objects::nonNull)
                .map(NodeProcess::identity)
                .filter(ProcessIdentity::isAlive)
                .toList();
    }

    boolean isRunning(int nodeId) {
        return !findLiveProcesses(List.of(nodeId)).isEmpty();
    }

    void sampleCpuTimes() {
        processes.replaceAll((nodeId, process) -> process.sampleCpuTime());
    }
}
