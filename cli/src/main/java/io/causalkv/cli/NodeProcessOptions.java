package io.causalkv.cli;

import io.causalkv.cluster.ClusterOptions;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the node processes of a new local cluster. */
final class NodeProcessOptions {
    @Option(names = "--no-wan-delay", description = "Do not emulate the round trips of the topology.")
    private boolean noWanDelay;

    @Option(names = "--secure", description = "Require TLS and authentication, with secrets generated in DIR/security.")
    private boolean secure;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            converter = MemorySizeConverter.class,
            description = "Each node's Java heap, such as 512m (default: sized to the machine).")
    private long heapBytes;

    @Option(
            names = "--storage-memory",
            paramLabel = "SIZE",
            converter = MemorySizeConverter.class,
            description = "Each node's caches and write buffers (default: sized to the machine).")
    private long storageMemoryBytes;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option for the nodes' JVMs. Repeatable.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            description = "Pin nodes to CPUs, such as 0-1. If repeated, the nodes take the lists in turn.")
    private List<String> cpuLists = new ArrayList<>();

    @Option(
            names = "--first-loop-cpu",
            paramLabel = "CPU",
            description = "Give each node's event loop its own CPU, from this one up. Keep them out of --cpus.")
    private @Nullable Integer firstLoopCpu;

    boolean isSecure() {
        return secure;
    }

    ClusterOptions createClusterOptions(Topology topology, int nodesPerSite) {
        return new ClusterOptions(topology)
                .setNodesPerSite(nodesPerSite)
                .setWanDelay(!noWanDelay)
                .setSecure(secure)
                .setHeapBytes(heapBytes)
                .setStorageMemoryBytes(storageMemoryBytes)
                .setJvmOptions(jvmOptions)
                .setCpuLists(nodeId -> cpuLists.isEmpty() ? "" : cpuLists.get(nodeId % cpuLists.size()))
                .setConfigCustomizer(config ->
                        firstLoopCpu == null ? config : config.withEventLoopCpu(firstLoopCpu + config.nodeId()));
    }
}
