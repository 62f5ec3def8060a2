package io.causalkv.server;

import static io.causalkv.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.ChunkedMap;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.Lane;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.peer.PeerHello;
import io.causalkv.storage.io.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a node serves its map, and what it refuses because of its map's keyspaces and resets, or of a peer's feature levels. */
@Tag("process")
class MapRulesTest {
    private static final int RESET_EPOCH = 8192;
    /** The frame's length and the type precede the two feature levels of a hello. */
    private static final int LEVELS_OFFSET = 5;

    @TempDir
    Path directory;

    @Test
    void aMisspelledKeyspaceCannotEscapeARestriction() throws Exception {
        try (var cluster = TestCluster.startCluster(directory, UnaryOperator.identity());
                CausalKvClient client = cluster.createClientBuilder(0).connect()) {
            Session session = client.openSession();
            Key misspelledKey = Key.of("orders_eu", "1");
            var restricted = new Keyspace("orders-eu", 3, List.of("local"));
            session.putText(Key.of("unlisted", "1"), "value");

            installKeyspaces(cluster, new Keyspace("", 3, List.of()), restricted);
            session.putText(Key.of("orders-eu", "1"), "value");
            assertThatThrownBy(() -> session.putText(misspelledKey, "value"))
                    .hasMessageContaining("orders_eu")
                    .isInstanceOfSatisfying(
                            CausalKvException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNKNOWN_KEYSPACE));
            assertThat(session.getText(misspelledKey)).isEmpty();
            assertThat(session.getText(Key.of("unlisted", "1"))).contains("value");

            installKeyspaces(cluster, new Keyspace("", 3, List.of("local")), restricted);
            session.putText(misspelledKey, "within the same regions");
            installKeyspaces(cluster, new Keyspace("", 3, List.of(), true), restricted);
            session.putText(misspelledKey, "explicitly allowed");
        }
    }

    @Test
    void keepsTheNewestMapThroughTheLossOfAllVolumes() throws Exception {
        var restricted = new Keyspace("orders-eu", 3, List.of("local"));
        try (var cluster = TestCluster.startCluster(directory, UnaryOperator.identity())) {
            installKeyspaces(cluster, new Keyspace("", 3, List.of()), restricted);
            Path stateDirectory = cluster.createConfig(0).hostState().directory();
            TestCluster.waitUntil("node 0 has saved its map", () -> {
                try (var files = Files.list(stateDirectory)) {
                    return files.anyMatch(file -> file.toString().endsWith("node-0-map"));
                }
            });
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.stopNode(nodeId);
                Disk.deleteRecursively(cluster.createConfig(nodeId).dataDirectory());
            }

            NodeServer server = cluster.startNode(0);

            TestCluster.waitUntil(
                    "the node has the last map",
                    () -> server.getMap().getKeyspaces().contains(restricted));
        }
    }

    @Test
    void sendsOnlyTheChunksOfTheMapThatAClientLacks() throws Exception {
        try (var cluster = new TestCluster(directory, UnaryOperator.identity())) {
            NodeServer server = cluster.startNode(0);
            ChunkedMap known = ChunkedMap.encodeMap(cluster.getMap());
            try (RawConnection connection = RawConnection.connectClient(cluster.getAddress(0), "")) {
                var unchanged = (Reply.MapChunks) connection.exchangeMessages(known.createRequest(1));
                installMap(server, cluster.getMap().createResetSuccessor(RESET_EPOCH));
                var changed = (Reply.MapChunks) connection.exchangeMessages(known.createRequest(2));

                assertThat(unchanged.missingChunks()).isEmpty();
                assertThat(Objects.requireNonNull(known.applyReply(changed))
                                .decodeMap()
                                .getEpoch())
                        .isEqualTo(RESET_EPOCH);
            }
        }
    }

    @Test
    void aNodeWithAnAbandonedMapContinuesOnlyIfItsShardsAreEqual() throws Exception {
        try (var cluster = new TestCluster(directory, UnaryOperator.identity())) {
            NodeServer server = cluster.startNode(0);
            ClusterMap base = cluster.getMap();
            ClusterMap firstReset = base.createResetSuccessor(RESET_EPOCH);
            installMap(server, base.createSuccessor(base.getShards()));
            installMap(server, firstReset);

            var smallerShard = new Shard(
                    0, Shard.NO_PARENT, 0, base.getShards().getFirst().members().subList(0, 2));
            installMap(server, firstReset.createSuccessor(List.of(smallerShard)));
            server.installMap(firstReset.createResetSuccessor(2 * RESET_EPOCH));

            assertThat(server.getFailure().get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .hasMessageContaining("which a reset of the control plane abandoned");
            cluster.stopNode(0);
        }
    }

    @Test
    void refusesAPeerThatHasItsIdFromAnAbandonedMap() throws Exception {
        try (var cluster = new TestCluster(directory, UnaryOperator.identity())) {
            installMap(cluster.startNode(0), cluster.getMap().createResetSuccessor(RESET_EPOCH));

            assertThat(sendHello(cluster, PeerHello::writeHello))
                    .asString()
                    .contains("node id 1 belongs to " + cluster.getAddress(1));
        }
    }

    @Test
    void acceptsAPeerOnlyWithACommonFeatureLevel() throws Exception {
        try (var cluster = new TestCluster(directory, UnaryOperator.identity())) {
            cluster.startNode(0);

            assertThat(sendHelloWithLevels(cluster, 4, 5)).isInstanceOf(Reply.Done.class);
            assertThat(sendHelloWithLevels(cluster, 1, 1))
                    .asString()
                    .contains("UNSUPPORTED_VERSION", "supports feature level 1");
            assertThat(sendHelloWithLevels(cluster, 2, 2))
                    .asString()
                    .contains("UNSUPPORTED_VERSION", "supports feature level 2", "upgrade steps");
            assertThat(sendHelloWithLevels(cluster, 7, 8))
                    .asString()
                    .contains("UNSUPPORTED_VERSION", "supports feature levels 7 to 8");
        }
    }

    @Test
    void refusesClientsOfWireVersion2FromFeatureLevel5() throws Exception {
        try (var cluster = new TestCluster(directory, UnaryOperator.identity())) {
            ClusterMap initial = cluster.getMap();
            Files.write(
                    directory.resolve("map.bin"),
                    ClusterMapCodec.toBytes(
                            initial.withProperties(initial.getProperties().withFeatureLevel(4))));
            NodeServer server = cluster.startNode(0);
            var hello = new Request.Hello(0, 2, 0, "old-site", "", "");
            try (RawConnection connected = RawConnection.connect(cluster.getAddress(0));
                    RawConnection late = RawConnection.connect(cluster.getAddress(0));
                    var admin = AdminClient.connect(
                            "127.0.0.1", cluster.getAddress(0).port(), TestCluster.TIMEOUT)) {
                assertThat(connected.exchangeMessages(hello)).isInstanceOf(Reply.NodeState.class);
                assertThat(connected.exchangeMessages(new Request.Compact(1, Context.EMPTY)))
                        .isInstanceOf(Reply.Done.class);
                assertThat(OutdatedClients.fetchClients(admin)).containsExactly("host=127.0.0.1 site=old-site");

                ClusterMap map = server.getMap();
                installMap(
                        server,
                        map.createSuccessor(map.getShards())
                                .withProperties(map.getProperties().withFeatureLevel(5)));

                var get = new Request.Get(2, Key.of("k", "p"), Context.EMPTY, Request.ReadMode.LATEST, true);
                assertThat(List.of(connected.exchangeMessages(get), late.exchangeMessages(hello)))
                        .allSatisfy(reply -> assertThat(reply)
                                .asString()
                                .contains("UNSUPPORTED_VERSION", "upgrade the client library"));
            }
        }
    }

    /** The hello also has a trailing field that this release does not know. */
    private static Reply sendHelloWithLevels(TestCluster cluster, int minLevel, int maxLevel) throws IOException {
        return sendHello(cluster, (output, hello) -> {
            PeerHello.writeHello(output, hello);
            output.setShort(LEVELS_OFFSET, minLevel)
                    .setShort(LEVELS_OFFSET + Short.BYTES, maxLevel)
                    .writeLong(0);
        });
    }

    /** Connects to node 0 as node 1, with epoch 1 and another port than the map has. */
    private static Reply sendHello(TestCluster cluster, BiConsumer<ByteBuf, PeerHello> encoder) throws IOException {
        try (RawConnection connection = RawConnection.connect(cluster.getAddress(0))) {
            connection.sendFrame(
                    encoder,
                    new PeerHello(
                            TestCluster.CLUSTER_ID,
                            1,
                            0,
                            1,
                            Lane.REPLICATION,
                            1,
                            "127.0.0.1",
                            cluster.getAddress(2).port(),
                            TestCluster.BOUNDS));
            return connection.readReply();
        }
    }

    private static void installKeyspaces(TestCluster cluster, Keyspace... keyspaces) throws Exception {
        ClusterMap current = cluster.getServer(0).getMap();
        ClusterMap next = current.createSuccessor(current.getShards()).withKeyspaces(List.of(keyspaces));
        // Nodes 0 and 1 receive the map from node 2, and so through its encoding.
        installMap(cluster.getServer(2), next);
        waitUntilInstalled(cluster.getServer(0), next);
        waitUntilInstalled(cluster.getServer(1), next);
    }

    private static void installMap(NodeServer server, ClusterMap map) throws Exception {
        server.installMap(map);
        waitUntilInstalled(server, map);
    }

    private static void waitUntilInstalled(NodeServer server, ClusterMap map) throws Exception {
        waitUntil("the node has epoch " + map.getEpoch(), () -> server.getMap().getEpoch() == map.getEpoch());
    }
}
