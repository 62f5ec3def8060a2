package io.causalkv.core.transaction;

import io.causalkv.core.Key;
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

/** The stored rows of a partition, overlaid with the writes of one transaction. */
final class PartitionBuffer {
    private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final SortedMap<Key, ? extends Versioned> rows;
    private final long nowMicros;
    private final Function<Key, Version> assignVersion;
    private final SortedMap<Key, WriteItem> writes = new TreeMap<>();

    /** The tombstones of items that were found expired. With them, no replica with an earlier time shows those again. */
    private final List<WriteItem> expiryWrites = new ArrayList<>();

    PartitionBuffer(SortedMap<Key, ? extends Versioned> rows, long nowMicros, Function<Key, Version> assignVersion) {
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
        if (!state.isLive(nowMicros)) {
            expiryWrites.add(deleteItem(key));
            return null;
        }
        return new WriteItem(key, state.version(), state.value(), state.expiry());
    }

    List<WriteItem> listItems() {
        var items = new ArrayList<WriteItem>();
        for (Key key : listKeys()) {
            WriteItem item = findItem(key);
            if (item != null) {
                items.add(item);
            }
        }
        return items;
    }

    /** Returns a hash of all versions. It includes tombstones, so that a put and a delete of a new key change it. */
    long computeDigest() {
        long digest = 0;
        for (Key key : listKeys()) {
            WriteItem item = findItem(key);
            Versioned state = item == null ? findState(key) : item;
            if (state != null) {
                Version version = state.version();
                digest = mixDigest(mixDigest(digest, key.hashCode()), version.timestamp());
                digest = mixDigest(mixDigest(digest, version.id()), version.revision());
            }
        }
        return digest;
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

    /** Discards all writes but those that record an expiry. */
    void discardWrites() {
        writes.clear();
        expiryWrites.forEach(item -> writes.put(item.key(), item));
    }

    List<WriteItem> listWrites() {
        return List.copyOf(writes.values());
    }

    private @Nullable Versioned findState(Key key) {
        WriteItem written = writes.get(key);
        return written == null ? rows.get(key) : written;
    }

    private SortedSet<Key> listKeys() {
        var keys = new TreeSet<>(rows.keySet());
        keys.addAll(writes.keySet());
        return keys;
    }

    private static long mixDigest(long digest, long value) {
        return Long.rotateLeft((digest ^ value) * DIGEST_MULTIPLIER, 29);
    }
}
