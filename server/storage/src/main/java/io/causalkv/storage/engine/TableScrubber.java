package io.causalkv.storage.engine;

import io.causalkv.storage.io.CorruptStorageException;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.Metrics;
import io.causalkv.storage.io.StorageConfig;
import io.causalkv.storage.io.StorageMetric;
import io.causalkv.storage.table.ManifestReader;
import io.causalkv.storage.table.TableFooter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Verifies the checksums of every table once a week, and has a damaged one repaired, so that damage to rows that nobody reads
 * does not accumulate. A table's number determines its time of the week, so a restart needs no saved position.
 */
public final class TableScrubber {
    public static final Duration PERIOD = Duration.ofDays(7);

    /** Spreads consecutive numbers evenly. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    private final RepairingDatabase database;
    private final StorageConfig config;
    private final Disk disk;
    private final Metrics metrics;

    TableScrubber(RepairingDatabase database, StorageConfig config, Disk disk, Metrics metrics) {
        this.database = database;
        this.config = config;
        this.disk = disk;
        this.metrics = metrics;
    }

    /** Verifies the tables whose time is from {@code startMillis} up to {@code endMillis}. One thread calls it. */
    public void scrubDueTables(long startMillis, long endMillis) throws IOException {
        for (LiveFileMetaData table : database.computeResult(Database::listTables)) {
            if (isDue(ManifestReader.getFileNumber(table), startMillis, endMillis)) {
                scrubTable(table);
            }
        }
    }

    static boolean isDue(long fileNumber, long startMillis, long endMillis) {
        long offsetMillis = (long) (fileNumber * GOLDEN_RATIO % 1 * PERIOD.toMillis());
        return Math.floorMod(offsetMillis - startMillis, PERIOD.toMillis()) < endMillis - startMillis;
    }

    private void scrubTable(LiveFileMetaData table) throws IOException {
        // The repair of a failure runs this again, on the salvaged table.
        database.runAction(current -> {
            disk.awaitResponsive();
            try {
                verifyTable(Path.of(table.path(), table.fileName()));
                metrics.addValue(StorageMetric.SCRUBBED_BYTES, table.size());
            } catch (CorruptStorageException e) {
                // Compaction may have deleted the table since it was listed.
                if (current.listTables().stream()
                        .anyMatch(live -> live.fileName().equals(table.fileName()))) {
                    throw new CorruptStorageException(table.fileName() + " failed its scrub: " + e.getMessage(), e);
                }
            }
        });
    }

    private void verifyTable(Path file) throws IOException {
        if (TableFooter.isOutOfBounds(file)) {
            throw new CorruptStorageException("a handle in the footer ends beyond the file");
        }
        try (var options = new DatabaseOptions(config);
                var reader = new SstFileReader(options.getOptions())) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw Database.translateError(e);
        }
    }
}
