package io.causalkv.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "wait", description = "Show the progress of the latest change until it is complete.")
final class TopologyWaitCommand implements Callable<Integer> {
    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        try (var session = new TopologySession(connection, output)) {
            TopologyStatusCommand.printStatus(session.followChange(true), List.of(), output);
            return ExitStatus.SUCCESS;
        }
    }
}
