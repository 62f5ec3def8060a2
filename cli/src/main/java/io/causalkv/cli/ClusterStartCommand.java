package io.causalkv.cli;

import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.cluster.NodePorts;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

@Command(
        name = "start",
        description = {
            "Start one process for each node, on loopback, and return when all are ready.",
            "A stopped cluster in the directory starts again, with its data and its settings."
        })
final class ClusterStartCommand implements Callable<Integer> {
    @Mixin
    private LocalClusterOptions localCluster;

    @Mixin
    private TopologyOptions topologyOptions;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "Each node takes four ports from here up (default: 7400, or another range if that is in use).")
    private @Nullable Integer basePort;

    @Mixin
    private NodeProcessOptions processOptions;

    @Mixin
    private OutputOptions output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        LocalCluster cluster = LocalCluster.exists(localCluster.getDirectory()) ? restartCluster() : createCluster();
        return ClusterStatusCommand.printStatus(cluster, output);
    }

    private LocalCluster createCluster() throws IOException {
        Topology topology = TopologyReader.readFile(topologyOptions.getTopologyFile());
        int nodeCount = topology.sites().size() * topologyOptions.getNodesPerSite();
        ClusterOptions options = processOptions
                .createClusterOptions(topology, topologyOptions.getNodesPerSite())
                .setDetached(true);
        if (basePort != null) {
            options.setBasePort(basePort);
        } else if (NodePorts.isRangeFree(NodePorts.DEFAULT_BASE_PORT, nodeCount)) {
            options.setBasePort(NodePorts.DEFAULT_BASE_PORT);
        }
        output.printProgress(String.format(
                Locale.ROOT,
                "Starting %d nodes at %d sites",
                nodeCount,
                topology.sites().size()));
        return LocalCluster.start(localCluster.getDirectory(), options);
    }

    private LocalCluster restartCluster() throws IOException {
        LocalCluster cluster = localCluster.openCluster();
        if (cluster.listNodes().stream().anyMatch(node -> node.state() != NodeInfo.State.STOPPED)) {
            throw new IllegalArgumentException(
                    "the cluster in %s is running; use 'cluster heal' to restart nodes, or 'cluster stop'"
                            .formatted(cluster.getDirectory()));
        }
        checkOptionsMatch(cluster.getMap());
        if (processOptions.isSecure() && cluster.readCredentials().sslContext() == null) {
            throw createMismatch("--secure");
        }
        output.printProgress("Starting the existing cluster with the settings that it was created with");
        cluster.healAll();
        cluster.waitUntilReady(LocalCluster.READY_TIMEOUT);
        return cluster;
    }

    private void checkOptionsMatch(ClusterMap map) {
        ParseResult arguments = command.commandLine().getParseResult();
        if (arguments.hasMatchedOption("--topology")
                && !TopologyReader.readFile(topologyOptions.getTopologyFile())
                        .sites()
                        .equals(map.getSites())) {
            throw createMismatch("--topology");
        }
        if (arguments.hasMatchedOption("--nodes-per-site")
                && topologyOptions.getNodesPerSite() * map.getSites().size()
                        != map.getNodes().size()) {
            throw createMismatch("--nodes-per-site");
        }
        if (basePort != null && basePort != map.getNodes().getFirst().port()) {
            throw createMismatch("--base-port");
        }
    }

    private IllegalArgumentException createMismatch(String option) {
        return new IllegalArgumentException("%s differs from that of the existing cluster in %s; use another directory"
                .formatted(option, localCluster.getDirectory()));
    }
}
