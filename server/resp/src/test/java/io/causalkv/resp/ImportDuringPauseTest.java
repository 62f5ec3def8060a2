package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that a paused node receives after an import has begun, and before the import reaches their keys. */
@Tag("process")
class ImportDuringPauseTest {
    private static final Key STRING_KEY = RedisKeys.toStringKey("string".getBytes(StandardCharsets.UTF_8));
    private static final Key FIELD_KEY =
            RedisKeys.toStringKey("hash".getBytes(StandardCharsets.UTF_8)).withSortKey(new byte[] {'a'});

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesToTheAcknowledgedWrites(boolean isHalfClosed) throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions())) {
            int port = TestClusters.getPort(cluster, "c");
            TestClusters.runUntilSuccess(port, "SET first 1");
            ClusterMap map = cluster.getMap();
            var connector = TestImports.createConnector(map);
            try (var holds = new ClusterHolds(map, connector, "");
                    NodeConnection origin = connector.apply(map.getNode(
                            TestClusters.listNodes(cluster, "a").getFirst().id()));
                    var writer = new RawClient(port);
                    var deleter = new RawClient(port)) {
                cluster.injectFaults(List.of(Fault.of(FaultAction.PAUSE, "node:c/0")));
                Thread.sleep(2000);
                long importStartNanos = System.nanoTime();
                writer.sendText("SESSION RUN \"\" 3 SET string acknowledged\r\n");
                deleter.sendText("SESSION RUN \"\" 2 DEL hash\r\n");
                if (isHalfClosed) {
                    writer.shutdownOutput();
                    deleter.shutdownOutput();
                }
                cluster.healAll();
                // A command may be refused, as after a pause that the machine has extended to over 5 s.
                if (!writer.readReply().endsWith("[+OK]]")) {
                    TestClusters.runUntilSuccess(port, "SET string acknowledged");
                }
                if (!deleter.readReply().endsWith("[:0]]")) {
                    TestClusters.runUntilSuccess(port, "DEL hash");
                }

                long timestamp = holds.findTimestampBefore(importStartNanos);
                holds.createHold("items", timestamp, timestamp, 1);
                TestImports.importItem(origin, STRING_KEY, timestamp);
                TestImports.importItem(origin, FIELD_KEY, timestamp);
                holds.waitUntilWritesAreVisible();
            }

            // The imported items are visible, and would stay so if they had won. The writes stay hidden while c has a
            // cap.
            int readerPort = TestClusters.getPort(cluster, "a");
            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(List.of(
                                    TestClusters.runUntilSuccess(readerPort, "GET string"),
                                    TestClusters.runUntilSuccess(readerPort, "HKEYS hash")))
                            .containsExactly("acknowledged", "[]"));
        }
    }
}
