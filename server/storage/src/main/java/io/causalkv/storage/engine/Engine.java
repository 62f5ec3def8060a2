package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Locator;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.VersionStore.PurgePolicy;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.protocol.message.Row;
import io.causalkv.storage.StorageConfig;
import io.causalkv.storage.StorageMetric;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.Metrics;
import io.causalkv.storage.io.WriteListener;
import io.causalkv.storage.table.BatchReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The flushed rows with their change index. Any thread may read; one thread writes, and every write is durable. */
public final class Engine implements AutoCloseable {
    private final Database database;
    private final TombstonePurger purger;
    private final StorageConfig config;
    private final Metrics metrics;
    private volatile EngineMetadata metadata;

    public Engine(Path directory, StorageConfig config, Disk disk, Metrics metrics) throws IOException {
        this.database = new Database(directory, config, disk, false);
        this.purger = new TombstonePurger(database);
        this.config = config;
        this.metrics = metrics;
        try {
            byte[] encoded = database.readValue(EngineKeys.getMetadataKey(), null);
            this.metadata = encoded == null ? EngineMetadata.EMPTY : EngineMetadata.decodeMetadata(encoded);
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** Creates an engine with no rows. */
    public static void createEngine(Path directory, StorageConfig config, Disk disk) throws IOException {
        new Database(directory, config, disk, true).close();
    }

    /** Returns the number of calls to {@link #writeRows} that have completed since the engine was created. */
    public long getSequence() {
        return metadata.sequence();
    }

    /** Returns a bound on the timestamps of all rows. */
    public long getMaxTimestamp() {
        return metadata.maxTimestamp();
    }

    public void updateMetrics() throws IOException {
        metrics.setValue(StorageMetric.STORE_DISK_BYTES, database.readProperty("total-sst-files-size"));
        metrics.setValue(StorageMetric.COMPACTION_ERRORS, database.readProperty("background-errors"));
    }

    /** Unlike {@link StorageMetric#STORE_DISK_BYTES}, omits the replaced tables that an iterator keeps on disk. */
    public long readLiveTableBytes() throws IOException {
        return database.readProperty("live-sst-files-size");
    }

    public @Nullable Row readRow(Key key) throws IOException {
        metrics.addValue(StorageMetric.UNBATCHED_READS, 1);
        byte[] payload = database.readValue(key.getEncoded(), null);
        return payload == null ? null : RowCodec.readRow(key, payload);
    }

    public boolean canReadBatches() {
        return database.canReadBatches();
    }

    /** Passes most of {@code requests} their payloads, for much less CPU time than {@link #readRow} takes. */
    public void readPayloads(List<? extends BatchReader.Request> requests) throws IOException {
        database.readValues(requests);
    }

    /** Adapts the speed of compaction to its backlog. Call it periodically. */
    public void paceCompaction() throws IOException {
        database.paceCompaction();
    }

    public void closeDeletedTables() throws IOException {
        database.closeDeletedTables();
    }

    /** Reads a page of {@code range} in which the rows of {@code overlay} replace older ones. */
    public RowPage scanRows(KeyRange range, int limit, RowPage overlay) throws IOException {
        return RangeScan.readPage(database, range, limit, overlay);
    }

    /** Opens a cursor over the current rows, merged with {@code overlay}. Only the writer thread may call it. */
    public EngineCursor openCursor(LocatorSet locators, long sincePosition, List<EncodedRow> overlay)
            throws IOException {
        return new EngineCursor(database, metadata, locators, sincePosition, overlay);
    }

    /**
     * Merges {@code rows}, which are sorted by key, distinct and not empty. Also drops the part of the change index
     * that ends at or below {@code trimPosition}.
     */
    public void writeRows(Iterable<EncodedRow> rows, long trimPosition, WriteListener listener) throws IOException {
        metadata = database.ingestTable(table -> writeTable(table, rows, trimPosition, listener));
    }

    public void clearRows(LocatorSet locators) throws IOException {
        var intervals = new ArrayList<Database.KeyInterval>();
        for (EngineKeys.Range range : EngineKeys.Range.values()) {
            intervals.addAll(findOccupiedIntervals(range, locators));
        }
        if (!intervals.isEmpty()) {
            database.deleteIntervals(intervals);
        }
    }

    /** Removes a bounded number of the tombstones that {@code policy} accepts. The next call continues from there. */
    public void purgeTombstones(PurgePolicy policy) throws IOException {
        metrics.addValue(StorageMetric.PURGED_TOMBSTONES, purger.purgeTombstones(policy));
    }

    @Override
    public void close() {
        database.close();
    }

    private EngineMetadata writeTable(
            TableWriter table, Iterable<EncodedRow> rows, long trimPosition, WriteListener listener)
            throws RocksDBException, IOException {
        var changes = new ChangeBlocks();
        long maxTimestamp = Long.MIN_VALUE;
        long byteCount = 0;
        int tombstoneCount = 0;
        for (EncodedRow row : rows) {
            table.addRow(row);
            changes.addChange(row.key(), RowCodec.readPosition(row.payload(), 0));
            maxTimestamp = Math.max(maxTimestamp, RowCodec.readTimestamp(row.payload(), 0));
            long rowBytes = row.key().byteSize() + row.payload().byteSize();
            listener.handleWrite(rowBytes);
            byteCount += rowBytes;
            tombstoneCount += RowCodec.isTombstone(row.payload()) ? 1 : 0;
        }
        List<EngineMetadata.ChangeList> expired = metadata.selectExpiredLists(trimPosition, config.changeIndexBytes());
        for (EngineMetadata.ChangeList list : expired) {
            for (int index = 0; index < list.blockCount(); index++) {
                table.deleteEntry(EngineKeys.getChangeBlockKey(list.sequence(), index));
            }
        }
        EngineMetadata.ChangeList added = changes.writeBlocks(table, metadata.sequence() + 1);
        writeTombstoneCopies(table, rows.iterator(), tombstoneCount);
        EngineMetadata next = metadata.applyWrite(added, maxTimestamp, expired);
        table.putEntry(EngineKeys.getMetadataKey(), next.encodeMetadata());
        metrics.addValue(StorageMetric.FLUSHED_ROWS, added.rowCount());
        metrics.addValue(StorageMetric.FLUSHED_BYTES, byteCount);
        return next;
    }

    private void writeTombstoneCopies(TableWriter table, Iterator<EncodedRow> rows, int tombstoneCount)
            throws RocksDBException {
        for (int remainingCount = tombstoneCount; remainingCount > 0; ) {
            EncodedRow row = rows.next();
            if (RowCodec.isTombstone(row.payload())) {
                table.mergeEntry(EngineKeys.Range.TOMBSTONES.addPrefix(row.copyKey()), row.copyPayload());
                remainingCount--;
            }
        }
        purger.addTombstoneCount(tombstoneCount);
    }

    /** Returns intervals that hold all keys of {@code locators} and no others. It seeks, and reads few of the keys. */
    private List<Database.KeyInterval> findOccupiedIntervals(EngineKeys.Range range, LocatorSet locators)
            throws IOException {
        return database.iterateKeys(range.getEndKey(), iterator -> {
            var intervals = new ArrayList<Database.KeyInterval>();
            iterator.seek(range.getSeekKey(0));
            for (byte[] key; (key = range.seekToMember(iterator, locators)) != null; ) {
                long lastLocator = Locator.toPartition(locators.findRunEnd(range.readLocator(key)));
                byte[] endKey = range.getSeekKey(lastLocator + 1);
                intervals.add(new Database.KeyInterval(key, endKey));
                iterator.seek(endKey);
            }
            return intervals;
        });
    }
}
