package io.causalkv.server;

import static io.causalkv.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.PeerMessageCodec;
import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.peer.PeerHello;
import io.causalkv.server.peer.SafetyBounds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 against a peer that the test plays. */
@Tag("process")
class PeerConnectionTest {
    private static final Reply ACKNOWLEDGMENT = new Reply.Done(0, Context.EMPTY);

    private final List<AutoCloseable> resources = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    @Test
    void reconnectsWhenConnectionDiesWithoutReset() throws Exception {
        TestCluster cluster = startFirstNode();
        ServerSocket listener = openListener(cluster.getAddress(1).port());
        RawConnection silent = acceptReplicationLane(listener);
        silent.sendFrame(ReplyCodec::writeReply, ACKNOWLEDGMENT);

        RawConnection replacement = acceptReplicationLane(listener);
        replacement.sendFrame(ReplyCodec::writeReply, ACKNOWLEDGMENT);

        assertThat(silent.waitUntilClosed()).isPositive();
        assertThat(replacement.readFrame(PeerMessageCodec::readMessage)).isInstanceOf(PeerMessage.Status.class);
    }

    @Test
    void keepsConnectionThroughItsOwnStall() throws Exception {
        TestCluster cluster = startFirstNode();
        RawConnection connection =
                acceptReplicationLane(openListener(cluster.getAddress(1).port()));
        connection.sendFrame(ReplyCodec::writeReply, ACKNOWLEDGMENT);
        connection.readFrame(PeerMessageCodec::readMessage);
        NodeServer server = cluster.getServer(0);
        long stallMicros = server.getConfig().protocol().failureTimeoutMicros() * 5 / 2;

        server.queryProtocol(_ -> new CompletableFuture<Boolean>()
                        .completeOnTimeout(true, stallMicros, TimeUnit.MICROSECONDS)
                        .join())
                .join();

        // A status is sent every third tick, so the node has checked the timeout before this time.
        long endMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + 200);
        while (!(connection.readFrame(PeerMessageCodec::readMessage) instanceof PeerMessage.Status status
                && status.wallClockMicros() > endMicros)) {
            connection.sendFrame(ReplyCodec::writeReply, ACKNOWLEDGMENT);
        }
        assertThat(cluster.readMetric(0, "peer_connects_total")).isEqualTo(1);
    }

    @Test
    void sendsNoMessageOnConnectionWhoseHelloIsNotAcknowledged() throws Exception {
        TestCluster cluster = startFirstNode();

        RawConnection connection =
                acceptReplicationLane(openListener(cluster.getAddress(1).port()));

        assertThat(connection.waitUntilClosed()).isZero();
    }

    @Test
    void closesConnectionsThatNewerOnesSupersede() throws Exception {
        TestCluster cluster = startFirstNode();
        int port = cluster.getAddress(1).port();
        RawConnection firstReplication = connectAsPeer(cluster, 1, 100, Lane.REPLICATION, port);
        RawConnection transfer = connectAsPeer(cluster, 1, 100, Lane.TRANSFER, port);

        RawConnection secondReplication = connectAsPeer(cluster, 1, 100, Lane.REPLICATION, port);
        firstReplication.waitUntilClosed();
        transfer.sendFrame(PeerMessageCodec::writeMessage, new PeerMessage.MapRequest());
        assertThat(transfer.readReply()).isEqualTo(ACKNOWLEDGMENT);

        connectAsPeer(cluster, 1, 200, Lane.FRONTIER, port);
        secondReplication.waitUntilClosed();
        transfer.waitUntilClosed();
    }

    @Test
    void refusesPeerWithOtherSafetyBounds() throws Exception {
        TestCluster cluster = startFirstNode();
        RawConnection connection = addResource(RawConnection.connect(cluster.getAddress(0)));
        var bounds = new SafetyBounds(5_000_000, TestCluster.BOUNDS.maxClockAheadMicros());
        int port = cluster.getAddress(1).port();

        connection.sendFrame(
                PeerHello::writeHello,
                new PeerHello(TestCluster.CLUSTER_ID, 1, 0, 1, Lane.REPLICATION, 0, "127.0.0.1", port, bounds));

        assertThat(connection.readReply())
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message())
                                .contains("max_version_age_micros=30000000", "max_version_age_micros=5000000"));
        connection.waitUntilClosed();
    }

    @Test
    void exchangesMapsWithNodeOutsideTheMap() throws Exception {
        TestCluster cluster = startFirstNode();
        ServerSocket listener = openListener(0);

        connectAsPeer(cluster, 50, 1, Lane.REPLICATION, listener.getLocalPort())
                .sendFrame(PeerMessageCodec::writeMessage, new PeerMessage.MapRequest());

        RawConnection connection = acceptReplicationLane(listener);
        connection.sendFrame(ReplyCodec::writeReply, ACKNOWLEDGMENT);
        assertThat(connection.readFrame(PeerMessageCodec::readMessage)).isInstanceOf(PeerMessage.MapUpdate.class);
    }

    @Test
    void followsAddressChangeOfTheMap() throws Exception {
        TestCluster cluster = startFirstNode();
        acceptReplicationLane(openListener(cluster.getAddress(1).port()));
        ServerSocket movedListener = openListener(0);

        cluster.getServer(0).installMap(moveNode(cluster.getMap(), 1, movedListener.getLocalPort()));

        RawConnection connection = acceptReplicationLane(movedListener);
        connection.sendFrame(ReplyCodec::writeReply, ACKNOWLEDGMENT);
        assertThat(connection.readFrame(PeerMessageCodec::readMessage)).isNotNull();
    }

    @Test
    void boundsBufferForSlowReplicaWhichConvergesAfterwards() throws Exception {
        long bufferBytes = 2L << 20;
        int valueBytes = 256 << 10;
        int keyCount = 100;
        var limits = new ServerLimits(1024, 1024, 128L << 20, bufferBytes, 10_000, 100, 0, 0);
        TestCluster cluster = addResource(TestCluster.startCluster(directory, config -> config.withLimits(limits)));
        var proxy = addResource(new ThrottledProxy(cluster.getAddress(2)));
        routeThroughProxy(cluster, proxy);
        long droppedBefore = cluster.readMetric(0, "peer_dropped_messages_total");
        proxy.setThrottled(true);

        try (CausalKvClient client = cluster.createClientBuilder(0).connect()) {
            for (int index = 0; index < keyCount; index++) {
                client.openSession().putValue(Key.of("items", "key" + index), createIncompressibleValue(valueBytes));
                assertThat(cluster.readMetric(0, "peer_unsent_bytes")).isLessThan(4 * bufferBytes);
            }
        }
        assertThat(cluster.readMetric(0, "peer_dropped_messages_total")).isGreaterThan(droppedBefore);
        proxy.setThrottled(false);

        cluster.waitUntilConverged(keyCount);
    }

    @Test
    void holdsFewBytesForPeerThatStopsCompletingHandshakes() throws Exception {
        TestCluster cluster = addResource(TestCluster.startCluster(directory, UnaryOperator.identity()));
        int port = cluster.getAddress(2).port();
        cluster.stopNode(2);
        long droppedBefore = cluster.readMetric(0, "peer_dropped_messages_total");
        waitUntil(
                "node 0 has failed to reconnect",
                () -> cluster.readMetric(0, "peer_dropped_messages_total") > droppedBefore);
        openListener(port);

        try (CausalKvClient client = cluster.createClientBuilder(0).connect()) {
            for (int index = 0; index < 40; index++) {
                client.openSession().putValue(Key.of("items", "key" + index), createIncompressibleValue(256 << 10));
                assertThat(cluster.readMetric(0, "peer_unsent_bytes")).isLessThan(2 << 20);
            }
        }
    }

    private static void routeThroughProxy(TestCluster cluster, ThrottledProxy proxy) throws Exception {
        cluster.getServer(0).installMap(moveNode(cluster.getMap(), 2, proxy.getPort()));
        waitUntil(
                "all nodes have the map",
                () -> cluster.getServer(1).getMap().getEpoch() == 1
                        && cluster.getServer(2).getMap().getEpoch() == 1);
        cluster.waitUntilAvailable();
    }

    private static ClusterMap moveNode(ClusterMap map, int nodeId, int port) {
        var nodes = new ArrayList<>(map.getNodes());
        nodes.set(nodeId, new Node(nodeId, nodeId, 0, "localhost", port, 0, 0, 0));
        return new ClusterMap(
                map.getClusterId(), 1, map.getSites(), nodes, map.getKeyspaces(), map.getShards(), map.getRings());
    }

    private TestCluster startFirstNode() throws IOException {
        TestCluster cluster = addResource(new TestCluster(directory, UnaryOperator.identity()));
        cluster.startNode(0);
        return cluster;
    }

    private ServerSocket openListener(int port) throws IOException {
        var listener = addResource(new ServerSocket(port, 50, InetAddress.getLoopbackAddress()));
        listener.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        return listener;
    }

    private RawConnection acceptReplicationLane(ServerSocket listener) throws IOException {
        while (true) {
            RawConnection connection = addResource(RawConnection.wrapSocket(listener.accept()));
            if (connection.readFrame(PeerHello::readHello).lane() == Lane.REPLICATION) {
                return connection;
            }
        }
    }

    private RawConnection connectAsPeer(TestCluster cluster, int nodeId, long incarnation, Lane lane, int ownPort)
            throws IOException {
        RawConnection connection = addResource(RawConnection.connect(cluster.getAddress(0)));
        connection.sendFrame(
                PeerHello::writeHello,
                new PeerHello(
                        TestCluster.CLUSTER_ID,
                        nodeId,
                        0,
                        incarnation,
                        lane,
                        0,
                        "127.0.0.1",
                        ownPort,
                        TestCluster.BOUNDS));
        assertThat(connection.readReply()).isEqualTo(ACKNOWLEDGMENT);
        return connection;
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    private static byte[] createIncompressibleValue(int byteCount) {
        byte[] value = new byte[byteCount];
        ThreadLocalRandom.current().nextBytes(value);
        return value;
    }
}
