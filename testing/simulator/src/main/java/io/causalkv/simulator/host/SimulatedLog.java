package io.causalkv.simulator.host;

import io.causalkv.protocol.host.DurableLog;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.EventQueue;
import io.causalkv.simulator.runtime.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The log of one start of a node. Fails the simulation if the protocol breaks the contract of {@link DurableLog}. */
final class SimulatedLog implements DurableLog {
    private static final long MAX_CHECKPOINT_AGE_MICROS = 3 * EventQueue.SECOND;

    private final Environment environment;
    private final HostProfile profile;
    private final Scheduler loop;
    private final Disk disk;
    private final DiskTiming timing;
    private final Consumer<LogRecord> onRecordDurable;

    private @Nullable List<LogRecord> batchInFlight;
    private boolean checkpointOpen;
    private @Nullable Runnable commitInFlight;
    private long checkpointBeganMicros;

    SimulatedLog(
            Environment environment,
            HostProfile profile,
            Scheduler loop,
            Disk disk,
            DiskTiming timing,
            Consumer<LogRecord> onRecordDurable) {
        this.environment = environment;
        this.profile = profile;
        this.loop = loop;
        this.disk = disk;
        this.timing = timing;
        this.onRecordDurable = onRecordDurable;
        checkpointBeganMicros = environment.getNowMicros();
    }

    @Override
    public void appendBatch(List<LogRecord> records, Runnable onDurable) {
        if (batchInFlight != null) {
            throw new IllegalStateException("appendBatch was called with a batch in flight");
        }
        List<LogRecord> batch = copyRecords(records);
        batchInFlight = batch;
        loop.scheduleAfter(timing.drawDurationMicros(), () -> {
            batchInFlight = null;
            persistRecords(batch);
            addDigest();
            onDurable.run();
        });
    }

    @Override
    public long getSequence() {
        if (batchInFlight != null) {
            throw new IllegalStateException("getSequence was called with a batch in flight");
        }
        return disk.digests().size();
    }

    @Override
    public long findDigest(long sequence) {
        return sequence > 0 && sequence <= getSequence() ? disk.digests().get((int) sequence - 1) : UNKNOWN_DIGEST;
    }

    @Override
    public boolean needsCheckpoint() {
        return disk.logRecords().size() >= profile.checkpointRecordCount()
                || environment.getNowMicros() - checkpointBeganMicros > MAX_CHECKPOINT_AGE_MICROS;
    }

    @Override
    public Checkpoint beginCheckpoint() {
        if (batchInFlight != null || checkpointOpen) {
            throw new IllegalStateException("beginCheckpoint was called with a batch or checkpoint in flight");
        }
        checkpointOpen = true;
        checkpointBeganMicros = environment.getNowMicros();
        int replacedCount = disk.logRecords().size();
        return (snapshot, onDurable) -> commitCheckpoint(replacedCount, copyRecords(snapshot), onDurable);
    }

    /** Persists any prefix of the batch in flight, and the checkpoint in flight either entirely or not at all. */
    void simulateCrash() {
        if (batchInFlight != null) {
            int recordCount = environment.random().nextInt(batchInFlight.size() + 1);
            persistRecords(batchInFlight.subList(0, recordCount));
            if (recordCount == batchInFlight.size()) {
                addDigest();
            }
            environment.counters().incrementSum("disk.crashes_with_batch_in_flight");
        }
        if (commitInFlight != null && environment.random().nextBoolean()) {
            commitInFlight.run();
        }
    }

    private void commitCheckpoint(int replacedCount, List<LogRecord> snapshot, Runnable onDurable) {
        Runnable commit = () -> {
            disk.snapshot().clear();
            disk.snapshot().addAll(snapshot);
            disk.logRecords().subList(0, replacedCount).clear();
            environment.counters().incrementSum("disk.checkpoints");
        };
        commitInFlight = commit;
        loop.scheduleAfter(timing.drawDurationMicros(), () -> {
            commit.run();
            commitInFlight = null;
            checkpointOpen = false;
            onDurable.run();
        });
    }

    /** A node uses one copy of its disk at a time, so the time identifies a batch and its predecessors. */
    private void addDigest() {
        disk.digests().add(environment.getNowMicros() + 1);
    }

    private void persistRecords(List<LogRecord> records) {
        disk.logRecords().addAll(records);
        records.forEach(onRecordDurable);
    }

    private List<LogRecord> copyRecords(List<LogRecord> records) {
        return profile.usesCodecs() ? records.stream().map(Codecs::copyRecord).toList() : List.copyOf(records);
    }
}
