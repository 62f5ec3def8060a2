package io.causalkv.server.hoststate;

import io.causalkv.protocol.host.BatchCounter;
import io.causalkv.protocol.host.BatchCounter.LogEnd;

/**
 * Serializes the writes of the log's thread with the saves that bypass a stalled log. Each has the latest requested counter and
 * the latest durable end of the log, so neither kind undoes the other. Thread-safe.
 */
final class CounterWriter {
    private final BatchCounterFile file;
    private volatile BatchCounter requestedCounter;
    private LogEnd durableEnd;

    CounterWriter(BatchCounterFile file) {
        this.file = file;
        requestedCounter = file.getInitialCounter();
        durableEnd = file.getInitialCounter().current();
    }

    /** Never blocks. */
    void requestCounter(BatchCounter counter) {
        requestedCounter = counter;
    }

    /** The log must be durable up to {@code end}. Blocks. */
    synchronized void writeEnd(LogEnd end) {
        durableEnd = end;
        writeCounter();
    }

    /** Blocks. */
    synchronized void writeCounter() {
        file.writeCounter(requestedCounter.withCurrent(durableEnd));
    }
}
