package io.causalkv.cli;

import io.causalkv.server.NodeMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground. SIGTERM stops it gracefully.")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's configuration.")
    private Path configFile;

    @Option(
            names = "--restored",
            description =
                    "For one start: the machine, or the state directory with the data, has been restored from an image."
                            + " The node then counts as a lost copy until it has compared its data with its peers.")
    private boolean restored;

    @Override
    public Integer call() {
        return NodeMain.runNode(configFile, restored);
    }
}
