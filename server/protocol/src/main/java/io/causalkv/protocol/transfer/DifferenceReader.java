package io.causalkv.protocol.transfer;

import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.RangeData;
import io.causalkv.protocol.model.Row;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads a sorted cursor, and replaces each {@link RowGroup} that the requester has by its digest. */
final class DifferenceReader implements ChunkReader {
    /** A payload ends after this many reads even if it is small, so that the requester compares its rows meanwhile. */
    private static final int MAX_READS_PER_PAYLOAD = 32;

    private final VersionStore.RowCursor cursor;
    private final LongSet requesterDigests;
    private final RowGroup group = new RowGroup();
    private final List<Row> groupRows = new ArrayList<>();
    private final List<Row> differentRows = new ArrayList<>();
    private final List<RangeData.EqualGroup> equalGroups = new ArrayList<>();
    private boolean closed;

    DifferenceReader(VersionStore.RowCursor cursor, List<Long> requesterDigests) {
        this.cursor = cursor;
        this.requesterDigests = new LongOpenHashSet(requesterDigests);
    }

    @Override
    public void readPayload(int maxBytes, Consumer<Payload> callback) {
        readRows(maxBytes, MAX_READS_PER_PAYLOAD, callback);
    }

    @Override
    public void close() {
        closed = true;
        cursor.close();
    }

    private void readRows(int maxBytes, int remainingReadCount, Consumer<Payload> callback) {
        cursor.readRows(maxBytes, rows -> {
            for (Row row : rows) {
                groupRows.add(row);
                if (group.addRow(row)) {
                    endGroup();
                }
            }
            if (rows.isEmpty() && !group.isEmpty()) {
                endGroup();
            }
            var data = new RangeData(List.of(), List.copyOf(equalGroups), new byte[0]);
            long byteCount = data.getByteCount()
                    + differentRows.stream().mapToLong(Row::getByteCount).sum();
            if (!closed && !rows.isEmpty() && remainingReadCount > 1 && byteCount < maxBytes / 2) {
                readRows(maxBytes, remainingReadCount - 1, callback);
                return;
            }
            var payload = new Payload(List.copyOf(differentRows), data, rows.isEmpty());
            differentRows.clear();
            equalGroups.clear();
            callback.accept(payload);
        });
    }

    private void endGroup() {
        long digest = group.takeDigest();
        if (requesterDigests.contains(digest)) {
            equalGroups.add(new RangeData.EqualGroup(groupRows.getLast().key(), digest));
        } else {
            differentRows.addAll(groupRows);
        }
        groupRows.clear();
    }
}
