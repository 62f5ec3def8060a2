package io.causalkv.core;

import org.jspecify.annotations.Nullable;

/**
 * Decides which fields of a partition exist, from its {@link PartitionHeader}, its partition tombstone and the time. A
 * <em>masked</em> field counts as a tombstone. The mask never applies to the item with an empty sort key or to a reserved
 * row. See journal/partition-mask.md.
 *
 * @param clearedThrough the fields that were written at or before this time are masked; it includes {@code passedExpiry}
 * @param pendingExpiry the time at which the fields will expire, or {@link Versioned#NO_EXPIRY}
 * @param passedExpiry the header's expiry if the time has reached it, or {@link Versioned#NO_EXPIRY}
 * @param tombstoneVersion the fields with a lower version are masked; null if there is no partition tombstone
 */
public record PartitionMask(
        long clearedThrough,
        long pendingExpiry,
        long passedExpiry,
        @Nullable Version tombstoneVersion) {
    public static final PartitionMask NONE = new PartitionMask(0, Versioned.NO_EXPIRY, Versioned.NO_EXPIRY, null);

    /**
     * Returns the mask at the cluster time {@code timeMicros}. The partition tombstone deletes the expiry of a header with a
     * lower version, but not its {@code clearedThrough}.
     *
     * @param headerRow the state of the header's key, or null if it has none
     * @param tombstoneRow the state of the partition tombstone's key, or null if it has none
     */
    public static PartitionMask computeMask(
            @Nullable Versioned headerRow, @Nullable Versioned tombstoneRow, long timeMicros) {
        Version tombstoneVersion = tombstoneRow == null ? null : tombstoneRow.version();
        if (headerRow == null) {
            return tombstoneVersion == null
                    ? NONE
                    : new PartitionMask(0, Versioned.NO_EXPIRY, Versioned.NO_EXPIRY, tombstoneVersion);
        }
        PartitionHeader header = PartitionHeader.decodeHeader(headerRow.version(), headerRow.value());
        long expiry = tombstoneVersion != null && tombstoneVersion.isNewerThan(headerRow.version())
                ? Versioned.NO_EXPIRY
                : header.expiry();
        return expiry != Versioned.NO_EXPIRY && expiry <= timeMicros
                ? new PartitionMask(
                        header.applyExpiry().clearedThrough(), Versioned.NO_EXPIRY, expiry, tombstoneVersion)
                : new PartitionMask(header.clearedThrough(), expiry, Versioned.NO_EXPIRY, tombstoneVersion);
    }

    /** Returns whether {@code row} of {@code key} would regain a value or an expiry without the partition tombstone. */
    public static boolean dependsOnTombstone(Key key, Versioned row, Version tombstoneVersion) {
        return row.value() != null
                && tombstoneVersion.isNewerThan(row.version())
                && (PartitionHeader.isFieldKey(key)
                        || (PartitionHeader.isHeaderKey(key)
                                && PartitionHeader.decodeHeader(row.version(), row.value())
                                        .hasExpiry()));
    }

    public boolean hasPendingExpiry() {
        return pendingExpiry != Versioned.NO_EXPIRY;
    }

    /** Returns the pending expiry as clients and exports see it. */
    public long getReportedExpiry() {
        return pendingExpiry == PartitionHeader.UNCONFIRMED_EXPIRY ? Versioned.NO_EXPIRY : pendingExpiry;
    }

    public boolean hasPassedExpiry() {
        return passedExpiry != Versioned.NO_EXPIRY;
    }

    /** Returns whether {@code version} of {@code key} counts as a tombstone. */
    public boolean masksItem(Key key, Version version) {
        return masksField(version) && PartitionHeader.isFieldKey(key);
    }

    /** Returns whether {@code version} of a field counts as a tombstone. One that equals the partition tombstone's does not. */
    public boolean masksField(Version version) {
        return masksByTime(version.getWriteTime())
                || (tombstoneVersion != null && tombstoneVersion.isNewerThan(version));
    }

    /** Returns whether an expiry has deleted the fields that were written at {@code writeTime}. */
    public boolean masksByTime(long writeTime) {
        return clearedThrough > 0 && writeTime <= clearedThrough;
    }

    /**
     * Returns the base of a transaction's write to a field or to the header: the highest of {@code rowVersion} and all versions
     * that are masked. A masked write that arrives later therefore cannot replace the result. Returns null if there is none.
     */
    public @Nullable Version computeBase(@Nullable Version rowVersion) {
        Version base = selectNewer(rowVersion, tombstoneVersion);
        return clearedThrough == 0 ? base : selectNewer(base, new Version(clearedThrough, Long.MAX_VALUE));
    }

    private static @Nullable Version selectNewer(@Nullable Version first, @Nullable Version second) {
        return first == null || (second != null && second.isNewerThan(first)) ? second : first;
    }
}
