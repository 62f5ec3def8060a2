package io.causalkv.cli;

import io.causalkv.server.NodeMain;
import io.causalkv.server.SalvageServer;
import io.causalkv.server.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--salvage",
            paramLabel = "PORT",
            description =
                    "Only open the data directory on this port, as a --source of accept-loss, backup restore or export.")
    private @Nullable Integer salvagePort;

    @Override
    public Integer call() throws IOException {
        if (salvagePort != null) {
            try (SalvageServer server = SalvageServer.start(NodeConfigFile.readConfig(configFile), salvagePort)) {
                Throwable failure = server.getFailure().join();
                throw new IOException("the salvage has stopped: " + failure, failure);
            }
        }
        return NodeMain.runNode(configFile, restored);
    }
}
