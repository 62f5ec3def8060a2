package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.HeldEntry;
import io.causalkv.protocol.message.MissingRows;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.RangeOffer;
import io.causalkv.protocol.message.Row;
import io.causalkv.protocol.message.SettledRows;
import io.causalkv.protocol.message.TransferEnd;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a peer a sequence of chunks of one shard, within a window. Chunks are kept until they are confirmed, so a
 * transfer continues after a broken connection.
 */
abstract class OutgoingTransfer {
    private static final int INITIAL_WINDOW_CHUNKS = 3;

    /** The fields of a {@link PeerMessage.TransferChunk} that depend on the kind of transfer. */
    record Contents(
            List<Row> rows,
            @Nullable RangeOffer offer,
            MissingRows omitted,
            @Nullable TransferEnd end) {}

    final LocalNode node;
    final Replica replica;

    /** Each is sent as a chunk before the rows. */
    final ArrayDeque<List<HeldEntry>> entryBatches = new ArrayDeque<>();

    private final int peerId;
    private final long transferId;
    private final ArrayDeque<PeerMessage.TransferChunk> unconfirmedChunks = new ArrayDeque<>();
    private VersionStore.@Nullable RowCursor cursor;
    private int nextSequence;
    private int confirmedCount;
    private boolean readInFlight;
    private boolean endSent;
    private long lastHeardMicros;

    OutgoingTransfer(LocalNode node, Replica replica, int peerId, long transferId) {
        this.node = node;
        this.replica = replica;
        this.peerId = peerId;
        this.transferId = transferId;
        lastHeardMicros = node.getMonotonicMicros();
    }

    /** Returns the rows to send, or null if there are none. */
    abstract VersionStore.@Nullable RowCursor openCursor();

    /** The chunk with an {@code end} is the last, which may come before {@code isLast} says that the rows have ended. */
    abstract Contents createContents(int sequence, List<Row> rows, boolean isLast);

    /** A transfer with rows, or with {@code needsReceipt}, confirms the request, so that the peer waits longer for it. */
    void start(boolean needsReceipt) {
        cursor = openCursor();
        if (cursor != null || needsReceipt) {
            Shard shard = replica.getShard();
            node.sendMessage(
                    peerId, new PeerMessage.TransferAcknowledge(shard.id(), shard.rangeEpoch(), transferId, 0, false));
        }
        fillWindow();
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
    private void fillWindow() {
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
        Contents contents = createContents(nextSequence, rows, isLast);
        endSent = contents.end() != null;
        SettledRows settled = cursor == null && contents.omitted().isEmpty()
                ? null
                : new SettledRows(node.state().getSettleFrontier(), replica.listSettledBounds(), contents.rows());
        var chunk = new PeerMessage.TransferChunk(
                replica.getShard().id(),
                replica.getShard().rangeEpoch(),
                transferId,
                nextSequence,
                contents.offer(),
                settled,
                entries,
                contents.omitted(),
                contents.end());
        nextSequence++;
        unconfirmedChunks.add(chunk);
        node.sendMessage(peerId, chunk);
    }
}
