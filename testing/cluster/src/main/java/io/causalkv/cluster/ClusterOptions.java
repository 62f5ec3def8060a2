package io.causalkv.cluster;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.topology.Topology;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** How to create a {@link LocalCluster}. What is not set is sized to the machine; see {@link NodeSizing}. */
public final class ClusterOptions {
    final Topology topology;
    int nodesPerSite = 1;
    int featureLevel = FeatureLevels.SUPPORTED.max();
    int basePort;
    boolean wanDelay = true;
    boolean detached;
    boolean secure;
    long heapBytes;
    long storageMemoryBytes;
    IntFunction<List<String>> jvmOptions = nodeId -> List.of();
    IntFunction<String> cpuLists = nodeId -> "";
    UnaryOperator<NodeConfig> configCustomizer = UnaryOperator.identity();

    public ClusterOptions(Topology topology) {
        this.topology = topology;
    }

    public ClusterOptions setNodesPerSite(int value) {
        nodesPerSite = value;
        return this;
    }

    /** The default is the highest. A lower level stands for a cluster that has yet to run {@code topology upgrade}. */
    public ClusterOptions setFeatureLevel(int value) {
        featureLevel = value;
        return this;
    }

    /** Node {@code n} gets the four ports from {@code value + 4n}. The default, 0, chooses a free range. */
    public ClusterOptions setBasePort(int value) {
        basePort = value;
        return this;
    }

    /** Whether the nodes emulate the topology's round trips, as they do by default. */
    public ClusterOptions setWanDelay(boolean value) {
        wanDelay = value;
        return this;
    }

    /** Whether the nodes outlive this process. By default the kernel kills them when it exits, for any reason. */
    public ClusterOptions setDetached(boolean value) {
        detached = value;
        return this;
    }

    /** Whether all ports require TLS and authentication; see {@link LocalCluster#readCredentials}. */
    public ClusterOptions setSecure(boolean value) {
        secure = value;
        return this;
    }

    public ClusterOptions setHeapBytes(long value) {
        heapBytes = value;
        return this;
    }

    /** Each node's off-heap memory for caches and write buffers. */
    public ClusterOptions setStorageMemoryBytes(long value) {
        storageMemoryBytes = value;
        return this;
    }

    /** Options for all nodes, which override the defaults. One that selects a collector replaces the default one. */
    public ClusterOptions setJvmOptions(List<String> value) {
        return setJvmOptionsByNode(nodeId -> value);
    }

    public ClusterOptions setJvmOptionsByNode(IntFunction<List<String>> optionsByNodeId) {
        jvmOptions = optionsByNodeId;
        return this;
    }

    /** Pins nodes to CPUs. A list has the syntax of taskset, such as {@code 0,2-3}; an empty one pins nothing. */
    public ClusterOptions setCpuLists(IntFunction<String> cpuListByNodeId) {
        cpuLists = cpuListByNodeId;
        return this;
    }

    /** Changes each node's configuration before it is written. */
    public ClusterOptions setConfigCustomizer(UnaryOperator<NodeConfig> value) {
        configCustomizer = value;
        return this;
    }
}
