package io.causalkv.protocol.recovery;

import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.HeldEntry;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.MissingRows;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.ReplicaStatus;
import io.causalkv.protocol.message.SettledRows;
import io.causalkv.protocol.message.TransferEnd;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * Receives an {@link OutgoingCatchUp}. Rows are logged as they arrive; the entries and watermarks take effect together
 * at the end, so an interrupted transfer claims nothing.
 */
final class IncomingCatchUp extends IncomingTransfer {
    private final List<List<HeldEntry>> entryBatches = new ArrayList<>();

    /** If false, the source was selected as complete, and another should be considered if it turns out not to be. */
    private final boolean expectsOmissions;

    private boolean hasRows;

    IncomingCatchUp(LocalNode node, Replica replica, int sourceId, ReplicaStatus source) {
        super(node, replica, sourceId);
        expectsOmissions =
                !replica.isInitialized() || !source.hasAllRows() || replica.getMinComplete() < source.purgeHorizon();
        node.sendMessage(
                sourceId,
                new PeerMessage.TransferRequest(
                        shard.id(),
                        shard.rangeEpoch(),
                        transferId,
                        node.getMap().getEpoch(),
                        replica.isInitialized(),
                        replica.listWatermarks()));
    }

    @Override
    void acceptChunk(PeerMessage.TransferChunk chunk) {
        entryBatches.add(chunk.entries());
        SettledRows settled = chunk.settled();
        if (settled != null) {
            if (!hasRows) {
                node.reportEvent(NodeEvent.Type.CATCH_UP_STARTED, "shard=" + shard.id() + " source=" + getSourceId());
            }
            hasRows = true;
            node.commits().stageRecord(new LogRecord.RowsReceived(shard.id(), shard.rangeEpoch(), settled, false));
        }
        TransferEnd end = chunk.end();
        if (end != null && !end.watermarks().isEmpty() && (expectsOmissions || chunk.omitted().isEmpty())) {
            stageEnd(end, chunk.omitted());
        }
        confirmAfterCommit(chunk);
    }

    private void stageEnd(TransferEnd end, MissingRows omitted) {
        for (List<HeldEntry> entries : entryBatches) {
            if (!entries.isEmpty()) {
                node.commits().stageRecord(new LogRecord.EntriesReceived(transferId, entries));
            }
        }
        if (!omitted.isEmpty()) {
            node.commits().stageRecord(new LogRecord.RowsOmitted(shard.id(), shard.rangeEpoch(), omitted));
        }
        node.commits().stageRecord(new LogRecord.TransferFinished(shard.id(), shard.rangeEpoch(), transferId, end));
        if (hasRows) {
            node.commits()
                    .runAfterCommit(() -> node.reportEvent(
                            NodeEvent.Type.CATCH_UP_FINISHED, "shard=" + shard.id() + " rows=" + getRowCount()));
        }
    }
}
