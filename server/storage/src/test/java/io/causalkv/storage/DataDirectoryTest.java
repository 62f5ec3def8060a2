package io.causalkv.storage;

import static io.causalkv.storage.TestNode.CLUSTER_ID;
import static io.causalkv.storage.TestNode.NODE_ID;
import static io.causalkv.storage.TestNode.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.map.LocatorSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Identity, locking, damage to the store, and quarantine. */
final class DataDirectoryTest {
    private static final Key KEY = Key.of("items", "key");

    @TempDir
    Path directory;

    @Test
    void refusesDirectoryInUse() throws IOException {
        try (var _ = new TestNode(directory)) {
            assertThatThrownBy(() -> new TestNode(directory)).hasMessageContaining("is in use");
            assertThatThrownBy(() -> NodeStorage.quarantineDirectory(directory)).hasMessageContaining("is in use");
        }
    }

    @Test
    void refusesOtherIdentityWithoutReportingDamage() throws IOException {
        writeCheckpointedRow();
        assertThatThrownBy(() ->
                        NodeStorage.open(directory, CLUSTER_ID + 1, NODE_ID, StorageConfig.DEFAULT, _ -> {}, _ -> {}))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContainingAll("cluster_id=7", "cluster_id=8");
        assertThatThrownBy(() ->
                        NodeStorage.open(directory, CLUSTER_ID, NODE_ID + 1, StorageConfig.DEFAULT, _ -> {}, _ -> {}))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContainingAll("node_id=3", "node_id=4");
    }

    @Test
    void repeatsInterruptedCreation() throws IOException {
        new TestNode(directory).close();
        Files.move(directory.resolve("identity"), directory.resolve("identity.tmp"));
        Files.delete(directory.resolve("log/checkpoint"));
        try (var node = new TestNode(directory)) {
            assertThat(node.replayedRecords).isEmpty();
        }
    }

    @Test
    void startsEmptyAfterQuarantine() throws IOException {
        for (int round = 1; round <= 2; round++) {
            writeCheckpointedRow();
            FileDamage.flipBit(directory.resolve("identity"), 15);
            assertThatThrownBy(() -> new TestNode(directory)).isInstanceOf(CorruptStorageException.class);

            Path quarantine = NodeStorage.quarantineDirectory(directory);
            assertThat(quarantine).isEqualTo(directory.resolve("quarantine/" + round));
            assertThat(quarantine.resolve("log/checkpoint")).exists();
            try (var node = new TestNode(directory)) {
                assertThat(node.readRow(KEY)).isNull();
            }
        }
    }

    @Test
    void reportsDamagedTableOnEveryReadPath() throws IOException {
        writeCheckpointedRow();
        FileDamage.flipBit(findStoreFile(".sst"), 100);
        List<Consumer<TestNode>> reads = List.of(
                node -> node.readRow(KEY),
                node -> node.scanRows(new KeyRange(KEY, null), 10),
                node -> node.readCursor(LocatorSet.ALL, -1));
        for (Consumer<TestNode> read : reads) {
            try (var node = new TestNode(directory)) {
                assertThatThrownBy(() -> read.accept(node)).cause().isInstanceOf(CorruptStorageException.class);
            }
        }
    }

    @Test
    void reportsTruncatedAndMissingTable() throws IOException {
        writeCheckpointedRow();
        Path table = findStoreFile(".sst");
        FileDamage.truncateFile(table, Files.size(table) / 2);
        assertThatThrownBy(() -> new TestNode(directory)).isInstanceOf(CorruptStorageException.class);
        Files.delete(table);
        assertThatThrownBy(() -> new TestNode(directory)).isInstanceOf(CorruptStorageException.class);
    }

    /** RocksDB accepts a manifest with a torn tail, and would silently forget the last flush. */
    @Test
    void reportsStoreOlderThanCheckpoint() throws IOException {
        writeCheckpointedRow();
        Path manifest = findStoreFile("MANIFEST-");
        FileDamage.truncateFile(manifest, Files.size(manifest) - 10);
        assertThatThrownBy(() -> new TestNode(directory)).isInstanceOf(CorruptStorageException.class);
    }

    private void writeCheckpointedRow() throws IOException {
        try (var node = new TestNode(directory)) {
            node.store.mergeRow(createRow(KEY, 1, "v".repeat(40_000)));
            node.commitCheckpoint(List.of());
        }
    }

    private Path findStoreFile(String namePart) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("store"))) {
            return files.filter(file -> file.getFileName().toString().contains(namePart))
                    .max(Path::compareTo)
                    .orElseThrow();
        }
    }
}
