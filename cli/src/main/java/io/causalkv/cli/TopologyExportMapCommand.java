package io.causalkv.cli;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ClusterMapCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "export-map", description = "Write the current map, which is the cluster_map_file of a new node.")
final class TopologyExportMapCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE")
    private Path file;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    private record Report(String file, int epoch) {}

    @Override
    public Integer call() throws IOException {
        try (var session = new TopologySession(connection, output)) {
            ClusterMap map = session.getClient().fetchNewestMap();
            Files.write(file, ClusterMapCodec.toBytes(map));
            output.printResult(
                    new Report(file.toString(), map.getEpoch()),
                    () -> String.format(Locale.ROOT, "Wrote the map of epoch %d to %s", map.getEpoch(), file));
            return ExitStatus.SUCCESS;
        }
    }
}
