package io.causalkv.protocol.transfer;

import io.causalkv.core.Limits;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.RangeData;
import io.causalkv.protocol.model.Row;
import java.util.List;
import java.util.function.Consumer;

/** Reads from the store what the chunks of an {@link OutgoingTransfer} carry. */
interface ChunkReader {
    /** The result of one read. */
    record Payload(List<Row> rows, RangeData data, boolean isLast) {
        static Payload createEmpty(boolean isLast) {
            return new Payload(List.of(), RangeData.NONE, isLast);
        }
    }

    /** Reads about {@code maxBytes}. At most one read is in flight. */
    void readPayload(int maxBytes, Consumer<Payload> callback);

    /** Returns by how much a payload may exceed the requested size. */
    default int getExcessBytes() {
        return Limits.MAX_VALUE_BYTES;
    }

    /** The callback of a read in flight may still run. */
    void close();

    /** Returns a reader of the rows of {@code cursor}. */
    static ChunkReader wrapCursor(VersionStore.RowCursor cursor) {
        return new ChunkReader() {
            @Override
            public void readPayload(int maxBytes, Consumer<Payload> callback) {
                cursor.readRows(maxBytes, rows -> callback.accept(new Payload(rows, RangeData.NONE, rows.isEmpty())));
            }

            @Override
            public void close() {
                cursor.close();
            }
        };
    }
}
