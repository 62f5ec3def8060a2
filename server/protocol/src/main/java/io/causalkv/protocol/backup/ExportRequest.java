package io.causalkv.protocol.backup;

import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of a {@link ShardExport}: a <em>scan</em> if {@code cursor} is null, and otherwise a <em>cut</em>.
 *
 * @param startLocator where a scan begins
 * @param maxBytes the size of rows after which a scan ends with the current partition
 * @param cursor a cut yields the writes that are missing from it, up to {@code cutPosition}
 */
public record ExportRequest(
        int shardId,
        int rangeEpoch,
        long startLocator,
        long maxBytes,
        @Nullable SettledCursor cursor,
        long cutPosition) {}
