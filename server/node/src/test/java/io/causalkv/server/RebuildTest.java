package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.StorageConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
final class RebuildTest {
    private static final int KEY_COUNT = 400;
    private static final Key EXPIRING_KEY = Key.of("items", "expiring");
    private static final Key COUNTER_KEY = Key.of("items", "counter");

    @TempDir
    Path directory;

    @Test
    void rebuildsAnEmptyDiskFromRangeFilesWithExpiriesAndTransactionResults() throws Exception {
        try (TestCluster cluster = TestCluster.startCluster(
                directory, config -> config.withStorage(StorageConfig.ofMemoryBytes(StorageConfig.MIN_MEMORY_BYTES)))) {
            ReadResult expiring;
            try (CausalKvClient client = cluster.createClientBuilder(0).connect()) {
                Session session = client.openSession();
                session.putText(EXPIRING_KEY, "value", Duration.ofHours(1));
                expiring = session.getValue(EXPIRING_KEY);
                session.addToCounter(COUNTER_KEY, 3);
                session.addToCounter(COUNTER_KEY, 4);
                IntStream.range(0, KEY_COUNT).forEach(index -> session.putValue(getKey(index), createValue(index)));
                session.deleteValue(getKey(0));
            }
            TestCluster.waitUntil(
                    "both sources have flushed 16 MB",
                    () -> IntStream.of(0, 1)
                            .allMatch(nodeId -> cluster.readMetric(nodeId, "storage_store_disk_bytes") > 16_000_000));

            cluster.stopNode(2);
            Disk.deleteRecursively(directory.resolve("node2").resolve("storage"));
            cluster.startNode(2);
            cluster.waitUntilAvailable();
            cluster.waitUntilConverged(KEY_COUNT + 1);
            assertThat(cluster.readMetric(2, "storage_ingested_bytes_total")).isGreaterThan(16_000_000);

            // The remaining majority of the transaction register includes the rebuilt node.
            cluster.stopNode(0);
            try (CausalKvClient client = cluster.createClientBuilder(2).connect()) {
                Session session = client.openSession();
                assertThat(session.getValue(EXPIRING_KEY).expiry()).isEqualTo(expiring.expiry());
                assertThat(session.getValue(getKey(0)).isFound()).isFalse();
                assertThat(session.getValue(getKey(1)).value()).isEqualTo(createValue(1));
                assertThat(session.getLatest(COUNTER_KEY).getText()).isEqualTo("7");
                assertThat(session.addToCounter(COUNTER_KEY, 5)).isEqualTo(12);
            }
        }
    }

    private static Key getKey(int index) {
        return Key.of("items", "key" + index);
    }

    private static byte[] createValue(int index) {
        byte[] value = new byte[100_000];
        new Random(index).nextBytes(value);
        return value;
    }
}
