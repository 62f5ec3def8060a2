package io.causalkv.protocol.transfer;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Yields the rows that have replaced the entries that a peer lacks: by key for the streams whose settled keys are
 * recorded, and then from a cursor of the store for the others.
 */
final class MissedRows implements VersionStore.RowCursor {
    private static final long NO_SCAN = Long.MAX_VALUE;
    private static final int MAX_CONCURRENT_READS = 16;

    private final VersionStore store;
    private final ArrayDeque<Key> remainingKeys;
    private final VersionStore.@Nullable RowCursor scan;
    private List<Row> readyRows = new ArrayList<>();
    private long readyBytes;

    /** Rows are read before their sizes are known, so the concurrency follows the size of the last one. */
    private int maxReadCount = 1;

    private int pendingReadCount;
    private @Nullable Runnable onReadsFinished;
    private boolean closed;

    private MissedRows(VersionStore store, ArrayDeque<Key> keys, VersionStore.@Nullable RowCursor scan) {
        this.store = store;
        remainingKeys = keys;
        this.scan = scan;
    }

    /** Returns null if {@code replica} has settled nothing above the peer's watermarks {@code completeByOrigin}. */
    static @Nullable MissedRows openCursor(LocalNode node, Replica replica, Map<Integer, Long> completeByOrigin) {
        long scanPosition = NO_SCAN;
        for (OriginStream stream : replica.getStreams()) {
            long decidedThrough = completeByOrigin.getOrDefault(stream.getOrigin(), 0L);
            if (!stream.getSettledKeys().hasAllKeysAbove(decidedThrough)) {
                scanPosition = Math.min(scanPosition, decidedThrough);
            }
        }
        var keys = new LinkedHashSet<Key>();
        for (OriginStream stream : replica.getStreams()) {
            long decidedThrough = completeByOrigin.getOrDefault(stream.getOrigin(), 0L);
            keys.addAll(stream.getSettledKeys().listKeys(decidedThrough, scanPosition));
        }
        if (keys.isEmpty() && scanPosition == NO_SCAN) {
            return null;
        }
        VersionStore store = node.host().store();
        return new MissedRows(
                store,
                new ArrayDeque<>(keys),
                scanPosition == NO_SCAN
                        ? null
                        : store.openCatchUpCursor(node.state().getLocators(replica), scanPosition));
    }

    @Override
    public void readRows(int maxBytes, Consumer<List<Row>> callback) {
        onReadsFinished = null;
        while (!closed && readyBytes < maxBytes && !remainingKeys.isEmpty() && pendingReadCount < maxReadCount) {
            pendingReadCount++;
            Key key = remainingKeys.removeFirst();
            store.readRow(key, lookup -> handleLookup(key, lookup.row(), maxBytes));
        }
        if (closed) {
            return;
        }
        if (pendingReadCount > 0) {
            onReadsFinished = () -> readRows(maxBytes, callback);
        } else if (readyRows.isEmpty() && scan != null) {
            scan.readRows(maxBytes, callback);
        } else {
            List<Row> rows = readyRows;
            readyRows = new ArrayList<>();
            readyBytes = 0;
            callback.accept(rows);
        }
    }

    @Override
    public void close() {
        closed = true;
        if (scan != null) {
            scan.close();
        }
    }

    /** A row past {@code maxBytes} is not kept, and is read again for a later chunk. */
    private void handleLookup(Key key, @Nullable Row row, int maxBytes) {
        if (row != null && readyBytes >= maxBytes) {
            remainingKeys.addFirst(key);
        } else if (row != null) {
            readyRows.add(row);
            readyBytes += row.getByteCount();
        }
        maxReadCount =
                Math.clamp(row == null ? MAX_CONCURRENT_READS : maxBytes / row.getByteCount(), 1, MAX_CONCURRENT_READS);
        if (--pendingReadCount == 0 && onReadsFinished != null) {
            onReadsFinished.run();
        }
    }
}
