package io.causalkv.storage;

import static io.causalkv.storage.TestNode.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.engine.RangeFile;
import io.causalkv.storage.engine.RangeFileReader;
import io.causalkv.storage.io.CorruptStorageException;
import io.causalkv.storage.io.StorageMetric;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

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

    @Test
    void purgesNothingAfterAFlushThatBeganUnderARevokedPolicy() {
        node.store.mergeRow(createRow(getKey(1), 10, null));
        node.store.setPurgePolicy(_ -> true);

        node.awaitCompletion(onDurable -> {
            node.store.flush(onDurable);
            node.storage.getStore().revokePurgePolicy();
        });

        node.flushStore();
        assertThat(node.readCursor(LocatorSet.ALL, -1)).hasSize(1);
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

    /** Each flush has a row in the range of each file, and a cursor holds a snapshot. */
    @Test
    void ingestsIntoTheLastLevelBetweenFlushesOfLiveRows() throws Exception {
        List<Row> copied = createRows(4000, index -> createRow(getKey(index), 10, "copied"));
        var expected = new ArrayList<>(copied);
        node.store.getRangeFiles().setCopying(true);
        VersionStore.RowCursor cursor = node.store.openSortedCursor(LocatorSet.ALL);
        for (int part = 0; part < 8; part++) {
            for (int index = part; index < copied.size(); index += 100) {
                Row live = createRow(copied.get(index).key(), part % 2 == 0 ? 20 : 5, "live");
                node.store.mergeRow(live);
                expected.set(index, Row.merge(copied.get(index), live));
            }
            node.flushStore();
            node.ingestRows(copied.subList(500 * part, 500 * part + 500));
        }
        cursor.close();
        node.close();
        assertThat(inspectStore(RangeFileTest::hasStagedRows)).isTrue();
        assertThat(inspectStore(RocksDB::getLiveFilesMetaData))
                .filteredOn(table -> table.smallestKey()[0] >= 0)
                .hasSize(8)
                .allMatch(table -> table.level() == 6 && table.largestSeqno() == 0);

        node = new TestNode(directory);
        assertThat(node.readCursor(LocatorSet.ALL, -1))
                .map(RangeFileTest::describeRow)
                .isEqualTo(expected.stream().map(RangeFileTest::describeRow).toList());
        node.store.getRangeFiles().setCopying(false);
        node.flushStore();
        node.drainCursor(
                node.store.openSortedCursor(LocatorSet.ALL)); // It is opened after the staged rows have been copied.
        node.flushStore();
        node.drainCursor(node.store.openSortedCursor(LocatorSet.ALL));
        node.close();
        assertThat(inspectStore(RangeFileTest::hasStagedRows)).isFalse();
        node = new TestNode(directory);
        assertThat(node.readCursor(LocatorSet.ALL, -1))
                .map(RangeFileTest::describeRow)
                .isEqualTo(expected.stream().map(RangeFileTest::describeRow).toList());
    }

    @Test
    void removesBothEntriesOfAStagedRow() throws IOException {
        node.store.getRangeFiles().setCopying(true);
        node.store.mergeRow(createRow(getKey(1), 20, null));
        node.store.mergeRow(createRow(getKey(2), 5, "removed"));
        node.flushStore();
        node.ingestRows(createRows(3, index -> createRow(getKey(index), 10, "copied")));
        node.store.removeRows(List.of(getKey(2)), version -> version.timestamp() <= 10);
        node.store.setPurgePolicy(_ -> true);
        node.flushStore();
        node.waitUntil(() -> node.storage.getMetric(StorageMetric.PURGED_TOMBSTONES) == 1);

        assertThat(node.readCursor(LocatorSet.ALL, -1)).extracting(Row::key).containsExactly(getKey(0));
    }

    @Test
    void reportsTheRangeOfADamagedBlockOfStagedRows() throws IOException {
        List<Row> rows = createRows(300, index -> createRow(getKey(index), 10, "value" + index + "x".repeat(100)));
        node.store.getRangeFiles().setCopying(true);
        rows.forEach(node.store::mergeRow);
        node.flushStore();
        node.close();
        try (Stream<Path> files = Files.list(directory.resolve("store"))) {
            for (Path table :
                    files.filter(file -> file.toString().endsWith(".sst")).toList()) {
                String contents = Files.readString(table, StandardCharsets.ISO_8859_1);
                Files.writeString(table, contents.replace("value150x", "VALUE150x"), StandardCharsets.ISO_8859_1);
            }
        }

        node = new TestNode(directory);
        var lostRanges = new AtomicReference<>(LocatorRanges.EMPTY);
        node.store.setDamageListener((ranges, _, _) -> lostRanges.accumulateAndGet(ranges, LocatorRanges::uniteWith));
        assertThat(node.readRow(getKey(150))).isNull();
        assertThat(rows)
                .allMatch(row -> node.readRow(row.key()) != null
                        || lostRanges.get().contains(row.key().getLocator()))
                .anyMatch(row -> !lostRanges.get().contains(row.key().getLocator()));
    }

    private static String describeRow(Row row) {
        return row.key() + " " + row.version() + " " + new String(row.value(), StandardCharsets.UTF_8);
    }

    private static Boolean hasStagedRows(RocksDB database) {
        try (RocksIterator entries = database.newIterator()) {
            entries.seek(new byte[] {(byte) 0xFF, 0});
            return entries.isValid();
        }
    }

    private <T> T inspectStore(Function<RocksDB, T> inspection) throws RocksDBException {
        try (Options options = new Options().setMergeOperatorName("max");
                RocksDB database =
                        RocksDB.openReadOnly(options, directory.resolve("store").toString())) {
            return inspection.apply(database);
        }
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
