package io.causalkv.storage.store;

import io.causalkv.protocol.host.VersionStore.RowCursor;
import io.causalkv.protocol.model.Row;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads several pages of a long cursor at a time. Each read of the engine takes one or two iterations of the event loop, and a
 * saturated loop has under 100 a second, whatever share its background tasks get. See journal/loop-scheduling.md.
 */
final class ReadAheadCursor implements RowCursor {
    /** A shorter cursor reads nothing ahead. */
    static final int SINGLE_READ_COUNT = 16;

    static final int READ_AHEAD_BYTES = 2 << 20;

    private final RowCursor source;
    private final Executor backgroundExecutor;
    private final Semaphore permits;
    private final ArrayDeque<Row> readyRows = new ArrayDeque<>();
    private long readyBytes;
    private long readCount;
    private @Nullable Consumer<List<Row>> waitingCallback;
    private int pageBytes;
    private boolean hasPermit;
    private boolean isReading;
    private boolean isFinished;

    /** Only a cursor with one of {@code permits} reads ahead. It holds up to 1.5 times {@link #READ_AHEAD_BYTES} and one more row. */
    ReadAheadCursor(RowCursor source, Executor backgroundExecutor, Semaphore permits) {
        this.source = source;
        this.backgroundExecutor = backgroundExecutor;
        this.permits = permits;
    }

    @Override
    public void readRows(int maxBytes, Consumer<List<Row>> callback) {
        hasPermit = hasPermit || (!isFinished && ++readCount > SINGLE_READ_COUNT && permits.tryAcquire());
        if (hasPermit) {
            waitingCallback = callback;
            pageBytes = maxBytes;
            backgroundExecutor.execute(this::advanceCursor);
        } else {
            source.readRows(maxBytes, callback);
        }
    }

    @Override
    public void close() {
        if (hasPermit) {
            permits.release();
        }
        hasPermit = false;
        isFinished = true;
        waitingCallback = null;
        readyRows.clear();
        source.close();
    }

    private void advanceCursor() {
        Consumer<List<Row>> callback = readyRows.isEmpty() && !isFinished ? null : waitingCallback;
        List<Row> page = callback == null ? List.of() : removePage();
        if (!isReading && !isFinished && readyBytes < READ_AHEAD_BYTES / 2) {
            isReading = true;
            source.readRows(READ_AHEAD_BYTES, this::addRows);
        }
        if (callback != null) {
            waitingCallback = null;
            callback.accept(page);
        }
    }

    private List<Row> removePage() {
        var page = new ArrayList<Row>();
        long endBytes = readyBytes - Math.max(1, pageBytes);
        while (readyBytes > endBytes && !readyRows.isEmpty()) {
            page.add(readyRows.remove());
            readyBytes -= page.getLast().getByteCount();
        }
        return page;
    }

    private void addRows(List<Row> rows) {
        isReading = false;
        isFinished |= rows.isEmpty();
        for (Row row : rows) {
            readyRows.add(row);
            readyBytes += row.getByteCount();
        }
        advanceCursor();
    }
}
