package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.repository.BackupContents;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.backup.task.ClusterTasks;
import io.causalkv.backup.task.TaskSpec;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.Node;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class RestoreCancellationTest {
    private static final String TOPOLOGY = "sites: {a: {}, b: {}, c: {}}";
    private static final List<Key> KEYS = IntStream.range(0, 30)
            .mapToObj(number -> Key.of("carts", "cart" + number))
            .toList();

    @TempDir
    Path directory;

    @Test
    void copiesTheRowsThatOnlyOneNodeHasIngestedBeforeTheHoldEnds() throws Exception {
        try (Repository repository = BackupFixtures.openRepository(directory)) {
            BackupSummary backup = writeAndBackUpKeys(repository);
            try (LocalCluster cluster = BackupFixtures.startCluster(TOPOLOGY);
                    var tasks = new ClusterTasks(cluster.getMap(), BackupFixtures::connectToNode);
                    var holds = new ClusterHolds(cluster.getMap(), BackupFixtures::connectToNode, "")) {
                PurgeHold hold = holds.publishHold(PurgeHold.createIngestion(
                        "backup.0", "", holds.findTimestampBefore(System.nanoTime()), Set.of("carts")));
                holds.waitUntilWritesAreVisible();
                tasks.runTask(0, createIngestTask(repository, backup, hold, tasks), _ -> {});
                cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:c")));

                assertThatIOException()
                        .isThrownBy(() -> new RestoreCanceller(holds, tasks, Duration.ZERO).cancelHold(hold))
                        .withMessageContaining("needs every node");
                assertThat(holds.publishHold(hold).isCancelling()).isFalse();

                cluster.healAll();
                PurgeHold ended = new RestoreCanceller(holds, tasks, BackupFixtures.TIMEOUT).cancelHold(hold);

                assertThat(ended.isActive() || ended.isFinished()).isFalse();
                for (Node node : cluster.getMap().getNodes()) {
                    try (AdminClient admin = AdminClient.connect(BackupFixtures.connectToNode(node))) {
                        assertThat(BackupFixtures.listKeys(admin)).containsExactlyInAnyOrderElementsOf(KEYS);
                    }
                }
            }
        }
    }

    @Test
    void stopsAtItsCancellationAndAtAFieldThatPrecedesItsHold() throws Exception {
        try (Repository repository = BackupFixtures.openRepository(directory)) {
            BackupSummary backup = writeAndBackUpKeys(repository);
            try (LocalCluster cluster = BackupFixtures.startCluster(TOPOLOGY);
                    CausalKvClient client = BackupFixtures.connectClient(cluster, "a");
                    var holds = new ClusterHolds(cluster.getMap(), BackupFixtures::connectToNode, "")) {
                var cancellation = new FutureTask<>(
                        () -> holds.cancelHold(holds.listHolds().getFirst()));
                Progress canceller = (_, _, _) -> cancellation.run();
                var restorer = new RepositoryRestorer(
                        BackupFixtures.createTarget(cluster, client, directory, canceller),
                        repository,
                        backup,
                        Set.of());
                assertThatIOException()
                        .isThrownBy(() -> restorer.restoreBackup(false))
                        .withMessageEndingWith("was cancelled");

                // A command has found the cluster empty, and is about to publish its hold.
                long timestamp = holds.findTimestampBefore(System.nanoTime());
                client.openSession().putText(Key.of("carts", null, "emptied", "later"), "new");
                holds.publishHold(PurgeHold.createIngestion(
                        "backup." + backup.clusterId() + "." + backup.cutPosition() + ".r.0", "", timestamp));

                assertThatIllegalArgumentException()
                        .isThrownBy(() -> restorer.restoreBackup(true))
                        .withMessageContaining("was written as the restore began");
            }
        }
    }

    private static BackupSummary writeAndBackUpKeys(Repository repository) throws IOException {
        try (LocalCluster cluster = BackupFixtures.startCluster(TOPOLOGY);
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            Session session = client.openSession();
            KEYS.forEach(key -> session.putValue(key, new byte[100_000]));
            return BackupFixtures.takeBackup(cluster, repository, 1 << 30, Progress.IGNORED);
        }
    }

    private static TaskSpec createIngestTask(
            Repository repository, BackupSummary backup, PurgeHold hold, ClusterTasks tasks) throws IOException {
        BackupContents contents = repository.readContents(backup);
        return new TaskSpec.Ingest(
                new TaskSpec.Target(
                        repository.getAddress(), repository.readIdentity().id()),
                hold.name(),
                tasks.getMap().getEpoch(),
                backup.cutPosition(),
                contents.listUsedSegments(),
                contents.map(),
                Set.of(),
                0);
    }
}
