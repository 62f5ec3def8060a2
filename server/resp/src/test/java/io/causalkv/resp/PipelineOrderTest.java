package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of commands that wait, at a site where each write takes at least 60 ms. */
@Tag("process")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PipelineOrderTest {
    /** So many consecutive writes take longer than {@link ClientPresence#MAX_AGE_NANOS}. */
    private static final int LONG_WRITE_COUNT = 100;

    private static LocalCluster cluster;
    private static List<Integer> ports;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(
                TestClusters.createThreeSiteOptions().setNodesPerSite(2));
        ports = TestClusters.listNodes(cluster, "c").stream()
                .map(NodeInfo::respPort)
                .toList();
        for (int port : ports) {
            TestClusters.runUntilSuccess(port, "SET first 1");
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"RESET", "SESSION RESET,RESET"})
    void readsBehindAResetWhatThePipelineWroteBeforeIt(String resets) throws IOException {
        String value = "value" + resets.length();
        var commands = new ArrayList<String>();
        commands.add(IntStream.range(0, 40)
                .mapToObj(index -> "reset" + index + " " + value)
                .collect(Collectors.joining(" ", "MSET ", "")));
        commands.addAll(List.of(resets.split(",", -1)));
        commands.add("GET reset39");

        try (var client = new RawClient(ports.getFirst())) {
            assertThat(client.runPipeline(commands)).startsWith("+OK").endsWith("+RESET", value);
        }
    }

    @Test
    void stopsALongCommandOfAClientThatMayHaveLeft() throws IOException {
        try (var client = new RawClient(ports.getFirst())) {
            client.sendText(encodeRun(LONG_WRITE_COUNT, "long"));
            client.shutdownOutput();

            assertThat(client.readReply()).contains("-TIMEOUT (retryable) not written");
        }
    }

    @Test
    void keepsAWriteThatFollowsTheDisconnectionAtOnce() throws Exception {
        try (var client = new RawClient(ports.getFirst())) {
            client.sendText(encodeRun(LONG_WRITE_COUNT / 2, "short"));
            client.shutdownOutput();
            // The end of the input has reached the node once a later connection has its reply.
            TestClusters.runUntilSuccess(ports.getFirst(), "PING");
            TestClusters.runUntilSuccess(ports.getLast(), "SET short current");

            verifyCurrentValue(client, "short");
        }
    }

    @Test
    void runsALongPipelineOfAHalfClosedClient() throws IOException {
        try (var client = new RawClient(ports.getFirst())) {
            client.sendText("SET repeated 1\r\n".repeat(LONG_WRITE_COUNT));
            client.shutdownOutput();

            assertThat(client.readToEnd()).isEqualTo("+OK\r\n".repeat(LONG_WRITE_COUNT));
        }
    }

    @Test
    void keepsAClientWhoseSendItBlocksForLongerThanTheStallTimeout() throws Exception {
        String large = "x".repeat(4 << 20);
        TestClusters.runUntilSuccess(ports.getFirst(), "SET unread " + large);
        var commands = new ArrayList<>(List.of("SESSION RESET", "GET unread", "GET unread", "GET unread"));
        commands.addAll(Collections.nCopies(2 * LONG_WRITE_COUNT, "SET blocked 1"));
        commands.addAll(Collections.nCopies(4, "PING a " + large));

        try (var client = new RawClient(ports.getFirst())) {
            assertThat(client.runPipeline(commands).getLast()).startsWith("-ERR wrong number");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 6000})
    @Order(Integer.MAX_VALUE)
    void keepsAWriteFromDuringAPause(int minPauseMillis) throws Exception {
        String key = "paused" + minPauseMillis;
        try (var client = new RawClient(ports.getFirst())) {
            assertThat(client.runCommand("PING")).isEqualTo("+PONG");
            cluster.injectFaults(List.of(Fault.of(FaultAction.PAUSE, "node:c/0")));
            client.sendText(encodeRun(0, key));
            client.shutdownOutput();
            Thread.sleep(minPauseMillis);
            TestClusters.runUntilSuccess(ports.getLast(), "SET " + key + " current");
            cluster.healAll();

            verifyCurrentValue(client, key);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void keepsAWriteFromDuringAPauseIfTheEndOfTheInputWaitsBehindData() throws Exception {
        try (var client = new RawClient(ports.getFirst())) {
            assertThat(client.runCommand("PING")).isEqualTo("+PONG");
            cluster.injectFaults(List.of(Fault.of(FaultAction.PAUSE, "node:c/0")));
            client.sendText(encodeRun(0, "backlog"));
            var sent = new FutureTask<>(() -> {
                client.sendText(RawClient.encodeCommand("PING", "", "x".repeat(1 << 20)));
                client.shutdownOutput();
                return true;
            });
            Thread.startVirtualThread(sent);
            Thread.sleep(1000);
            TestClusters.runUntilSuccess(ports.getLast(), "SET backlog current");
            cluster.healAll();

            verifyCurrentValue(client, "backlog");
            sent.get();
        }
    }

    /** Returns a SESSION RUN whose last write, after {@code precedingCount} others, sets {@code key}. */
    private static String encodeRun(int precedingCount, String key) {
        return "SESSION RUN \"\"" + " 3 SET preceding 1".repeat(precedingCount) + " 3 SET " + key + " abandoned\r\n";
    }

    /** Reads in a session that includes both the site's and that of the abandoned call. */
    private static void verifyCurrentValue(RawClient abandoned, String key) throws Exception {
        String token = RawClient.getFirstElement(abandoned.readReply());

        assertThat(TestClusters.runUntilSuccess(ports.getLast(), "GET " + key, "SESSION IMPORT " + token, "GET " + key))
                .isEqualTo("current");
    }
}
