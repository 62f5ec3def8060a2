package io.causalkv.protocol.recovery;

import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.HeldEntry;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.SettledRows;
import io.causalkv.protocol.message.TransferEnd;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * Receives an {@link OutgoingTransfer}. Rows are logged as they arrive; the entries and watermarks take effect together
 * at the end, so an interrupted transfer claims nothing.
 */
final class IncomingTransfer {
    private final LocalNode node;
    private final Shard shard;
    private final int sourceId;
    private final PeerMessage.TransferRequest request;
    private final List<List<HeldEntry>> entryBatches = new ArrayList<>();

    private int receivedCount;
    private int durableCount;
    private int confirmedCount;
    private boolean accepted;
    private boolean hasRows;
    private long rowCount;
    private boolean endReceived;
    private boolean resendRequested;
    private boolean finished;
    private long lastProgressMicros;
    private long lastRetryMicros;
    private long irreplaceableAtMicros;

    IncomingTransfer(LocalNode node, Replica replica, int sourceId) {
        this.node = node;
        this.sourceId = sourceId;
        shard = replica.getShard();
        request = new PeerMessage.TransferRequest(
                shard.id(),
                shard.rangeEpoch(),
                node.host().random().nextLong() | 1,
                node.getMap().getEpoch(),
                replica.isInitialized(),
                replica.listWatermarks());
        irreplaceableAtMicros = node.getMonotonicMicros();
        recordProgress();
        node.sendMessage(sourceId, request);
    }

    int getSourceId() {
        return sourceId;
    }

    long getRowCount() {
        return rowCount;
    }

    /** Returns whether the source has confirmed that it is sending rows. */
    boolean isAccepted() {
        return accepted;
    }

    void handleReceipt(long transferId) {
        accepted |= transferId == request.transferId();
    }

    boolean hasStarted() {
        return receivedCount > 0;
    }

    /**
     * Returns whether a chunk awaits the log. It may clear the shard, so no new request may be based on the replica.
     */
    boolean hasStagedChunk() {
        return durableCount < receivedCount;
    }

    boolean isObsolete() {
        Replica replica = node.state().findReplica(shard.id());
        return finished || replica == null || !replica.getShard().equals(shard);
    }

    long getStalledMicros() {
        return node.getMonotonicMicros() - lastProgressMicros;
    }

    /** Records whether the source is silent while another could serve, and returns for how long that has been so. */
    long trackReplaceable(boolean replaceable) {
        if (!replaceable) {
            irreplaceableAtMicros = node.getMonotonicMicros();
        }
        return node.getMonotonicMicros() - irreplaceableAtMicros;
    }

    void recordProgress() {
        lastProgressMicros = node.getMonotonicMicros();
    }

    void handleChunk(PeerMessage.TransferChunk chunk) {
        if (chunk.transferId() != request.transferId()
                || chunk.sequence() < receivedCount
                || endReceived
                || isObsolete()) {
            return;
        }
        if (chunk.sequence() > receivedCount) {
            // Chunks arrive in order, so an earlier one was lost.
            if (!resendRequested) {
                resendRequested = true;
                node.sendMessage(sourceId, createAcknowledgment(true));
            }
            return;
        }
        recordProgress();
        receivedCount++;
        if (chunk.clearFirst()) {
            node.commits().stageRecord(new LogRecord.ShardCleared(shard.id(), shard.rangeEpoch()));
            node.reportEvent(NodeEvent.Type.SHARD_CLEARED, "shard=" + shard.id());
        }
        entryBatches.add(chunk.entries());
        SettledRows settled = chunk.settled();
        if (settled != null) {
            if (!hasRows) {
                node.reportEvent(NodeEvent.Type.CATCH_UP_STARTED, "shard=" + shard.id() + " source=" + sourceId);
            }
            hasRows = true;
            rowCount += settled.rows().size();
            node.commits().stageRecord(new LogRecord.RowsReceived(shard.id(), shard.rangeEpoch(), settled, false));
        }
        TransferEnd end = chunk.end();
        if (end != null) {
            stageEnd(end);
        }
        node.commits().runAfterCommit(() -> {
            durableCount++;
            finished = end != null;
            if (finished && hasRows) {
                node.reportEvent(NodeEvent.Type.CATCH_UP_FINISHED, "shard=" + shard.id() + " rows=" + rowCount);
            }
            confirmChunks();
        });
    }

    /** Opens the sender's window once the store has room, and repeats the acknowledgment if nothing arrives. */
    void handleTick() {
        confirmChunks();
        long nowMicros = node.getMonotonicMicros();
        if (confirmedCount < receivedCount) {
            recordProgress(); // This node delays the confirmation, so the source is not stalled.
        } else if (nowMicros - Math.max(lastProgressMicros, lastRetryMicros) > node.getTimeoutMicros() / 2) {
            lastRetryMicros = nowMicros;
            resendRequested = false;
            // The request is never repeated: a source that has restarted would answer it from a second snapshot,
            // whose chunks would continue those of the first.
            node.sendMessage(sourceId, createAcknowledgment(false));
        }
    }

    private void stageEnd(TransferEnd end) {
        endReceived = true;
        for (List<HeldEntry> entries : entryBatches) {
            if (!entries.isEmpty()) {
                node.commits().stageRecord(new LogRecord.EntriesReceived(request.transferId(), entries));
            }
        }
        node.commits()
                .stageRecord(new LogRecord.TransferFinished(shard.id(), shard.rangeEpoch(), request.transferId(), end));
    }

    private void confirmChunks() {
        if (confirmedCount < durableCount && (finished || !node.host().store().isFull())) {
            confirmedCount = durableCount;
            node.sendMessage(sourceId, createAcknowledgment(false));
        }
    }

    private PeerMessage createAcknowledgment(boolean resend) {
        return new PeerMessage.TransferAcknowledge(
                shard.id(), shard.rangeEpoch(), request.transferId(), confirmedCount, resend);
    }
}
