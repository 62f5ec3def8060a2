package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.server.security.Right;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One read of a whole hash from one snapshot. At feature level 5 the header comes last, so expired fields are removed at the end. */
final class HashSnapshot {
    /** What is kept of a page. Each item repeats the hash's key, so it is not. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Part(long[] writeTimes, List<RespValue> elements) {}

    private final Execution execution;
    private final HashView view;
    private HeaderTracker tracker = new HeaderTracker();

    private HashSnapshot(Execution execution, HashView view) {
        this.execution = execution;
        this.view = view;
    }

    static void readHash(HashView view, Execution execution, List<byte[]> arguments) {
        execution.checkRight(RedisKeys.toStringKey(arguments.get(1)), Right.READ);
        KeyRange fields = RedisKeys.findFieldRange(arguments.get(1));
        if (fields == null) {
            execution.finishWith(view.createReply(0, List.of()));
            return;
        }
        execution.tryRequireMasking();
        var snapshot = new HashSnapshot(execution, view);
        execution
                .getEngine()
                .readRange(
                        execution.getSession(),
                        fields,
                        Limits.MAX_SCAN_ITEMS,
                        snapshot::convertPage,
                        snapshot::handleRestart,
                        execution.replyWith(snapshot::buildReply));
    }

    private List<Part> convertPage(List<ReadResult> page) {
        List<ReadResult> fields = tracker.extractReservedRows(page);
        List<RespValue> elements = view.listElements(fields);
        execution.reserveMemory((long) Long.BYTES * fields.size()
                + elements.stream().mapToLong(RespValue::getByteCount).sum());
        return List.of(new Part(
                fields.stream()
                        .mapToLong(
                                field -> Objects.requireNonNull(field.version()).getWriteTime())
                        .toArray(),
                elements));
    }

    private void handleRestart() {
        execution.releaseAllMemory();
        tracker = new HeaderTracker();
    }

    private RespValue buildReply(List<Part> parts) {
        PartitionHeader header = tracker.getHeader();
        int stride = view.countElementsPerField();
        var elements = new ArrayList<RespValue>();
        long fieldCount = 0;
        for (Part part : parts) {
            for (int index = 0; index < part.writeTimes.length; index++) {
                if (!header.clearsWriteTime(part.writeTimes[index])) {
                    fieldCount++;
                    elements.addAll(part.elements.subList(index * stride, (index + 1) * stride));
                }
            }
        }
        return view.createReply(fieldCount, elements);
    }
}
