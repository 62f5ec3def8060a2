package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class ReadLeaseImportTest {
    @Test
    void omitsTheLostPastBoundFromAnImportedSession() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createOptions())) {
            String boundedKey = TestClusters.findKeyWithoutReplicaAt(cluster.getMap(), "d");
            String healthyKey = TestClusters.findKeyWithoutReplicaAt(cluster.getMap(), "b");
            int port = TestClusters.getPort(cluster, "a");
            String token = TestClusters.runUntilSuccess(
                    port, "SET " + boundedKey + " old", "SET " + healthyKey + " first", "SESSION EXPORT");
            Thread.sleep(2000);
            cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:b")));
            Thread.sleep(6000);
            List<Fault> crash = List.of(Fault.of(FaultAction.POWER_LOSS, "site:a"));
            cluster.injectFaults(crash);
            cluster.healFaults(crash);
            TestClusters.waitUntil(() -> canReadKey(port, healthyKey));

            String keyspace = healthyKey.substring(0, healthyKey.indexOf('/'));
            try (var scanner = new RawClient(port);
                    var compactor = new RawClient(port)) {
                // The results of both would add the bound to the site's past.
                scanner.sendText("SCAN 0 MATCH " + keyspace + "/*\r\n");
                compactor.sendText("SESSION COMPACT\r\n");
                assertThat(List.of(scanner.readReply(), compactor.readReply()))
                        .allMatch(reply -> reply.startsWith("-ISOLATED"));
            }

            try (var client = new RawClient(port)) {
                List<String> commands = List.of("GET " + healthyKey, "SESSION IMPORT " + token, "GET " + boundedKey);
                assertThat(client.runPipeline(commands)).containsExactly("first", "+OK", "old");
            }
        }
    }

    private static boolean canReadKey(int port, String key) {
        try (var client = new RawClient(port)) {
            return !client.runPipeline(List.of("GET " + key)).getFirst().startsWith("-");
        } catch (IOException e) {
            return false;
        }
    }
}
