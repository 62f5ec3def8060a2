package io.causalkv.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.io.StorageConfig;
import io.causalkv.storage.io.StorageMetric;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store of several levels, whose tables have dictionaries and whose indexes exceed their share of the memory. */
final class LargeStoreTest {
    private static final int KEY_COUNT = 40_000;
    private static final int BLOCK_ROW_COUNT = 40;
    private static final List<Key> KEYS = IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> Key.of("items", "key" + index))
            .sorted()
            .toList();
    private static final StorageConfig CONFIG =
            new StorageConfig(2 << 20, 64 << 10, 32 << 10, 256 << 10, Duration.ofHours(1), 0, 0, 2, false);

    @TempDir
    Path directory;

    private LocatorRanges reportedRanges = LocatorRanges.EMPTY;

    @BeforeEach
    void writeRows() throws IOException {
        try (TestNode node = openNode()) {
            for (int flushIndex = 0; flushIndex < 16; flushIndex++) {
                for (int index = flushIndex; index < KEY_COUNT; index += 16) {
                    node.store.mergeRow(createRow(index));
                }
                node.flushStore();
            }
            node.waitUntil(() -> measureTableBytes() < KEY_COUNT * 200L);
        }
    }

    @Test
    void borrowsRowCacheMemoryUntilAMissTakesOneRead() throws IOException {
        try (TestNode node = openNode()) {
            var random = new Random(1);
            node.waitUntil(() -> {
                long readCount = node.storage.getMetric(StorageMetric.BATCHED_DISK_READS);
                long lookupCount = node.storage.getMetric(StorageMetric.BATCHED_LOOKUPS);
                random.ints(300, 0, KEY_COUNT)
                        .forEach(index -> assertThat(
                                        node.readRow(KEYS.get(index)).value())
                                .isEqualTo(createRow(index).value()));
                node.runReadyCallbacks();
                return node.storage.getMetric(StorageMetric.LENT_CACHE_BYTES) > 0
                        && node.storage.getMetric(StorageMetric.BATCHED_DISK_READS) - readCount
                                < 1.1 * (node.storage.getMetric(StorageMetric.BATCHED_LOOKUPS) - lookupCount);
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"data", "metaindex", "dictionary"})
    void losesTheRowsOfATableOnlyWithItsDictionary(String damagedPart) throws IOException {
        Path table = listTables()
                .filter(file -> findText(file.toPath(), "rocksdb.compression_dict") >= 0)
                .max(Comparator.comparingLong(File::length))
                .orElseThrow()
                .toPath();
        FileDamage.flipBit(
                table,
                switch (damagedPart) {
                    case "data" -> 20_000;
                    case "metaindex" -> findText(table, "rocksdb.compression_dict");
                    default -> findText(table, "7\u00a40\u00ec") + 100;
                });
        try (TestNode node = openNode()) {
            List<Row> rows = node.readCursor(LocatorSet.ALL, -1);
            assertThat(node.storage.getMetric(StorageMetric.DAMAGED_FILES)).isEqualTo(1);
            switch (damagedPart) {
                case "data" -> assertThat(KEY_COUNT - rows.size()).isBetween(1, BLOCK_ROW_COUNT);
                case "metaindex" -> assertThat(rows).hasSize(KEY_COUNT);
                default -> assertThat(KEY_COUNT - rows.size()).isGreaterThan(BLOCK_ROW_COUNT);
            }
            for (int index = 0; index < KEY_COUNT; index += 7) {
                if (!reportedRanges.contains(KEYS.get(index).getLocator())) {
                    assertThat(node.readRow(KEYS.get(index)).value())
                            .isEqualTo(createRow(index).value());
                }
            }
        }
    }

    /** The cursor's snapshot needs the dropped rows, so their tables must not be deleted under it. */
    @Test
    void keepsDroppedRowsForAnOpenCursor() throws IOException {
        try (TestNode node = openNode()) {
            VersionStore.RowCursor cursor = node.store.openCursor(LocatorSet.ALL, -1);
            node.store.clearRows(StoreSpaceTest.ONE_RUN);
            node.flushStore();
            assertThat(node.drainCursor(cursor)).hasSize(KEY_COUNT);
            assertThat(node.readCursor(LocatorSet.ALL, -1)).isEmpty();
        }
    }

    private TestNode openNode() throws IOException {
        var node = new TestNode(directory, CONFIG, UnaryOperator.identity());
        node.store.setDamageListener((ranges, _, _) -> reportedRanges = reportedRanges.uniteWith(ranges));
        return node;
    }

    private static Row createRow(int index) {
        String value = new Random(index * 1_000_003L)
                .ints(25, 0, 40)
                .mapToObj(word -> Long.toString(word * 0x9E3779B97F4A7C15L, 36) + " value ")
                .collect(Collectors.joining());
        return TestNode.createRow(KEYS.get(index), 1, value);
    }

    private static int findText(Path file, String text) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1).lastIndexOf(text);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private Stream<File> listTables() {
        return Stream.of(directory.resolve("store").toFile().listFiles((_, name) -> name.endsWith(".sst")));
    }

    private long measureTableBytes() {
        return listTables().mapToLong(File::length).sum();
    }
}
