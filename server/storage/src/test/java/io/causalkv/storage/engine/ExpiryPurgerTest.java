package io.causalkv.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.DiskFault;
import io.causalkv.storage.io.Metrics;
import io.causalkv.storage.io.StorageConfig;
import io.causalkv.storage.io.StorageMetric;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class ExpiryPurgerTest {
    private static final long MINUTE = 60_000_000;
    private static final long DAY = 1440 * MINUTE;
    private static final long START = 20_000 * DAY;
    private static final Key KEY = Key.of("items", "key");

    /** Has the horizon 0 in the keyspace {@code stalled}. */
    private record Policy(long horizon, AtomicInteger examinedRowCount) implements VersionStore.PurgePolicy {
        @Override
        public boolean canPurge(Row tombstone) {
            return tombstone.position() <= horizon;
        }

        @Override
        public long getMaxExpiry() {
            return horizon;
        }

        @Override
        public long getMaxExpiry(Key key) {
            return key.getKeyspace().equals("stalled") ? 0 : horizon;
        }

        @Override
        public VersionStore.DueTimer createDueTimer(Key key) {
            return new VersionStore.DueTimer(
                    key.toPartition(), horizon, key.getKeyspace().equals("outage") ? 0 : horizon);
        }

        @Override
        public boolean canRemoveRow(Row row) {
            examinedRowCount.incrementAndGet();
            return VersionStore.PurgePolicy.super.canRemoveRow(row);
        }
    }

    private final Metrics metrics = new Metrics();
    private final AtomicInteger examinedRowCount = new AtomicInteger();
    private Engine engine;

    @BeforeEach
    void openEngine(@TempDir Path directory) throws IOException {
        StorageConfig config = StorageConfig.ofMemoryBytes(32 << 20);
        var disk = new Disk(directory, 0, () -> DiskFault.NONE);
        Engine.createEngine(directory.resolve("store"), config, disk);
        engine = new Engine(directory.resolve("store"), 0, config, disk, metrics);
    }

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    @Test
    void readsOnlyTheRowsThatItCanRemove() throws IOException {
        writeRows("due", 60_000, START + MINUTE);
        writeRows("later", 1000, START + 10 * MINUTE);
        writeRows("stalled", 1000, START + 1);
        writeRows("permanent", 1000, Versioned.NO_EXPIRY);

        purgeRows(START + 2 * MINUTE);

        assertThat(metrics.getValue(StorageMetric.PURGED_EXPIRED_ROWS)).isEqualTo(60_000);
        assertThat(examinedRowCount).hasValue(60_000);
        assertThat(engine.readRow(Key.of("due", "key0"))).isNull();
        assertThat(engine.readRow(Key.of("stalled", "key0"))).isNotNull();
    }

    @Test
    @Timeout(60)
    void freesTheDiskSpaceWithoutFurtherWrites() throws IOException, InterruptedException {
        writeRows("due", 20_000, START + 1);
        engine.updateMetrics();
        // The change index stays until the next flush.
        long maxBytes = metrics.getValue(StorageMetric.STORE_DISK_BYTES) / 4;

        purgeRows(START + MINUTE);

        do {
            Thread.sleep(10);
            engine.updateMetrics();
        } while (metrics.getValue(StorageMetric.STORE_DISK_BYTES) > maxBytes);
        assertThat(engine.getSequence()).isEqualTo(2);
    }

    @Test
    void keepsUpWithWritesWhileAFlushAlwaysWaits() throws IOException {
        writeRows("due", 100_000, START + 1);

        engine.purgeExpiredRows(new Policy(START + MINUTE, examinedRowCount), () -> true);

        assertThat(metrics.getValue(StorageMetric.PURGED_EXPIRED_ROWS)).isEqualTo(100_000);
    }

    @Test
    void keepsAPermanentRowThatReplacedAnExpiringOne() throws IOException {
        writeRow(new Version(START, 0), START, START + MINUTE);
        writeRow(new Version(START + 1, 0), START + 1, Versioned.NO_EXPIRY);

        purgeRows(START + DAY);
        long sequence = engine.getSequence();
        purgeRows(START + DAY);

        assertThat(engine.readRow(KEY).expiry()).isEqualTo(Versioned.NO_EXPIRY);
        assertThat(engine.getSequence()).isEqualTo(sequence);
    }

    @Test
    void keepsTheEntryOfARowWhosePositionIsAboveTheHorizon() throws IOException {
        writeRow(new Version(START, 0), START, 1);

        purgeRows(START - 1);
        assertThat(engine.readRow(KEY)).isNotNull();

        purgeRows(START);
        assertThat(engine.readRow(KEY)).isNull();
    }

    @Test
    void keepsFewEntriesForAKeyThatIsRewrittenWithALongTimeToLive() throws IOException {
        long position = START;
        for (int writeCount = 0; writeCount < 20; writeCount++) {
            position += DAY;
            writeRow(new Version(position, 0), position, position + 30 * DAY);
        }

        purgeRows(position + 30 * DAY - 1);
        assertThat(examinedRowCount).hasValueBetween(1, 5);
        assertThat(engine.readRow(KEY)).isNotNull();

        purgeRows(position + 30 * DAY + MINUTE);
        assertThat(engine.readRow(KEY)).isNull();
    }

    /** Unverified rows are operands of RocksDB's {@code max}, which must not order them by position or expiry. */
    @Test
    void ordersPlainAndExtendedRowsByVersion() throws IOException {
        writeRow(new Version(5, 5, 2), 10, 20);
        writeRow(new Version(5, 5), Long.MAX_VALUE, Versioned.NO_EXPIRY);
        writeRow(new Version(5, 5, 1), START, START);
        writeRow(new Version(5, 4, 9), START, START);
        assertThat(engine.readRow(KEY))
                .extracting(Row::version, Row::position, Row::expiry)
                .containsExactly(new Version(5, 5, 2), 10L, 20L);

        writeRow(new Version(5, 6), 7, Versioned.NO_EXPIRY);
        assertThat(engine.readRow(KEY).version()).isEqualTo(new Version(5, 6));
    }

    @Test
    void keepsPartitionTombstoneUntilItsFieldsAreSwept() throws IOException {
        Key field = KEY.withSortKey(new byte[] {1});
        Key tombstoneKey = PartitionHeader.createTombstoneKey(KEY);
        writeRows(
                new Row(KEY, new Version(START, 5), new byte[1], START, List.of()),
                new Row(field, new Version(START, 4), new byte[1], START, List.of()),
                new Row(KEY.withSortKey(new byte[] {2}), new Version(START, 5), new byte[1], START, List.of()),
                new Row(tombstoneKey, new Version(START, 5), null, START, List.of()));
        var policy = new Policy(START + MINUTE, examinedRowCount);
        var expected = new VersionStore.DueTimer(KEY, START + MINUTE, START + MINUTE);

        purgeRows(START - 1);
        assertThat(engine.pollDueTimer()).isNull();
        for (int passCount = 0; passCount < 2; passCount++) {
            purgeRows(START + MINUTE);
            assertThat(engine.pollDueTimer()).isEqualTo(expected);
        }
        engine.purgeTombstones(policy, () -> false);
        assertThat(engine.pollDueTimer()).isEqualTo(expected);
        assertThat(engine.readRow(tombstoneKey)).isNotNull();

        writeRows(new Row(field, new Version(START, 5, START + DAY), null, START + DAY, List.of()));
        purgeRows(START + MINUTE);
        engine.purgeTombstones(policy, () -> false);
        assertThat(engine.pollDueTimer()).isNull();
        assertThat(engine.readRow(tombstoneKey)).isNull();
    }

    @Test
    void sweepsHashThatIsDeletedAgainBeforeItsTombstoneIsDue() throws IOException {
        Key tombstoneKey = PartitionHeader.createTombstoneKey(KEY);
        writeRows(
                new Row(KEY.withSortKey(new byte[] {1}), new Version(START, 4), new byte[1], START, List.of()),
                new Row(tombstoneKey, new Version(START, 5), null, START, List.of()));
        writeRows(new Row(tombstoneKey, new Version(START + DAY, 5), null, START + DAY, List.of()));

        purgeRows(START + MINUTE);

        assertThat(engine.pollDueTimer()).isEqualTo(new VersionStore.DueTimer(KEY, START + MINUTE, START + MINUTE));
    }

    @Test
    void repeatsSweepOfUnsettledTimerAtGrowingIntervals() throws IOException {
        Key timerKey = PartitionHeader.createTimerKey(Key.of("outage", "hash"));
        writeRows(new Row(timerKey, new Version(START, 0), new byte[0], START, List.of(), START + 1));

        var sweepMinutes = new ArrayList<Integer>();
        for (int minute = 1; minute <= 30; minute++) {
            purgeRows(START + minute * MINUTE);
            if (engine.pollDueTimer() != null) {
                sweepMinutes.add(minute);
            }
        }

        assertThat(sweepMinutes).containsExactly(1, 3, 7, 15, 26);
    }

    private void writeRows(Row... rows) throws IOException {
        engine.writeRows(EncodedRow.encodeLazily(List.of(rows)), -1, _ -> {});
    }

    private void purgeRows(long horizon) throws IOException {
        engine.purgeExpiredRows(new Policy(horizon, examinedRowCount), () -> false);
    }

    private void writeRow(Version version, long position, long expiry) throws IOException {
        engine.writeRows(
                EncodedRow.encodeLazily(List.of(new Row(KEY, version, new byte[1], position, List.of(), expiry))),
                -1,
                _ -> {});
    }

    private void writeRows(String keyspace, int rowCount, long expiry) throws IOException {
        List<Row> rows = IntStream.range(0, rowCount)
                .mapToObj(index -> Key.of(keyspace, "key" + index))
                .sorted()
                .map(key -> new Row(key, new Version(START, 0), new byte[100], START, List.of(), expiry))
                .toList();
        engine.writeRows(EncodedRow.encodeLazily(rows), -1, _ -> {});
    }
}
