package io.causalkv.storage;

import static io.causalkv.storage.TestNode.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.engine.RangeFile;
import io.causalkv.storage.engine.RangeFileReader;
import io.causalkv.storage.io.CorruptStorageException;
import io.causalkv.storage.io.StorageMetric;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The hazards of range files that {@link StoreModelTest} does not cover. */
final class RangeFileTest {
    @TempDir
    Path directory;

    private TestNode node;

    @BeforeEach
    void openNode() throws IOException {
        node = new TestNode(directory);
    }

    @AfterEach
    void closeNode() {
        node.close();
    }

    @Test
    void detectsEachChangedByte() throws IOException {
        Path file = node.writeRangeFile(createRows(20, index -> createRow(getKey(index), index, "value" + index)));
        RangeFile expected = RangeFileReader.verifyFile(file);
        byte[] contents = Files.readAllBytes(file);
        for (int offset = 0; offset < contents.length; offset++) {
            contents[offset] ^= 0x10;
            Files.write(file, contents);
            contents[offset] ^= 0x10;
            try {
                RangeFile changed = RangeFileReader.verifyFile(file);
                assertThat(changed.checksum()).isNotEqualTo(expected.checksum());
                assertThat(changed.rowCount()).isEqualTo(expected.rowCount());
            } catch (CorruptStorageException e) {
                assertThat(e).hasMessageContaining(file.toString());
            }
        }
    }

    @Test
    void refusesTruncatedFileAndKeepsRunning() throws IOException {
        Path file = node.writeRangeFile(List.of(createRow(getKey(1), 1, "lost")));
        Files.write(file, new byte[10]);
        assertThatThrownBy(() -> node.awaitFuture(node.storage.getStore().ingestRangeFile(file)))
                .hasCauseInstanceOf(CorruptStorageException.class);
        assertThat(file).doesNotExist();
        node.ingestRows(List.of(createRow(getKey(1), 1, "kept")));
        assertThat(node.readRow(getKey(1)).value()).asString().isEqualTo("kept");
    }

    @Test
    void keepsIngestedRowsWithoutFlushAndDeletesScratchFiles() throws IOException {
        node.ingestRows(List.of(createRow(getKey(1), 100, "ingested")));
        Path abandoned = node.writeRangeFile(List.of(createRow(getKey(2), 1, "abandoned")));
        node.close();
        node = new TestNode(directory);
        assertThat(abandoned).doesNotExist();
        node.store.mergeRow(createRow(getKey(1), 50, "older"));
        node.flushStore();
        assertThat(node.readRow(getKey(1)).value()).asString().isEqualTo("ingested");
        assertThat(node.drainCursor(node.store.openCatchUpCursor(LocatorSet.ALL, 99)))
                .hasSize(1);
    }

    /** The count moves index entries from the heap to tables of their own. */
    @Test
    void purgesIngestedTombstonesAndExpiredRows() throws IOException {
        int rowCount = 120_000;
        node.ingestRows(createRows(
                rowCount,
                index -> index % 8 == 0
                        ? createRow(getKey(index), 10, null)
                        : new Row(getKey(index), new Version(10, 0), new byte[1], 10, List.of(), 20 + index * 1000L)));
        node.store.setPurgePolicy(new VersionStore.PurgePolicy() {
            @Override
            public boolean canPurge(Row tombstone) {
                return true;
            }

            @Override
            public long getMaxExpiry() {
                return 1L << 40;
            }
        });
        node.flushStore();
        node.waitUntil(() -> node.storage.getMetric(StorageMetric.PURGED_TOMBSTONES)
                        + node.storage.getMetric(StorageMetric.PURGED_EXPIRED_ROWS)
                == rowCount);
        assertThat(node.readCursor(LocatorSet.ALL, -1)).isEmpty();
    }

    @Test
    void readsIngestedRowsInBatches() throws IOException {
        node.ingestRows(createRows(5000, index -> createRow(getKey(index), 10, "value" + index)));
        for (int index = 0; index < 5000; index += 50) {
            assertThat(node.readRow(getKey(index)).value()).asString().isEqualTo("value" + index);
        }
        assertThat(node.storage.getMetric(StorageMetric.UNBATCHED_READS)).isLessThan(5);
    }

    private static List<Row> createRows(int rowCount, IntFunction<Row> factory) {
        return IntStream.range(0, rowCount)
                .mapToObj(factory)
                .sorted(Comparator.comparing(Row::key))
                .toList();
    }

    private static Key getKey(int index) {
        return Key.of("items", "key" + index);
    }
}
