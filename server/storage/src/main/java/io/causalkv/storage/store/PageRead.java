package io.causalkv.storage.store;

import io.causalkv.protocol.host.VersionStore.RowPage;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A read that merges the engine's rows with a page of unflushed ones. */
abstract class PageRead implements ReadScheduler.Read {
    private static final int ROW_OVERHEAD_BYTES = 200;
    private static final RowPage EMPTY_PAGE = new RowPage(List.of(), null);

    private final Consumer<RowPage> callback;
    private RowPage page = EMPTY_PAGE;
    private boolean executed;

    PageRead(Consumer<RowPage> callback) {
        this.callback = callback;
    }

    /** Runs on the event loop. */
    abstract RowPage collectChangedRows();

    /** Runs on a reader thread. */
    abstract RowPage mergeEngineRows(RowPage overlay) throws IOException;

    /** Receives a result that lacks no change which the buffer has released. */
    void cachePage(RowPage result) {}

    /** Returns the heap of {@code page}. A bound on it also bounds the event loop's time for pages of small rows. */
    static long countBytes(RowPage page) {
        return page.rows().stream()
                .mapToLong(row -> ROW_OVERHEAD_BYTES + row.getByteCount())
                .sum();
    }

    @Override
    public final void prepareRead() {
        page = collectChangedRows();
        executed = false;
    }

    @Override
    public final void readEngine() throws IOException {
        page = mergeEngineRows(page);
        executed = true;
    }

    @Override
    public final boolean isExecuted() {
        return executed;
    }

    @Override
    public final long getByteCount() {
        return countBytes(page);
    }

    @Override
    public final void releaseRows() {
        page = EMPTY_PAGE;
    }

    @Override
    public final void completeRead(boolean current) {
        if (current) {
            cachePage(page);
        }
        callback.accept(page);
    }
}
