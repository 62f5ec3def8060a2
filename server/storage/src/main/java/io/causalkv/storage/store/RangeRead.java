package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.storage.engine.Engine;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The read of one page of a scan. */
final class RangeRead implements ReadScheduler.Read {
    private static final int ROW_OVERHEAD_BYTES = 200;
    private static final RowPage EMPTY_PAGE = new RowPage(List.of(), null);

    private final Engine engine;
    private final WriteBuffer buffer;
    private final KeyRange range;
    private final int limit;
    private final Consumer<RowPage> callback;
    private RowPage page = EMPTY_PAGE;
    private boolean executed;

    RangeRead(Engine engine, WriteBuffer buffer, KeyRange range, int limit, Consumer<RowPage> callback) {
        this.engine = engine;
        this.buffer = buffer;
        this.range = range;
        this.limit = limit;
        this.callback = callback;
    }

    @Override
    public Key getKey() {
        return range.start();
    }

    @Override
    public void prepareRead() {
        page = buffer.collectChangedRows(range, limit);
        executed = false;
    }

    @Override
    public void readEngine() throws IOException {
        page = engine.scanRows(range, limit, page);
        executed = true;
    }

    @Override
    public boolean isExecuted() {
        return executed;
    }

    /** Returns the heap of {@code page}. A bound on it also bounds the event loop's time for pages of small rows. */
    static long countBytes(RowPage page) {
        return page.rows().stream()
                .mapToLong(row -> ROW_OVERHEAD_BYTES + row.getByteCount())
                .sum();
    }

    @Override
    public long getByteCount() {
        return countBytes(page);
    }

    @Override
    public void releaseRows() {
        page = EMPTY_PAGE;
    }

    @Override
    public void completeRead(boolean current) {
        if (current) {
            buffer.addStoredPage(range, page);
        }
        callback.accept(page);
    }
}
