package io.causalkv.protocol.recovery;

import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.HeldEntry;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.Row;
import io.causalkv.protocol.message.SettledRows;
import io.causalkv.protocol.message.TransferEnd;
import io.causalkv.protocol.message.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Batches;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Sends a peer what it lacks of one shard: the unsettled entries above its watermarks, the rows that have replaced
 * such entries, and finally this replica's watermarks from the start of the transfer. Chunks are kept until they are
 * confirmed, so a transfer resumes after a broken connection.
 */
final class OutgoingTransfer {
    private static final long ALL_ROWS = -1;
    private static final int INITIAL_WINDOW_CHUNKS = 3;

    private final LocalNode node;
    private final Replica replica;
    private final int peerId;
    private final long transferId;
    private final boolean clearFirst;
    private final TransferEnd end;
    private final ArrayDeque<List<HeldEntry>> entryBatches;
    private final VersionStore.@Nullable RowCursor cursor;
    private final ArrayDeque<PeerMessage.TransferChunk> unconfirmedChunks = new ArrayDeque<>();

    private int nextSequence;
    private int confirmedCount;
    private boolean readInFlight;
    private boolean endSent;
    private long lastHeardMicros;

    OutgoingTransfer(LocalNode node, Replica replica, int peerId, PeerMessage.TransferRequest request) {
        this.node = node;
        this.replica = replica;
        this.peerId = peerId;
        transferId = request.transferId();
        lastHeardMicros = node.getMonotonicMicros();
        clearFirst =
                request.watermarks().stream().anyMatch(watermarks -> watermarks.complete() < replica.getPurgeHorizon());
        GapMerge merge = GapMerge.planTransfer(replica, request.watermarks());
        Map<Integer, Long> completeByOrigin = clearFirst
                ? Map.of()
                : merge.startWatermarks().stream()
                        .collect(Collectors.toMap(Watermarks::origin, Watermarks::complete, Math::min));
        end = new TransferEnd(merge.endWatermarks(), replica.isInitialized(), replica.getPurgeHorizon());
        List<HeldEntry> entries = replica.listEntries(origin -> completeByOrigin.getOrDefault(origin, 0L));
        entryBatches = new ArrayDeque<>(Batches.splitBySize(
                entries, held -> held.entry().getByteCount(), node.config().transferChunkBytes()));
        cursor = clearFirst || !request.initialized()
                ? node.host().store().openCursor(node.state().getLocators(replica), ALL_ROWS)
                : MissedRows.openCursor(node, replica, completeByOrigin);
        if (cursor != null) {
            node.sendMessage(
                    peerId,
                    new PeerMessage.TransferAcknowledge(request.shardId(), request.rangeEpoch(), transferId, 0, false));
        }
    }

    long getTransferId() {
        return transferId;
    }

    boolean isObsolete() {
        return replica.isReplaced()
                || (endSent && unconfirmedChunks.isEmpty())
                || node.getMonotonicMicros() - lastHeardMicros > 30 * node.getTimeoutMicros();
    }

    void close() {
        endSent = true;
        if (cursor != null) {
            cursor.close();
        }
    }

    /**
     * A repeated acknowledgment means that the peer receives nothing. The chunks may only be queued, so only the last is
     * sent again. If others were lost, the peer sees the gap and sets {@code resend}.
     */
    void handleAcknowledgment(int newConfirmedCount, boolean resend) {
        lastHeardMicros = node.getMonotonicMicros();
        boolean repeated = newConfirmedCount <= confirmedCount;
        confirmedCount = Math.max(confirmedCount, newConfirmedCount);
        while (!unconfirmedChunks.isEmpty() && unconfirmedChunks.getFirst().sequence() < confirmedCount) {
            unconfirmedChunks.removeFirst();
        }
        if (resend) {
            unconfirmedChunks.forEach(chunk -> node.sendMessage(peerId, chunk));
        } else if (repeated && !unconfirmedChunks.isEmpty()) {
            node.sendMessage(peerId, unconfirmedChunks.getLast());
        }
        if (repeated && unconfirmedChunks.isEmpty() && !endSent) {
            sendChunk(List.of(), List.of(), false); // Tells the peer that a slow cursor is still running.
        }
        fillWindow();
    }

    /** The window starts small, so that a short transfer does not queue behind the first chunks of long ones. */
    void fillWindow() {
        int windowChunks = Math.min(node.config().transferWindowChunks(), INITIAL_WINDOW_CHUNKS + confirmedCount);
        while (!endSent && !replica.isReplaced() && !readInFlight && unconfirmedChunks.size() < windowChunks) {
            if (cursor == null || !entryBatches.isEmpty()) {
                List<HeldEntry> entries = entryBatches.isEmpty() ? List.of() : entryBatches.removeFirst();
                sendChunk(List.of(), entries, cursor == null && entryBatches.isEmpty());
            } else {
                readInFlight = true;
                cursor.readRows(node.config().transferChunkBytes(), this::handleRows);
            }
        }
    }

    private void handleRows(List<Row> rows) {
        readInFlight = false;
        if (!endSent && !replica.isReplaced()) {
            sendChunk(rows, List.of(), rows.isEmpty());
            fillWindow();
        }
    }

    private void sendChunk(List<Row> rows, List<HeldEntry> entries, boolean isLast) {
        endSent = isLast;
        SettledRows settled = cursor == null
                ? null
                : new SettledRows(node.state().getSettleFrontier(), replica.listSettledBounds(), rows);
        var chunk = new PeerMessage.TransferChunk(
                replica.getShard().id(),
                replica.getShard().rangeEpoch(),
                transferId,
                nextSequence,
                clearFirst && nextSequence == 0,
                settled,
                entries,
                isLast ? end : null);
        nextSequence++;
        unconfirmedChunks.add(chunk);
        node.sendMessage(peerId, chunk);
    }
}
