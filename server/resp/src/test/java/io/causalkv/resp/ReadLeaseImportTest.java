package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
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
            List<Fault> crash = List.of(Fault.of(FaultAction.KILL, "site:a"));
            cluster.injectFaults(crash);
            int nodeId = TestClusters.listNodes(cluster, "a").getFirst().id();
            deleteVolatileCounter(cluster, nodeId);
            cluster.healFaults(crash);
            TestClusters.waitUntil(() -> canReadKey(port, healthyKey));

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

    /** Deletes the batch counter of {@code nodeId} from shared memory, as a reboot does. */
    private static void deleteVolatileCounter(LocalCluster cluster, int nodeId) throws IOException {
        String suffix = "-node-" + nodeId + "-batches";
        try (Stream<Path> files = Files.walk(cluster.getDirectory())) {
            Path counterFile = files.filter(file -> file.toString().endsWith(suffix))
                    .findFirst()
                    .orElseThrow();
            String counterPath = counterFile.toAbsolutePath().normalize().toString();
            UUID pathId = UUID.nameUUIDFromBytes(counterPath.getBytes(StandardCharsets.UTF_8));
            String directory = "/dev/shm/causalkv-" + System.getProperty("user.name");
            Files.delete(Path.of(directory, counterFile.getFileName() + "-" + pathId));
        }
    }
}
