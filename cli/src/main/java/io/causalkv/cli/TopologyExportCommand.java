package io.causalkv.cli;

import io.causalkv.control.ControlStatus;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write the cluster's sites, groups and keyspaces as a file for 'apply'.")
final class TopologyExportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE")
    private Path file;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    private record Report(String file, int change) {}

    @Override
    public Integer call() throws IOException {
        try (var session = new TopologySession(connection, output)) {
            // The map of an unfinished change may have provisional failure groups, so the target is the source.
            ControlStatus status = session.getClient().fetchStatus();
            Files.writeString(
                    file,
                    TopologyWriter.formatTopology(
                            Topology.fromMap(status.target().placement())));
            output.printResult(
                    new Report(file.toString(), status.target().version()),
                    () -> "Wrote the topology as of change " + status.target().version() + " to " + file);
            return ExitStatus.SUCCESS;
        }
    }
}
