package io.causalkv.storage.store;

import io.causalkv.protocol.host.VersionStore.RowCursor;
import io.causalkv.protocol.model.Row;
import io.causalkv.storage.cache.CachedChanges;
import io.causalkv.storage.io.StorageRuntime;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A cursor over the row cache, which only the event loop may read. Each of its short steps is a background task. */
final class CacheCursor implements RowCursor {
    private final StorageRuntime runtime;
    private final CachedChanges.Reader reader;
    private final Supplier<RowCursor> engineCursorFactory;
    private @Nullable RowCursor engineCursor;
    private boolean finished;

    /** The cursor starts again with {@code engineCursorFactory} if rows leave the cache. */
    CacheCursor(StorageRuntime runtime, CachedChanges.Reader reader, Supplier<RowCursor> engineCursorFactory) {
        this.runtime = runtime;
        this.reader = reader;
        this.engineCursorFactory = engineCursorFactory;
    }

    @Override
    public void readRows(int maxBytes, Consumer<List<Row>> callback) {
        if (engineCursor != null) {
            engineCursor.readRows(maxBytes, callback);
        } else {
            runtime.postBackgroundCallback(() -> readCachedRows(Math.max(1, maxBytes), callback));
        }
    }

    @Override
    public void close() {
        finished = true;
        if (engineCursor != null) {
            engineCursor.close();
        }
    }

    private void readCachedRows(int maxBytes, Consumer<List<Row>> callback) {
        List<Row> rows = finished ? List.of() : reader.readRows(maxBytes);
        if (rows == null) {
            engineCursor = engineCursorFactory.get();
        } else {
            finished |= reader.isFinished();
        }
        if (rows != null && (finished || !rows.isEmpty())) {
            callback.accept(rows);
        } else {
            readRows(maxBytes, callback);
        }
    }
}
