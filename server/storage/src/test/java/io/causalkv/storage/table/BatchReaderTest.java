package io.causalkv.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteOptions;

/** Compares the batch reader with RocksDB's own reads. */
@ParameterizedClass(name = "format {0}")
@ValueSource(ints = {TableFormat.LEVEL_5_VERSION, TableFormat.LEVEL_6_VERSION})
final class BatchReaderTest {
    private static final int KEY_COUNT = 4000;
    private static final int MAX_OPEN_TABLES = 4;

    static {
        RocksDB.loadLibrary();
    }

    @Parameter
    int version;

    @TempDir
    Path directory;

    private final Options options = new Options();
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final List<byte[]> keys = new ArrayList<>();
    private Random random = new Random(1);
    private RocksDB database;
    private BatchReader reader;
    private ManifestReader manifest;
    private byte[] withheldKey;
    private Snapshot readSnapshot;

    private final class TestRequest implements BatchReader.Request {
        final byte[] key;
        byte[] value;
        boolean completed;

        TestRequest(byte[] key) {
            this.key = key;
        }

        @Override
        public byte[] getEngineKey() {
            return key;
        }

        @Override
        public long getMaxSequence() {
            return readSnapshot == null ? Long.MAX_VALUE : readSnapshot.getSequenceNumber();
        }

        @Override
        public void acceptValue(MemorySegment segment) {
            assertThat(completed).isFalse();
            completed = true;
            value = segment == null ? null : segment.toArray(JAVA_BYTE);
        }
    }

    @AfterEach
    void closeDatabase() {
        reader.close();
        database.close();
        options.close();
        unlogged.close();
    }

    /** Snapshots keep several versions of a key in one table, which changes the format of its index. */
    @ParameterizedTest(name = "seed={0} {1} snapshots={2}")
    @CsvSource({"1,UNIVERSAL,false", "2,UNIVERSAL,true", "3,LEVEL,false", "4,LEVEL,true"})
    void completesEveryReadOfValuesAndDeletions(long seed, CompactionStyle style, boolean keepsSnapshots)
            throws RocksDBException {
        random = new Random(seed);
        openDatabase(TableFormat.createTableConfig(version), style);
        var snapshots = new ArrayList<Snapshot>();
        for (int round = 0; round < 10; round++) {
            for (int count = 0; count < 2000; count++) {
                if (random.nextInt(6) == 0) {
                    database.delete(unlogged, chooseKey());
                } else {
                    database.put(unlogged, chooseKey(), createBytes(random.nextInt(300)));
                }
                if (keepsSnapshots && count % 200 == 0) {
                    snapshots.add(database.getSnapshot());
                }
            }
            flushTable();
            assertThat(countCompletedReads()).isEqualTo(KEY_COUNT);
        }
        snapshots.forEach(database::releaseSnapshot);
    }

    @ParameterizedTest(name = "snapshots={0}")
    @CsvSource({"false", "true"})
    void combinesMergeOperandsWithOlderValuesAndDeletions(boolean keepsSnapshots) throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.LEVEL);
        var snapshots = new ArrayList<Snapshot>();
        for (int round = 0; round < 10; round++) {
            for (int count = 0; count < 3000; count++) {
                switch (random.nextInt(5)) {
                    case 0 -> database.delete(unlogged, chooseKey());
                    case 1 -> database.put(unlogged, chooseKey(), createBytes(1 + random.nextInt(300)));
                    default -> database.merge(unlogged, chooseKey(), createBytes(1 + random.nextInt(300)));
                }
                if (keepsSnapshots && count % 200 == 0) {
                    snapshots.add(database.getSnapshot());
                }
            }
            flushTable();
            assertThat(countCompletedReads()).isGreaterThan(keepsSnapshots ? KEY_COUNT / 4 : KEY_COUNT * 9 / 10);
        }
        snapshots.forEach(database::releaseSnapshot);
    }

    @Test
    void readsCompressedBlocksOfMoreTablesThanItKeepsOpen() throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.LEVEL);
        for (int index = 0; index < KEY_COUNT; index++) {
            database.put(unlogged, keys.get(index), Arrays.copyOf(createBytes(8), 1000));
            if (index % 400 == 399) {
                flushTable();
            }
        }
        List<LiveFileMetaData> tables = database.getLiveFilesMetaData();
        assertThat(tables).hasSizeGreaterThan(2 * MAX_OPEN_TABLES);
        assertThat(tables.stream().mapToLong(LiveFileMetaData::size).sum()).isLessThan(KEY_COUNT * 400L);
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT);
    }

    @Test
    void readsTheValuesOfASnapshotAndLeavesLaterChangesToRocksDb() throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.LEVEL);
        putAllKeys();
        readSnapshot = database.getSnapshot();
        for (int index = 0; index < 300; index += 3) {
            database.put(unlogged, keys.get(index), createBytes(10));
            database.merge(unlogged, keys.get(index + 1), new byte[] {-1, -1, -1});
            database.delete(unlogged, keys.get(index + 2));
        }
        flushTable();
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT - 300);
        Path file = directory.resolve("ingested");
        try (var fileOptions = new EnvOptions();
                var writer = new SstFileWriter(fileOptions, options);
                var ingestion = new IngestExternalFileOptions()) {
            writer.open(file.toString());
            writer.put(keys.getLast(), createBytes(10));
            writer.finish();
            database.ingestExternalFile(List.of(file.toString()), ingestion);
        }
        refreshTables();
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT - 301);
        database.compactRange();
        refreshTables();
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT - 301);
        database.releaseSnapshot(readSnapshot);
    }

    @Test
    void readsConcurrentlyWhileTablesAreClosedAndReplaced() throws Exception {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.LEVEL);
        putAllKeys();
        try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
            var completedCounts = new ArrayList<Future<Integer>>();
            for (int round = 0; round < 4; round++) {
                for (int taskCount = 0; taskCount < 3; taskCount++) {
                    completedCounts.add(executor.submit(this::countCompletedReads));
                }
                database.put(unlogged, new byte[] {(byte) (60 * round)}, createBytes(10));
                database.compactRange();
                refreshTables();
            }
            int completedCount = 0;
            for (Future<Integer> count : completedCounts) {
                completedCount += count.get();
            }
            assertThat(completedCount).isGreaterThan(KEY_COUNT);
        }
    }

    @Test
    void leavesWithheldKeyToRocksDb() throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.LEVEL);
        putAllKeys();
        withheldKey = keys.getFirst();
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT - 1);
    }

    @Test
    void readsOneBlockForAdjacentKeysOnceTheIndexIsCached() throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.LEVEL);
        database.put(unlogged, new byte[] {1}, createBytes(10));
        database.put(unlogged, new byte[] {2}, createBytes(10));
        flushTable();
        assertThat(reader.readValues(List.of(new TestRequest(new byte[] {1})))).isGreaterThan(1);
        assertThat(reader.readValues(List.of(new TestRequest(new byte[] {1}), new TestRequest(new byte[] {2}))))
                .isEqualTo(1);
    }

    /** Release 0.3.0 has a restart point at every entry of an index. */
    @ParameterizedTest(name = "restartInterval={0}")
    @ValueSource(ints = {1, 16})
    void readsIndexesOfKeysWithALongCommonPrefix(int restartInterval) throws RocksDBException {
        openDatabase(
                TableFormat.createTableConfig(version).setIndexBlockRestartInterval(restartInterval),
                CompactionStyle.LEVEL);
        keys.replaceAll(
                key -> ByteBuffer.allocate(100 + key.length).put(100, key).array());
        putAllKeys();
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT);
    }

    @Test
    void leavesLargeValuesAndRangeDeletionsToRocksDb() throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.LEVEL);
        putAllKeys();
        database.put(unlogged, keys.get(1), createBytes(100_000));
        flushTable();
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT - 1);

        database.deleteRange(unlogged, new byte[] {0x10}, new byte[] {0x50});
        flushTable();
        assertThat(countCompletedReads()).isBetween(KEY_COUNT / 2, KEY_COUNT - KEY_COUNT / 8);
    }

    @Test
    void leavesTablesOfEarlierReleasesToRocksDbUntilTheyAreCompacted() throws RocksDBException {
        openDatabase(new BlockBasedTableConfig(), CompactionStyle.UNIVERSAL);
        putAllKeys();
        reader.close();
        database.close();
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.UNIVERSAL);
        database.put(unlogged, keys.getFirst(), createBytes(10));
        flushTable();
        assertThat(countCompletedReads()).isEqualTo(1);

        database.compactRange();
        refreshTables();
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT);
    }

    @Test
    void leavesDamagedBlockToRocksDb() throws RocksDBException, IOException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.UNIVERSAL);
        putAllKeys();
        LiveFileMetaData table = database.getLiveFilesMetaData().getFirst();
        try (var file =
                new RandomAccessFile(Path.of(table.path(), table.fileName()).toFile(), "rw")) {
            int original = file.read();
            file.seek(0);
            file.write(original ^ 1);
        }
        var request = new TestRequest(table.smallestKey());
        reader.readValues(List.of(request));
        assertThat(request.completed).isFalse();
    }

    @Test
    void leavesAnOlderTableWithTheNameOfANewerOneToRocksDb() throws RocksDBException, IOException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.UNIVERSAL);
        for (byte value = 1; value <= 2; value++) {
            database.put(unlogged, keys.getFirst(), new byte[] {value});
            flushTable();
        }
        List<Path> newestFirst = database.getLiveFilesMetaData().stream()
                .map(table -> Path.of(table.path(), table.fileName()))
                .toList();
        assertThat(newestFirst.getLast()).hasSize(Files.size(newestFirst.getFirst()));
        Files.copy(newestFirst.getLast(), newestFirst.getFirst(), StandardCopyOption.REPLACE_EXISTING);

        var request = new TestRequest(keys.getFirst());
        reader.readValues(List.of(request));
        assertThat(request.completed).isFalse();
    }

    /** Each record of the manifest has two keys of 10 KB, so the records span its blocks of 32 KiB. */
    @Test
    void findsTheIdsInFragmentedManifestRecords() throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.UNIVERSAL);
        for (int index = 0; index < 8; index++) {
            keys.set(index, createBytes(10_000));
            database.put(unlogged, keys.get(index), createBytes(10));
            flushTable();
        }
        assertThat(countCompletedReads()).isEqualTo(KEY_COUNT);
    }

    @Test
    void excludesAbsentKeysWithRocksDbsFilter() throws RocksDBException {
        openDatabase(TableFormat.createTableConfig(version), CompactionStyle.UNIVERSAL);
        // A read of this table's only data block would be left to RocksDB.
        database.put(unlogged, new byte[] {0}, new byte[0]);
        database.put(unlogged, new byte[] {-1, -1}, createBytes(100_000));
        flushTable();
        assertThat(countCompletedReads()).isGreaterThan(KEY_COUNT * 9 / 10);
    }

    /** Small blocks and files give many partitions and levels, and the cache holds only some of the partitions. */
    private void openDatabase(BlockBasedTableConfig tableConfig, CompactionStyle style) throws RocksDBException {
        options.setCreateIfMissing(true)
                .setTableFormatConfig(
                        tableConfig.setBlockSize(512).setMetadataBlockSize(512).setFilterPolicy(new BloomFilter(10)))
                .useFixedLengthPrefixExtractor(Long.BYTES)
                .setMergeOperatorName("max")
                .setCompressionType(CompressionType.ZSTD_COMPRESSION)
                .setCompactionStyle(style)
                .setDisableAutoCompactions(true)
                .setTargetFileSizeBase(100 << 10)
                .setMaxBytesForLevelBase(200 << 10);
        database = RocksDB.open(options, directory.toString());
        reader = new BatchReader(0, 0, MAX_OPEN_TABLES, key -> Arrays.equals(key, withheldKey));
        manifest = new ManifestReader(directory);
        refreshTables();
        while (keys.size() < KEY_COUNT) {
            byte[] key = createBytes(9 + random.nextInt(random.nextInt(20) == 0 ? 1000 : 40));
            keys.add(key);
            keys.add(Arrays.copyOf(key, key.length + 1));
        }
    }

    private void refreshTables() {
        reader.refreshTables(database::getLiveFilesMetaData, manifest);
    }

    private void putAllKeys() throws RocksDBException {
        for (byte[] key : keys) {
            database.put(unlogged, key, createBytes(100));
        }
        flushTable();
    }

    /** Compacts a part of the keys after every few flushes, so that tables are in level 0 and below it. */
    private void flushTable() throws RocksDBException {
        if (database.getLatestSequenceNumber() > 2 * KEY_COUNT && random.nextInt(3) == 0) {
            database.compactRange(new byte[] {(byte) random.nextInt(128)}, null);
        }
        try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
            database.flush(flushOptions);
        }
        refreshTables();
    }

    /** Reads all keys, and checks the results. */
    private int countCompletedReads() throws RocksDBException {
        List<TestRequest> requests = keys.stream().map(TestRequest::new).toList();
        for (int start = 0; start < KEY_COUNT; start += BatchReader.MAX_BATCH_SIZE) {
            reader.readValues(requests.subList(start, Math.min(KEY_COUNT, start + BatchReader.MAX_BATCH_SIZE)));
        }
        List<TestRequest> completed =
                requests.stream().filter(request -> request.completed).toList();
        try (ReadOptions readOptions = new ReadOptions().setSnapshot(readSnapshot)) {
            for (TestRequest request : completed) {
                assertThat(request.value).isEqualTo(database.get(readOptions, request.key));
            }
        }
        return completed.size();
    }

    private byte[] chooseKey() {
        return keys.get(random.nextInt(random.nextInt(4) == 0 ? 20 : KEY_COUNT));
    }

    private byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
