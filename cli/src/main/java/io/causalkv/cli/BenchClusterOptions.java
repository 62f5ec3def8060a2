package io.causalkv.cli;

import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The mixin for the cluster of a benchmark: a running one, or else a temporary one on this machine. */
final class BenchClusterOptions {
    private static final List<String> NEW_CLUSTER_OPTIONS = List.of(
            "--topology",
            "--nodes-per-site",
            "--no-wan-delay",
            "--secure",
            "--base-port",
            "--heap",
            "--storage-memory",
            "--jvm-option",
            "--cpus",
            "--first-loop-cpu");

    @Mixin
    private TopologyOptions topologyOptions;

    @Mixin
    private NodeProcessOptions processOptions;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Each node takes four ports from here up (default: a free range).")
    private int basePort;

    @Mixin
    private ConnectionOptions connection;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    /** A cluster in use. {@code local} is null unless this process can control the nodes' processes. */
    record OpenCluster(TargetCluster target, @Nullable LocalCluster local) implements Closeable {
        /** Ends the nodes of a temporary cluster. */
        @Override
        public void close() throws IOException {
            if (local != null) {
                local.close();
            }
        }
    }

    /** Gives {@code --timeout-ms} the client library's default. */
    static final class Defaults implements IDefaultValueProvider {
        @Override
        public @Nullable String defaultValue(ArgSpec argument) {
            return argument instanceof OptionSpec option && option.longestName().equals("--timeout-ms")
                    ? Long.toString(ClusterAccess.DEFAULT_TIMEOUT.toMillis())
                    : null;
        }
    }

    boolean usesRunningCluster() {
        return connection.hasCluster();
    }

    /** Returns the map of the running cluster, or the placement that a temporary one will have. Starts no node. */
    ClusterMap readMap() throws IOException {
        if (usesRunningCluster()) {
            checkNoNewClusterOption();
            return SeedSelector.fetchMap(connection);
        }
        Topology topology = TopologyReader.readFile(topologyOptions.getTopologyFile());
        return Placement.createMap(topology, topologyOptions.getNodesPerSite(), 1, AddressAllocator.NONE);
    }

    OpenCluster openCluster(OutputOptions output) throws IOException {
        if (usesRunningCluster()) {
            return connectRunningCluster();
        }
        Topology topology = TopologyReader.readFile(topologyOptions.getTopologyFile());
        int nodesPerSite = topologyOptions.getNodesPerSite();
        output.printProgress(String.format(
                Locale.ROOT,
                "starting %d nodes at %d sites",
                topology.sites().size() * nodesPerSite,
                topology.sites().size()));
        LocalCluster local = LocalCluster.startTemporary(
                processOptions.createClusterOptions(topology, nodesPerSite).setBasePort(basePort));
        try {
            return new OpenCluster(TargetCluster.connect(ClusterAccess.ofLocal(local, connection.getTimeout())), local);
        } catch (IOException | RuntimeException e) {
            local.close();
            throw e;
        }
    }

    private void checkNoNewClusterOption() {
        for (String option : NEW_CLUSTER_OPTIONS) {
            if (command.commandLine().getParseResult().hasMatchedOption(option)) {
                throw new IllegalArgumentException(
                        option + " describes a new cluster; omit it with --directory or --seed");
            }
        }
    }

    private OpenCluster connectRunningCluster() throws IOException {
        checkNoNewClusterOption();
        var access =
                new ClusterAccess(connection.getSeedAddresses(), connection.readCredentials(), connection.getTimeout());
        Path directory = connection.getDirectory();
        return new OpenCluster(TargetCluster.connect(access), directory == null ? null : LocalCluster.open(directory));
    }
}
