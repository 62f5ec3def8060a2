package io.causalkv.protocol.state;

import io.causalkv.protocol.host.DurableLog;
import io.causalkv.protocol.host.HostClock;
import io.causalkv.protocol.message.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Group commit: stages records, logs them in one batch, and applies them to the state once they are durable. */
public final class CommitQueue {
    private final DurableState state;

    private final HostClock clock;

    private List<LogRecord> stagedRecords = new ArrayList<>();
    private List<Runnable> stagedActions = new ArrayList<>();
    private long stagedBytes;
    private boolean flushRequested;
    private boolean deferrableFlushRequested;
    private boolean batchInFlight;
    private long batchStartMicros;
    private long lastBatchMicros;
    private BiConsumer<List<LogRecord>, Runnable> batchWriter;

    public CommitQueue(DurableState state, DurableLog log, HostClock clock) {
        this.state = state;
        batchWriter = log::appendBatch;
        this.clock = clock;
    }

    /** Passes later batches to {@code writer}, which has the contract of {@link DurableLog#appendBatch}. */
    public void setBatchWriter(BiConsumer<List<LogRecord>, Runnable> writer) {
        batchWriter = writer;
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

    /** As {@link #requestFlush}, for records that no client waits for. A busy host lets them wait for a batch that it needs anyway. */
    public void requestDeferrableFlush() {
        deferrableFlushRequested = true;
    }

    public boolean isFlushUrgent() {
        return flushRequested;
    }

    public boolean canFlush() {
        return (flushRequested || deferrableFlushRequested) && !batchInFlight;
    }

    /** Returns the size of the values that wait for the next batch. */
    public long getStagedBytes() {
        return stagedBytes;
    }

    /** Returns for how long the current batch has been in flight, or 0. */
    public long getBatchAgeMicros() {
        return batchInFlight ? clock.getMonotonicMicros() - batchStartMicros : 0;
    }

    /** Returns how long the log took for the last batch that had records. */
    public long getLastBatchMicros() {
        return lastBatchMicros;
    }

    /** Starts a batch. {@code onApplied} runs after its records are applied, and before its actions. */
    public void startBatch(Runnable onApplied) {
        List<LogRecord> records = stagedRecords;
        List<Runnable> actions = stagedActions;
        stagedRecords = new ArrayList<>();
        stagedActions = new ArrayList<>();
        stagedBytes = 0;
        flushRequested = false;
        deferrableFlushRequested = false;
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
            batchWriter.accept(records, () -> {
                lastBatchMicros = getBatchAgeMicros();
                finishBatch.run();
            });
        }
    }
}
