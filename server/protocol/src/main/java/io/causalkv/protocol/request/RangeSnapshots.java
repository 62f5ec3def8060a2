package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.node.LocalNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Holds the results of whole-range reads until their clients have fetched all pages, and bounds their memory. */
final class RangeSnapshots {
    /** For how many failure timeouts a snapshot waits for the request of its next page. */
    private static final int IDLE_TIMEOUTS = 5;

    private static final Comparator<Reply.Item> ITEM_ORDER =
            Comparator.comparing(Reply.Item::sortKey, Arrays::compareUnsigned);

    private record Snapshot(Key start, Reply.Page result, long byteCount, long usedMicros) {}

    private final LocalNode node;
    private final Map<Long, Snapshot> snapshots = new LinkedHashMap<>();

    /** The memory of the snapshots, and of the rows that reads in progress have collected. */
    private long usedBytes;

    RangeSnapshots(LocalNode node) {
        this.node = node;
    }

    /** Reserves {@code byteCount} for a read that has {@code reservedBytes}. The only read is never refused. */
    boolean tryReserve(long byteCount, long reservedBytes) {
        if (!hasMemoryFor(byteCount, reservedBytes)) {
            return false;
        }
        usedBytes += byteCount;
        return true;
    }

    void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    /** Returns the first page of {@code result}, and keeps the rest. */
    Reply openSnapshot(Request.Scan request, Reply.Page result) {
        long byteCount = 0;
        for (Reply.Item item : result.items()) {
            byteCount += Limits.computeItemBytes(item.sortKey().length, item.value().length);
        }
        if (byteCount > Limits.MAX_RANGE_BYTES) {
            return refuseForSize().toReply(request);
        }
        if ((byteCount > ScanService.MAX_PAGE_BYTES || result.items().size() > request.limit())
                && !hasMemoryFor(byteCount, 0)) {
            return refuseForMemory().toReply(request);
        }
        // A random id is not reused by another node, or after a restart.
        long snapshotId = node.host().random().nextLong(Request.Scan.NEW_SNAPSHOT + 1, Long.MAX_VALUE);
        return takePage(request, snapshotId, new Snapshot(request.range().start(), result, byteCount, 0), 0);
    }

    /** Returns the page of an open snapshot that begins at the start of the request's range. */
    Reply continueSnapshot(Request.Scan request) {
        Snapshot snapshot = snapshots.get(request.snapshotId());
        Key start = request.range().start();
        if (snapshot == null || !snapshot.start.isInSamePartition(start)) {
            return Refusal.of(ErrorCode.SNAPSHOT_CONTENDED, "node " + node.id() + " does not hold the snapshot")
                    .toReply(request);
        }
        snapshots.remove(request.snapshotId());
        usedBytes -= snapshot.byteCount;
        Reply.Item first = snapshot.result.items().getFirst();
        int index = Collections.binarySearch(
                snapshot.result.items(),
                new Reply.Item(start.getSortKey(), first.version(), first.value()),
                ITEM_ORDER);
        return takePage(request, request.snapshotId(), snapshot, index < 0 ? -index - 1 : index);
    }

    void removeIdleSnapshots() {
        long minUsedMicros = node.getMonotonicMicros() - IDLE_TIMEOUTS * node.getTimeoutMicros();
        snapshots.values().removeIf(snapshot -> {
            boolean idle = snapshot.usedMicros < minUsedMicros;
            usedBytes -= idle ? snapshot.byteCount : 0;
            return idle;
        });
    }

    Refusal refuseForMemory() {
        return Refusal.of(ErrorCode.OVERLOADED, "node " + node.id() + " has no memory for a snapshot of the range");
    }

    static Refusal refuseForSize() {
        return Refusal.of(
                ErrorCode.FRAME_TOO_LARGE,
                "the range has more than " + Limits.MAX_RANGE_BYTES + " bytes; read it page by page");
    }

    private boolean hasMemoryFor(long byteCount, long reservedBytes) {
        return usedBytes == reservedBytes
                || usedBytes + byteCount <= node.config().maxUnsettledBytes() / 2;
    }

    private Reply takePage(Request.Scan request, long snapshotId, Snapshot snapshot, int startIndex) {
        List<Reply.Item> items = snapshot.result.items();
        int endIndex = startIndex;
        for (long pageBytes = 0;
                endIndex < items.size()
                        && endIndex - startIndex < request.limit()
                        && pageBytes < ScanService.MAX_PAGE_BYTES;
                endIndex++) {
            pageBytes +=
                    items.get(endIndex).sortKey().length + items.get(endIndex).value().length;
        }
        if (endIndex < items.size()) {
            snapshots.put(
                    snapshotId,
                    new Snapshot(snapshot.start, snapshot.result, snapshot.byteCount, node.getMonotonicMicros()));
            usedBytes += snapshot.byteCount;
        }
        return new Reply.SnapshotPage(
                snapshotId,
                new Reply.Page(
                        request.id(),
                        snapshot.result.context(),
                        List.copyOf(items.subList(startIndex, endIndex)),
                        endIndex < items.size() ? items.get(endIndex).sortKey() : null,
                        snapshot.result.inherited()));
    }
}
