package io.causalkv.protocol.state;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Indexes one replica's committed, unsettled writes by locator, and accounts for the undecided ones too. */
public final class UnsettledTable {
    /** The longest list of several keys that a read searches. */
    private static final int MAX_SHARED_LIST_SIZE = 64;

    private final Long2ObjectOpenHashMap<VersionList> versionsByLocator = new Long2ObjectOpenHashMap<>(1024, 0.5f);
    /** A second index, of the partitions that a read has needed in key order since they last had no write. */
    private final Long2ObjectOpenHashMap<NavigableMap<Key, VersionList>> indexesByPartition =
            new Long2ObjectOpenHashMap<>();

    private long writeCount;
    private long byteCount;
    private long addedBytes;

    public @Nullable VersionList findVersions(long locator) {
        return versionsByLocator.get(locator);
    }

    /** Returns a list that has all versions of {@code key}, and few of other keys. */
    public @Nullable VersionList findVersions(Key key) {
        VersionList shared = findVersions(key.getLocator());
        return shared == null || shared.hasOneKey() || shared.size() <= MAX_SHARED_LIST_SIZE
                ? shared
                : getVersionsByKey(Locator.toPartition(key.getLocator())).get(key);
    }

    /** Returns the versions of each key whose locator is in {@code partition}. It is valid until the table changes. */
    public NavigableMap<Key, VersionList> getVersionsByKey(long partition) {
        NavigableMap<Key, VersionList> versionsByKey = indexesByPartition.get(partition);
        if (versionsByKey != null) {
            return versionsByKey;
        }
        versionsByKey = new TreeMap<>();
        for (int sortHash = 0; sortHash < Locator.SORT_HASH_COUNT; sortHash++) {
            VersionList versions = findVersions(partition | sortHash);
            for (int index = 0; versions != null && index < versions.size(); index++) {
                addToIndex(versionsByKey, versions.get(index));
            }
        }
        if (!versionsByKey.isEmpty()) {
            indexesByPartition.put(partition, versionsByKey);
        }
        return versionsByKey;
    }

    public long getWriteCount() {
        return writeCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the size of all writes that were ever added. */
    public long getAddedBytes() {
        return addedBytes;
    }

    void addUndecided(UnsettledWrite write) {
        addedBytes += write.getByteCount();
        writeCount += write.getItemCount();
        byteCount += write.getByteCount();
    }

    void commitWrite(UnsettledWrite write) {
        if (!write.isCommitted()) {
            for (int index = 0; index < write.getItemCount(); index++) {
                addItem(write.getItem(index));
            }
        }
    }

    void removeWrite(UnsettledWrite write) {
        writeCount -= write.getItemCount();
        byteCount -= write.getByteCount();
        checkInvariant(
                writeCount > 0 ? byteCount > 0 : writeCount == 0 && byteCount == 0,
                "the unsettled table has writeCount=%d and byteCount=%d",
                writeCount,
                byteCount);
        for (int index = 0; index < write.getItemCount(); index++) {
            removeItem(write.getItem(index));
        }
    }

    private void addItem(UnsettledWrite write) {
        VersionList versions = versionsByLocator.computeIfAbsent(write.getLocator(), _ -> new VersionList());
        versions.addWrite(write);
        write.markCommitted(versions);
        NavigableMap<Key, VersionList> versionsByKey = findIndex(write);
        if (versionsByKey != null) {
            addToIndex(versionsByKey, write);
        }
    }

    private void removeItem(UnsettledWrite write) {
        VersionList versions = write.getVersions();
        if (versions != null) {
            versions.removeWrite(write);
            if (versions.size() == 0) {
                versionsByLocator.remove(write.getLocator());
            }
            removeFromIndex(write);
        }
    }

    private @Nullable NavigableMap<Key, VersionList> findIndex(UnsettledWrite write) {
        return indexesByPartition.isEmpty() ? null : indexesByPartition.get(Locator.toPartition(write.getLocator()));
    }

    private void removeFromIndex(UnsettledWrite write) {
        NavigableMap<Key, VersionList> versionsByKey = findIndex(write);
        if (versionsByKey == null) {
            return;
        }
        versionsByKey.computeIfPresent(write.getKey(), (_, versions) -> {
            versions.removeWrite(write);
            return versions.size() == 0 ? null : versions;
        });
        if (versionsByKey.isEmpty()) {
            indexesByPartition.remove(Locator.toPartition(write.getLocator()));
        }
    }

    private static void addToIndex(NavigableMap<Key, VersionList> versionsByKey, UnsettledWrite write) {
        versionsByKey.computeIfAbsent(write.getKey(), _ -> new VersionList()).addWrite(write);
    }
}
