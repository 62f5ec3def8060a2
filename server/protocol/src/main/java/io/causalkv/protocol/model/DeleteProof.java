package io.causalkv.protocol.model;

import io.causalkv.core.map.LocatorRanges;

/**
 * The writes whose deletion a copy of a shard proves by having no row for their key.
 *
 * @param ranges the partitions in which the copy has lost no row
 * @param purgeHorizon the copy may have purged the tombstones up to this timestamp
 * @param settledThrough the copy has had every write up to this position. An import writes old timestamps at later positions
 * @param maxRevision the copy has had every transaction result up to this revision. A result keeps the timestamp of its base, and the
 *     streams of a lost shard pass writes that no member has, so neither other bound shows that
 */
public record DeleteProof(LocatorRanges ranges, long purgeHorizon, long settledThrough, long maxRevision) {
    /** Creates the proof of a copy whose streams have passed no lost write. */
    public DeleteProof(LocatorRanges ranges, long purgeHorizon, long settledThrough) {
        this(ranges, purgeHorizon, settledThrough, settledThrough);
    }

    public boolean coversRow(Row row) {
        return row.version().timestamp() <= purgeHorizon
                && row.version().revision() <= maxRevision
                && row.position() <= settledThrough
                && ranges.contains(row.key().getLocator());
    }
}
