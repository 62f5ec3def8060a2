package io.causalkv.protocol.state;

import static io.causalkv.core.Invariants.checkInvariant;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Indexes one replica's committed, unsettled writes by locator, and accounts for the undecided ones too. */
public final class UnsettledTable {
    private final Long2ObjectOpenHashMap<VersionList> versionsByLocator = new Long2ObjectOpenHashMap<>(1024, 0.5f);
    private long writeCount;
    private long byteCount;

    public @Nullable VersionList findVersions(long locator) {
        return versionsByLocator.get(locator);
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
        checkInvariant(
                writeCount > 0 ? byteCount > 0 : writeCount == 0 && byteCount == 0,
                "the unsettled table has writeCount=%d and byteCount=%d",
                writeCount,
                byteCount);
        VersionList versions = write.getVersions();
        if (versions != null) {
            versions.removeWrite(write);
            if (versions.size() == 0) {
                versionsByLocator.remove(write.getLocator());
            }
        }
    }
}
