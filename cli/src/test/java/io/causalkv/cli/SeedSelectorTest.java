package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.model.Address;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.server.NodeServer;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.storage.StorageConfig;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeedSelectorTest {
    private static final String HOST = "127.0.0.1";

    @TempDir
    Path directory;

    @Test
    void refusesSeedsOfDifferentClusters() throws IOException {
        try (NodeServer first = startFirstNode(1);
                NodeServer second = startFirstNode(2)) {
            CommandResult result = CommandResult.runCommand(
                    "topology", "remove-node", "a/0", "--seed=" + getAddress(first) + "," + getAddress(second));

            assertThat(result.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
            assertThat(result.errors()).contains("belong to different clusters, with the ids [1, 2]");
        }
    }

    @Test
    void aClientWithAClusterIdIgnoresForeignSeeds() throws IOException {
        try (NodeServer foreign = startFirstNode(1);
                NodeServer own = startFirstNode(2);
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(List.of(getAddress(foreign), getAddress(foreign), getAddress(own)))
                        .setClusterId(2)
                        .connect();
                CausalKvClient ownClient = CausalKvClient.createBuilder()
                        .setSeeds(List.of(getAddress(own)))
                        .connect()) {
            // The token of an empty session depends only on the cluster id.
            assertThat(client.openSession().exportToken())
                    .isEqualTo(ownClient.openSession().exportToken());
        }
    }

    private NodeServer startFirstNode(int clusterId) throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
            int port = socket.getLocalPort();
            ClusterMap map = Placement.createMap(
                    TopologyReader.parseText("t", "sites: {a: , b: , c: }"),
                    1,
                    clusterId,
                    (nodeId, _, _) -> new NodeAddress(HOST, nodeId == 0 ? port : 0, 0, 0, 0));
            Files.write(directory.resolve(clusterId + ".map"), ClusterMapCodec.toBytes(map));
        }
        return NodeServer.start(
                NodeConfig.createDefault(
                                0, directory.resolve("data-" + clusterId), directory.resolve(clusterId + ".map"))
                        .withStorage(StorageConfig.ofMemoryBytes(32 << 20)),
                List.of());
    }

    private static Address getAddress(NodeServer server) {
        return Address.of(server.getMap().getNode(0));
    }
}
