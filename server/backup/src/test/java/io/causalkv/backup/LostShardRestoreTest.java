package io.causalkv.backup;

import static io.causalkv.backup.BackupFixtures.connectToNode;
import static io.causalkv.backup.BackupFixtures.listKeys;
import static io.causalkv.backup.BackupFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.BackupWriter;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PartBuilder;
import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.repository.BackupSummary;
import io.causalkv.backup.repository.Repository;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.FileTrees;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.LostShards;
import io.causalkv.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class LostShardRestoreTest {
    /** Both are in one partition, which is the unit of damage. */
    private static final Key EDITED_KEY = Key.of("carts", null, "alice", "1");

    private static final Key DELETED_KEY = Key.of("carts", null, "alice", "2");

    @TempDir
    Path directory;

    @Test
    void fillsAShardWithNoSurvivorAndKeepsTheNewerWritesAndPurgedDeletesOfOthers() throws Exception {
        try (LocalCluster cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}, d: {}}");
                CausalKvClient client = BackupFixtures.connectClient(cluster, "d")) {
            ClusterMap map = cluster.getMap();
            Node survivor = map.getNodes().getLast();
            Map<Boolean, List<Key>> keysBySurvival = IntStream.range(0, 100)
                    .mapToObj(index -> Key.of("carts", "user" + index))
                    .collect(Collectors.partitioningBy(
                            key -> map.findShard(key.getLocator()).findMember(survivor.id()) != null));
            Key editedKey = keysBySurvival.get(true).getFirst();
            Key deletedKey = keysBySurvival.get(true).getLast();
            List<Key> keys = List.of(keysBySurvival.get(false).getFirst(), editedKey, deletedKey);
            Session session = client.openSession();
            keys.forEach(key -> session.putText(key, "backed up"));
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            session.putText(editedKey, "newer");
            session.deleteValue(deletedKey);
            try (AdminClient admin = AdminClient.connect(connectToNode(survivor))) {
                waitUntil(() -> !listKeys(admin).contains(deletedKey));
            }
            cluster.injectFaults(Stream.of("a", "b", "c")
                    .map(site -> Fault.of(FaultAction.WIPE, "site:" + site))
                    .toList());
            cluster.healAll();
            var lostShards = new LostShards(map, BackupFixtures::connectToNode);
            waitUntilAllShardsAreLost(cluster);
            var restorer =
                    new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED));

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreShards(backup, false, List.of(), false))
                    .withMessageContainingAll("exists again", "--accept-loss");
            assertThat(lostShards.listShardIds()).hasSameSizeAs(map.getShards());
            assertThat(restorer.restoreShards(backup, true, List.of(), false).acceptedShards())
                    .hasSameSizeAs(map.getShards());

            assertThat(client.openSession().getValues(keys))
                    .extracting(ReadResult::getText)
                    .containsExactly("backed up", "newer", null);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreShards(backup, true, List.of(), false))
                    .withMessageContaining("no node reports");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsThePurgedDeletesOfAnUnverifiedVolumeAndFillsWhatItLacks(boolean isDamaged) throws Exception {
        try (LocalCluster cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}}");
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            Node survivor = cluster.getMap().getNodes().getLast();
            Path volume = Path.of(cluster.listNodes().getLast().dataDirectory());
            Key deletedKey = Key.of("carts", "deleted");
            Key keptKey = Key.of("carts", "kept");
            Key laterKey = Key.of("carts", "later");
            byte[] value = new byte[20_000];
            new SplittableRandom(1).nextBytes(value);
            byte[] shortValue = {1};
            Session session = client.openSession();
            var deletedItem = new Item(deletedKey, session.putValue(deletedKey, shortValue), shortValue);
            var keptItem = new Item(keptKey, session.putValue(keptKey, value), value);
            session.deleteValue(deletedKey);
            try (AdminClient admin = AdminClient.connect(connectToNode(survivor))) {
                waitUntil(() -> listKeys(admin).equals(List.of(keptKey)));
            }
            cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:c")));
            var laterItem = new Item(laterKey, session.putValue(laterKey, shortValue), shortValue);
            var backup = new BackupDirectory(directory.resolve("backup"));
            try (BackupWriter writer = backup.createWriter()) {
                PartBuilder part = writer.createPart(0, 1 << 20);
                for (Item item : Stream.of(deletedItem, keptItem, laterItem)
                        .sorted(Comparator.comparing(Item::key))
                        .toList()) {
                    part.addItem(item);
                }
                writer.writeManifest(Manifest.createManifest(
                        cluster.getMap().getClusterId(),
                        // A backup that has the deleted item precedes its delete.
                        keptItem.version().timestamp(),
                        List.of(part.finishPart()),
                        Map.of(),
                        List.of()));
            }
            cluster.injectFaults(List.of(Fault.of(FaultAction.WIPE, "site:a"), Fault.of(FaultAction.WIPE, "site:b")));
            deleteSuperblocks(cluster, survivor);
            if (isDamaged) {
                damageValue(volume, value);
            }
            cluster.healAll();
            waitUntilAllShardsAreLost(cluster);
            var restorer =
                    new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED));

            restorer.restoreShards(backup, true, List.of(), false);

            assertThat(client.openSession().getValue(keptKey).value()).isEqualTo(value);
            assertThat(client.openSession().getValue(laterKey).value()).isEqualTo(shortValue);
            if (!isDamaged) {
                assertThat(client.openSession().getValue(deletedKey).value()).isNull();
            }
        }
    }

    /** Both items are below the purge horizon and in one partition, which is the unit of damage. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsARangeThatIsDamagedOnEveryReplicaAndKeepsItsNewerRows(boolean isImporting) throws Exception {
        try (LocalCluster cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}}");
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            Key damagedKey = Key.of("carts", null, "alice", "1");
            Key editedKey = Key.of("carts", null, "alice", "2");
            // The value is incompressible and fills a block, so the next item is in another.
            byte[] value = new byte[20_000];
            new SplittableRandom(1).nextBytes(value);
            Session session = client.openSession();
            session.putValue(damagedKey, value);
            session.putText(editedKey, "backed up");
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            session.putText(editedKey, "newer");
            long editedMicros = session.getValue(editedKey).version().timestamp();
            for (Node node : cluster.getMap().getNodes()) {
                try (AdminClient admin = AdminClient.connect(connectToNode(node))) {
                    waitUntil(() ->
                            admin.fetchLossExtents().stream().allMatch(extent -> extent.purgeHorizon() > editedMicros));
                }
            }

            if (isImporting) {
                importPart(cluster, client, 0, editedKey, "newer");
                waitUntilImportLimitsHorizons(cluster);
            }

            cluster.injectFaults(Stream.of("a", "b", "c")
                    .map(site -> Fault.of(FaultAction.KILL, "site:" + site))
                    .toList());
            for (NodeInfo node : cluster.listNodes()) {
                damageValue(Path.of(node.dataDirectory()), value);
            }
            cluster.healAll();
            for (Node node : cluster.getMap().getNodes()) {
                waitUntil(() -> tryLookup(node, damagedKey));
            }
            var lostShards = new LostShards(cluster.getMap(), BackupFixtures::connectToNode);
            waitUntil(() -> lostShards
                    .listShardIds()
                    .contains(
                            cluster.getMap().findShard(damagedKey.getLocator()).id()));
            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreShards(backup, true, List.of(), false);

            assertThat(client.openSession().getValue(damagedKey).value()).isEqualTo(value);
            assertThat(client.openSession().getValue(editedKey).getText()).isEqualTo("newer");
            if (isImporting) {
                importPart(cluster, client, 1, damagedKey, "imported later");
                assertThat(client.openSession().getValue(damagedKey).getText()).isEqualTo("imported later");
            }
        }
    }

    @Test
    void fillsEveryMemberIfTheirOwnCopyStalls() throws Exception {
        String topology = "sites: {a: {}, b: {}, c: {}}\nround_trip_ms: {a: {b: 100, c: 100}, b: {c: 100}}";
        try (LocalCluster cluster = BackupFixtures.startClusterWithSlowTransfers(topology);
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            // The copy of these rows would take over a minute.
            IntStream.range(0, 1000)
                    .mapToObj(index ->
                            client.openSession().putValueAsync(Key.of("carts", "user" + index), new byte[4096]))
                    .toList()
                    .forEach(CompletableFuture::join);
            Repository repository = BackupFixtures.openRepository(directory.resolve("repository"));
            BackupSummary backup = BackupFixtures.takeBackup(cluster, repository, 1 << 20, Progress.IGNORED);
            cluster.injectFaults(List.of(Fault.of(FaultAction.WIPE, "site:b"), Fault.of(FaultAction.WIPE, "site:c")));
            cluster.healAll();
            waitUntilAllShardsAreLost(cluster);
            for (Node node : cluster.getMap().getNodes()) {
                try (AdminClient admin = AdminClient.connect(connectToNode(node))) {
                    waitUntil(() -> !listKeys(admin).isEmpty());
                }
            }
            cluster.injectFaults(List.of(Fault.of(FaultAction.PARTITION, "site:a", "site:b", "site:c")));
            List<Node> nodes = cluster.getMap().getNodes();
            // The partition lasts until the merge alone has given every row to every member.
            Progress progress = (phase, _, _) -> {
                if (phase.equals("Merging") && nodes.stream().allMatch(node -> countKeys(node) == 1000)) {
                    BackupFixtures.runAtPhase(phase, () -> {
                                cluster.healAll();
                                return true;
                            })
                            .reportProgress(phase, 0, 0);
                }
            };

            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, progress))
                    .restoreShards(repository, backup, true, List.of(), false);

            for (Node node : cluster.getMap().getNodes()) {
                try (AdminClient admin = AdminClient.connect(connectToNode(node))) {
                    assertThat(listKeys(admin)).hasSize(1000);
                }
            }
        }
    }

    private static int countKeys(Node node) {
        try (AdminClient admin = AdminClient.connect(connectToNode(node))) {
            return listKeys(admin).size();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void fillsADamagedRangeThatIsFoundOnlyAtTheEndOfACopy() throws Exception {
        String topology = "sites: {a: {}, b: {}, c: {}}\nround_trip_ms: {a: {b: 100, c: 100}, b: {c: 100}}";
        try (LocalCluster cluster = BackupFixtures.startClusterWithSlowTransfers(topology);
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            Key damagedKey = Key.of("carts", "damaged");
            byte[] value = new byte[20_000];
            new SplittableRandom(1).nextBytes(value);
            IntStream.range(0, 150)
                    .mapToObj(index ->
                            client.openSession().putValueAsync(Key.of("carts", "user" + index), new byte[4096]))
                    .toList()
                    .forEach(CompletableFuture::join);
            Session session = client.openSession();
            long writtenMicros = session.putValue(damagedKey, value).timestamp();
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            try (AdminClient admin = AdminClient.connect(
                    connectToNode(cluster.getMap().getNodes().getFirst()))) {
                waitUntil(() ->
                        admin.fetchLossExtents().stream().allMatch(extent -> extent.purgeHorizon() > writtenMicros));
            }
            cluster.injectFaults(List.of(
                    Fault.of(FaultAction.KILL, "site:a"),
                    Fault.of(FaultAction.WIPE, "site:b"),
                    Fault.of(FaultAction.WIPE, "site:c")));
            damageValue(Path.of(cluster.listNodes().getFirst().dataDirectory()), value);
            cluster.healAll();
            var lostShards = new LostShards(cluster.getMap(), BackupFixtures::connectToNode);
            for (Node node : cluster.getMap().getNodes()) {
                waitUntil(() -> tryLookup(node, Key.of("carts", "absent")));
            }
            waitUntil(() -> !lostShards.listShardIds().isEmpty());

            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreShards(backup, true, List.of(), false);

            assertThat(client.openSession().getValue(damagedKey).value()).isEqualTo(value);
        }
    }

    @Test
    void fillsAShardWithKeysOfAKeyspaceThatIsNotListed() throws Exception {
        String topology = """
                sites: {a: {region: eu}, b: {region: eu}, c: {region: eu}, d: {region: na}}
                keyspaces: {orders: {regions: [eu]}}
                """;
        try (LocalCluster cluster = BackupFixtures.startCluster(topology);
                CausalKvClient client = BackupFixtures.connectClient(cluster, "d")) {
            ClusterMap map = cluster.getMap();
            Key key = Key.of("legacy", "a", "1", "");
            Session session = client.openSession();
            Version version = session.putText(Key.of("orders", "1"), "");
            var backup = new BackupDirectory(directory.resolve("backup"));
            try (BackupWriter writer = backup.createWriter()) {
                PartBuilder part = writer.createPart(0, 1 << 20);
                part.addItem(new Item(key, version, "backed up".getBytes(StandardCharsets.UTF_8)));
                writer.writeManifest(Manifest.createManifest(
                        map.getClusterId(), version.timestamp(), List.of(part.finishPart()), Map.of(), List.of()));
            }
            Shard shard = map.findShard(key.getLocator());
            cluster.injectFaults(shard.members().stream()
                    .map(member -> Fault.of(
                            FaultAction.WIPE,
                            "site:" + map.getSiteOf(member.nodeId()).name()))
                    .toList());
            cluster.healAll();
            waitUntilAllShardsAreLost(cluster);

            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreShards(backup, true, List.of(), false);

            assertThat(client.openSession().getValue(key).getText()).isEqualTo("backed up");
            assertThatThrownBy(() -> session.putText(key, "new")).hasMessageContaining("UNKNOWN_KEYSPACE");
        }
    }

    @Test
    void restoresTheFieldsOfAnUnfinishedImport() throws Exception {
        try (LocalCluster cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}}");
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            Key key = Key.of("carts", null, "alice", "1");
            importPart(cluster, client, 0, key, "imported");
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            cluster.injectFaults(Stream.of("a", "b")
                    .map(site -> Fault.of(FaultAction.WIPE, "site:" + site))
                    .toList());
            cluster.healAll();
            waitUntilAllShardsAreLost(cluster);

            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreShards(backup, true, List.of(), false);

            assertThat(client.openSession().getValue(key).getText()).isEqualTo("imported");
        }
    }

    @Test
    void keepsTheWritesAndPurgedDeletesOfVolumesThatReturnAfterAnInterruptedRestore() throws Exception {
        try (LocalCluster cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}}");
                CausalKvClient client = BackupFixtures.connectClient(cluster, "c")) {
            Session session = client.openSession();
            List.of(EDITED_KEY, DELETED_KEY).forEach(key -> session.putText(key, "backed up"));
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            byte[] value = editAndPurge(cluster, session);
            stopNodes(cluster, 0, 1, 2);
            for (int nodeId : List.of(0, 1)) {
                Files.move(getVolume(cluster, nodeId), cluster.getDirectory().resolve("volume-" + nodeId));
            }
            damageValue(getVolume(cluster, 2), value);
            startAndAwaitLoss(cluster);
            Progress interrupter = (phase, keyCount, _) -> {
                if (phase.equals("Merging") && keyCount > 0) {
                    throw new CancellationException();
                }
            };

            assertThatThrownBy(() -> new LostShardRestorer(
                                    BackupFixtures.createTarget(cluster, client, directory, interrupter))
                            .restoreShards(backup, true, List.of(), false))
                    .isInstanceOf(CancellationException.class);
            for (int nodeId : List.of(0, 1)) {
                cluster.stopNode(nodeId);
                FileTrees.deleteTree(getVolume(cluster, nodeId));
                Files.move(cluster.getDirectory().resolve("volume-" + nodeId), getVolume(cluster, nodeId));
                cluster.startNode(nodeId);
            }

            waitUntilOnlyEditedKeyExists(cluster);
            assertThat(session.getValue(EDITED_KEY).value()).isEqualTo(value);
            assertThat(session.getValue(DELETED_KEY).isFound()).isFalse();
        }
    }

    @Test
    void keepsAPurgedDeleteAgainstAnOldCopyOfAVolume() throws Exception {
        try (LocalCluster cluster = BackupFixtures.startCluster("sites: {a: {}, b: {}, c: {}}");
                CausalKvClient client = BackupFixtures.connectClient(cluster, "c")) {
            Session session = client.openSession();
            List.of(EDITED_KEY, DELETED_KEY).forEach(key -> session.putText(key, "backed up"));
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            cluster.stopNode(1);
            Path oldCopy = cluster.getDirectory().resolve("old-copy");
            try (Stream<Path> files = Files.walk(getVolume(cluster, 1))) {
                for (Path file : files.toList()) {
                    Files.copy(file, oldCopy.resolve(getVolume(cluster, 1).relativize(file)));
                }
            }
            cluster.startNode(1);
            byte[] value = editAndPurge(cluster, session);
            stopNodes(cluster, 0, 1, 2);
            FileTrees.deleteTree(getVolume(cluster, 0));
            FileTrees.deleteTree(getVolume(cluster, 1));
            Files.move(oldCopy, getVolume(cluster, 1));
            deleteSuperblocks(cluster, cluster.getMap().getNode(2));
            startAndAwaitLoss(cluster);

            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreShards(backup, true, List.of(), false);

            assertThat(client.openSession().getValue(EDITED_KEY).value()).isEqualTo(value);
            assertThat(client.openSession().getValue(DELETED_KEY).isFound()).isFalse();
            waitUntilOnlyEditedKeyExists(cluster);
        }
    }

    /** Returns the new value of {@link #EDITED_KEY}, which is incompressible and fills a block. */
    private static byte[] editAndPurge(LocalCluster cluster, Session session) throws Exception {
        byte[] value = new byte[20_000];
        new SplittableRandom(1).nextBytes(value);
        session.putValue(EDITED_KEY, value);
        session.deleteValue(DELETED_KEY);
        waitUntilOnlyEditedKeyExists(cluster);
        return value;
    }

    private static void waitUntilOnlyEditedKeyExists(LocalCluster cluster) throws Exception {
        for (Node node : cluster.getMap().getNodes()) {
            waitUntil(() -> tryLookup(node, EDITED_KEY));
            try (AdminClient admin = AdminClient.connect(connectToNode(node))) {
                waitUntil(() -> listKeys(admin).equals(List.of(EDITED_KEY)));
            }
        }
    }

    private static void stopNodes(LocalCluster cluster, int... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            cluster.stopNode(nodeId);
        }
    }

    private static void startAndAwaitLoss(LocalCluster cluster) throws Exception {
        for (Node node : cluster.getMap().getNodes()) {
            cluster.startNode(node.id());
        }
        waitUntilAllShardsAreLost(cluster);
    }

    private static void waitUntilAllShardsAreLost(LocalCluster cluster) throws Exception {
        for (Node node : cluster.getMap().getNodes()) {
            waitUntil(() -> tryLookup(node, Key.of("carts", "absent")));
        }
        var lostShards = new LostShards(cluster.getMap(), BackupFixtures::connectToNode);
        waitUntil(() ->
                cluster.getMap().getShards().size() == lostShards.listShardIds().size());
    }

    private static Path getVolume(LocalCluster cluster, int nodeId) throws IOException {
        return Path.of(cluster.listNodes().get(nodeId).dataDirectory());
    }

    private void importPart(LocalCluster cluster, CausalKvClient client, int index, Key key, String value)
            throws IOException {
        Path file = Files.writeString(
                directory.resolve("part.jsonl"), "{\"key\":\"%s\",\"value\":\"%s\"}".formatted(key, value));
        new Importer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                .importFile(file, new Importer.Part("catalog", index, 2), _ -> {});
    }

    private static void waitUntilImportLimitsHorizons(LocalCluster cluster) throws Exception {
        try (var holds = new ClusterHolds(cluster.getMap(), BackupFixtures::connectToNode, "")) {
            long minTimestamp = holds.listHolds().getFirst().minTimestamp();
            for (Node node : cluster.getMap().getNodes()) {
                try (AdminClient admin = AdminClient.connect(connectToNode(node))) {
                    waitUntil(() -> admin.fetchLossExtents().stream()
                            .allMatch(extent -> extent.purgeHorizon() >= minTimestamp - 2));
                }
            }
        }
    }

    /** Makes {@code node} read the block of {@code key}, and returns false if it has not started yet. */
    private static boolean tryLookup(Node node, Key key) {
        try (AdminClient admin = AdminClient.connect(connectToNode(node))) {
            admin.fetchEntries(List.of(key));
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static void deleteSuperblocks(LocalCluster cluster, Node node) throws IOException {
        String pattern = ".*/" + NodeConfig.MARKER_DIRECTORY_NAME + "/cluster-.*-node-" + node.id() + "\\b.*";
        try (Stream<Path> files = Files.walk(cluster.getDirectory())) {
            List<Path> records =
                    files.filter(file -> file.toString().matches(pattern)).toList();
            assertThat(records).isNotEmpty();
            for (Path file : records) {
                Files.delete(file);
            }
        }
    }

    private static void damageValue(Path dataDirectory, byte[] value) throws IOException {
        String excerpt = new String(value, 100, 32, StandardCharsets.ISO_8859_1);
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            for (Path table :
                    files.filter(file -> file.toString().endsWith(".sst")).toList()) {
                String contents = Files.readString(table, StandardCharsets.ISO_8859_1);
                Files.writeString(
                        table, contents.replace(excerpt, "x".repeat(excerpt.length())), StandardCharsets.ISO_8859_1);
            }
        }
    }
}
