package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.storage.engine.Engine;
import java.io.IOException;
import java.util.function.Consumer;

/** The read of one page of a scan. */
final class RangeRead extends PageRead {
    private final Engine engine;
    private final WriteBuffer buffer;
    private final KeyRange range;
    private final int limit;

    RangeRead(Engine engine, WriteBuffer buffer, KeyRange range, int limit, Consumer<RowPage> callback) {
        super(callback);
        this.engine = engine;
        this.buffer = buffer;
        this.range = range;
        this.limit = limit;
    }

    @Override
    public Key getKey() {
        return range.start();
    }

    @Override
    RowPage collectChangedRows() {
        return buffer.collectChangedRows(range, limit);
    }

    @Override
    RowPage mergeEngineRows(RowPage overlay) throws IOException {
        RowPage page = engine.scanRows(range, limit, overlay);
        return range.isDescending() && page.nextKey() != null
                ? new RowPage(page.rows(), page.rows().getLast().key())
                : page;
    }

    @Override
    void cachePage(RowPage result) {
        buffer.addStoredPage(range, result);
    }
}
