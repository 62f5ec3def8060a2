package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.VersionStore.RowPage;
import io.causalkv.storage.engine.Engine;
import io.causalkv.storage.engine.KeyScan;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The read of one page of a {@link KeyScan}. Its rows are not cached, since a listing passes each only once. */
final class KeyRead extends PageRead {
    private final Engine engine;
    private final WriteBuffer buffer;
    private final KeyScan scan;

    KeyRead(Engine engine, WriteBuffer buffer, KeyScan scan, Consumer<RowPage> callback) {
        super(callback);
        this.engine = engine;
        this.buffer = buffer;
        this.scan = scan;
    }

    @Override
    public @Nullable Key getKey() {
        return null;
    }

    @Override
    RowPage collectChangedRows() {
        return buffer.collectChangedKeys(scan);
    }

    @Override
    RowPage mergeEngineRows(RowPage overlay) throws IOException {
        return engine.scanKeys(scan, overlay);
    }
}
