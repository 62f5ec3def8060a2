package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A plain write that starts after its client has left, and a transaction on its key that is acknowledged in between. */
@Tag("process")
class LateWriteTest {
    private static final String TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}, d: {region: r}}
            default_keyspace: {replicas: 4}
            round_trip_ms:
              a: {b: 40, c: 50, d: 50}
              b: {c: 44, d: 44}
              c: {d: 10}
            """;

    private static LocalCluster cluster;
    private static int port;
    private static int otherPort;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(TestClusters.createSmallOptions(TOPOLOGY));
        port = TestClusters.getPort(cluster, "a");
        otherPort = TestClusters.getPort(cluster, "b");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    /** The replies to MULTI and SET make the closed socket reset the connection, so the write starts at once. */
    @Test
    void keepsAResultFromThePauseInWhichTheWriteWaited() throws Exception {
        TestClusters.runUntilSuccess(port, "SET paused 1", "INCR paused");
        List<Fault> pause = List.of(Fault.of(FaultAction.PAUSE, "site:a"));
        try (var client = new RawClient(port)) {
            client.runLine("SESSION RESET");
            cluster.injectFaults(pause);
            client.sendText("MULTI\r\nSET paused 100\r\nEXEC\r\nSET paused-end 1\r\n");
        }
        // Exceeds the difference between the nodes' clocks.
        Thread.sleep(100);
        String result = TestClusters.runUntilSuccess(otherPort, "SET paused 7 XX", "GET paused");
        cluster.healFaults(pause);
        // No event marks the end of the commands of a closed connection. They start within 5 s.
        Thread.sleep(3000);

        assertThat(result).isEqualTo("7");
        assertThat(TestClusters.runUntilSuccess(otherPort, "INCRBY paused 0")).isEqualTo(":7");
    }

    @Test
    void keepsAResultThatIsNewerThanTheTimeOfTheCall() throws Exception {
        TestClusters.runUntilSuccess(port, "SET timed 1", "SET untouched 1");
        Thread.sleep(200);
        String time = TestClusters.runUntilSuccess(port, "SESSION TIME").substring(1);
        // The packages give up no earlier than 1 s after the time.
        Thread.sleep(1100);
        assertThat(TestClusters.runUntilSuccess(otherPort, "INCR timed")).isEqualTo(":2");

        try (var client = new RawClient(port)) {
            for (String options : List.of(time, time + " REPEATED")) {
                assertThat(runSet(client, options, "timed")).contains("-VERSION_EXPIRED");
                assertThat(runSet(client, options, "untouched")).contains("+OK");
            }
            assertThat(client.runLine("INCR untouched")).isEqualTo(":101");
            assertThat(runSet(client, time + " REPEATED", "untouched")).contains("+OK");
            assertThat(client.runPipeline(List.of("INCR timed", "INCR untouched")))
                    .containsExactly(":3", ":102");
        }
    }

    /** The write starts while its client is connected, and the node retries it until the heal. */
    @Test
    void keepsAResultFromThePartitionInWhichTheWriteWasRetried() throws Exception {
        TestClusters.runUntilSuccess(port, "SET isolated 1", "INCR isolated");
        List<Fault> partition = List.of(Fault.of(FaultAction.PARTITION, "site:a"));
        try (var client = new RawClient(port)) {
            client.runLine("SESSION RESET");
            cluster.injectFaults(partition);
            TestClusters.runUntilSuccess(otherPort, "SET isolated 3 XX");
            client.sendText("SET isolated 100\r\n");
            Thread.sleep(100);
        }
        Thread.sleep(100);
        TestClusters.runUntilSuccess(otherPort, "SET isolated 7 XX");
        cluster.healFaults(partition);
        // Exceeds the timeout of the node's retries.
        Thread.sleep(5000);

        assertThat(TestClusters.runUntilSuccess(otherPort, "INCRBY isolated 0")).isEqualTo(":7");
    }

    /** The last write starts over 5 s after the later one, so its version is higher, and no replica on its side has that one. */
    @Test
    void refusesTheEndOfALongHalfClosedPipelineWhileALaterWriteMayBeHidden() throws Exception {
        int farPort = TestClusters.getPort(cluster, "c");
        TestClusters.runUntilSuccess(port, "SET order initial");
        List<Fault> partition = List.of(
                Fault.of(FaultAction.PARTITION, "site:a", "site:c", "site:d"),
                Fault.of(FaultAction.PARTITION, "site:b", "site:c", "site:d"));
        cluster.injectFaults(partition);
        TestClusters.runUntilSuccess(farPort, "SESSION RESET", "SET far 1");
        try (var client = new RawClient(port)) {
            client.sendText("SESSION RESET\r\n" + "SET near 1\r\n".repeat(170) + "SET order abandoned\r\n");
            client.shutdownOutput();
            Thread.sleep(200);
            TestClusters.runUntilSuccess(farPort, "SESSION RESET", "SET order current");
            client.readToEnd();
        }
        cluster.healFaults(partition);

        assertThat(TestClusters.runUntilSuccess(port, "SET order unused NX GET"))
                .isEqualTo("current");
    }

    @Test
    void keepsAVisibleResultWithoutAQuorumForTransactions() throws Exception {
        TestClusters.runUntilSuccess(port, "SET minority 1");
        Thread.sleep(200);
        String time = TestClusters.runUntilSuccess(port, "SESSION TIME").substring(1);
        TestClusters.runUntilSuccess(port, "SET minority 2 XX");
        TestClusters.waitUntil(() -> TestClusters.runUntilSuccess(otherPort, "SESSION RESET", "GET minority")
                .equals("2"));
        List<Fault> pause = List.of(Fault.of(FaultAction.PAUSE, "site:c"), Fault.of(FaultAction.PAUSE, "site:d"));
        cluster.injectFaults(pause);
        try (var client = new RawClient(port)) {
            TestClusters.waitUntil(() -> client.runPipeline(List.of("SESSION RESET", "INCRBY minority-probe 0"))
                    .getLast()
                    .startsWith("-NOT_ENOUGH_REPLICAS"));

            assertThat(runSet(client, time, "minority")).contains("-VERSION_EXPIRED");
            assertThat(runSet(client, time, "minority-untouched")).contains("+OK");
        } finally {
            cluster.healFaults(pause);
        }
    }

    private static String runSet(RawClient client, String options, String key) throws IOException {
        client.sendText("SESSION RUN AT " + options + " \"\" 3 SET " + key + " 100\r\n");
        return client.readReply();
    }
}
