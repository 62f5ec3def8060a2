package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.admin.AdminClient;
import java.nio.charset.StandardCharsets;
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
            String setToken;
            String deleteToken;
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
                setToken = completeWrite(writer, "+OK", port, "SET string acknowledged");
                deleteToken = completeWrite(deleter, ":0", port, "DEL hash");

                long timestamp = holds.findTimestampBefore(importStartNanos);
                holds.createHold("items", timestamp, timestamp, 1);
                TestImports.importItem(origin, STRING_KEY, timestamp);
                TestImports.importItem(origin, FIELD_KEY, timestamp);
                // While site c has a cap, only a token makes its writes visible.
                AdminClient admin = AdminClient.connect(origin);
                TestClusters.waitUntil(() -> admin.fetchStatus()
                                .diagnostics()
                                .required("frontier")
                                .required("cap_count")
                                .asInt()
                        == 0);
                holds.waitUntilWritesAreVisible();
            }

            // Site c may still lag, and then serve older values.
            int readerPort = TestClusters.getPort(cluster, "a");
            assertThat(List.of(
                            TestClusters.runUntilSuccess(readerPort, "GET string"),
                            TestClusters.runUntilSuccess(readerPort, "HKEYS hash")))
                    .containsExactly("acknowledged", "[]");
            assertThat(List.of(
                            TestClusters.runUntilSuccess(readerPort, "SESSION IMPORT " + setToken, "GET string"),
                            TestClusters.runUntilSuccess(readerPort, "SESSION IMPORT " + deleteToken, "HKEYS hash")))
                    .containsExactly("acknowledged", "[]");
        }
    }

    /**
     * Returns the token of the write that {@code client} has sent. Repeats {@code command} if it was refused, as after a pause that
     * the machine has extended to over 5 s.
     */
    private static String completeWrite(RawClient client, String expectedReply, int port, String command)
            throws Exception {
        String reply = client.readReply();
        return reply.endsWith("[" + expectedReply + "]]")
                ? reply.substring(1, reply.indexOf(','))
                : TestClusters.runUntilSuccess(port, command, "SESSION EXPORT");
    }
}
