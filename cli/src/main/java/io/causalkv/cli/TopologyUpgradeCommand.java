package io.causalkv.cli;

import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Node;
import io.causalkv.server.OutdatedClients;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = "Enable the formats that all nodes support. Older releases cannot join afterwards.")
final class TopologyUpgradeCommand implements Callable<Integer> {
    private static final int MAX_PARALLEL_NODES = 64;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Option(
            names = "--force",
            description = "Upgrade although clients of an older release are connected. They are then refused.")
    private boolean force;

    private record Report(int featureLevel) {}

    @Override
    public Integer call() throws IOException {
        try (var session = new TopologySession(connection, output)) {
            ClusterMap map = session.getClient().fetchStatus().map();
            if (!FeatureLevels.hasLevel5(map)) {
                checkClients(map);
            }
            int featureLevel =
                    session.getClient().raiseFeatureLevel().getProperties().featureLevel();
            output.printResult(new Report(featureLevel), () -> "The cluster has feature level " + featureLevel + ".");
            return ExitStatus.SUCCESS;
        }
    }

    private void checkClients(ClusterMap map) throws IOException {
        Function<Node, NodeConnection> connector = connection.createConnector();
        List<String> clients = map.getNodes().stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_PARALLEL_NODES, node -> fetchOutdatedClients(connector.apply(node))))
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
        if (clients.isEmpty()) {
            return;
        }
        String message = "feature level 5 refuses these connected clients of an older release:\n  "
                + String.join("\n  ", clients);
        if (!force) {
            throw new IOException(message + "\nUpgrade them first, or pass --force.");
        }
        output.printProgress(message);
    }

    private static List<String> fetchOutdatedClients(NodeConnection node) {
        try (var admin = AdminClient.connect(node)) {
            return OutdatedClients.fetchClients(admin);
        } catch (IOException e) {
            return List.of(); // The control plane refuses the upgrade, and names each node that is down or of an older
            // release.
        }
    }
}
