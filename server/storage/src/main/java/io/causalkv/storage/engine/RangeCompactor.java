package io.causalkv.storage.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rewrites the tables of deleted intervals in the background. RocksDB alone may keep the bytes of a small one for ever. */
final class RangeCompactor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeCompactor.class);

    private final RocksDB database;
    private final CompactRangeOptions options = new CompactRangeOptions().setExclusiveManualCompaction(false);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("store-compact").factory());

    private final AtomicBoolean deletionDue = new AtomicBoolean();

    RangeCompactor(RocksDB database) {
        this.database = database;
        options.setCanceled(false);
    }

    /** {@code intervals} are in key order. */
    void submitIntervals(List<Database.KeyInterval> intervals) {
        executor.execute(() -> {
            try {
                for (Database.KeyInterval interval : mergeNearbyIntervals(intervals)) {
                    database.compactRange(null, interval.start(), interval.end(), options);
                }
                deletionDue.set(true);
                deleteObsoleteFiles();
            } catch (RocksDBException e) {
                // Damage or a lack of space is also a background error, which the engine handles.
                LOGGER.warn("event=deleted_rows_not_compacted cause=\"{}\"", e.getMessage());
            }
        });
    }

    /** Call it after each ingestion. One that overlaps a compaction keeps its inputs, and does not delete them at its end. */
    void handleIngestion() throws RocksDBException {
        if (deletionDue.getAndSet(false)) {
            deleteObsoleteFiles();
        }
    }

    private void deleteObsoleteFiles() throws RocksDBException {
        database.disableFileDeletions();
        database.enableFileDeletions();
    }

    /** Cancels the compactions, and waits for their end. */
    @Override
    public void close() {
        options.setCanceled(true);
        executor.close();
        options.close();
    }

    /** Joins the intervals that may share a table, which would otherwise be rewritten for each. */
    private List<Database.KeyInterval> mergeNearbyIntervals(List<Database.KeyInterval> intervals) {
        var merged = new ArrayList<Database.KeyInterval>();
        for (Database.KeyInterval next : intervals) {
            boolean isNearby = !merged.isEmpty()
                    && estimateBytes(merged.getLast().end(), next.start()) < DatabaseOptions.MAX_TABLE_BYTES;
            merged.add(isNearby ? new Database.KeyInterval(merged.removeLast().start(), next.end()) : next);
        }
        return merged;
    }

    long estimateBytes(byte[] startKey, byte[] endKey) {
        try (var start = new Slice(startKey);
                var end = new Slice(endKey)) {
            return database.getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }
}
