package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Three fake replicas on sockets, since only the transport sees a frame's progress. The first replica to transfer a large frame
 * does so steadily for over 8 s, which is within the timeout. A hedge must complete the operation before that transfer ends.
 */
class SlowReplicaLinkTest {
    private static final Key KEY = Key.of("photos", "1");
    private static final byte[] VALUE = new byte[4 << 20];
    private static final int CHUNK_BYTES = 4 << 10;
    private static final Duration CHUNK_DELAY = Duration.ofMillis(8);

    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final AtomicInteger slowNodeId = new AtomicInteger(-1);
    private final long startNanos = System.nanoTime();
    private volatile boolean slowTransferFinished;

    @AfterEach
    void stopNodes() {
        executor.shutdownNow();
    }

    @Test
    void hedgesAPutWhoseRequestIsOnASlowLink() throws IOException {
        try (CausalKvClient client = connectClient()) {
            client.openSession().putValue(KEY, VALUE);

            assertThat(slowTransferFinished).isFalse();
        }
    }

    @Test
    void hedgesARangeReadWhoseFirstPageIsOnASlowLink() throws IOException {
        try (CausalKvClient client = connectClient()) {
            assertThat(client.openSession().getPartition(KEY)).hasSize(1);

            assertThat(slowTransferFinished).isFalse();
        }
    }

    private CausalKvClient connectClient() throws IOException {
        var servers = new ArrayList<ServerSocket>();
        var nodes = new ArrayList<Node>();
        for (int nodeId = 0; nodeId < 4; nodeId++) {
            ServerSocket server = ServerSocketChannel.open().socket(); // An interrupt closes it.
            server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            server.setReceiveBufferSize(16 << 10);
            servers.add(server);
            nodes.add(new Node(
                    nodeId, nodeId, 0, server.getInetAddress().getHostAddress(), server.getLocalPort(), 0, 0, 0));
        }
        ClusterMap base = FakeCluster.createMap(0, 0, 1, 2);
        var map = new ClusterMap(
                base.getClusterId(), 0, base.getSites(), nodes, base.getKeyspaces(), base.getShards(), base.getRings());
        nodes.forEach(node -> executor.execute(() -> acceptConnections(servers.get(node.id()), map, node.id())));
        return CausalKvClient.createBuilder()
                .setSeeds(nodes.get(0).host() + ":" + nodes.get(0).port())
                .setSite("s0")
                .setTimeout(Duration.ofSeconds(25))
                .connect();
    }

    private void acceptConnections(ServerSocket server, ClusterMap map, int nodeId) {
        try (server) {
            while (true) {
                Socket socket = server.accept();
                executor.execute(() -> serveConnection(socket, map, nodeId));
            }
        } catch (IOException expected) {
            // The executor has shut down.
        }
    }

    private void serveConnection(Socket socket, ClusterMap map, int nodeId) {
        try (socket) {
            var input = new DataInputStream(socket.getInputStream());
            while (true) {
                byte[] request = new byte[input.readInt()];
                for (int offset = 0; offset < request.length; offset += CHUNK_BYTES) {
                    delayChunk(nodeId, offset, request.length);
                    input.readFully(request, offset, Math.min(CHUNK_BYTES, request.length - offset));
                }
                ByteBuf reply = Unpooled.buffer();
                Frames.writeFrame(
                        reply,
                        ReplyCodec::writeReply,
                        createReply(RequestCodec.readRequest(Unpooled.wrappedBuffer(request)), map, nodeId));
                while (reply.isReadable()) {
                    delayChunk(nodeId, reply.readerIndex(), reply.writerIndex());
                    reply.readBytes(socket.getOutputStream(), Math.min(CHUNK_BYTES, reply.readableBytes()));
                }
            }
        } catch (IOException | InterruptedException expected) {
            // The client has closed the connection, or the executor has shut down.
        }
    }

    private void delayChunk(int nodeId, int offset, int frameBytes) throws InterruptedException {
        if (frameBytes >= VALUE.length && nodeId == slowNodeId.updateAndGet(id -> id < 0 ? nodeId : id)) {
            Thread.sleep(CHUNK_DELAY.toMillis());
            if (offset + CHUNK_BYTES >= frameBytes) {
                slowTransferFinished = true;
            }
        }
    }

    private Reply createReply(Request request, ClusterMap map, int nodeId) {
        long id = request.id();
        long timeMicros = FakeCluster.START_TIME_MICROS + (System.nanoTime() - startNanos) / 1000;
        if (request instanceof Request.FetchMap) {
            return new Reply.CurrentMap(id, map);
        } else if (request instanceof Request.Write) {
            return new Reply.Done(id, Context.EMPTY);
        } else if (request instanceof Request.Scan) {
            var item = new Reply.Item(new byte[1], new Version(1, 0), VALUE);
            return new Reply.SnapshotPage(2, new Reply.Page(id, Context.EMPTY, List.of(item), null));
        }
        return new Reply.NodeState(id, nodeId, map.getClusterId(), 0, timeMicros, true, NodeSet.of(0, 1, 2, 3), false);
    }
}
