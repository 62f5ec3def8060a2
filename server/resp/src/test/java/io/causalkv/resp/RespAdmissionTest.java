package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Clients that ask for more than a node with a small heap and few file descriptors has. */
@Tag("process")
class RespAdmissionTest {
    private static final int HEAP_BYTES = 128 << 20;
    private static final int DESCRIPTOR_LIMIT = 2048;
    private static final int CONNECTION_COUNT = 1000;

    private static LocalCluster cluster;
    private static NodeInfo node;
    private static Process process;
    private final List<RawClient> clients = new ArrayList<>();

    @BeforeAll
    static void startLimitedNode() throws Exception {
        cluster = LocalCluster.startTemporary(
                TestClusters.createThreeSiteOptions().setHeapBytes(HEAP_BYTES));
        node = TestClusters.listNodes(cluster, "a").getFirst();
        var command =
                new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL", "prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
        String commandLine = Files.readString(Path.of("/proc/" + node.pid() + "/cmdline"));
        command.addAll(commandLine.replace('\0', '\n').lines().toList());
        cluster.stopNode(node.id());
        Path logFile = Path.of(node.logFile());
        process = new ProcessBuilder(command)
                .directory(logFile.getParent().toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        TestClusters.waitUntil(() -> {
            try {
                return fetchStatus().available();
            } catch (IOException e) {
                return false;
            }
        });
    }

    @AfterAll
    static void stopCluster() throws IOException {
        process.destroyForcibly().onExit().join();
        cluster.close();
    }

    @AfterEach
    void verifyThatTheNodeFreesAllMemoryAndServes() throws Exception {
        for (RawClient client : clients) {
            client.close();
        }
        assertThat(Path.of(node.logFile()))
                .content()
                .doesNotContain("OutOfMemoryError", "Too many open files", "ERROR");
        // The request for the metric holds one small buffer.
        TestClusters.waitUntil(
                () -> fetchMetric("client_buffered_bytes") < 8192 && fetchMetric("client_connections") < 10);
        try (var client = new RawClient(node.respPort())) {
            assertThat(client.runPipeline(List.of("SET after 1", "GET after"))).containsExactly("+OK", "1");
        }
    }

    @Test
    void survivesDeepPipelinesOnManyConnections() throws IOException {
        openClients(CONNECTION_COUNT);
        for (int index = 0; index < clients.size(); index++) {
            clients.get(index)
                    .sendText(RawClient.encodeCommand("SET", "deep" + index, "value")
                            .repeat(1000));
        }
        for (RawClient client : clients) {
            assertThat(client.readReply()).matches("\\+OK|-\\w+ \\(retryable.*");
        }
        assertThat(fetchMetric("client_buffered_bytes")).isLessThan(HEAP_BYTES / 3);
        for (RawClient client : clients) {
            client.shutdownOutput();
        }
        assertThat(fetchMetric("client_buffered_bytes")).isLessThan(HEAP_BYTES / 2);
    }

    @Test
    void survivesConcurrentRunsWhoseLargeRepliesAreNeverRead() throws IOException {
        openClients(200);
        assertThat(clients.getFirst().runCommand("SET", "large", "x".repeat(1 << 20)))
                .isEqualTo("+OK");
        for (RawClient client : clients) {
            client.sendText(RawClient.encodeCommand("SESSION", "RUN", "", "2", "GET", "large")
                    .repeat(200));
        }
        try (var other = new RawClient(node.respPort())) {
            assertThat(other.runCommand("PING")).isEqualTo("+PONG");
        }
    }

    @Test
    void survivesConcurrentMultiGetsAndCompletesALoneOneBeyondTheBuffers() throws Exception {
        String value = "x".repeat(256 << 10);
        var command = new ArrayList<>(List.of("MGET"));
        for (int index = 0; index < 96; index++) {
            command.add("multi" + index);
            TestClusters.runUntilSuccess(node.respPort(), "SET multi" + index + " " + value);
        }
        String encoded = RawClient.encodeCommand(command.toArray(String[]::new));
        openClients(100);

        for (RawClient client : clients) {
            client.sendText(encoded);
            client.shutdownOutput();
        }
        for (RawClient client : clients) {
            client.readToEnd();
        }

        assertThat(TestClusters.runUntilSuccess(node.respPort(), String.join(" ", command))
                        .length())
                .isEqualTo(96 * (value.length() + 2));
    }

    @Test
    void keepsAClientThatReadsSlowlyForLongerThanTheStallTimeout() throws Exception {
        int valueBytes = 1 << 20;
        TestClusters.runUntilSuccess(node.respPort(), "SET slow " + "x".repeat(valueBytes));
        var socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.respPort()));
        clients.add(new RawClient(socket));
        clients.getFirst().sendText("GET slow\r\n".repeat(6) + "QUIT\r\n");

        for (int count = 0; count < 120; count++) {
            socket.getInputStream().skipNBytes(4096);
            Thread.sleep(100);
        }

        assertThat(clients.getFirst().readToEnd().endsWith("x\r\n+OK\r\n")).isTrue();
    }

    @Test
    void closesOnlyAnIdleSenderWhileTheAccountIsExhausted() throws Exception {
        TestClusters.runUntilSuccess(node.respPort(), "SET exhausting " + "x".repeat(4 << 20));
        openClients(2);
        RawClient steadySender = clients.get(0);
        RawClient idleSender = clients.get(1);
        String command = RawClient.encodeCommand("SET", "steady", "x".repeat(30));
        var reader = new Socket();
        reader.setReceiveBufferSize(4096);
        reader.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.respPort()));
        clients.add(new RawClient(reader));
        clients.getLast().sendText("MGET" + " exhausting".repeat(6) + "\r\n");
        reader.getInputStream().skipNBytes(4096);

        long stalledCount = fetchMetric("stalled_connections_total");
        idleSender.sendText(command.substring(0, 1));
        for (int index = 0; index < command.length(); index++) {
            steadySender.sendText(command.substring(index, index + 1));
            reader.getInputStream().skipNBytes(4096);
            Thread.sleep(50);
        }

        assertThat(steadySender.readReply()).isEqualTo("+OK");
        assertThat(fetchMetric("stalled_connections_total")).isEqualTo(stalledCount + 1);
        assertThat(idleSender.readReply()).isEqualTo("closed");
    }

    @Test
    void chargesARunOnlyForTheValuesThatItsRepliesKeep() throws Exception {
        TestClusters.runUntilSuccess(node.respPort(), "SET measured " + "x".repeat(2 << 20));
        int commandCount = 64;

        String reply = TestClusters.runUntilSuccess(
                node.respPort(), "SESSION RUN  2 STRLEN measured" + " 2 STRLEN measured".repeat(commandCount - 1));

        assertThat(reply.split(Integer.toString(2 << 20), -1)).hasSize(commandCount + 1);
    }

    @Test
    void completesALoneWriteBeyondTheBuffers() throws Exception {
        String pair = " " + "x".repeat(3 << 20);

        assertThat(TestClusters.runUntilSuccess(
                        node.respPort(), "MSET lone1" + pair + " lone2" + pair + " lone3" + pair + " lone4" + pair))
                .isEqualTo("+OK");
    }

    @Test
    void leavesMemoryForOthersHoweverLargeTheImportedSessionsAre() throws Exception {
        String genuine = TestClusters.runUntilSuccess(node.respPort(), "SET imported 1", "SESSION EXPORT");
        Context past = TokenCodec.inspectText(genuine).context();
        Dot[] dots = IntStream.range(0, 10_000)
                .mapToObj(index -> new Dot(node.id(), past.getMaxPosition() + 1 + index, index))
                .toArray(Dot[]::new);
        String token = new TokenCodec(cluster.getMap().getClusterId(), List.of())
                .encodeText(new SessionState(past.addDots(dots), 0));
        openClients(50);

        var replies = new ArrayList<String>();
        for (RawClient client : clients) {
            replies.add(client.runCommand("SESSION", "IMPORT", token).split(" ", -1)[0]);
        }

        assertThat(replies).containsOnly("+OK", "-OVERLOADED");
        assertThat(fetchMetric("client_buffered_bytes")).isLessThan(fetchMetric("client_buffer_limit_bytes") / 2);
    }

    @Test
    void keepsNoDotsForCommandsThatReachNoReplica() throws Exception {
        openClients(20);

        for (int index = 0; index < 200; index++) {
            TestClusters.runUntilSuccess(node.respPort(), "SET dot" + index + " 1");
            for (RawClient client : clients) {
                client.runCommand("PERSIST", "dot");
            }
        }

        assertThat(fetchMetric("client_buffered_bytes")).isLessThan(32 << 10);
    }

    @Test
    void refusesConnectionsBeforeTheStoreRunsOutOfDescriptors() throws Exception {
        openClients(DESCRIPTOR_LIMIT + 100);
        assertThat(clients.getLast().readReply()).isEqualTo("-ERR max number of clients reached");
        try (var descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
            assertThat(descriptors.count()).isLessThan(DESCRIPTOR_LIMIT * 5 / 8);
        }
        assertThat(clients.getFirst().runCommand("SET", "idle", "1")).isEqualTo("+OK");
    }

    @Test
    void countsTheRequestsThatTheNodeServesItself() throws IOException {
        openClients(1);
        Map<String, Long> before = fetchStatus().metrics();
        for (String command : List.of("SET counted 1", "GET counted", "HLEN counted", "GET x@mars/1")) {
            clients.getFirst().runPipeline(Collections.nCopies(40, command));
        }
        Map<String, Long> after = fetchStatus().metrics();
        for (String name : List.of(
                "write_requests_total",
                "get_requests_total",
                "scan_requests_total",
                "client_received_bytes_total",
                "client_sent_bytes_total",
                "refusals_total{cause=\"UNKNOWN_HOME\"}")) {
            assertThat(after.get(name) - before.get(name)).as(name).isPositive();
        }
    }

    private void openClients(int count) throws IOException {
        while (clients.size() < count) {
            clients.add(new RawClient(node.respPort()));
        }
    }

    private static long fetchMetric(String name) throws IOException {
        return fetchStatus().metrics().get(name);
    }

    private static NodeStatus fetchStatus() throws IOException {
        try (AdminClient admin = AdminClient.connect(node.host(), node.port(), Duration.ofSeconds(30))) {
            return admin.fetchStatus();
        }
    }
}
