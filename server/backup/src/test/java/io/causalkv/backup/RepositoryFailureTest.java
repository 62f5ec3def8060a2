package io.causalkv.backup;

import static io.causalkv.backup.BackupFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.repository.Routes;
import io.causalkv.backup.repository.Segment;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.backup.BackupChain;
import io.causalkv.protocol.backup.BackupRun;
import io.causalkv.protocol.backup.ExportException;
import io.causalkv.protocol.backup.ExportRequest;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class RepositoryFailureTest {
    private static LocalCluster cluster;
    private static CausalKvClient client;
    private static ClusterTasks tasks;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}}");
        client = BackupFixtures.connectClient(cluster, "a");
        tasks = new ClusterTasks(cluster.getMap(), BackupFixtures::connectToNode);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        tasks.close();
        client.close();
        cluster.close();
    }

    @Test
    void purgesTombstonesAfterTheRetentionAlthoughEveryAttemptFails() throws Exception {
        Key key = Key.of("carts", "deleted");
        Session session = client.openSession();
        try (Repository repository = BackupFixtures.openRepository(directory);
                AdminClient node = AdminClient.connect(
                        BackupFixtures.connectToNode(cluster.getMap().getNodes().getFirst()))) {
            var backup =
                    new RepositoryBackup(tasks, repository, BackupOptions.DEFAULT, Duration.ofSeconds(1), Set.of());
            backup.takeBackup(false);
            assertThat(repository.readIdentity().formatVersion()).isEqualTo(2);
            Files.createFile(directory.resolve("data/00000002"));
            session.deleteValue(key);
            waitUntil(() -> BackupFixtures.listKeys(node).contains(key));

            waitUntil(() -> {
                assertThatIOException()
                        .isThrownBy(() -> backup.takeBackup(false))
                        .withMessageContaining("cannot write");
                Thread.sleep(Duration.ofSeconds(2));
                return !BackupFixtures.listKeys(node).contains(key);
            });
        }
    }

    @Test
    void refusesAnExportWhoseRoutesWerePlannedForOtherRestrictions() {
        var spec = new TaskSpec.Export(
                new ExportRequest(0, 0, 0, 1, null, 0),
                1,
                Segment.createName(1),
                Routes.MAIN_STORE,
                Map.of("carts", List.of("eu")),
                null,
                0,
                FeatureLevels.SUPPORTED.max());

        assertThatExceptionOfType(ExportException.class)
                .isThrownBy(() -> tasks.runTask(tasks.listMemberIds().getFirst(), spec, _ -> {}))
                .withMessageContaining("the regions of a keyspace");
    }

    @Test
    void resumesTheBackupOfTheUnfinishedRestoreAndNotTheNewest() throws IOException {
        LoadTarget target = BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED);
        try (Repository repository = BackupFixtures.openRepository(directory);
                ClusterHolds holds = target.connectToHolds()) {
            BackupSummary first = commitForeignBackup(repository, 1, 1000);
            commitForeignBackup(repository, 2, 2000);
            PurgeHold hold = holds.publishHold(PurgeHold.createIngestion(
                    "backup." + first.clusterId() + ".1000.r.0", "", holds.findTimestampBefore(System.nanoTime())));
            BackupSummary resumed = RepositoryRestorer.findResumedBackup(target, repository);
            holds.cancelHold(hold);

            assertThat(resumed).isEqualTo(first);
        }
    }

    @Test
    void refusesToRestoreABackupFromTheFuture() throws IOException {
        try (Repository repository = BackupFixtures.openRepository(directory)) {
            BackupSummary backup =
                    commitForeignBackup(repository, 1, tasks.fetchView().timeMicros() + 3_600_000_000L);
            var restorer = new RepositoryRestorer(
                    BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED),
                    repository,
                    backup,
                    Set.of());

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreBackup(false))
                    .withMessageContaining("ahead of this cluster's");
        }
    }

    @Test
    void refusesToRestoreABackupOfAHigherFeatureLevel() throws IOException {
        LoadTarget current = BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED);
        var target = new LoadTarget(
                current.map().withProperties(current.map().getProperties().withFeatureLevel(5)),
                client,
                current.connector(),
                "",
                current.startNanos(),
                directory,
                Duration.ZERO,
                0,
                Set.of(),
                Progress.IGNORED);
        try (Repository repository = BackupFixtures.openRepository(directory)) {
            var restorer =
                    new RepositoryRestorer(target, repository, commitForeignBackup(repository, 1, 1000), Set.of());

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreBackup(false))
                    .withMessageContaining("topology upgrade");
        }
    }

    @Test
    void refusesAnExportOfACommandThatNamesNoFeatureLevel() {
        var spec = new TaskSpec.Export(
                new ExportRequest(0, 0, 0, 1, null, 0),
                1,
                Segment.createName(1),
                Routes.MAIN_STORE,
                null,
                null,
                0,
                null);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> tasks.runTask(tasks.listMemberIds().getFirst(), spec, _ -> {}))
                .withMessageContaining("Use the command line of the nodes' release");
    }

    /** A cluster that has returned to an earlier map would silently omit those rows. */
    @Test
    void refusesToFillLostShardsFromABackupWithAHomeThatTheClusterLacks() throws IOException {
        ClusterMap map = cluster.getMap();
        BackupChain chain = BackupChain.EMPTY.followMap(map);
        var segment = new Segment(
                Segment.createName(1),
                0,
                1,
                chain.shards().getFirst().generation(),
                false,
                1,
                1,
                1,
                1,
                Map.of("carts", Set.of("added")));
        var restorer = new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED));
        try (Repository repository = BackupFixtures.openRepository(directory)) {
            BackupSummary backup = repository.commitBackup(
                    1,
                    new BackupContents(map, chain, List.of(segment), Routes.MAIN_STORE, Map.of()),
                    new BackupRun.Cut(1, List.of()));

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreShards(repository, backup, true, List.of(), false))
                    .withMessageEndingWith("not sites of this cluster: added");
        }
    }

    /** Commits an empty backup of another cluster. */
    private static BackupSummary commitForeignBackup(Repository repository, long number, long cutPosition)
            throws IOException {
        ClusterMap map = cluster.getMap();
        var otherMap = new ClusterMap(
                ~map.getClusterId(),
                0,
                map.getSites(),
                map.getNodes(),
                map.getKeyspaces(),
                map.getShards(),
                map.getRings());
        repository.initializeStores(otherMap.getClusterId());
        return repository.commitBackup(
                number,
                new BackupContents(
                        otherMap, BackupChain.EMPTY.followMap(otherMap), List.of(), Routes.MAIN_STORE, Map.of()),
                new BackupRun.Cut(cutPosition, List.of()));
    }
}
