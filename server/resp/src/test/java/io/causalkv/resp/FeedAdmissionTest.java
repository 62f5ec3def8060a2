package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Feeds and range reads that ask for several times the heap of their node. */
@Tag("process")
class FeedAdmissionTest {
    private static final String TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}, d: {region: r}}
            default_keyspace: {replicas: 3, change_feed_hours: 1}
            round_trip_ms:
              a: {b: 200, c: 200, d: 200}
              b: {c: 2, d: 2}
              c: {d: 2}
            """;

    private static LocalCluster cluster;
    private static int port;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.startTemporary(
                TestClusters.createSmallOptions(TOPOLOGY).setHeapBytes(160 << 20));
        port = TestClusters.getPort(cluster, "a");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @AfterEach
    void verifyThatAllNodesServe() throws Exception {
        for (String site : List.of("a", "b", "c", "d")) {
            NodeInfo node = TestClusters.listNodes(cluster, site).getFirst();
            assertThat(Path.of(node.logFile())).content().doesNotContain("OutOfMemoryError");
            TestClusters.runUntilSuccess(node.respPort(), "GET after");
        }
    }

    @Test
    void chargesTheFieldsOfRangesAndChanges() throws Exception {
        for (int batch = 0; batch < 2; batch++) {
            String prefix = batch + "f".repeat(900);
            writeCommand("HSET sets@a/members "
                    + IntStream.range(0, 1000)
                            .mapToObj(index -> prefix + index + " 1")
                            .collect(Collectors.joining(" ")));
        }
        for (String command : List.of(
                "6 HRANGE sets@a/members - + LIMIT 10000", "5 FEED READ " + openCopy("sets") + " COUNT 10000")) {
            var call = new ArrayList<>(List.of("SESSION", "RUN", ""));
            Collections.nCopies(300, List.of(command.split(" "))).forEach(call::addAll);
            try (var client = new RawClient(port)) {
                assertThat(client.runCommand(call.toArray(String[]::new))).contains("-OVERLOADED");
            }
        }
    }

    @Test
    void keepsNoValuesBeyondAPageAfterASmallItem() throws Exception {
        writeCommand("HSET files@a/1 attributes 1");
        for (int index = 0; index < 48; index++) {
            writeCommand("HSET files@a/1 chunk" + index + " " + "x".repeat(3 << 20));
        }

        readConcurrently(openCopy("files"), 8);
    }

    @Test
    void chargesEachShardsPageWhileADistantShardIsOutstanding() throws Exception {
        for (int index = 0; index < 24; index++) {
            writeCommand("SET images/" + index + " " + "x".repeat(1 << 20));
        }

        readConcurrently(openCopy("images"), 100);
    }

    private static void writeCommand(String command) throws Exception {
        TestClusters.runUntilSuccess(TestClusters.getPort(cluster, "b"), command);
    }

    /** Waits until the writes have settled, so that the copy has them. */
    private static String openCopy(String keyspace) throws Exception {
        Thread.sleep(2000);
        return TestClusters.runUntilSuccess(port, "FEED CURSORS " + keyspace + " COPY")
                .replaceAll("[\\[\\]]", "");
    }

    private static void readConcurrently(String cursor, int clientCount) throws IOException {
        var clients = new ArrayList<RawClient>();
        for (int count = 0; count < clientCount; count++) {
            clients.add(new RawClient(port));
        }
        for (RawClient client : clients) {
            client.sendText(RawClient.encodeCommand("SESSION", "RUN", "", "3", "FEED", "READ", cursor));
            client.shutdownOutput();
        }
        for (RawClient client : clients) {
            try (client) {
                client.readToEnd();
            }
        }
    }
}
