package io.causalkv.core.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of a partition under its {@link PartitionMask}, overlaid with the writes of one transaction. All calls together
 * visit each row only a few times.
 */
final class PartitionBuffer {
    private static final byte[] EMPTY = {};

    /** The key with an empty sort key, to which the mask does not apply. */
    private final Key rootKey;

    private final PartitionRows stored;
    private final SortedMap<Key, ? extends Versioned> rows;
    private final EvaluationClock clock;
    private final Function<@Nullable Version, Version> assignVersion;
    private final SortedMap<Key, WriteItem> writes = new TreeMap<>();
    private final Set<Key> writtenFieldKeys = new HashSet<>();

    /**
     * Below feature level 6, the masked fields that were read. Each gets a tombstone whatever the outcome, which is how a sweeper of
     * release 0.4.0 removes them.
     */
    private final Set<Key> maskedKeys = new LinkedHashSet<>();

    private final PartitionMask storedMask;
    private PartitionMask mask;
    private @Nullable ItemIndex index;

    /** No field before {@link #searchedKey} is live, unless it is in {@link #writtenFieldKeys}. */
    private Iterator<Key> unsearchedKeys;

    private @Nullable Key searchedKey;
    private boolean needsOtherFields;
    private boolean hasListedMaskedKeys;
    private boolean isSweep;

    PartitionBuffer(
            Key anyKey,
            PartitionRows stored,
            EvaluationClock clock,
            Function<@Nullable Version, Version> assignVersion) {
        rootKey = anyKey.withSortKey(EMPTY);
        this.stored = stored;
        rows = stored.statesByKey();
        this.clock = clock;
        this.assignVersion = assignVersion;
        storedMask = stored.computeMask(rootKey, clock.getFrontierMicros());
        mask = storedMask;
        unsearchedKeys = rows.keySet().iterator();
    }

    /** Returns whether the writes depend on whether the partition has a live field that was not read. */
    boolean needsOtherFields() {
        return needsOtherFields;
    }

    void beginSweep() {
        isSweep = true;
    }

    /** A sweep deletes only masked values. Their results have one base, so none of them is raised. */
    boolean isSkippedBySweep(Key key) {
        return isSweep && !isMaskedInStore(key);
    }

    /** Returns null if the item is absent, deleted, expired or masked. */
    @Nullable
    WriteItem findItem(Key key) {
        if (!stored.hasLevel6() && isMaskedInStore(key)) {
            maskedKeys.add(key);
        }
        return findLiveItem(key);
    }

    /** As {@link #findItem}, but also finds a receipt whose hash has expired or was deleted. */
    @Nullable
    WriteItem findReceipt(Key key) {
        WriteItem item = findItem(key);
        if (item != null || !stored.hasLevel6() || !RetainedReceipts.canRetain(key)) {
            return item;
        }
        Versioned row = rows.get(key);
        return row != null && RetainedReceipts.isReceipt(row.value()) && !clock.hasPassed(row.expiry())
                ? new WriteItem(key, row.version(), row.value(), row.expiry())
                : findLiveItem(RetainedReceipts.createRetainedKey(key));
    }

    /** Returns a view of the live items. */
    NavigableMap<Key, WriteItem> getItems() {
        return getIndex().getLiveItems();
    }

    long computeDigest() {
        return getIndex().computeDigest(getMask().pendingExpiry());
    }

    /** Returns the expiry of the root item if that is present, and otherwise that of the fields. */
    long getPartitionExpiry() {
        WriteItem root = findItem(rootKey);
        return root == null ? getMask().getReportedExpiry() : root.expiry();
    }

    /** As in Redis, a partition without fields has no expiry that a new field could inherit. */
    void removeExpiryIfEmpty() {
        if (getMask().hasPendingExpiry() && !hasLiveField()) {
            if (stored.hasAllFields()) {
                removeFieldExpiry();
                markHeaderAsEmptied();
            } else {
                needsOtherFields = true;
            }
        }
    }

    /** Sets the expiry of all fields, of which one must be live. */
    void setFieldExpiry(long expiry) {
        if (expiry == Versioned.NO_EXPIRY) {
            if (getMask().hasPendingExpiry()) {
                writePermanentHeader();
            } else {
                confirmPermanentFields();
            }
            return;
        }
        if (!stored.hasLevel6()) {
            listMaskedKeys();
        }
        clock.requireWriteBefore(expiry);
        if (clock.hasPassed(expiry)) {
            clearFields();
        } else {
            writeHeader(getMask().clearedThrough(), expiry);
        }
        writeTimer(Math.max(expiry, clock.getRevision() + 1));
    }

    /** Writes the header of fields that have no expiry, because an import may still bring an older one. */
    void confirmPermanentFields() {
        if (PartitionHeader.fitsPartition(rootKey)
                && getMask().getReportedExpiry() == Versioned.NO_EXPIRY
                && hasLiveField()) {
            writePermanentHeader();
        }
    }

    /** Even an absent root item gets a tombstone, because an import may still bring an older value. */
    void deletePartition() {
        for (Key key : List.copyOf(getItems().keySet())) {
            retainReceipt(key);
            deleteItem(key);
        }
        deleteItem(rootKey);
        removeFieldExpiry();
        if (stored.hasLevel6() && PartitionHeader.fitsPartition(rootKey)) {
            Version version =
                    deleteItem(PartitionHeader.createTombstoneKey(rootKey)).version();
            mask = new PartitionMask(mask.clearedThrough(), mask.pendingExpiry(), mask.passedExpiry(), version);
        }
    }

    /** Writes a tombstone if {@code value} is null or {@code expiry} has passed. */
    WriteItem writeItem(Key key, byte @Nullable [] value, long expiry) {
        if (value == null || clock.hasPassed(expiry)) {
            return deleteItem(key);
        }
        Versioned previous = findState(key);
        if (previous != null && previous.value() != null && expiry > previous.expiry()) {
            clock.requireWriteBefore(previous.expiry());
        }
        if (PartitionHeader.isFieldKey(key)) {
            // The mask goes by the write time, so a later field would survive with what it has read.
            clock.requireWriteBefore(getMask().pendingExpiry());
        }
        return storeItem(key, value, expiry);
    }

    /** The receipt's version is at least those of the other writes, so that a concurrent DEL which spares them spares it too. */
    void writeReceipt(Key key, byte[] value, long expiry) {
        WriteItem receipt = writeItem(key, value, expiry);
        if (stored.hasLevel6()) {
            Version base = writes.values().stream()
                    .filter(write -> write.key().equals(key) || !PartitionHeader.isReservedKey(write.key()))
                    .map(WriteItem::version)
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            writes.put(key, new WriteItem(key, assignVersion.apply(base), receipt.value(), receipt.expiry()));
        }
    }

    WriteItem deleteItem(Key key) {
        return storeItem(key, null, Versioned.NO_EXPIRY);
    }

    void discardWrites() {
        writes.clear();
        writtenFieldKeys.clear();
        mask = storedMask;
        index = null;
        unsearchedKeys = rows.keySet().iterator();
        searchedKey = null;
    }

    /** Returns the writes, and as many tombstones of masked fields as fit their batch. No other call may follow. */
    List<WriteItem> finishWrites() {
        long byteCount =
                writes.values().stream().mapToLong(WriteItem::getByteCount).sum();
        for (Key key : maskedKeys) {
            if (!writes.containsKey(key)) {
                byteCount += Limits.computeBatchItemBytes(key, null);
                if (!Limits.fitsBatch(writes.size() + 1, byteCount)) {
                    break;
                }
                deleteItem(key);
            }
        }
        return List.copyOf(writes.values());
    }

    private @Nullable WriteItem findLiveItem(Key key) {
        boolean isField = PartitionHeader.isFieldKey(key);
        PartitionMask itemMask = isField ? getMask() : PartitionMask.NONE;
        WriteItem written = writes.get(key);
        if (written != null) {
            return written.value() == null ? null : written;
        }
        Versioned row = rows.get(key);
        return row == null || itemMask.masksField(row.version()) || clock.hasPassed(row.expiry()) || row.value() == null
                ? null
                : new WriteItem(key, row.version(), row.value(), row.expiry());
    }

    private boolean isMaskedInStore(Key key) {
        Versioned row = rows.get(key);
        return row != null && row.value() != null && storedMask.masksItem(key, row.version());
    }

    private boolean hasLiveField() {
        while (writtenFieldKeys.isEmpty()
                && (searchedKey == null
                        || !PartitionHeader.isFieldKey(searchedKey)
                        || findLiveItem(searchedKey) == null)) {
            if (!unsearchedKeys.hasNext()) {
                return false;
            }
            searchedKey = unsearchedKeys.next();
        }
        return true;
    }

    private void markHeaderAsEmptied() {
        if (stored.hasLevel6() && !isSweep) {
            writes.computeIfPresent(
                    PartitionHeader.createHeaderKey(rootKey),
                    (key, header) -> new WriteItem(
                            key, EmptiedHashVersions.markResult(header.version()), header.value(), header.expiry()));
        }
    }

    private void removeFieldExpiry() {
        if (getMask().hasPendingExpiry()) {
            writePermanentHeader();
        }
    }

    /** The timer stays while there may be cleared fields, because it starts their removal. */
    private void writePermanentHeader() {
        writeHeader(mask.clearedThrough(), Versioned.NO_EXPIRY);
        // Even an unchanged timer is written, because only a batch has the partition dot that the readers of fields
        // check.
        writeTimer(mask.clearedThrough() == 0 ? Versioned.NO_EXPIRY : getTimerExpiry());
    }

    /** From feature level 6, the timer stays due while the header has a {@code clearedThrough}. Only a sweep moves it to {@code expiry}. */
    private void writeTimer(long expiry) {
        long timerExpiry = stored.hasLevel6() && mask.clearedThrough() > 0
                ? Math.min(getTimerExpiry(), mask.clearedThrough() + 1)
                : expiry;
        storeItem(
                PartitionHeader.createTimerKey(rootKey),
                timerExpiry == Versioned.NO_EXPIRY ? null : EMPTY,
                timerExpiry);
    }

    private long getTimerExpiry() {
        Versioned timer = findState(PartitionHeader.createTimerKey(rootKey));
        return timer == null ? Versioned.NO_EXPIRY : timer.expiry();
    }

    /** Deletes all fields without a tombstone for each. */
    private void clearFields() {
        writeHeader(Math.max(getMask().clearedThrough(), clock.getRevision() - 1), Versioned.NO_EXPIRY);
        List.copyOf(writtenFieldKeys).forEach(this::deleteItem);
        if (index != null) {
            for (WriteItem item : List.copyOf(getItems().tailMap(rootKey, false).values())) {
                index.removeState(item.key(), item.version());
                index.addState(item.key(), item.version(), null);
            }
        }
    }

    /** Below feature level 6 a new timer postpones their removal, so a partition that expires and returns all the time would only grow. */
    private void listMaskedKeys() {
        if (!hasListedMaskedKeys) {
            hasListedMaskedKeys = true;
            rows.keySet().stream()
                    .filter(this::isMaskedInStore)
                    .limit(Limits.MAX_BATCH_ITEMS / 2)
                    .forEach(maskedKeys::add);
        }
    }

    /** Every use of the mask depends on whether the header's expiry has passed. */
    private PartitionMask getMask() {
        clock.hasPassed(Math.min(mask.pendingExpiry(), mask.passedExpiry()));
        return mask;
    }

    private void writeHeader(long clearedThrough, long expiry) {
        clock.requireWriteBefore(mask.pendingExpiry());
        storeItem(
                PartitionHeader.createHeaderKey(rootKey),
                PartitionHeader.encodeHeader(clearedThrough, expiry),
                Versioned.NO_EXPIRY);
        mask = new PartitionMask(clearedThrough, expiry, Versioned.NO_EXPIRY, mask.tombstoneVersion());
    }

    /** Copies the stored row of {@code key} to its reserved key, if it is a receipt that the transaction has not replaced. */
    private void retainReceipt(Key key) {
        Versioned row = rows.get(key);
        if (stored.hasLevel6()
                && row != null
                && RetainedReceipts.mustRetain(key, row.value())
                && !writes.containsKey(key)
                && row.isLive(clock.getFrontierMicros())) {
            storeItem(RetainedReceipts.createRetainedKey(key), row.value(), row.expiry());
        }
    }

    private WriteItem storeItem(Key key, byte @Nullable [] value, long expiry) {
        Versioned row = rows.get(key);
        if (row != null && mask.masksItem(key, row.version())) {
            retainReceipt(key);
        }
        Versioned previous = findState(key);
        Version version = EmptiedHashVersions.removeMark(
                SweepVersions.removeMark(assignVersion.apply(computeBase(key, previous))));
        if (isSweep) {
            version = SweepVersions.markResult(
                    version, previous == null || PartitionHeader.isFieldKey(key) ? null : previous.version());
        }
        var item = new WriteItem(key, version, value, expiry);
        writes.put(key, item);
        if (value == null) {
            writtenFieldKeys.remove(key);
        } else if (PartitionHeader.isFieldKey(key)) {
            writtenFieldKeys.add(key);
        }
        if (index != null && !PartitionHeader.isReservedKey(key)) {
            if (previous != null) {
                index.removeState(key, previous.version());
            }
            index.addState(key, item.version(), value == null ? null : item);
        }
        return item;
    }

    /**
     * A result follows all that the mask deletes. The header and the timer also follow the live fields, so that a delete of the
     * partition which spares such a field spares its expiry too.
     */
    private @Nullable Version computeBase(Key key, @Nullable Versioned previous) {
        Version base = previous == null ? null : previous.version();
        if (!stored.hasLevel6() || key.equals(rootKey)) {
            return base;
        }
        if ((PartitionHeader.isHeaderKey(key) || PartitionHeader.isTimerKey(key)) && hasLiveField()) {
            Version fieldVersion = stored.hasAllFields()
                    ? Objects.requireNonNull(getIndex().getMaxFieldVersion())
                    : new Version(clock.getRevision(), Long.MIN_VALUE);
            base = base != null && base.isNewerThan(fieldVersion) ? base : fieldVersion;
        }
        return getMask().computeBase(base);
    }

    private @Nullable Versioned findState(Key key) {
        WriteItem written = writes.get(key);
        return written == null ? rows.get(key) : written;
    }

    private ItemIndex getIndex() {
        if (index == null) {
            var created = new ItemIndex();
            rows.forEach((key, row) -> {
                if (!writes.containsKey(key)) {
                    addToIndex(created, key, row);
                }
            });
            writes.forEach((key, item) -> addToIndex(created, key, item));
            index = created;
        }
        return index;
    }

    private void addToIndex(ItemIndex target, Key key, Versioned state) {
        if (!PartitionHeader.isReservedKey(key)) {
            target.addState(key, state.version(), findLiveItem(key));
        }
    }
}
