package io.causalkv.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.file.BackupWriter;
import io.causalkv.backup.file.Item;
import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PartBuilder;
import io.causalkv.backup.hold.ClusterHolds;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class RestoreTest {
    private static final String TOPOLOGY = """
            sites: {a: {region: eu}, b: {region: eu}, c: {region: eu}}
            keyspaces: {carts: {}, orders: {regions: [eu]}}
            """;
    private static final List<Key> KEYS = IntStream.range(0, 3000)
            .mapToObj(index -> Key.of("carts", "user" + index))
            .sorted()
            .toList();
    private static final String VALUE = "v".repeat(1024);

    private LocalCluster cluster;
    private CausalKvClient client;

    @TempDir
    Path directory;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = BackupFixtures.startCluster(TOPOLOGY);
        client = BackupFixtures.connectClient(cluster, "a");
    }

    @AfterEach
    void closeCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void neverOverwritesANewerValueOrBringsBackADeletedKey() throws IOException {
        BackupDirectory backup = writeBackup(1, KEYS, Map.of());
        BackupDirectory otherBackup = writeBackup(2, KEYS, Map.of());
        Session session = client.openSession();
        assertThatThrownBy(() ->
                        new BackupRestorer(createTarget(BackupFixtures.INTERRUPT_WRITING)).restoreBackup(backup, false))
                .isInstanceOf(CancellationException.class);
        session.deleteValue(KEYS.getLast());
        session.putText(KEYS.get(KEYS.size() - 2), "newer");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> restoreBackup(backup, false))
                .withMessageContaining("--resume");
        restoreBackup(backup, true);
        session.deleteValue(KEYS.get(0));
        session.putText(KEYS.get(1), "newer");
        restoreBackup(backup, true);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> restoreBackup(otherBackup, true))
                .withMessageContaining("another backup");

        List<String> values =
                session.getValues(KEYS).stream().map(ReadResult::getText).toList();
        assertThat(values).startsWith(null, "newer").endsWith("newer", (String) null);
        assertThat(values.subList(2, KEYS.size() - 2)).containsOnly(VALUE);
    }

    @Test
    void keepsARestrictedKeyspaceInItsRegionsThroughABackupAndAnExport() throws IOException {
        Key order = Key.of("orders", "1");
        BackupDirectory backup = writeBackup(1, List.of(order), Map.of("orders", List.of("na")));
        Path exported = directory.resolve("orders.jsonl");
        Exporter.exportItems(backup, Set.of(), Set.of(), exported, directory, Progress.IGNORED);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> restoreBackup(writeBackup(2, KEYS, Map.of("carts", List.of("eu"))), false))
                .withMessageContaining("'carts' is restricted to the regions [eu], but this cluster allows it in all");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> restoreBackup(backup, false))
                .withMessageContaining("allows it in [eu]");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Importer(createTarget(Progress.IGNORED)).importFile(exported, null, _ -> {}))
                .withMessageContaining("--allow-relocation orders");

        new Importer(createTarget(Progress.IGNORED, "orders")).importFile(exported, null, _ -> {});
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> new BackupRestorer(createTarget(Progress.IGNORED, "orders")).restoreBackup(backup, true))
                .withMessageContaining("not empty");
        assertThat(BackupFixtures.takeBackup(cluster, directory.resolve("taken"))
                        .readManifest()
                        .regionsByKeyspace())
                .isEqualTo(Map.of("orders", List.of("eu")));
    }

    @Test
    void refusesAPartThatIsDamagedOrReplacedBeforeOrDuringAResumedRestore() throws IOException {
        BackupDirectory backup = writeBackup(1, KEYS, Map.of());
        Path part = backup.path().resolve("part-00000.bin");
        byte[] intact = Files.readAllBytes(part);
        byte[] other = Files.readAllBytes(
                writeBackup(2, KEYS.subList(1, KEYS.size()), Map.of()).path().resolve("part-00000.bin"));
        byte[] zeroed = intact.clone();
        int secondBlockOffset = 16 + ByteBuffer.wrap(intact).getInt(8);
        // Any one block may be saved before the interruption, and a resumed restore does not read it again.
        Arrays.fill(zeroed, secondBlockOffset, zeroed.length, (byte) 0);
        assertThatThrownBy(() ->
                        new BackupRestorer(createTarget(BackupFixtures.INTERRUPT_WRITING)).restoreBackup(backup, false))
                .isInstanceOf(CancellationException.class);

        for (byte[] damaged : List.of(zeroed, other)) {
            Files.write(part, damaged);
            assertThatIOException()
                    .isThrownBy(() -> restoreBackup(backup, true))
                    .withMessageContaining("part-00000.bin is damaged");
            Files.write(part, intact);
            Progress replacer = (phase, itemCount, totalCount) -> {
                if (phase.equals("Verifying") && itemCount == totalCount) {
                    assertThatNoException().isThrownBy(() -> Files.write(part, damaged));
                }
            };
            assertThatIOException()
                    .isThrownBy(() -> new BackupRestorer(createTarget(replacer)).restoreBackup(backup, true))
                    .withMessageContaining("part-00000.bin is damaged");
        }
        Files.write(part, intact);
        restoreBackup(backup, true);

        assertThat(client.openSession().getValues(KEYS))
                .extracting(ReadResult::getText)
                .containsOnly(VALUE);
    }

    @Test
    void refusesARestoreIfAnotherBeginsWhileItChecksThatTheClusterIsEmpty() throws IOException {
        BackupDirectory backup = writeBackup(1, KEYS.subList(0, 1), Map.of());
        BackupDirectory otherBackup = writeBackup(2, KEYS.subList(1, 2), Map.of());
        var otherRestorer = new BackupRestorer(createTarget((_, _, _) -> {
            throw new CancellationException();
        }));
        var connectionCount = new AtomicInteger();
        // The first connection to each node lists the holds.
        int firstCheckNumber = cluster.getMap().getNodes().size() + 1;
        var restorer = new BackupRestorer(BackupFixtures.copyTarget(
                createTarget(Progress.IGNORED),
                node -> {
                    if (connectionCount.incrementAndGet() == firstCheckNumber) {
                        assertThatThrownBy(() -> otherRestorer.restoreBackup(otherBackup, false))
                                .isInstanceOf(CancellationException.class);
                    }
                    return BackupFixtures.connectToNode(node);
                },
                0));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> restorer.restoreBackup(backup, false))
                .withMessageContaining("another backup");

        restoreBackup(otherBackup, true);
        assertThat(client.openSession().getValues(KEYS.subList(0, 2)))
                .extracting(ReadResult::getText)
                .containsExactly(null, VALUE);
    }

    @Test
    void refusesNewKeysWhoseHomeOnlyHasTheTagOfASiteButRestoresExistingOnes() throws IOException {
        String home = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "site" + number)
                .filter(name -> Locator.computeTag(name) == Locator.computeTag("a"))
                .findFirst()
                .orElseThrow();
        Key key = Key.of("carts", home, "alice", "");
        Path file = Files.writeString(directory.resolve("items.jsonl"), "{\"key\":\"" + key + "\",\"value\":\"\"}");
        Session session = client.openSession();

        assertThatThrownBy(() -> session.putText(key, "new")).hasMessageContaining("UNKNOWN_HOME");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Importer(createTarget(Progress.IGNORED)).importFile(file, null, _ -> {}))
                .withMessageContaining("is not a site");
        restoreBackup(writeBackup(1, List.of(key), Map.of()), false);

        assertThat(session.getValue(key).getText()).isEqualTo(VALUE);
        session.deleteValue(key);
        assertThat(session.getValue(key).isFound()).isFalse();
    }

    /** One hash had expired at the start. The other expires during the restore, and its new one is permanent. */
    @Test
    void addsNoExpiredFieldToAHashThatIsCreatedAgain() throws Exception {
        List<Key> fields = Stream.of("renewed", "permanent")
                .map(name -> Key.of("carts", null, name, "expired"))
                .toList();
        long passedExpiry = 2;
        long pendingExpiry;
        try (ClusterHolds holds = createTarget(Progress.IGNORED).connectToHolds()) {
            pendingExpiry = holds.findTimestampBefore(System.nanoTime()) + 2_000_000;
        }
        var backup = new BackupDirectory(directory.resolve("backup"));
        try (BackupWriter writer = backup.createWriter()) {
            PartBuilder part = writer.createPart(0, 16 << 20);
            for (Key field : fields.stream().sorted().toList()) {
                byte[] header =
                        PartitionHeader.encodeHeader(0, field.equals(fields.getFirst()) ? passedExpiry : pendingExpiry);
                part.addItem(new Item(field, new Version(1, 0), new byte[1]));
                part.addItem(new Item(PartitionHeader.createHeaderKey(field), new Version(1, 1), header));
            }
            writer.writeManifest(Manifest.createManifest(
                    ~cluster.getMap().getClusterId(), 1, List.of(part.finishPart()), Map.of(), List.of()));
        }
        Session session = client.openSession();
        List<Key> newFields = fields.stream()
                .map(field -> field.withSortKey(new byte[] {'n'}))
                .toList();
        Progress recreator = BackupFixtures.runAtPhase("Verifying", () -> {
            Thread.sleep(Duration.ofSeconds(3));
            newFields.forEach(field -> session.putText(field, "new"));
            return session.runTransaction(Transaction.of(new Step.ExpirePartition(
                    newFields.getFirst().toPartition(), Expiration.ofTimeToLive(Duration.ofHours(1)), true)));
        });

        new BackupRestorer(createTarget(recreator)).restoreBackup(backup, false);

        assertThat(session.getValues(fields)).noneMatch(ReadResult::isFound);
        assertThat(session.getValues(newFields)).allMatch(ReadResult::isFound);
    }

    private void restoreBackup(BackupDirectory backup, boolean resume) throws IOException {
        new BackupRestorer(createTarget(Progress.IGNORED)).restoreBackup(backup, resume);
    }

    private LoadTarget createTarget(Progress progress, String... relocatableKeyspaces) throws IOException {
        return BackupFixtures.createTarget(cluster, client, directory, progress, relocatableKeyspaces);
    }

    private BackupDirectory writeBackup(long cutPosition, List<Key> keys, Map<String, List<String>> regionsByKeyspace)
            throws IOException {
        var backup = new BackupDirectory(directory.resolve("backup" + cutPosition));
        try (BackupWriter writer = backup.createWriter()) {
            PartBuilder part = writer.createPart(0, 16 << 20);
            for (Key key : keys) {
                part.addItem(new Item(key, new Version(1, key.getLocator()), VALUE.getBytes(UTF_8)));
            }
            int otherClusterId = ~cluster.getMap().getClusterId();
            writer.writeManifest(Manifest.createManifest(
                    otherClusterId, cutPosition, List.of(part.finishPart()), regionsByKeyspace, List.of()));
        }
        return backup;
    }
}
