package io.causalkv.protocol.read;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.HoldTable;
import io.causalkv.protocol.state.Replica;
import io.causalkv.protocol.state.RowWatchers;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of one partition that its waiting transactions need. Each is read once, when the first transaction names it,
 * and is then kept current, so that an evaluation reads all of them within one event.
 */
public final class PartitionLoader implements RowWatchers.Watcher {
    private static final int MAX_PARALLEL_READS = 32;
    /** Purges are not reported to watchers, so the tombstones of a partition that stays in use are dropped by loading it again. */
    private static final int LIFETIME_TIMEOUT_COUNT = 30;

    /** A key, or the whole partition, while any transaction needs it. */
    private static final class Demand {
        private int transactionCount;
        private boolean isLoaded;
    }

    private final LocalNode node;
    private final ReadAdmission admission;
    private final Replica replica;
    private final KeyRange range;
    private final Request diskRead;
    private final AtomicLong totalBytes;
    private final Runnable onProgress;
    private final long damageCount;
    private final long missingRowChangeCount;
    private final long expiryMicros;

    private final NavigableMap<Key, Row> rows = new TreeMap<>();
    private final Map<Key, Demand> demandsByKey = new HashMap<>();
    private final SequencedSet<Key> unreadKeys = new LinkedHashSet<>();
    private @Nullable Demand partitionDemand;
    private @Nullable Key nextPageStart;
    private @Nullable FieldSearch search;
    private int searchCount;
    private int readCount;
    private long byteCount;
    private long maxSkippedPosition;

    /** The size of {@link #rows}, as {@link Limits#checkTransactionReadSize} counts it. */
    private long itemByteCount;

    /**
     * Creates a loader for the partition whose lowest key is {@code firstKey}.
     *
     * @param totalBytes the heap of all transactions of the node, to which the rows are added
     * @param onProgress runs after each read from the disk
     */
    public PartitionLoader(
            LocalNode node,
            ReadAdmission admission,
            Replica replica,
            Key firstKey,
            AtomicLong totalBytes,
            Runnable onProgress) {
        this.node = node;
        this.admission = admission;
        this.replica = replica;
        range = new KeyRange(firstKey, null);
        diskRead = new Request.Get(0, firstKey, Context.EMPTY, Request.ReadMode.LATEST, false);
        this.totalBytes = totalBytes;
        this.onProgress = onProgress;
        damageCount = node.state().getDamageCount();
        missingRowChangeCount = replica.getMissingRowChangeCount();
        expiryMicros = node.getMonotonicMicros() + LIFETIME_TIMEOUT_COUNT * node.getTimeoutMicros();
        node.state().getRowWatchers().addWatcher(this);
    }

    @Override
    public KeyRange getRange() {
        return range;
    }

    @Override
    public void handleMergedRow(Row row) {
        if (partitionDemand != null || demandsByKey.containsKey(row.key())) {
            mergeRow(row);
        }
        if (search != null) {
            search.addRow(row);
        }
    }

    /** Returns whether the store may have lost or removed rows since this loader read them. */
    public boolean isObsolete() {
        return node.state().getDamageCount() != damageCount
                || replica.getMissingRowChangeCount() != missingRowChangeCount
                || (search != null && search.isTooLarge())
                || (partitionDemand != null && node.getMonotonicMicros() > expiryMicros);
    }

    /** Loads the rows of {@code scope}, and keeps them until {@link #releaseRows}. */
    public void retainRows(ReadScope scope) {
        if (scope.isWholePartition()) {
            if (partitionDemand == null) {
                partitionDemand = new Demand();
                nextPageStart = range.start();
            }
            partitionDemand.transactionCount++;
        } else {
            for (Key key : scope.keys()) {
                if (demandsByKey.computeIfAbsent(key, _ -> new Demand()).transactionCount++ == 0) {
                    unreadKeys.add(key);
                }
            }
        }
        startReads();
    }

    public void releaseRows(ReadScope scope) {
        if (!scope.isWholePartition()) {
            for (Key key : scope.keys()) {
                if (--Objects.requireNonNull(demandsByKey.get(key)).transactionCount == 0) {
                    demandsByKey.remove(key);
                    unreadKeys.remove(key);
                    removeUnusedRow(key);
                }
            }
        } else if (--Objects.requireNonNull(partitionDemand).transactionCount == 0) {
            partitionDemand = null;
            nextPageStart = null;
            List.copyOf(rows.keySet()).forEach(this::removeUnusedRow);
        }
    }

    /** Searches for live fields until {@link #releaseSearch}; see {@link #findFieldCandidate}. */
    public void retainSearch() {
        if (searchCount++ == 0) {
            search = new FieldSearch(range.start(), this::addBytes);
            startReads();
        }
    }

    public void releaseSearch() {
        if (--searchCount == 0) {
            Objects.requireNonNull(search).clearCandidates();
            search = null;
        }
    }

    /** Returns whether the search awaits the disk. */
    public boolean isSearching() {
        return search != null && (search.isReading() || search.findNeededPage() != null);
    }

    /** Returns whether the partition has no live field but those for which {@link #findFieldCandidate} may return a key. */
    public boolean isSearchComplete() {
        return Objects.requireNonNull(search).isComplete();
    }

    /**
     * Returns a key outside {@code scope} that is probably a live field. If there is none so far, it continues the search and returns
     * null. It requires {@link #retainSearch}.
     */
    public @Nullable Key findFieldCandidate(ReadScope scope, PartitionMask mask) {
        FieldSearch active = Objects.requireNonNull(search);
        long timeMicros = node.state().getFrontier().getTimestamp();
        Predicate<Versioned> isLive = state -> state.isLive(timeMicros) && !mask.masksField(state.version());
        Key candidate = active.findCandidate(row -> !isLive.test(row), row -> {
            UnsettledWrite write = LatestRead.findNewestWrite(replica, row.key());
            return !scope.containsKey(row.key())
                    && (write == null || !write.getEntry().supersedes(row));
        });
        if (candidate != null) {
            return candidate;
        }
        for (Key key : LatestRead.listUnsettledKeys(replica, range.start())) {
            UnsettledWrite write = LatestRead.findNewestWrite(replica, key);
            if (write != null
                    && isLive.test(write.getEntry())
                    && PartitionHeader.isFieldKey(key)
                    && !scope.containsKey(key)) {
                return key;
            }
        }
        active.requestPage();
        startReads();
        return null;
    }

    /**
     * Returns whether all rows of {@code scope} are in memory. It takes constant time for a whole partition.
     *
     * @throws InvalidInputException if those that are loaded already exceed the limits of a transaction
     */
    public boolean hasLoadedRows(ReadScope scope) {
        if (scope.isWholePartition()) {
            boolean isLoaded = Objects.requireNonNull(partitionDemand).isLoaded;
            // Unsettled writes or expiries may make the values of a loaded partition smaller.
            Limits.checkTransactionReadSize(rows.size(), isLoaded || readCount > 0 ? 0 : itemByteCount);
            return isLoaded;
        }
        boolean isLoaded = true;
        for (Key key : scope.keys()) {
            isLoaded &= Objects.requireNonNull(demandsByKey.get(key)).isLoaded;
        }
        if (!isLoaded && readCount == 0) {
            Limits.checkTransactionReadSize(
                    0,
                    scope.keys().stream()
                            .mapToLong(key -> countItemBytes(rows.get(key)))
                            .sum());
        }
        return isLoaded;
    }

    /** Returns about how many keys a read of the whole partition visits. */
    public int countPartitionKeys() {
        return rows.size()
                + replica.getTable()
                        .getVersionsByKey(Locator.toPartition(range.start().getLocator()))
                        .size();
    }

    /** Starts as many of the remaining reads as the bounds on memory and on the disk's queue allow. */
    public void startReads() {
        while (!unreadKeys.isEmpty() && readCount < MAX_PARALLEL_READS && hasMemory()) {
            Key key = unreadKeys.getFirst();
            Demand demand = Objects.requireNonNull(demandsByKey.get(key));
            VersionStore.Lookup cached = node.host().store().findCached(key);
            if (cached == null && !tryBeginRead()) {
                return;
            }
            unreadKeys.removeFirst();
            if (cached != null) {
                addLookup(key, demand, cached);
            } else {
                node.host().store().loadRow(key, lookup -> {
                    addLookup(key, demand, lookup);
                    endRead();
                });
            }
        }
        Demand demand = partitionDemand;
        Key pageStart = nextPageStart;
        if (demand != null
                && pageStart != null
                && rows.size() <= Limits.MAX_TRANSACTION_READ_ITEMS
                && hasMemory()
                && tryBeginRead()) {
            nextPageStart = null;
            node.host().store().scanRows(new KeyRange(pageStart, null), Limits.MAX_SCAN_ITEMS, page -> {
                if (demand.equals(partitionDemand)) {
                    mergePage(page);
                    nextPageStart = page.nextKey();
                    demand.isLoaded = nextPageStart == null;
                }
                endRead();
            });
        }
        startSearchRead();
    }

    /** Frees all rows. The loader must not be used afterwards. */
    public void close() {
        node.state().getRowWatchers().removeWatcher(this);
        demandsByKey.clear();
        unreadKeys.clear();
        partitionDemand = null;
        search = null;
        rows.clear();
        addBytes(-byteCount);
    }

    /** Returns the highest position of the tombstones that were not loaded, on which an absent key may depend. */
    long getMaxSkippedPosition() {
        return maxSkippedPosition;
    }

    /** Returns the keys of all loaded rows. */
    Set<Key> getKeys() {
        return rows.keySet();
    }

    @Nullable
    Row findRow(Key key) {
        return rows.get(key);
    }

    private void startSearchRead() {
        FieldSearch active = search;
        Key pageStart = active == null ? null : active.findNeededPage();
        if (active != null && pageStart != null && hasMemory() && tryBeginRead()) {
            node.host().store().scanRows(new KeyRange(pageStart, null), active.beginPage(), page -> {
                if (active.equals(search)) {
                    active.addPage(page);
                }
                endRead();
            });
        }
    }

    /** Both bounds leave room for one transaction of the largest size. */
    private boolean hasMemory() {
        long maxPartitionBytes = 3L * Limits.MAX_TRANSACTION_BYTES;
        return byteCount <= maxPartitionBytes
                && totalBytes.get() <= maxPartitionBytes + node.config().maxUnsettledBytes() / 4;
    }

    private boolean tryBeginRead() {
        boolean isAdmitted = admission.beginDiskRead(diskRead) == null;
        readCount += isAdmitted ? 1 : 0;
        return isAdmitted;
    }

    private void endRead() {
        admission.endDiskRead(diskRead);
        readCount--;
        startReads();
        onProgress.run();
    }

    /** The read of an earlier demand may lack a row that was merged while no transaction needed the key. */
    private void addLookup(Key key, Demand demand, VersionStore.Lookup lookup) {
        Row row = lookup.row();
        if (row != null && demand.equals(demandsByKey.get(key))) {
            mergeRow(row);
        }
        demand.isLoaded = true;
    }

    /** A tombstone that only a change feed or a backup keeps counts as purged, so that it counts toward no limit. */
    private void mergePage(VersionStore.RowPage page) {
        long purgeablePosition = HoldTable.limitHorizon(
                replica.getCommonSettledPosition(), node.state().getHolds().listHolds());
        for (Row row : page.rows()) {
            if (row.isTombstone()
                    && row.position() <= purgeablePosition
                    && row.residualDots().isEmpty()
                    && PartitionHeader.isFieldKey(row.key())) {
                maxSkippedPosition = Math.max(maxSkippedPosition, row.position());
            } else {
                mergeRow(row);
            }
        }
    }

    private void mergeRow(Row row) {
        Row known = rows.get(row.key());
        if (row.supersedes(known)) {
            rows.put(row.key(), row);
            addBytes(countHeapBytes(row) - countHeapBytes(known));
            itemByteCount += countItemBytes(row) - countItemBytes(known);
        }
    }

    private void removeUnusedRow(Key key) {
        if (partitionDemand == null && !demandsByKey.containsKey(key)) {
            Row removed = rows.remove(key);
            addBytes(-countHeapBytes(removed));
            itemByteCount -= countItemBytes(removed);
        }
    }

    private void addBytes(long addedBytes) {
        byteCount += addedBytes;
        totalBytes.addAndGet(addedBytes);
    }

    private static long countItemBytes(@Nullable Row row) {
        return row == null ? 0 : Limits.computeBatchItemBytes(row.key(), row.value());
    }

    private static long countHeapBytes(@Nullable Row row) {
        return row == null ? 0 : Limits.computeItemBytes(0, row.getByteCount());
    }
}
