package io.causalkv.cli;

import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.RollingRestart;
import io.causalkv.core.map.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rolling-restart",
        description = "Restart every node in turn, each only when that leaves all keys as available as they are.")
final class RollingRestartCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--exec",
            paramLabel = "COMMAND",
            description =
                    "A shell command that restarts one node; it gets CAUSALKV_HOST, CAUSALKV_NODE (SITE-INDEX) and"
                            + " CAUSALKV_NODE_ID. Required with --seed.")
    private @Nullable String restartCommand;

    @Option(names = "--by-site", description = "Restart all nodes of a site together.")
    private boolean bySite;

    @Option(
            names = "--step-timeout-s",
            paramLabel = "N",
            description =
                    "How long to wait until any remaining step is safe, and until its nodes serve again (default: ${DEFAULT-VALUE}).")
    private int stepTimeoutSeconds = 300;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        Path directory = connection.getDirectory();
        RollingRestart.Restarter restarter;
        if (restartCommand != null) {
            String command = restartCommand;
            restarter = (map, nodes) -> NodeShellCommands.runCommands(command, map, nodes);
        } else if (directory != null) {
            LocalCluster cluster = LocalCluster.open(directory);
            restarter = (_, nodes) ->
                    cluster.restartNodes(nodes.stream().map(Node::id).toList());
        } else {
            throw new IllegalArgumentException("give --directory, or --seed and --exec");
        }
        var restart = new RollingRestart(
                SeedSelector.fetchMap(connection),
                connection.createConnector(),
                restarter,
                Duration.ofSeconds(stepTimeoutSeconds));
        RollingRestart.Result result = restart.restartAll(bySite, output::printProgress);
        output.printResult(result, () -> formatResult(result));
        return result.skippedNodes().isEmpty() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private static String formatResult(RollingRestart.Result result) {
        return String.format(
                        Locale.ROOT,
                        "Restarted %d nodes.",
                        result.restartedNodes().size())
                + result.skipReasons().entrySet().stream()
                        .map(entry -> "\nSkipped " + entry.getKey() + ": " + entry.getValue() + ".")
                        .collect(Collectors.joining());
    }
}
