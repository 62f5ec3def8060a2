package io.causalkv.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "reset-control",
        description = "Start a new Raft group after a majority of the voters is lost for good.")
final class TopologyResetControlCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(names = "--force", description = "Confirm that the unreachable voters are dead, and not only cut off.")
    private boolean forced;

    @Override
    public Integer call() throws IOException {
        if (!forced) {
            throw new IllegalArgumentException(
                    "voters that are only cut off could commit conflicting maps; if they are dead, repeat with --force");
        }
        try (var session = new TopologySession(connection, output)) {
            output.printProgress("Checking that the voters cannot elect a leader");
            TopologyStatusCommand.printStatus(session.getClient().resetControlPlane(), List.of(), output);
            return ExitStatus.SUCCESS;
        }
    }
}
