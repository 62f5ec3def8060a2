package io.causalkv.backup;

import static io.causalkv.backup.BackupFixtures.TIMEOUT;
import static io.causalkv.backup.BackupFixtures.connectClient;
import static io.causalkv.backup.BackupFixtures.takeBackup;
import static io.causalkv.backup.BackupFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.causalkv.backup.load.LoadTarget;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Pruner;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.Segment;
import io.causalkv.checker.HistoryChecker;
import io.causalkv.checker.history.History;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class RepositoryBackupTest {
    private static final String TOPOLOGY = """
            sites: {a: {}, b: {}, c: {}, d: {}}
            round_trip_ms: {a: {b: 4, c: 20, d: 120}, b: {c: 20, d: 120}, c: {d: 100}}
            """;

    /** Divides each shard into several scans. */
    private static final long SCAN_BYTES = 2048;

    private static final Key DELETED_KEY = Key.of("other", "deleted after the first backup");
    private static final Key EXPIRING_KEY = Key.of("other", "expiring");
    private static final Key COUNTER_KEY = Key.of("other", "counter");
    private static final Key LAST_KEY = Key.of("other", "c", "written just before the last backup", "");
    private static final List<Key> CHAIN_KEYS =
            IntStream.range(0, ChainLoad.KEY_COUNT).mapToObj(ChainLoad::getKey).toList();

    @TempDir
    Path directory;

    @Test
    void restoresAChainThatWasTakenUnderLoadAndFaultsIntoAnotherTopology() throws Exception {
        try (var history = new History();
                Repository repository = BackupFixtures.openRepository(directory.resolve("repository"));
                LocalCluster cluster = BackupFixtures.startCluster(TOPOLOGY);
                CausalKvClient nearClient = connectClient(cluster, "a");
                CausalKvClient farClient = connectClient(cluster, "d")) {
            Session session = nearClient.openSession();
            var load = new ChainLoad(history, List.of(nearClient, farClient));
            BackupSummary backup;
            try {
                waitUntil(() -> load.getWriteCount() > 2 * ChainLoad.KEY_COUNT);
                session.putText(DELETED_KEY, "old");
                session.putText(EXPIRING_KEY, "soon", Duration.ofHours(1));
                session.addToCounter(COUNTER_KEY, 5);
                interruptAndContinueBackup(cluster, repository);

                session.deleteValue(DELETED_KEY);
                session.addToCounter(COUNTER_KEY, 2);
                cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:b")));
                takeBackup(cluster, repository, SCAN_BYTES, Progress.IGNORED);

                cluster.healAll();
                session.putText(LAST_KEY, "saved");
                backup = takeBackup(cluster, repository, SCAN_BYTES, Progress.IGNORED);
                int writeCount = load.getWriteCount();
                waitUntil(() -> load.getWriteCount() > writeCount + ChainLoad.KEY_COUNT);
            } finally {
                load.stopSessions();
            }
            assertThat(backup.incompleteNodeIds()).isEmpty();
            assertThat(repository.readContents(backup).segments())
                    .filteredOn(segment -> !segment.incremental())
                    .extracting(Segment::name)
                    .hasSizeGreaterThan(cluster.getMap().getShards().size())
                    .allMatch(name -> name.startsWith("data/00000001/"));
            assertThat(new Pruner(repository, Progress.IGNORED)
                            .pruneBackups(1, Long.MAX_VALUE, false)
                            .deletedNumbers())
                    .containsExactly(1L, 2L);
            List<ReadResult> finalResults = session.getValues(CHAIN_KEYS);
            List<ReadResult> specialResults = session.getValues(List.of(EXPIRING_KEY, COUNTER_KEY, LAST_KEY));
            cluster.stop();

            List<ReadResult> results = restoreAndRead(repository, backup, specialResults);

            assertThat(results.stream().filter(ReadResult::isFound)).hasSizeGreaterThan(ChainLoad.KEY_COUNT / 2);
            load.recordSnapshot(results);
            assertThat(HistoryChecker.checkHistory(history).examples()).isEmpty();
            // The check has the power to fail: a mixture of the cut and the final state is not a cut.
            var mixture = new ArrayList<>(results.subList(0, ChainLoad.KEY_COUNT / 2));
            mixture.addAll(finalResults.subList(ChainLoad.KEY_COUNT / 2, ChainLoad.KEY_COUNT));
            load.recordSnapshot(mixture);
            assertThat(HistoryChecker.checkHistory(history).getViolationCount()).isPositive();
        }
    }

    private static void interruptAndContinueBackup(LocalCluster cluster, Repository repository) throws IOException {
        Progress interruption = (phase, _, _) -> {
            if (phase.equals("Changes")) {
                throw new IllegalStateException("interrupted");
            }
        };
        assertThatIllegalStateException().isThrownBy(() -> takeBackup(cluster, repository, SCAN_BYTES, interruption));
        assertThat(repository.listNumbers()).isEmpty();

        takeBackup(
                cluster,
                repository,
                SCAN_BYTES,
                (phase, _, _) -> assertThat(phase).isEqualTo("Changes"));
    }

    /** A node loses its disk once during the restore, and once afterwards. */
    private List<ReadResult> restoreAndRead(Repository repository, BackupSummary backup, List<ReadResult> expected)
            throws Exception {
        try (LocalCluster restored = BackupFixtures.startCluster("sites: {c: {}, x: {}, y: {}}");
                CausalKvClient client = connectClient(restored, "x")) {
            var wipe = new FutureTask<>(() -> wipeSite(restored, "site:y"));
            Progress wipeAfterFirstRows = (_, rowCount, _) -> {
                if (rowCount > 0) {
                    wipe.run();
                }
            };
            var restorer = new RepositoryRestorer(
                    new LoadTarget(
                            restored.getMap(),
                            client,
                            BackupFixtures::connectToNode,
                            "",
                            System.nanoTime(),
                            directory,
                            TIMEOUT,
                            0,
                            Set.of(),
                            wipeAfterFirstRows),
                    repository,
                    backup,
                    Set.of());
            restorer.restoreBackup(false);
            assertThat(wipe).succeedsWithin(Duration.ZERO);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreBackup(false))
                    .withMessageContaining("has finished");

            // The first token has only the position of a row, which is before the creation of this cluster.
            Session firstSession = client.openSession();
            assertThat(firstSession.getText(LAST_KEY)).hasValue("saved");
            Session session = client.resumeSession(firstSession.exportToken());
            List<ReadResult> results = session.getValues(CHAIN_KEYS);
            assertThat(session.getValues(List.of(EXPIRING_KEY, COUNTER_KEY, LAST_KEY)))
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
            assertThat(session.getText(DELETED_KEY)).isEmpty();
            Map<Key, Version> versions = dumpValues(restored, "c");
            assertThat(dumpValues(restored, "y")).isEqualTo(versions);

            wipeSite(restored, "site:x");
            waitUntil(() -> dumpValues(restored, "x").equals(versions));
            assertThat(session.addToCounter(COUNTER_KEY, 1)).isEqualTo(8);
            return results;
        }
    }

    private static boolean wipeSite(LocalCluster cluster, String selector) throws IOException {
        cluster.injectFaults(List.of(Fault.of(FaultAction.WIPE, selector)));
        cluster.healAll();
        cluster.waitUntilReady(TIMEOUT);
        return true;
    }

    private static Map<Key, Version> dumpValues(LocalCluster cluster, String siteName) throws IOException {
        ClusterMap map = cluster.getMap();
        Node node = map.getNodes().stream()
                .filter(candidate -> map.getSiteOf(candidate.id()).name().equals(siteName))
                .findFirst()
                .orElseThrow();
        var versionsByKey = new HashMap<Key, Version>();
        try (AdminClient admin = AdminClient.connect(BackupFixtures.connectToNode(node))) {
            admin.dumpEntries(entry -> {
                if (!entry.tombstone()) {
                    versionsByKey.put(entry.key(), entry.version());
                }
            });
        }
        return versionsByKey;
    }
}
