package io.causalkv.core.transaction;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.WriteItem;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The live items and the digest of a whole partition. Each write updates them, so that no step visits all rows again. */
final class ItemIndex {
    private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final NavigableMap<Key, WriteItem> liveItems = new TreeMap<>();
    private long hashSum;
    private @Nullable Version maxFieldVersion;

    NavigableMap<Key, WriteItem> getLiveItems() {
        return Collections.unmodifiableNavigableMap(liveItems);
    }

    /** Returns a version that no live field exceeds, or null if there is none. */
    @Nullable
    Version getMaxFieldVersion() {
        return maxFieldVersion;
    }

    /** Returns a hash of all versions. It includes tombstones, so that a put and a delete of a new key change it. */
    long computeDigest(long expiry) {
        return mixHash(hashSum, expiry);
    }

    /** Adds the state of a key that has none here. {@code item} is null unless that state is live. */
    void addState(Key key, Version version, @Nullable WriteItem item) {
        hashSum += computeHash(key, version, item != null);
        if (item != null) {
            liveItems.put(key, item);
            if (PartitionHeader.isFieldKey(key) && (maxFieldVersion == null || version.isNewerThan(maxFieldVersion))) {
                maxFieldVersion = version;
            }
        }
    }

    void removeState(Key key, Version version) {
        hashSum -= computeHash(key, version, liveItems.remove(key) != null);
        if (liveItems.isEmpty() || !PartitionHeader.isFieldKey(liveItems.lastKey())) {
            maxFieldVersion = null;
        }
    }

    private static long computeHash(Key key, Version version, boolean isLive) {
        long hash = mixHash(mixHash(0, 2L * key.hashCode() + (isLive ? 1 : 0)), version.timestamp());
        return mixHash(mixHash(mixHash(hash, version.id()), version.revision()), 0);
    }

    static long mixHash(long hash, long value) {
        long product = (hash ^ value) * DIGEST_MULTIPLIER;
        return product ^ (product >>> 29);
    }
}
