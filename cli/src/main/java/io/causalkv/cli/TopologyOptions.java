package io.causalkv.cli;

import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for {@code --topology} and {@code --nodes-per-site}. */
public final class TopologyOptions {
    @Option(
            names = "--topology",
            paramLabel = "FILE",
            description = "Sites, failure groups and round trips (default: the bundled workloads/topology.yaml).")
    private @Nullable Path topologyFile;

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "Nodes at each site (default: 1).")
    private int nodesPerSite = 1;

    public Path getTopologyFile() {
        return topologyFile != null ? topologyFile : getBundledWorkloadFile("topology.yaml");
    }

    public int getNodesPerSite() {
        if (nodesPerSite < 1) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "--nodes-per-site is %d, but must be at least 1", nodesPerSite));
        }
        return nodesPerSite;
    }

    /** Returns a file in the {@code workloads} directory of the checkout or distribution. */
    public static Path getBundledWorkloadFile(String name) {
        return Path.of(System.getProperty("causalkv.home", "."), "workloads", name);
    }
}
