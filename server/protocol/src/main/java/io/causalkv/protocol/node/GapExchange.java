package io.causalkv.protocol.node;

import io.causalkv.protocol.host.Host;
import io.causalkv.protocol.message.GapTable;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.state.CommitQueue;
import io.causalkv.protocol.state.DurableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Spreads the {@link GapTable} with the frontier: a node accepts limits from another only once it has that node's
 * table. No frontier therefore passes a gap at a node that does not know the gap. A table is sent only when it has
 * changed; other messages carry its id.
 */
public final class GapExchange {
    private final DurableState state;
    private final CommitQueue commits;
    private final Host host;
    private final Map<Integer, Long> sentIdByNodeId = new HashMap<>();
    private final Map<Integer, Long> receivedIdByNodeId = new HashMap<>();
    /** The durable table and all staged additions. */
    private GapTable table = GapTable.EMPTY;
    /** A random number that identifies {@link #table}. */
    private long tableId;

    GapExchange(DurableState state, CommitQueue commits, Host host) {
        this.state = state;
        this.commits = commits;
        this.host = host;
    }

    /** Adopts the table of the replayed log. */
    public void start() {
        setTable(state.getGaps());
    }

    public GapTable getTable() {
        return table;
    }

    /** Merges {@code additions}. They are logged before any frontier that is staged later. */
    @SuppressWarnings("ReferenceEquality")
    public void addGaps(List<GapTable.OriginGaps> additions) {
        GapTable united = table.uniteWith(additions);
        if (united != table) {
            setTable(united);
            commits.stageRecord(new LogRecord.GapsAdvanced(united));
        }
    }

    /** Merges the envelope's table, and returns false if the sender's table is missing. */
    public boolean acceptEnvelope(int senderId, PeerMessage.GapEnvelope envelope) {
        GapTable received = envelope.table();
        if (received == null) {
            return Objects.equals(receivedIdByNodeId.get(senderId), envelope.tableId());
        }
        addGaps(received.listOriginGaps());
        if (envelope.content() instanceof PeerMessage.FrontierMessage) {
            receivedIdByNodeId.put(senderId, envelope.tableId());
        }
        return true;
    }

    /** Makes the next message to {@code senderId} carry the table. */
    public void handleTableRequest(int senderId) {
        sentIdByNodeId.remove(senderId);
    }

    PeerMessage wrapMessage(int nodeId, PeerMessage message) {
        if (table.isEmpty() || !message.carriesFrontier()) {
            return message;
        }
        // Only frontier messages are periodic, so only they may be dropped for a missing table.
        boolean wasSent = message instanceof PeerMessage.FrontierMessage
                && Objects.equals(sentIdByNodeId.put(nodeId, tableId), tableId);
        return new PeerMessage.GapEnvelope(tableId, wasSent ? null : table, message);
    }

    private void setTable(GapTable newTable) {
        table = newTable;
        tableId = newTable.isEmpty() ? 0 : host.random().nextLong();
    }
}
