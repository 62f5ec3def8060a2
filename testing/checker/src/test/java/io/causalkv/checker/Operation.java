package io.causalkv.checker;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Recorder;
import io.causalkv.checker.history.RowType;
import java.util.List;
import java.util.stream.Stream;

/** An operation of a test history. Only a snapshot or a batch has several items. The site is derived from the session. */
record Operation(int session, long startMicros, long endMicros, Outcome outcome, List<Item> items) {
    /** An export or an import has its token in {@code id}. */
    record Item(RowType type, int key, long timestamp, long id) {
        boolean isNewerThan(Item other) {
            return timestamp != other.timestamp ? timestamp > other.timestamp : id > other.id;
        }

        boolean hasSameVersion(Item other) {
            return key == other.key && timestamp == other.timestamp && id == other.id;
        }
    }

    Item getItem() {
        return items.getFirst();
    }

    /** Records {@code operations} in order, with the sessions spread over three recorders. */
    static History recordHistory(List<Operation> operations) {
        var history = new History();
        List<Recorder> recorders =
                Stream.generate(history::createRecorder).limit(3).toList();
        for (Operation operation : operations) {
            operation.appendTo(recorders.get(operation.session % recorders.size()));
        }
        return history;
    }

    private void appendTo(Recorder recorder) {
        recorder.beginOperation(session, session % 20, startMicros, endMicros);
        if (getItem().type.isWrite()) {
            recorder.beginBatch();
        }
        for (Item item : items) {
            switch (item.type) {
                case PRELOAD -> recorder.recordPreload(item.key, item.timestamp, item.id, 0);
                case PUT -> recorder.recordPut(item.key, item.timestamp, item.id, 0, outcome);
                case DELETE -> recorder.recordDelete(item.key, item.timestamp, item.id, outcome);
                case READ_VALUE -> recorder.recordValueRead(item.key, item.timestamp, item.id, 0);
                case READ_TOMBSTONE -> recorder.recordTombstoneRead(item.key, item.timestamp, item.id);
                case READ_ABSENT -> recorder.recordAbsentRead(item.key);
                case READ_REFUSED -> recorder.recordRefusedRead(item.key);
                case EXPORT -> recorder.recordExport(item.id);
                case IMPORT -> recorder.recordImport(item.id);
                case REPLICA_VALUE, REPLICA_TOMBSTONE, TIME_TO_LIVE ->
                    throw new IllegalArgumentException("type=" + item.type);
            }
        }
    }
}
