package io.causalkv.protocol.transfer;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.RangeQuery;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Reads a replica's own rows of a piece, to choose how to request it: as a file if it has few, and otherwise as the rows that differ.
 * Either is correct whatever the replica holds by the time of the transfer.
 */
final class PieceSurvey {
    /** Keeps a request below 1 MiB. */
    private static final int MAX_DIGEST_COUNT = 100_000;

    /** A file is requested if the replica has less than this fraction of the piece's bytes. */
    private static final int MAX_OWN_SHARE_DIVISOR = 4;

    private final VersionStore.RowCursor cursor;
    private final int readBytes;
    private final long pieceBytes;
    private final RowGroup group = new RowGroup();
    private final LongArrayList digests = new LongArrayList();
    private LocatorRanges ranges;
    private long ownBytes;
    private boolean finished;
    private boolean closed;

    /** {@code pieceBytes} is 0 if no file may be requested. {@code onFinished} does not run after {@link #close}. */
    PieceSurvey(LocalNode node, Replica replica, LocatorRanges ranges, long pieceBytes, Runnable onFinished) {
        this.ranges = ranges;
        this.pieceBytes = pieceBytes;
        readBytes = node.config().transferChunkBytes();
        cursor = node.host()
                .store()
                .openSortedCursor(ranges.restrictLocators(node.state().getLocators(replica)));
        readRows(onFinished);
    }

    boolean isFinished() {
        return finished;
    }

    /** Returns the ranges to request, which end early if the piece has too many rows for one request. */
    LocatorRanges getRanges() {
        return ranges;
    }

    RangeQuery createQuery(int slot) {
        return ownBytes * MAX_OWN_SHARE_DIVISOR < pieceBytes
                ? new RangeQuery(RangeQuery.Form.FILE, slot, List.of())
                : new RangeQuery(RangeQuery.Form.ROWS, slot, digests);
    }

    void close() {
        if (!closed) {
            closed = true;
            cursor.close();
        }
    }

    private void readRows(Runnable onFinished) {
        cursor.readRows(readBytes, rows -> {
            if (closed) {
                return;
            }
            for (Row row : rows) {
                ownBytes += row.getByteCount();
                if (group.addRow(row)) {
                    digests.add(group.takeDigest());
                }
            }
            if (!rows.isEmpty() && digests.size() < MAX_DIGEST_COUNT) {
                readRows(onFinished);
                return;
            }
            if (!rows.isEmpty()) {
                ranges = ranges.intersectWith(
                        LocatorRanges.between(0, rows.getLast().key().getLocator()));
            } else if (!group.isEmpty()) {
                digests.add(group.takeDigest());
            }
            finished = true;
            close();
            onFinished.run();
        });
    }
}
