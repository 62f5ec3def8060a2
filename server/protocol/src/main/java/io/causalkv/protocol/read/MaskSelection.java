package io.causalkv.protocol.read;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.PartitionMask;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.UnsettledWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a partition's header and tombstone that one read applies. It selects no optional version, so the selection
 * of every field includes the writes on which these depend.
 */
final class MaskSelection {
    /** The index of the field in the result of {@link #readRowsWithField}. */
    static final int FIELD_INDEX = 2;

    private static final int HEADER_INDEX = 0;
    private static final int TOMBSTONE_INDEX = 1;
    private static final Version LOWEST_VERSION = new Version(0, Long.MIN_VALUE);

    /** At most one of {@code write} and {@code row} is not null. */
    private record Selection(
            @Nullable UnsettledWrite write, @Nullable Row row, long newestUntil) {
        static Selection selectVersion(VersionSelector selector, WatchedRows rows, int index) {
            UnsettledWrite write = selector.selectWrite(rows.getKey(index), false);
            long newestUntil = selector.findNewestUntil(rows.getKey(index), write);
            return write != null && write.getEntry().supersedes(rows.findRow(index))
                    ? new Selection(write, null, newestUntil)
                    : new Selection(null, rows.findRow(index), newestUntil);
        }

        @Nullable
        Versioned findState() {
            return write != null ? write.getEntry() : row;
        }

        void addDependenciesTo(ReadResult result) {
            if (write != null) {
                result.inheritWrite(write);
            } else if (row != null) {
                result.observeSettled(row.position(), row.residualDots());
            }
        }
    }

    private final Key headerKey;
    private final Selection header;
    private final Selection tombstone;

    /** {@code rows} is a loaded result of {@link #readRows} or {@link #readRowsWithField}. */
    MaskSelection(VersionSelector selector, WatchedRows rows) {
        headerKey = rows.getKey(HEADER_INDEX);
        header = Selection.selectVersion(selector, rows, HEADER_INDEX);
        tombstone = Selection.selectVersion(selector, rows, TOMBSTONE_INDEX);
    }

    /** Returns whether reads apply a mask to the partition of {@code key}. */
    static boolean isMasked(LocalNode node, Key key) {
        return FeatureLevels.hasLevel6(node.getMap()) && PartitionHeader.fitsPartition(key);
    }

    static WatchedRows readRows(LocalNode node, Key key) {
        return new WatchedRows(
                node, List.of(PartitionHeader.createHeaderKey(key), PartitionHeader.createTombstoneKey(key)));
    }

    static WatchedRows readRowsWithField(LocalNode node, Key field) {
        return new WatchedRows(
                node,
                List.of(PartitionHeader.createHeaderKey(field), PartitionHeader.createTombstoneKey(field), field));
    }

    /** Returns the mask of the stored rows alone. */
    static PartitionMask computeStoredMask(WatchedRows rows, long timeMicros) {
        return PartitionMask.computeMask(rows.findRow(HEADER_INDEX), rows.findRow(TOMBSTONE_INDEX), timeMicros);
    }

    Key getHeaderKey() {
        return headerKey;
    }

    boolean hasState() {
        return header.findState() != null || tombstone.findState() != null;
    }

    PartitionMask computeMask(long timeMicros) {
        return PartitionMask.computeMask(header.findState(), tombstone.findState(), timeMicros);
    }

    /** Returns a version such that no write of the header with a lower timestamp masks a field which this selection shows. */
    Version getHeaderVersion() {
        Version version = LOWEST_VERSION;
        for (Versioned state : new @Nullable Versioned[] {header.findState(), tombstone.findState()}) {
            version = state != null && state.version().isNewerThan(version) ? state.version() : version;
        }
        return version;
    }

    /** Returns a position up to which the replica has no newer version of either key. */
    long getNewestUntil() {
        return Math.min(header.newestUntil, tombstone.newestUntil);
    }

    void addDependenciesTo(ReadResult result) {
        header.addDependenciesTo(result);
        tombstone.addDependenciesTo(result);
    }
}
