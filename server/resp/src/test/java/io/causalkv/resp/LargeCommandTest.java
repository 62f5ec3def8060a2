package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.server.config.ServerLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the order in which a node serves large and small commands, by the counts that INFO reports. */
@Tag("process")
class LargeCommandTest {
    private static final int CONNECTION_COUNT = 100;

    private static LocalCluster cluster;
    private static int port;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(
                TestClusters.createThreeSiteOptions().setWanDelay(false));
        port = TestClusters.getPort(cluster, "a");
        TestClusters.runUntilSuccess(port, "SET k 1", "GET k");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /**
     * During the pause, all commands arrive before the node reads any. Each fits the first read of its socket. A large command that is only
     * queued must not wait either, since its block has a timeout.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesASmallCommandBeforeMostOfTheLargeOnesThatPrecedeIt(boolean followsBlock) throws Exception {
        String command = RawClient.encodeCommand(("MGET" + " k".repeat(250)).split(" ", -1));
        var clients = new ArrayList<RawClient>();
        try (var observer = new RawClient(port)) {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                clients.add(new RawClient(port));
                assertThat(clients.getLast().runLine("SESSION RESET")).isEqualTo("+OK");
            }
            int initialCount = listCallCounts(observer.runLine("INFO commandstats"), "mget").stream()
                    .findFirst()
                    .orElse(0);
            cluster.injectFaults(List.of(Fault.of(FaultAction.PAUSE, "node:a/0")));
            for (RawClient client : clients) {
                client.sendText(command);
            }
            String block = "MULTI\r\nHSET h" + " f v".repeat(40) + "\r\nDISCARD\r\n";
            observer.sendText((followsBlock ? block : "") + "INFO commandstats\r\n");
            cluster.healAll();

            if (followsBlock) {
                assertThat(List.of(observer.readReply(), observer.readReply(), observer.readReply()))
                        .containsExactly("+OK", "+QUEUED", "+OK");
            }
            assertThat(listCallCounts(observer.readReply(), "mget"))
                    .allMatch(count -> count - initialCount < CONNECTION_COUNT / 4);
            for (RawClient client : clients) {
                assertThat(client.readReply()).startsWith("[");
            }
        } finally {
            for (RawClient client : clients) {
                client.close();
            }
        }
    }

    @Test
    void servesOtherCommandsDuringALongSessionRun() throws Exception {
        try (var client = new RawClient(port)) {
            client.runLine("ROLE");
            String run = "SESSION RUN " + " 2 INFO commandstats".repeat(50);

            List<String> replies = client.runPipeline(List.of(run, "ROLE"));

            assertThat(listCallCounts(replies.getFirst(), "role")).startsWith(1).endsWith(2);
        }
    }

    @Test
    void closesAConnectionWhoseLargeCommandIsIncompleteAtTheStallTimeout() throws Exception {
        try (var client = new RawClient(port)) {
            client.sendText("*1000\r\n$4\r\nMGET\r\n");

            // The arguments take twice the timeout, and a write fails once the node has closed the connection.
            assertThatIOException().isThrownBy(() -> {
                for (int index = 0; index < 200; index++) {
                    client.sendText("$1\r\nk\r\n");
                    Thread.sleep(ServerLimits.DEFAULT.stallTimeoutMillis() / 100);
                }
            });
        }
    }

    private static List<Integer> listCallCounts(String reply, String commandName) {
        return Pattern.compile("cmdstat_" + commandName + ":calls=(\\d+)")
                .matcher(reply)
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .toList();
    }
}
