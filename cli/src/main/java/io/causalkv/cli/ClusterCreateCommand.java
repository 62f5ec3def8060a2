package io.causalkv.cli;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.admin.CreationCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "create",
        description =
                "Create the empty shards of a new cluster whose nodes all run and have auto_create off. It changes"
                        + " nothing in a cluster that exists.")
final class ClusterCreateCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    private record Report(boolean created) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterMap map = SeedSelector.fetchMap(connection);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        boolean isRequested = false;
        while (isWaiting(map, isRequested)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("some shards are not created after %s s; check that all nodes reach each other"
                        .formatted(TIMEOUT.toSeconds()));
            }
            isRequested = true;
            Thread.sleep(POLL_INTERVAL);
        }
        var report = new Report(isRequested);
        output.printResult(report, () -> report.created ? "Created the cluster." : "The cluster exists already.");
        return ExitStatus.SUCCESS;
    }

    private boolean isWaiting(ClusterMap map, boolean allowsCreation) throws IOException {
        CreationCommand.Progress progress =
                CreationCommand.callNodes(map, connection.createConnector(), allowsCreation);
        if (progress.lost()) {
            throw new IOException(
                    "the cluster has lost shards, so it has existed before, or a node's state_directory is read-only; see 'causalkv status'");
        }
        return progress.waiting();
    }
}
