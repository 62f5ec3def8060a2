package io.causalkv.simulator.host;

import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.Row;

/** Receives the facts that no client can see. */
public interface ClusterObserver {
    /** A client is sending an attempt of a write. */
    void handleWriteSent(Request.Write request);

    /** A node is sending the acknowledgment of a write. */
    void handleWriteAcknowledged(SimulatedNode node, Request.Write request);

    void handleRecordDurable(SimulatedNode node, LogRecord record);

    void handleTombstonePurged(SimulatedNode node, Row tombstone);
}
