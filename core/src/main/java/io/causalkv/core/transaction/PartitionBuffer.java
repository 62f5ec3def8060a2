package io.causalkv.core.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The stored rows of a partition under its {@link PartitionHeader}, overlaid with the writes of one transaction. */
final class PartitionBuffer {
    private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final byte[] EMPTY = {};

    /** The key with an empty sort key, to which the header does not apply. */
    private final Key rootKey;

    private final SortedMap<Key, ? extends Versioned> rows;
    private final long nowMicros;
    private final Function<Key, Version> assignVersion;
    private final SortedMap<Key, WriteItem> writes = new TreeMap<>();

    /** The writes that record an expiry. With them, no replica with an earlier time shows the expired items again. */
    private final List<WriteItem> expiryWrites = new ArrayList<>();

    /** Null until it is needed, because a transaction on the root key alone has not read it. */
    private @Nullable PartitionHeader header;

    PartitionBuffer(
            Key anyKey,
            SortedMap<Key, ? extends Versioned> rows,
            long nowMicros,
            Function<Key, Version> assignVersion) {
        rootKey = anyKey.withSortKey(EMPTY);
        this.rows = rows;
        this.nowMicros = nowMicros;
        this.assignVersion = assignVersion;
    }

    /** Returns null if the item is absent, deleted or expired. */
    @Nullable
    WriteItem findItem(Key key) {
        Versioned state = findState(key);
        if (state == null || state.value() == null) {
            return null;
        }
        if (!state.isLive(nowMicros) || isCleared(key)) {
            expiryWrites.add(deleteItem(key));
            return null;
        }
        return new WriteItem(key, state.version(), state.value(), state.expiry());
    }

    List<WriteItem> listItems() {
        var items = new ArrayList<WriteItem>();
        for (Key key : listKeys()) {
            WriteItem item = isCleared(key) ? null : findItem(key);
            if (item != null) {
                items.add(item);
            }
        }
        return items;
    }

    /** Returns a hash of all versions. It includes tombstones, so that a put and a delete of a new key change it. */
    long computeDigest() {
        long digest = getHeader().expiry();
        for (Key key : listKeys()) {
            boolean isPresent = !isCleared(key) && findItem(key) != null;
            Versioned state = findState(key);
            if (state != null) {
                Version version = state.version();
                digest = mixDigest(mixDigest(digest, 2L * key.hashCode() + (isPresent ? 1 : 0)), version.timestamp());
                digest = mixDigest(mixDigest(digest, version.id()), version.revision());
            }
        }
        return digest;
    }

    /** Returns the expiry of the root item if that is present, and otherwise that of the fields. */
    long getPartitionExpiry() {
        WriteItem root = findItem(rootKey);
        return root == null ? getHeader().expiry() : root.expiry();
    }

    /** Sets the expiry of the root item if it is one of the present {@code items}, and that of the fields if one is. */
    void setPartitionExpiry(List<WriteItem> items, long expiry) {
        WriteItem first = items.get(0);
        if (first.key().equals(rootKey)) {
            writeItem(rootKey, first.value(), expiry);
        }
        if (items.get(items.size() - 1).key().equals(rootKey)) {
            return;
        }
        if (expiry == Versioned.NO_EXPIRY) {
            removeFieldExpiry();
            return;
        }
        deleteClearedFields();
        if (expiry <= nowMicros) {
            writeHeader(Math.max(getHeader().clearedThrough(), nowMicros - 1), Versioned.NO_EXPIRY);
        } else {
            writeHeader(getHeader().clearedThrough(), expiry);
        }
        writeItem(PartitionHeader.createTimerKey(rootKey), EMPTY, Math.max(expiry, nowMicros + 1));
    }

    /** The timer stays while there may be cleared fields, because it starts their removal. */
    void removeFieldExpiry() {
        if (getHeader().hasExpiry()
                && writeHeader(getHeader().clearedThrough(), Versioned.NO_EXPIRY)
                                .value()
                        == null) {
            deleteItem(PartitionHeader.createTimerKey(rootKey));
        }
    }

    /** Writes a tombstone if {@code value} is null or {@code expiry} has passed. */
    WriteItem writeItem(Key key, byte @Nullable [] value, long expiry) {
        WriteItem previous = writes.get(key);
        Version version = previous == null ? assignVersion.apply(key) : previous.version();
        WriteItem item = value == null || expiry <= nowMicros
                ? new WriteItem(key, version, null, Versioned.NO_EXPIRY)
                : new WriteItem(key, version, value, expiry);
        writes.put(key, item);
        return item;
    }

    WriteItem deleteItem(Key key) {
        return writeItem(key, null, Versioned.NO_EXPIRY);
    }

    /** Discards all writes but those that record an expiry. Only {@link #writeItem} and {@link #listWrites} may follow. */
    void discardWrites() {
        writes.clear();
        expiryWrites.forEach(item -> writes.put(item.key(), item));
    }

    List<WriteItem> listWrites() {
        return List.copyOf(writes.values());
    }

    /** A new timer postpones their removal, so a partition that expires and returns all the time would only grow. */
    private void deleteClearedFields() {
        for (Key key : rows.keySet()) {
            if (writes.size() < Limits.MAX_BATCH_ITEMS / 2 && isCleared(key)) {
                deleteItem(key);
            }
        }
    }

    private boolean isCleared(Key key) {
        Versioned row = rows.get(key);
        return row != null
                && row.value() != null
                && PartitionHeader.isFieldKey(key)
                && !writes.containsKey(key)
                && getHeader().clearsItem(key, row.version());
    }

    private PartitionHeader getHeader() {
        if (header == null) {
            Versioned row =
                    PartitionHeader.fitsPartition(rootKey) ? rows.get(PartitionHeader.createHeaderKey(rootKey)) : null;
            header = row == null ? PartitionHeader.NONE : PartitionHeader.decodeHeader(row.version(), row.value());
        }
        if (header.expiry() <= nowMicros) {
            expiryWrites.add(writeHeader(header.applyExpiry().clearedThrough(), Versioned.NO_EXPIRY));
        }
        return header;
    }

    private WriteItem writeHeader(long clearedThrough, long expiry) {
        WriteItem row = writeItem(
                PartitionHeader.createHeaderKey(rootKey),
                PartitionHeader.encodeHeader(clearedThrough, expiry),
                Versioned.NO_EXPIRY);
        header = PartitionHeader.decodeHeader(row.version(), row.value());
        return row;
    }

    private @Nullable Versioned findState(Key key) {
        WriteItem written = writes.get(key);
        return written == null ? rows.get(key) : written;
    }

    private SortedSet<Key> listKeys() {
        var keys = new TreeSet<>(rows.keySet());
        keys.addAll(writes.keySet());
        keys.removeIf(PartitionHeader::isReservedKey);
        return keys;
    }

    private static long mixDigest(long digest, long value) {
        return Long.rotateLeft((digest ^ value) * DIGEST_MULTIPLIER, 29);
    }
}
