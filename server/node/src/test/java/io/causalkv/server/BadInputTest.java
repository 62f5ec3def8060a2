package io.causalkv.server;

import static io.causalkv.server.RawConnection.HELLO;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Address;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.protocol.host.Lane;
import io.causalkv.server.config.ServerLimits;
import io.causalkv.server.peer.PeerHello;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class BadInputTest {
    private static final int MAX_CONNECTIONS = 8;

    private static TestCluster cluster;
    private static Address address;
    private static RawConnection bystander;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws IOException {
        var limits = new ServerLimits(MAX_CONNECTIONS, 1024, 128L << 20, 32L << 20, 1000, 100, 0, 0);
        cluster = new TestCluster(directory, config -> config.withLimits(limits));
        cluster.startNode(0);
        address = cluster.getAddress(0);
        bystander = RawConnection.connectClient(address, "");
    }

    @AfterEach
    void checkOtherConnectionStillWorks() throws Exception {
        assertThat(bystander.exchangeMessages(new Request.Ping(1))).isInstanceOf(Reply.NodeState.class);
        TestCluster.waitUntil("connections are released", () -> cluster.readMetric(0, "client_connections") == 1);
        assertThat(cluster.readMetric(0, "client_buffered_bytes")).isZero();
    }

    @AfterAll
    static void stopNode() throws IOException {
        bystander.close();
        cluster.close();
    }

    @Test
    void rejectsAnotherProtocol() throws IOException {
        expectRejection("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII), ErrorCode.FRAME_TOO_LARGE);
    }

    @Test
    void rejectsRequestBeforeHello() throws IOException {
        expectRejection(encodeRequest(new Request.Ping(1)), ErrorCode.INVALID_REQUEST);
        expectRejection(new byte[4], ErrorCode.INVALID_REQUEST);
    }

    @Test
    void rejectsOtherWireVersion() throws IOException {
        byte[] hello = encodeRequest(new Request.Hello(0, 1, 0, "", "", ""));
        expectRejection(hello, ErrorCode.UNSUPPORTED_VERSION);
        // The encoder only offers a higher version. The required one follows the length, the type and the id.
        expectRejection(ByteBuffer.wrap(hello).putShort(13, (short) 999).array(), ErrorCode.UNSUPPORTED_VERSION);
    }

    @Test
    void rejectsClientAndPeerOfAnotherCluster() throws IOException {
        int otherId = TestCluster.CLUSTER_ID + 1;
        expectRejection(
                encodeRequest(new Request.Hello(0, RequestCodec.WIRE_VERSION, otherId, "", "", "")),
                ErrorCode.FOREIGN_CLUSTER);
        expectRejection(encodePeerHello(otherId, 0), ErrorCode.FOREIGN_CLUSTER);
    }

    @Test
    void rejectsPeerThatExpectsAnotherNode() throws IOException {
        expectRejection(encodePeerHello(TestCluster.CLUSTER_ID, 2), ErrorCode.INVALID_REQUEST);
    }

    @Test
    void closesConnectionThatSendsNoHello() throws IOException {
        expectRejection(Arrays.copyOf(encodeRequest(HELLO), 6), ErrorCode.TIMEOUT);
    }

    @Test
    void closesConnectionThatLeavesFrameUnfinished() throws IOException {
        try (var connection = RawConnection.connectClient(address, "")) {
            connection.sendBytes(ByteBuffer.allocate(20)
                    .putInt(1000)
                    .put((byte) 4)
                    .putLong(9)
                    .array());

            connection.expectFailure(9, ErrorCode.TIMEOUT);
            connection.waitUntilClosed();
        }
    }

    @Test
    void refusesOversizedFrameBeforeItsBodyArrives() throws IOException {
        try (var connection = RawConnection.connectClient(address, "")) {
            connection.sendBytes(ByteBuffer.allocate(13)
                    .putInt(Limits.MAX_FRAME_BYTES + 1)
                    .put((byte) 6)
                    .putLong(9)
                    .array());

            connection.expectFailure(9, ErrorCode.FRAME_TOO_LARGE);
            connection.waitUntilClosed();
        }
    }

    @Test
    void refusesMalformedAndOversizedRequestsAndKeepsTheConnection() throws IOException {
        try (var connection = RawConnection.connectClient(address, "")) {
            connection.sendFrame((output, id) -> output.writeByte(99).writeLong(id), 5L);
            connection.expectFailure(5, ErrorCode.INVALID_REQUEST);

            byte[] value = new byte[Limits.MAX_VALUE_BYTES + 1];
            connection.sendRequest(new Request.Write(6, Key.of("a", "b"), value, new Version(1, 1), Context.EMPTY));
            connection.expectFailure(6, ErrorCode.VALUE_TOO_LARGE);

            assertThat(connection.exchangeMessages(new Request.Ping(7)).id()).isEqualTo(7);
        }
    }

    @Test
    void reassemblesFramesThatArriveByteByByte() throws IOException {
        try (var connection = RawConnection.connect(address)) {
            for (Request request : new Request[] {HELLO, new Request.Ping(3)}) {
                for (byte next : encodeRequest(request)) {
                    connection.sendBytes(new byte[] {next});
                }
                assertThat(connection.readReply()).isInstanceOf(Reply.NodeState.class);
            }
        }
    }

    @Test
    void limitsClientsButStillAcceptsPeersAndAdministration() throws IOException {
        var connections = new ArrayList<RawConnection>();
        while (connections.size() < MAX_CONNECTIONS - 1) {
            connections.add(RawConnection.connectClient(address, ""));
        }

        expectRejection(encodeRequest(HELLO), ErrorCode.OVERLOADED);
        try (var administration = RawConnection.connect(address)) {
            assertThat(administration.exchangeMessages(new Request.Hello(
                            0, RequestCodec.WIRE_VERSION, 0, "", "", "", Request.Hello.ANY_NODE, true)))
                    .isInstanceOf(Reply.NodeState.class);
        }
        try (var peer = RawConnection.connect(address)) {
            peer.sendBytes(encodePeerHello(TestCluster.CLUSTER_ID, 0));
            assertThat(peer.readReply()).isInstanceOf(Reply.Done.class);
        }
        for (RawConnection connection : connections) {
            connection.close();
        }
    }

    private static void expectRejection(byte[] firstBytes, ErrorCode code) throws IOException {
        try (var connection = RawConnection.connect(address)) {
            connection.sendBytes(firstBytes);
            connection.expectFailure(0, code);
            assertThat(connection.waitUntilClosed()).isZero();
        }
    }

    private static byte[] encodeRequest(Request request) {
        return RawConnection.encodeFrame(RequestCodec::writeRequest, request);
    }

    private static byte[] encodePeerHello(int clusterId, int receiverId) {
        Address sender = cluster.getAddress(1);
        return RawConnection.encodeFrame(
                PeerHello::writeHello,
                new PeerHello(
                        clusterId,
                        1,
                        receiverId,
                        1,
                        Lane.REPLICATION,
                        0,
                        sender.host(),
                        sender.port(),
                        TestCluster.BOUNDS));
    }
}
