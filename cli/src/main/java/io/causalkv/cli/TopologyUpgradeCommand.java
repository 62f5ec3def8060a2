package io.causalkv.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Enable the formats that all nodes support. Older releases cannot join afterwards.")
final class TopologyUpgradeCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    private record Report(int featureLevel) {}

    @Override
    public Integer call() throws IOException {
        try (var session = new TopologySession(connection, output)) {
            int featureLevel =
                    session.getClient().raiseFeatureLevel().getProperties().featureLevel();
            output.printResult(new Report(featureLevel), () -> "The cluster has feature level " + featureLevel + ".");
            return ExitStatus.SUCCESS;
        }
    }
}
