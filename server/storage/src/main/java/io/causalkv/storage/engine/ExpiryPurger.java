package io.causalkv.storage.engine;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import io.causalkv.protocol.host.VersionStore.DueTimer;
import io.causalkv.protocol.host.VersionStore.PurgePolicy;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.table.BatchReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Walks the due entries of the {@link ExpiryIndex} in batches, and removes the rows that a policy accepts. It runs on the
 * writer thread, so no write comes between the check of a row and its removal.
 */
final class ExpiryPurger {
    /** Bounds the heap of a batch. */
    private static final int MAX_BATCH_BYTES = 8 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 160;

    /** Bounds the time of a batch that skips the entries of shards with a replica down. */
    private static final int MAX_VISITED_COUNT = 250_000;

    private static final long MIN_SWEEP_INTERVAL_MICROS = 60_000_000;
    private static final long MAX_SWEEP_INTERVAL_MICROS = 600_000_000;

    /** The removals of one batch. */
    record Result(int rowCount, long byteCount) {}

    private final PartitionSweeps sweeps;
    private byte[] resumeKey = ExpiryIndex.getSeekKey(0);
    private boolean atEnd;

    /** The entries to examine even if other work waits, so that purging keeps up with writes. */
    private long requiredCount;

    ExpiryPurger(PartitionSweeps sweeps) {
        this.sweeps = sweeps;
    }

    /** Counts new entries, of which each is examined up to twice. */
    void addEntryCount(int entryCount) {
        requiredCount += 2L * entryCount;
    }

    /** Returns whether another batch should follow the last one at once. */
    boolean needsNextBatch(BooleanSupplier isThreadNeeded) {
        return !atEnd && (requiredCount > 0 || !isThreadNeeded.getAsBoolean());
    }

    /** Returns null if it has written no table. A table ends with {@code nextMetadata}. */
    @Nullable
    Result purgeBatch(Database database, PurgePolicy policy, EngineMetadata nextMetadata) throws IOException {
        List<byte[]> entries = database.iterateKeys(
                ExpiryIndex.getSeekKey(Math.max(0, policy.getMaxExpiry()) + 1),
                iterator -> listDueEntries(iterator, policy));
        entries.sort(ExpiryIndex::compareRowKeys);
        var batch = new Batch(policy);
        for (int start = 0; start < entries.size(); start += BatchReader.MAX_BATCH_SIZE) {
            batch.examineEntries(
                    database, entries.subList(start, Math.min(entries.size(), start + BatchReader.MAX_BATCH_SIZE)));
        }
        return batch.presenceByEntry.isEmpty()
                ? null
                : database.ingestTable(table -> {
                    batch.writeChanges(table);
                    nextMetadata.writeTo(table);
                    return new Result(batch.removedKeys.size(), batch.removedBytes);
                });
    }

    private List<byte[]> listDueEntries(TableIterator iterator, PurgePolicy policy) {
        var entries = new ArrayList<byte[]>();
        long byteCount = 0;
        int visitedCount = 0;
        for (iterator.seek(resumeKey);
                iterator.isValid() && byteCount < MAX_BATCH_BYTES && visitedCount < MAX_VISITED_COUNT;
                iterator.next()) {
            byte[] entry = iterator.key();
            visitedCount++;
            if (ExpiryIndex.readTime(entry) <= policy.getMaxExpiry(ExpiryIndex.readKey(entry))) {
                entries.add(entry);
                byteCount += ENTRY_OVERHEAD_BYTES + 2L * entry.length;
            }
        }
        resumeKey = iterator.isValid() ? iterator.key() : ExpiryIndex.getSeekKey(0);
        atEnd = !iterator.isValid() || entries.isEmpty();
        requiredCount = atEnd ? 0 : Math.max(0, requiredCount - visitedCount);
        return entries;
    }

    private final class Batch {
        /** What the purge needs of a row that expires. Its value may be large. */
        private record Summary(boolean removable, long expiry, long position, int byteCount) {}

        private final PurgePolicy policy;
        private final SortedSet<Key> removedKeys = new TreeSet<>();

        /** True for an entry to add, and false for one to delete. */
        private final SortedMap<byte[], Boolean> presenceByEntry = new TreeMap<>(Arrays::compareUnsigned);

        private long removedBytes;

        Batch(PurgePolicy policy) {
            this.policy = policy;
        }

        void examineEntries(Database database, List<byte[]> entries) throws IOException {
            var summariesByKey = new HashMap<Key, Summary>();
            Map<Key, Row> partitionTombstonesByKey = database.readRows(
                    entries.stream().map(ExpiryIndex::readKey).distinct().toList(), row -> {
                        if (row.expiry() != Versioned.NO_EXPIRY) {
                            summariesByKey.put(
                                    row.key(),
                                    new Summary(
                                            policy.canRemoveRow(row),
                                            row.expiry(),
                                            row.position(),
                                            row.getByteCount()));
                        }
                        return PartitionHeader.isTombstoneKey(row.key());
                    });
            for (byte[] entry : entries) {
                Key key = ExpiryIndex.readKey(entry);
                Row partitionTombstone = partitionTombstonesByKey.get(key);
                if (partitionTombstone == null) {
                    examineEntry(entry, key, summariesByKey.get(key));
                } else {
                    examinePartitionTombstone(database, entry, partitionTombstone);
                }
            }
        }

        /** The entry of a replaced tombstone starts one sweep too, or a hash that is deleted all the time would only grow. */
        private void examinePartitionTombstone(Database database, byte[] entry, Row tombstone) throws IOException {
            if (!sweeps.tryRequestSweep(database, policy, tombstone.key(), tombstone.version())
                    || ExpiryIndex.readTime(entry) != ExpiryIndex.computeFinalTime(tombstone.position())) {
                presenceByEntry.put(entry, false);
            }
        }

        private void examineEntry(byte[] entry, Key key, @Nullable Summary row) {
            if (row != null && row.removable) {
                removedBytes += removedKeys.add(key) ? row.byteCount : 0;
            } else if (row != null) {
                long timeMicros = ExpiryIndex.readTime(entry);
                long finalMicros = ExpiryIndex.computeFinalTime(row.expiry);
                if (PartitionHeader.isTimerKey(key) && timeMicros >= finalMicros) {
                    examineDueTimer(entry, key, row.expiry);
                    return;
                }
                if (timeMicros == finalMicros) {
                    return; // The policy does not cover the row's position or dependencies yet.
                }
                if (timeMicros == ExpiryIndex.computeInitialTime(row.expiry, row.position)) {
                    presenceByEntry.put(ExpiryIndex.encodeEntry(finalMicros, key.getEncoded()), true);
                }
            }
            presenceByEntry.put(entry, false);
        }

        /** A sweep cannot delete the timer before all replicas have settled its expiry, so it is repeated at growing intervals. */
        private void examineDueTimer(byte[] entry, Key key, long expiry) {
            DueTimer timer = policy.createDueTimer(key);
            if (sweeps.tryAddTimer(timer) && timer.settledPosition() < expiry) {
                long delayMicros =
                        Math.clamp(timer.dueMicros() - expiry, MIN_SWEEP_INTERVAL_MICROS, MAX_SWEEP_INTERVAL_MICROS);
                long timeMicros = ExpiryIndex.computeFinalTime(timer.dueMicros() + delayMicros);
                presenceByEntry.put(entry, false);
                presenceByEntry.put(ExpiryIndex.encodeEntry(timeMicros, key.getEncoded()), true);
            }
        }

        void writeChanges(TableWriter table) throws RocksDBException {
            for (Key key : removedKeys) {
                table.deleteRow(key);
            }
            for (Map.Entry<byte[], Boolean> change : presenceByEntry.entrySet()) {
                if (change.getValue()) {
                    ExpiryIndex.addEntry(table, change.getKey());
                } else {
                    table.deleteEntry(change.getKey());
                }
            }
        }
    }
}
