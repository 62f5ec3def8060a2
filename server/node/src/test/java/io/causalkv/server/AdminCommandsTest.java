package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.DumpEntry;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.server.admin.ShardDigest;
import io.causalkv.server.emulation.EmulationRules;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class AdminCommandsTest {
    private static final int KEY_COUNT = 200;
    private static final Key DELETED_KEY = Key.of("items", "key0");

    private record Expected(Version version, int valueChecksum) {}

    private static final Map<Key, Expected> EXPECTED = new HashMap<>();
    private static TestCluster cluster;
    private static CausalKvClient client;
    private static AdminClient admin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.startCluster(directory, UnaryOperator.identity());
        client = cluster.createClientBuilder(0).connect();
        admin = cluster.connectAdmin(0);
        Session session = client.openSession();
        for (int index = 0; index < KEY_COUNT; index++) {
            writeValue(session, Key.of("items", "key" + index));
        }
        EXPECTED.put(DELETED_KEY, new Expected(session.deleteValue(DELETED_KEY), 0));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        admin.close();
        client.close();
        cluster.close();
    }

    @Test
    void dumpsEachKeyOnceWithItsNewestVersion() throws Exception {
        writeValue(client.openSession(), Key.of("items", "key1"));
        cluster.waitUntilConverged(KEY_COUNT - 1);
        var entries = new ArrayList<DumpEntry>();

        admin.dumpEntries(entries::add);

        assertThat(entries).extracting(DumpEntry::key).containsExactlyInAnyOrderElementsOf(EXPECTED.keySet());
        assertThat(entries).allSatisfy(AdminCommandsTest::checkEntry);
    }

    @Test
    void dumpsSampleOfPartitions() throws Exception {
        int hashLimit = 1 << 24;
        var entries = new ArrayList<DumpEntry>();

        admin.dumpEntries(-1, hashLimit, entries::add);

        assertThat(entries)
                .isNotEmpty()
                .hasSizeLessThan(KEY_COUNT)
                .extracting(DumpEntry::key)
                .containsExactlyInAnyOrderElementsOf(EXPECTED.keySet().stream()
                        .filter(key -> Locator.getPartitionHash(key.getLocator()) < hashLimit)
                        .toList());
    }

    @Test
    void looksUpGivenKeys() throws Exception {
        List<DumpEntry> entries =
                admin.fetchEntries(List.of(DELETED_KEY, Key.of("items", "key2"), Key.of("items", "absent")));

        assertThat(entries).hasSize(2).allSatisfy(AdminCommandsTest::checkEntry);
    }

    @Test
    void changesDigestWithEveryWrite() throws Exception {
        List<ShardDigest> before = admin.fetchDigests();

        writeValue(client.openSession(), Key.of("items", "key3"));
        cluster.waitUntilConverged(KEY_COUNT - 1);

        assertThat(admin.fetchDigests()).hasSameSizeAs(before).isNotEqualTo(before);
    }

    @Test
    void reportsStatus() throws Exception {
        NodeStatus status = admin.fetchStatus();

        assertThat(status.site()).isEqualTo("site1");
        assertThat(status.processCpuNanos()).isPositive();
        assertThat(status.metrics().get("peer_sent_bytes_total")).isPositive();
        assertThat(status.metrics().get("storage_log_batches_total")).isPositive();
        assertThat(status.diagnostics().get("live_nodes").isArray()).isTrue();
    }

    @Test
    void runsRegisteredCommandAndSurvivesItsFailure() throws Exception {
        cluster.getServer(0).registerAdminCommand("echo", CompletableFuture::completedFuture);
        cluster.getServer(0).registerAdminCommand("fail", _ -> {
            throw new IllegalStateException("expected failure");
        });

        assertThatThrownBy(() -> admin.executeCommand("fail", new byte[0])).hasMessageContaining("expected failure");
        assertThatThrownBy(() -> admin.executeCommand("dump", new byte[3])).hasMessageContaining("INVALID_REQUEST");
        assertThat(admin.executeCommand("echo", new byte[] {1, 2})).containsExactly(1, 2);
    }

    @Test
    void hasNoEmulationCommandByDefault() {
        assertThatThrownBy(() -> admin.setEmulationRules(EmulationRules.NONE))
                .hasMessageContaining("unknown admin command");
    }

    /** Writes a value that is large enough for a dump to need several pages. */
    private static void writeValue(Session session, Key key) {
        byte[] value = new byte[20_000];
        new Random().nextBytes(value);
        EXPECTED.put(key, new Expected(session.putValue(key, value), DumpEntry.computeChecksum(value)));
    }

    private static void checkEntry(DumpEntry entry) {
        assertThat(new Expected(entry.version(), entry.valueChecksum())).isEqualTo(EXPECTED.get(entry.key()));
        assertThat(entry.tombstone()).isEqualTo(entry.key().equals(DELETED_KEY));
    }
}
