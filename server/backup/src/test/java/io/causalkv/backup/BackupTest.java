package io.causalkv.backup;

import static io.causalkv.backup.BackupFixtures.TIMEOUT;
import static io.causalkv.backup.BackupFixtures.connectClient;
import static io.causalkv.backup.BackupFixtures.connectToNode;
import static io.causalkv.backup.BackupFixtures.createTarget;
import static io.causalkv.backup.BackupFixtures.listKeys;
import static io.causalkv.backup.BackupFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.source.RemoteSource;
import io.causalkv.checker.HistoryChecker;
import io.causalkv.checker.history.History;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class BackupTest {

    private static final String TOPOLOGY = """
            sites: {a: {}, b: {}, c: {}, d: {}}
            round_trip_ms: {a: {b: 4, c: 20, d: 120}, b: {c: 20, d: 120}, c: {d: 100}}
            """;

    private static LocalCluster cluster;
    private static ClusterMap map;
    private static List<CausalKvClient> clients;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = BackupFixtures.startCluster(TOPOLOGY);
        map = cluster.getMap();
        clients = List.of(connectClient(cluster, "a"), connectClient(cluster, "c"), connectClient(cluster, "d"));
    }

    @AfterAll
    static void closeCluster() throws IOException {
        clients.forEach(CausalKvClient::close);
        cluster.close();
    }

    @Test
    void restoresACausallyConsistentCutThatWasTakenUnderLoad() throws Exception {
        var backup = new BackupDirectory(directory.resolve("backup"));
        Session session = clients.getFirst().openSession();
        Key lastKey = Key.of("other", "c", "written just before the backup", "");
        try (var history = new History()) {
            var load = new ChainLoad(history, clients);
            try {
                waitUntil(() -> load.getWriteCount() > 2 * ChainLoad.KEY_COUNT);
                session.putText(lastKey, "saved");
                BackupFixtures.takeBackup(cluster, backup.path());
            } finally {
                load.stopSessions();
            }
            assertThatIllegalArgumentException()
                    .isThrownBy(
                            () -> createRestorer(cluster, clients.getFirst()).restoreBackup(backup, true))
                    .withMessageContaining("taken from this cluster");

            try (LocalCluster restored = BackupFixtures.startCluster("sites: {c: {}, x: {}, y: {}}");
                    CausalKvClient client = connectClient(restored, "x")) {
                createRestorer(restored, client).restoreBackup(backup, false);

                List<ReadResult> results = readChainKeys(client);
                assertThat(results.stream().filter(ReadResult::isFound)).hasSizeGreaterThan(ChainLoad.KEY_COUNT / 2);
                assertThat(client.openSession().getText(lastKey)).hasValue("saved");
                load.recordSnapshot(results);
                assertThat(HistoryChecker.checkHistory(history).examples()).isEmpty();

                // The check has the power to fail: a mixture of the cut and the final state is not a cut.
                List<ReadResult> mixture = new ArrayList<>(results.subList(0, ChainLoad.KEY_COUNT / 2));
                mixture.addAll(readChainKeys(clients.getFirst()).subList(ChainLoad.KEY_COUNT / 2, ChainLoad.KEY_COUNT));
                load.recordSnapshot(mixture);
                assertThat(HistoryChecker.checkHistory(history).getViolationCount())
                        .isPositive();

                assertThatThrownBy(() -> client.resumeSession(session.exportToken()))
                        .hasMessageContaining("restore");
                assertThatIllegalArgumentException()
                        .isThrownBy(() -> createRestorer(restored, client).restoreBackup(backup, false))
                        .withMessageContaining("not empty");
            }
        }
    }

    @Test
    void yieldsADeleteThatOtherReplicasHavePurgedAndNoWriteAfterTheCut() throws Exception {
        Key key = Key.of("other", "deleted during the backup");
        Shard shard = map.findShard(key.getLocator());
        List<Node> replicas =
                shard.members().stream().map(Member::nodeId).map(map::getNode).toList();
        Session session = clients.getFirst().openSession();
        session.putText(key, "before");
        var source = new RemoteSource("source", connectToNode(replicas.getFirst()), List.of(shard.id()));
        try (AdminClient peer = AdminClient.connect(connectToNode(replicas.getLast()))) {
            source.open(map.getEpoch());
            waitUntil(() -> !peer.fetchEntries(List.of(key)).isEmpty());
            source.startPass();
            source.readPass(_ -> {});
            assertThatIOException()
                    .isThrownBy(() -> BackupFixtures.takeLevel4Backup(cluster, directory))
                    .withMessageContaining("another backup");

            // By the time the peer has purged a second, later tombstone, the source would have purged the first.
            for (Key deletedKey : List.of(key, key.withSortKey(new byte[] {2}))) {
                session.deleteValue(deletedKey);
                waitUntil(() -> listKeys(peer).contains(deletedKey));
                waitUntil(() -> {
                    source.renewLease();
                    session.putText(key.withSortKey(new byte[] {1}), "causes a flush");
                    return !listKeys(peer).contains(deletedKey);
                });
            }
            long cutPosition = source.holdSettling();
            waitUntil(() -> session.putText(key.withSortKey(new byte[] {1}), "").timestamp() > cutPosition);
            // Long enough that the source would have settled one of these without the hold.
            waitUntil(() -> session.putText(key, "after").timestamp() > cutPosition + 2_000_000);
            waitUntil(() -> peer.fetchEntries(List.of(key)).stream().anyMatch(entry -> entry.settled()));
            waitUntil(() -> source.startFinalPass(cutPosition));
            List<Item> items = new ArrayList<>();
            source.readPass(items::add);

            assertThat(source.finishCut(cutPosition)).isTrue();
            assertThat(items)
                    .filteredOn(item -> item.key().equals(key))
                    .extracting(Item::value)
                    .containsOnlyNulls();
        } finally {
            source.close().join();
        }
    }

    @Test
    void refusesWhileANodeIsDownOnlyWithTheMethodOfLevel4() throws Exception {
        cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:b")));
        try {
            assertThatIOException()
                    .isThrownBy(() -> BackupFixtures.takeLevel4Backup(cluster, directory))
                    .withMessageContaining("b/0");
            assertThat(directory).isEmptyDirectory();

            // The root of a new file system.
            Files.createDirectory(directory.resolve("lost+found"));
            BackupRestorer.verifyBackup(BackupFixtures.takeBackup(cluster, directory), Progress.IGNORED);
            assertThat(directory).isDirectoryNotContaining("glob:**incomplete*");
        } finally {
            cluster.healAll();
            cluster.waitUntilReady(TIMEOUT);
            try (NodeConnection seed = connectToNode(map.getNodes().getFirst())) {
                waitUntil(() -> seed.fetchState().join().liveNodes().stream().count()
                        == map.getNodes().size());
            }
        }
    }

    @Test
    void exportsWhatWasImported() throws Exception {
        List<String> lines = new ArrayList<>(IntStream.range(0, 2000)
                .mapToObj(
                        index -> String.format(Locale.ROOT, "{\"key\":\"bulk/%d\",\"value\":\"é\\n%d\"}", index, index))
                .toList());
        lines.add("{\"key\":\"bulk@d/%00%FF/sort\",\"value_base64\":\"/wA=\"}");
        Path file = Files.writeString(
                directory.resolve("in.jsonl"),
                "{\"key\":\"bulk/7\",\"value\":\"replaced\"}\n" + String.join("\n", lines));
        var backup = new BackupDirectory(directory.resolve("backup"));
        Path exported = directory.resolve("out.jsonl");

        new Importer(createTarget(cluster, clients.getFirst(), directory, Progress.IGNORED))
                .importFile(file, null, _ -> {});
        BackupFixtures.takeBackup(cluster, backup.path());
        Exporter.exportItems(backup, Set.of("bulk"), Set.of(), exported, directory, Progress.IGNORED);

        assertThat(Files.readAllLines(exported, StandardCharsets.UTF_8)).containsExactlyInAnyOrderElementsOf(lines);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(exported)))
                .isEqualTo("rw-------");
    }

    private static List<ReadResult> readChainKeys(CausalKvClient client) {
        return client.openSession()
                .getValues(IntStream.range(0, ChainLoad.KEY_COUNT)
                        .mapToObj(ChainLoad::getKey)
                        .toList());
    }

    private BackupRestorer createRestorer(LocalCluster target, CausalKvClient client) throws IOException {
        return new BackupRestorer(createTarget(target, client, directory, Progress.IGNORED));
    }
}
