package io.causalkv.protocol.state;

import io.causalkv.protocol.host.DurableLog;
import io.causalkv.protocol.host.HostClock;
import io.causalkv.protocol.message.LogRecord;
import java.util.ArrayList;
import java.util.List;

/** Group commit: stages records, logs them in one batch, and applies them to the state once they are durable. */
public final class CommitQueue {
    private final DurableState state;
    private final DurableLog log;
    private final HostClock clock;

    private List<LogRecord> stagedRecords = new ArrayList<>();
    private List<Runnable> stagedActions = new ArrayList<>();
    private long stagedBytes;
    private boolean flushRequested;
    private boolean batchInFlight;
    private long batchStartMicros;

    public CommitQueue(DurableState state, DurableLog log, HostClock clock) {
        this.state = state;
        this.log = log;
        this.clock = clock;
    }

    /** Stages {@code record} for the next batch, which starts at the next tick unless a flush is requested. */
    public void stageRecord(LogRecord record) {
        stagedRecords.add(record);
    }

    /** Counts {@code byteCount} toward {@link #getStagedBytes()}. */
    public void addStagedBytes(long byteCount) {
        stagedBytes += byteCount;
    }

    /** Runs {@code action} once all records that are staged now, or before the next batch starts, are applied. */
    public void runAfterCommit(Runnable action) {
        stagedActions.add(action);
        flushRequested = true;
    }

    public void requestFlush() {
        flushRequested = true;
    }

    public boolean canFlush() {
        return flushRequested && !batchInFlight;
    }

    /** Returns the size of the values that wait for the next batch. */
    public long getStagedBytes() {
        return stagedBytes;
    }

    /** Returns for how long the current batch has been in flight, or 0. */
    public long getBatchAgeMicros() {
        return batchInFlight ? clock.getMonotonicMicros() - batchStartMicros : 0;
    }

    /** Starts a batch. {@code onApplied} runs after its records are applied, and before its actions. */
    public void startBatch(Runnable onApplied) {
        List<LogRecord> records = stagedRecords;
        List<Runnable> actions = stagedActions;
        stagedRecords = new ArrayList<>();
        stagedActions = new ArrayList<>();
        stagedBytes = 0;
        flushRequested = false;
        batchInFlight = true;
        batchStartMicros = clock.getMonotonicMicros();
        Runnable finishBatch = () -> {
            records.forEach(state::applyRecord);
            onApplied.run();
            actions.forEach(Runnable::run);
            batchInFlight = false;
        };
        if (records.isEmpty()) {
            finishBatch.run();
        } else {
            log.appendBatch(records, finishBatch);
        }
    }
}
