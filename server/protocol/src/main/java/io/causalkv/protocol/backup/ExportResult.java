package io.causalkv.protocol.backup;

import org.jspecify.annotations.Nullable;

/**
 * Describes the rows of a finished {@link ShardExport}.
 *
 * @param cursor the replica's when it began to read
 * @param nextLocator where the next scan continues, or {@link io.causalkv.core.map.LocatorSet#NONE}
 * @param purgeHorizon the rows may lack the tombstones up to it
 * @param coverage null for a scan
 */
public record ExportResult(
        SettledCursor cursor,
        long nextLocator,
        long purgeHorizon,
        Dependencies dependencies,
        @Nullable ShardCoverage coverage) {}
