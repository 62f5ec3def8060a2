package io.causalkv.protocol.model;

import io.causalkv.core.map.LocatorRanges;

/**
 * The writes whose deletion a copy of a shard proves by having no row for their key.
 *
 * @param ranges the partitions in which the copy has lost no row
 * @param purgeHorizon the copy may have purged the tombstones up to this timestamp
 * @param settledThrough the copy has had every write up to this position. An import writes old timestamps at later positions
 */
public record DeleteProof(LocatorRanges ranges, long purgeHorizon, long settledThrough) {
    public boolean coversRow(Row row) {
        return row.version().timestamp() <= purgeHorizon
                && row.position() <= settledThrough
                && ranges.contains(row.key().getLocator());
    }
}
