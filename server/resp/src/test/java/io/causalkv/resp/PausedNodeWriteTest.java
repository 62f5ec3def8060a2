package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Writes at a node whose process is stopped for exact and short periods, and at the other node of its site. */
@Tag("process")
class PausedNodeWriteTest {
    private static final int CLIENT_COUNT = 20;
    private static final int LARGE_WRITE_COUNT = 20;

    private static LocalCluster cluster;
    private static NodeInfo pausedNode;
    private static int otherPort;

    /** The built-in {@code kill} of a running shell takes far less time than a new process. */
    private static Process shell;

    private final List<RawClient> clients = new ArrayList<>();

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(
                TestClusters.createThreeSiteOptions().setNodesPerSite(2));
        pausedNode = TestClusters.listNodes(cluster, "a").getFirst();
        otherPort = TestClusters.listNodes(cluster, "a").getLast().respPort();
        shell = new ProcessBuilder("sh").start();
        TestClusters.runUntilSuccess(pausedNode.respPort(), "SET first 1");
        TestClusters.runUntilSuccess(otherPort, "SET first 1");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        shell.destroy();
        cluster.close();
    }

    @AfterEach
    void closeClients() throws IOException {
        sendSignal("CONT");
        for (RawClient client : clients) {
            client.close();
        }
    }

    @Test
    void keepsALaterWriteThatFollowsAnAbandonedOneWithinAKernelTick() throws Exception {
        var keys = new ArrayList<String>();
        for (int round = 0; round < 20; round++) {
            keys.addAll(overwriteAbandonedWrites("tick" + round, key -> "SET " + key + " abandoned\r\n", 2, 1));
        }

        assertValuesAreCurrent(keys);
    }

    @Test
    void keepsALaterWriteIfALongPauseFollowsTheBriefPauseOfAnAbandonedOne() throws Exception {
        var keys = new ArrayList<String>();
        String padding = RawClient.encodeCommand("ECHO", "x".repeat(1000)).repeat(300);
        for (int runMillis : new int[] {0, 1, 1, 1, 2, 2, 3, 4}) {
            keys.addAll(overwriteAbandonedWrites(
                    "twice" + keys.size(),
                    key -> "GET %1$s\r\nSET %1$s abandoned\r\n".formatted(key) + padding,
                    50,
                    120,
                    runMillis,
                    300));
        }

        assertValuesAreCurrent(keys);
    }

    /** The half-close waits behind the full receive window, and the client's kernel acknowledges the replies. */
    @Test
    void keepsALaterWriteIfAHalfClosedPipelineWaitsInTheKernelOfItsClient() throws Exception {
        RawClient client = connectClient(pausedNode.respPort());
        sendSignal("STOP");
        client.sendText(RawClient.encodeCommand("SET", "backlog-large", "x".repeat(100_000))
                        .repeat(10) + "SET backlog abandoned\r\n");
        client.shutdownOutput();
        // Exceeds the difference between the nodes' clocks.
        Thread.sleep(100);
        TestClusters.runUntilSuccess(otherPort, "SET backlog current");
        sendSignal("CONT");

        assertThat(client.readToEnd()).hasLineCount(11);
        assertValuesAreCurrent(List.of("backlog"));
    }

    @Test
    void acceptsEachWriteOfConnectedClientsDuringRepeatedPauses() throws Exception {
        var writers = new ArrayList<Future<List<String>>>();
        long deadlineNanos = System.nanoTime() + 7_000_000_000L;
        for (int index = 0; index < CLIENT_COUNT; index++) {
            RawClient client = connectClient(pausedNode.respPort());
            String command = "SET repeated" + index + " value";
            var writer = new FutureTask<List<String>>(() -> {
                var replies = new ArrayList<String>();
                while (System.nanoTime() < deadlineNanos) {
                    replies.add(client.runLine(command));
                    Thread.sleep(150);
                }
                return replies;
            });
            writers.add(writer);
            Thread.startVirtualThread(writer);
        }

        while (!writers.stream().allMatch(Future::isDone)) {
            sendSignal("STOP");
            alternatePauses(400);
            Thread.sleep(100);
        }

        for (Future<List<String>> writer : writers) {
            assertThat(writer.get()).containsOnly("+OK");
        }
    }

    @Test
    void acceptsALongPipelineWhoseFirstKeyChangedDuringABriefPause() throws Exception {
        RawClient client = connectClient(pausedNode.respPort());
        RawClient otherClient = connectClient(otherPort);
        sendSignal("STOP");
        Thread.sleep(40);
        Future<Void> sender = sendLongPipeline(client, "shared");
        otherClient.sendText("SET shared other\r\n");
        alternatePauses(40);

        assertPipelineSucceeds(client, sender);
        assertThat(otherClient.readReply()).isEqualTo("+OK");
    }

    @Test
    void acceptsALongPipelineFromABriefPauseThatFollowsALongOne() throws Exception {
        RawClient client = connectClient(pausedNode.respPort());
        sendSignal("STOP");
        alternatePauses(300);
        Thread.sleep(100);
        assertThat(client.runPipeline(List.of("PING", "SET earlier 1"))).containsExactly("+PONG", "+OK");
        sendSignal("STOP");
        Thread.sleep(90);
        Future<Void> sender = sendLongPipeline(client, "unshared");
        alternatePauses(90);

        assertPipelineSucceeds(client, sender);
    }

    /** The pipeline exceeds a send buffer. */
    private static Future<Void> sendLongPipeline(RawClient client, String firstKey) {
        String largeWrite = RawClient.encodeCommand("SET", firstKey + "-large", "x".repeat(1_000_000));
        return client.sendInBackground("SET " + firstKey + " pipeline\r\n" + largeWrite.repeat(LARGE_WRITE_COUNT));
    }

    private static void assertPipelineSucceeds(RawClient client, Future<Void> sender) throws Exception {
        for (int index = 0; index <= LARGE_WRITE_COUNT; index++) {
            assertThat(client.readReply()).as("reply %d", index).isEqualTo("+OK");
        }
        sender.get();
    }

    /**
     * Clients send the input of {@code inputEncoder} to the paused node, close after {@code timeoutMillis}, and write their keys
     * at the other node. Returns the keys.
     */
    private List<String> overwriteAbandonedWrites(
            String keyPrefix, UnaryOperator<String> inputEncoder, int timeoutMillis, int... periodsMillis)
            throws Exception {
        List<String> keys = IntStream.range(0, CLIENT_COUNT)
                .mapToObj(index -> keyPrefix + "-" + index)
                .toList();
        var firstClients = new ArrayList<RawClient>();
        var laterClients = new ArrayList<RawClient>();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            firstClients.add(connectClient(pausedNode.respPort()));
            laterClients.add(connectClient(otherPort));
        }
        sendSignal("STOP");
        Thread.sleep(10);
        for (int index = 0; index < CLIENT_COUNT; index++) {
            firstClients.get(index).sendText(inputEncoder.apply(keys.get(index)));
        }
        Thread.sleep(timeoutMillis);
        for (RawClient client : firstClients) {
            client.close();
        }
        for (int index = 0; index < CLIENT_COUNT; index++) {
            laterClients.get(index).sendText("SET " + keys.get(index) + " current\r\n");
        }
        alternatePauses(periodsMillis);
        for (RawClient client : laterClients) {
            assertThat(client.readReply()).isEqualTo("+OK");
        }
        closeClients();
        return keys;
    }

    private static void assertValuesAreCurrent(List<String> keys) throws Exception {
        // Exceeds the delay of the frontier, after which a read shows the highest version.
        Thread.sleep(2000);
        assertThat(TestClusters.runUntilSuccess(otherPort, "MGET " + String.join(" ", keys)))
                .isEqualTo(Collections.nCopies(keys.size(), "current").toString());
    }

    /** Keeps the stopped node stopped for the first period, runs it for the second, and so on. The count must be odd. */
    private static void alternatePauses(int... periodsMillis) throws Exception {
        for (int index = 0; index < periodsMillis.length; index++) {
            Thread.sleep(periodsMillis[index]);
            sendSignal(index % 2 == 0 ? "CONT" : "STOP");
        }
    }

    private static void sendSignal(String signal) throws IOException {
        shell.outputWriter().write("kill -s " + signal + " " + pausedNode.pid() + "; echo $?\n");
        shell.outputWriter().flush();
        assertThat(shell.inputReader().readLine()).isEqualTo("0");
    }

    private RawClient connectClient(int port) throws IOException {
        var client = new RawClient(port);
        clients.add(client);
        assertThat(client.runCommand("PING")).isEqualTo("+PONG");
        return client;
    }
}
