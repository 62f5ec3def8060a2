package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.causalkv.client.model.Address;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.server.admin.Json;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Uses stub nodes whose pings always report availability, as those of a node do once one of its replicas is current. */
class RollingRestartReadinessTest {
    private static final int STUB_COUNT = 9;
    private static final int CLUSTER_ID = 1;

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Set<Integer> laggingIds = ConcurrentHashMap.newKeySet();
    private final List<Integer> restartedIds = new ArrayList<>();

    @BeforeEach
    void startNodes() throws IOException {
        for (int index = 0; index < STUB_COUNT; index++) {
            int nodeId = index;
            var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
            listeners.add(listener);
            Thread.startVirtualThread(() -> serveConnections(listener, nodeId));
        }
    }

    @AfterEach
    void stopNodes() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    @Test
    void stopsNoNodeWhileReplicasOfAPeerLag() throws IOException {
        laggingIds.add(2);

        assertThat(restartAll().skipReasons().get("a/0")).contains("would make keys unavailable");
        assertThat(restartedIds).isEmpty();
    }

    @Test
    void stopsNoFurtherNodeWhileReplicasOfTheRestartedOneLag() {
        assertThatIOException().isThrownBy(this::restartAll).withMessageContaining("a/0 is not serving");
        assertThat(restartedIds).containsExactly(0);
    }

    @Test
    void skipsADeadNodeAndItsPeersAndRestartsAllOthers() throws IOException {
        listeners.get(3).close();

        RollingRestart.Result result = restartAll(3, true);

        assertThat(restartedIds).containsExactly(1, 2, 4, 5, 7, 8);
        assertThat(result.skippedNodes()).containsExactly("a/0", "b/0", "c/0");
        assertThat(result.skipReasons()).containsEntry("b/0", "it is not serving");
    }

    /** Runs a rolling restart in which no restarted node catches up. */
    private RollingRestart.Result restartAll() throws IOException {
        return restartAll(1, false);
    }

    private RollingRestart.Result restartAll(int nodesPerSite, boolean catchesUp) throws IOException {
        ClusterMap map = Placement.createMap(
                TopologyReader.parseText("t", "sites: {a: , b: , c: }"),
                nodesPerSite,
                CLUSTER_ID,
                (nodeId, _, _) -> new NodeAddress(
                        InetAddress.getLoopbackAddress().getHostAddress(),
                        listeners.get(nodeId).getLocalPort(),
                        0,
                        0,
                        0));
        var restart = new RollingRestart(
                map,
                node -> ClientCredentials.NONE.openConnection(Address.of(node), Duration.ofMinutes(1)),
                (_, nodes) -> nodes.forEach(node -> {
                    restartedIds.add(node.id());
                    if (!catchesUp) {
                        laggingIds.add(node.id());
                    }
                }),
                Duration.ZERO);
        return restart.restartAll(false, _ -> {});
    }

    private void serveConnections(ServerSocket listener, int nodeId) {
        while (!listener.isClosed()) {
            try (Socket socket = listener.accept()) {
                var input = new DataInputStream(socket.getInputStream());
                while (true) {
                    Request request =
                            RequestCodec.readRequest(Unpooled.wrappedBuffer(input.readNBytes(input.readInt())));
                    ByteBuf frame = Unpooled.buffer();
                    Frames.writeFrame(frame, ReplyCodec::writeReply, createReply(nodeId, request));
                    socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
                }
            } catch (IOException clientLeftOrListenerClosed) {
                // The loop's condition distinguishes them.
            }
        }
    }

    private Reply createReply(int nodeId, Request request) {
        if (request instanceof Request.Admin) {
            var status = new NodeStatus(
                    nodeId, "", 0, 0, 0, !laggingIds.contains(nodeId), 0, 0, Map.of(), Json.toTree(Map.of()));
            return new Reply.AdminResult(request.id(), Json.encode(status));
        }
        return new Reply.NodeState(request.id(), nodeId, CLUSTER_ID, 0, 0, true, NodeSet.of(0, 1, 2));
    }
}
