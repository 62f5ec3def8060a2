package io.causalkv.protocol.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Indexes one replica's committed, unsettled writes by locator, and accounts for the undecided ones too. */
public final class UnsettledTable {
    private final Long2ObjectOpenHashMap<VersionList> versionsByLocator = new Long2ObjectOpenHashMap<>(1024, 0.5f);
    private long writeCount;
    private long byteCount;
    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("unused")
    private long prefetchSum;

    public @Nullable VersionList findVersions(long locator) {
        return versionsByLocator.get(locator);
    }

    /** Loads the newest version under {@code locator} into the processor's cache. Consecutive calls overlap. */
    public void prefetchVersions(long locator) {
        VersionList versions = findVersions(locator);
        if (versions != null) {
            prefetchSum += versions.get(versions.size() - 1).getEntry().position();
        }
    }

    /** Loads {@code write}, its key and its versions into the processor's cache. Consecutive calls overlap. */
    void prefetchWrite(UnsettledWrite write) {
        VersionList versions = findVersions(write.getLocator());
        prefetchSum += write.getEntry().position()
                + write.getKey().getEncoded().length
                + (versions == null ? 0 : versions.get(0).getPosition());
    }

    public long getWriteCount() {
        return writeCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    void addUndecided(UnsettledWrite write) {
        writeCount++;
        byteCount += write.getByteCount();
    }

    void commitWrite(UnsettledWrite write) {
        if (!write.isCommitted()) {
            VersionList versions = versionsByLocator.computeIfAbsent(write.getLocator(), _ -> new VersionList());
            versions.addWrite(write);
            write.markCommitted(versions);
        }
    }

    void removeWrite(UnsettledWrite write) {
        writeCount--;
        byteCount -= write.getByteCount();
        VersionList versions = write.getVersions();
        if (versions != null) {
            versions.removeWrite(write);
            if (versions.size() == 0) {
                versionsByLocator.remove(write.getLocator());
            }
        }
    }
}
