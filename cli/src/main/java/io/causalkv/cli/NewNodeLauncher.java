package io.causalkv.cli;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.config.NodeConfigFile;
import io.causalkv.server.config.NodeConfigTemplate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that configures and starts the nodes that a change adds to a cluster on separate hosts. */
final class NewNodeLauncher {
    @Option(
            names = "--config-template",
            paramLabel = "FILE",
            description =
                    "The configuration of any node. Each new node gets a SITE-INDEX.yaml and a SITE-INDEX.map beside it.")
    private @Nullable Path templateFile;

    @Option(
            names = "--exec",
            paramLabel = "COMMAND",
            description =
                    "A shell command that installs those files and starts one new node; it gets CAUSALKV_HOST, CAUSALKV_NODE (SITE-INDEX) and CAUSALKV_NODE_ID.")
    private @Nullable String startCommand;

    boolean isEnabled() {
        return templateFile != null;
    }

    /** Throws for invalid options. Call it before the change is submitted. */
    void checkOptions(boolean isLocalCluster) {
        if (templateFile == null) {
            if (startCommand != null) {
                throw new IllegalArgumentException("--exec needs --config-template");
            }
            return;
        }
        if (isLocalCluster) {
            throw new IllegalArgumentException(
                    "--config-template needs --seed, since a local cluster starts its own nodes");
        }
        NodeConfigFile.readConfig(templateFile);
        if (!Files.isWritable(templateFile.toAbsolutePath().resolveSibling("."))) {
            throw new IllegalArgumentException(
                    "the directory of --config-template " + templateFile + " is not writable");
        }
    }

    /** {@code map} must contain {@code nodes}. */
    void launchNodes(ClusterMap map, List<Node> nodes) throws IOException {
        try {
            for (Node node : nodes) {
                NodeConfigTemplate.writeNodeFiles(Objects.requireNonNull(templateFile), map, node);
            }
            if (startCommand != null) {
                NodeShellCommands.runCommands(startCommand, map, nodes);
            }
        } catch (IOException exception) {
            throw new IOException(
                    "the change is accepted, but its new nodes have not all started (" + exception.getMessage()
                            + "); start them, and run 'topology wait'",
                    exception);
        }
    }
}
