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
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostShardRestoreTest {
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
            waitUntil(() -> lostShards.listShardIds().size() == map.getShards().size());
            var restorer =
                    new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED));

            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreShards(backup, false))
                    .withMessageContainingAll("exists again", "--accept-loss");
            assertThat(lostShards.listShardIds()).hasSameSizeAs(map.getShards());
            assertThat(restorer.restoreShards(backup, true)).hasSameSizeAs(map.getShards());

            assertThat(session.getValues(keys))
                    .extracting(ReadResult::getText)
                    .containsExactly("backed up", "newer", null);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> restorer.restoreShards(backup, true))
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
                        laterItem.version().timestamp(),
                        List.of(part.finishPart()),
                        Map.of()));
            }
            cluster.injectFaults(List.of(Fault.of(FaultAction.WIPE, "site:a"), Fault.of(FaultAction.WIPE, "site:b")));
            deleteHostRecords(cluster, survivor);
            if (isDamaged) {
                damageValue(volume, value);
            }
            cluster.healAll();
            for (Node node : cluster.getMap().getNodes()) {
                waitUntil(() -> tryLookup(node, Key.of("carts", "absent")));
            }
            var lostShards = new LostShards(cluster.getMap(), BackupFixtures::connectToNode);
            waitUntil(() -> lostShards.listShardIds().size()
                    == cluster.getMap().getShards().size());
            var restorer =
                    new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED));

            try {
                restorer.restoreShards(backup, true);
            } catch (IOException exception) {
                // A compaction may have found the damage before the restore, which then needs only one run.
                assertThat(exception).hasMessageContaining("may have lost more data");
                assertThat(isDamaged).isTrue();
                restorer.restoreShards(backup, true);
            }

            assertThat(session.getValue(keptKey).value()).isEqualTo(value);
            assertThat(session.getValue(laterKey).value()).isEqualTo(shortValue);
            if (!isDamaged) {
                assertThat(session.getValue(deletedKey).value()).isNull();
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
                    .restoreShards(backup, true);

            assertThat(session.getValue(damagedKey).value()).isEqualTo(value);
            assertThat(session.getValue(editedKey).getText()).isEqualTo("newer");
            if (isImporting) {
                importPart(cluster, client, 1, damagedKey, "imported later");
                assertThat(session.getValue(damagedKey).getText()).isEqualTo("imported later");
            }
        }
    }

    @Test
    void failsWithoutAcceptingTheLossIfTheCopyStalls() throws Exception {
        String topology = "sites: {a: {}, b: {}, c: {}}\nround_trip_ms: {a: {b: 100, c: 100}, b: {c: 100}}";
        try (LocalCluster cluster = BackupFixtures.startClusterWithSlowTransfers(topology);
                CausalKvClient client = BackupFixtures.connectClient(cluster, "a")) {
            // The copy of these rows would take over a minute.
            IntStream.range(0, 1000)
                    .mapToObj(index ->
                            client.openSession().putValueAsync(Key.of("carts", "user" + index), new byte[4096]))
                    .toList()
                    .forEach(CompletableFuture::join);
            BackupDirectory backup = BackupFixtures.takeBackup(cluster, directory.resolve("backup"));
            cluster.injectFaults(List.of(Fault.of(FaultAction.WIPE, "site:b"), Fault.of(FaultAction.WIPE, "site:c")));
            cluster.healAll();
            var lostShards = new LostShards(cluster.getMap(), BackupFixtures::connectToNode);
            List<Integer> shardIds =
                    cluster.getMap().getShards().stream().map(Shard::id).toList();
            waitUntil(() -> lostShards.listShardIds().equals(shardIds));
            var partitionNanos = new AtomicLong();
            Progress partitionInjector =
                    BackupFixtures.runAtPhase("Waiting until the replicas have copied the surviving rows", () -> {
                        // The rows that arrive meanwhile must restart the timeout.
                        Thread.sleep(Duration.ofSeconds(5));
                        partitionNanos.set(System.nanoTime());
                        cluster.injectFaults(List.of(Fault.of(FaultAction.PARTITION, "site:a", "site:b", "site:c")));
                        return true;
                    });
            var restorer =
                    new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, partitionInjector));
            var restore = new FutureTask<>(() -> restorer.restoreShards(backup, true));
            Thread.ofPlatform().daemon().start(restore);

            assertThatThrownBy(() -> restore.get(2 * BackupFixtures.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .hasCauseInstanceOf(IOException.class)
                    .hasMessageContainingAll("no row for 30 s", "b/0", "c/0");
            assertThat(Duration.ofNanos(System.nanoTime() - partitionNanos.get()))
                    .isGreaterThan(Duration.ofSeconds(30));
            assertThat(lostShards.listShardIds()).isEqualTo(shardIds);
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
                    .restoreShards(backup, true);

            assertThat(session.getValue(damagedKey).value()).isEqualTo(value);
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
                        map.getClusterId(), version.timestamp(), List.of(part.finishPart()), Map.of()));
            }
            Shard shard = map.findShard(key.getLocator());
            cluster.injectFaults(shard.members().stream()
                    .map(member -> Fault.of(
                            FaultAction.WIPE,
                            "site:" + map.getSiteOf(member.nodeId()).name()))
                    .toList());
            cluster.healAll();
            var lostShards = new LostShards(map, BackupFixtures::connectToNode);
            waitUntil(() -> lostShards.listShardIds().size() == map.getShards().size());

            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreShards(backup, true);

            assertThat(session.getValue(key).getText()).isEqualTo("backed up");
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
            var lostShards = new LostShards(cluster.getMap(), BackupFixtures::connectToNode);
            waitUntil(() -> lostShards.listShardIds().size()
                    == cluster.getMap().getShards().size());

            new LostShardRestorer(BackupFixtures.createTarget(cluster, client, directory, Progress.IGNORED))
                    .restoreShards(backup, true);

            assertThat(client.openSession().getValue(key).getText()).isEqualTo("imported");
        }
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

    private static void deleteHostRecords(LocalCluster cluster, Node node) throws IOException {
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
