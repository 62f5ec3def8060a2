package io.causalkv.protocol.state;

import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.host.VersionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Counts the heap that unsettled writes, buffers and checkpoints use, and compares it with {@code maxUnsettledBytes}. */
public final class MemoryBudget {
    /** Several origins may each fill their own table with writes that they send to this node. */
    private static final double REPLICATION_LIMIT_RATIO = 2.5;

    private static final double CRITICAL_RATIO = 3;

    private final ProtocolConfig config;
    private final VersionStore store;
    private final Supplier<List<Replica>> replicaSupplier;
    private final List<LongSupplier> bufferSizes = new ArrayList<>();

    /** The unsettled writes in the snapshot of the checkpoint in flight, or 0. */
    private long snapshotBytes;

    /** A bound on those that have settled since, which the snapshot keeps on the heap. */
    private long retainedBytes;

    /** The writes in that snapshot that replicas retained for missing rows. */
    private long snapshotRetainedWriteBytes;

    MemoryBudget(ProtocolConfig config, VersionStore store, Supplier<List<Replica>> replicaSupplier) {
        this.config = config;
        this.store = store;
        this.replicaSupplier = replicaSupplier;
    }

    public long getUnsettledBytes() {
        long byteCount = 0;
        for (Replica replica : replicaSupplier.get()) {
            byteCount += replica.getTable().getByteCount();
        }
        return byteCount;
    }

    long getMaxUnsettledBytes() {
        return config.maxUnsettledBytes();
    }

    /** Counts the heap that {@code byteCount} reports toward {@link #exceedsReplicationLimit}, for the node's lifetime. */
    public void registerBuffer(LongSupplier byteCount) {
        bufferSizes.add(byteCount);
    }

    /** Returns whether the values on the heap, and {@code extraBytes} more, exceed what replication may add to. */
    public boolean exceedsReplicationLimit(long extraBytes) {
        return countHeapBytes() + extraBytes > REPLICATION_LIMIT_RATIO * config.maxUnsettledBytes();
    }

    /** Returns whether catch-ups have passed the replication limit so far that every dispensable buffer must be freed. */
    public boolean isHeapCritical() {
        return countHeapBytes() > CRITICAL_RATIO * config.maxUnsettledBytes();
    }

    /** Returns the heap of the registered buffers, of a full store, and of the checkpoint in flight. */
    public long countBufferedBytes() {
        // A row that has settled during a checkpoint may count twice, but only until the store has flushed it.
        long byteCount = countCheckpointBytes() + store.getHeapBytesIfFull();
        for (LongSupplier bufferSize : bufferSizes) {
            byteCount += bufferSize.getAsLong();
        }
        return byteCount;
    }

    private long countHeapBytes() {
        return getUnsettledBytes() + countRetainedWriteBytes() + countBufferedBytes();
    }

    private long countCheckpointBytes() {
        return retainedBytes
                + (snapshotRetainedWriteBytes == 0
                        ? 0
                        : Math.max(0, snapshotRetainedWriteBytes - countRetainedWriteBytes()));
    }

    /** Returns whether the repair of missing rows will free a large part of the heap. */
    public boolean areMissingRowsRetainingMemory() {
        return countRetainedWriteBytes() > config.maxUnsettledBytes() / 4;
    }

    private long countRetainedWriteBytes() {
        long byteCount = 0;
        for (Replica replica : replicaSupplier.get()) {
            byteCount += replica.getMissingData().getRetainedBytes();
        }
        return byteCount;
    }

    /** Returns whether the end of the checkpoint in flight will free a large part of the heap. */
    boolean isCheckpointRetainingMemory() {
        return countCheckpointBytes() > config.maxUnsettledBytes() / 4;
    }

    void countSettledBytes(int byteCount) {
        retainedBytes = Math.min(snapshotBytes, retainedBytes + byteCount);
    }

    /** Declares that a checkpoint references all present writes until {@link #releaseSnapshot}. */
    void chargeSnapshot() {
        snapshotBytes = getUnsettledBytes();
        snapshotRetainedWriteBytes = countRetainedWriteBytes();
    }

    void releaseSnapshot() {
        snapshotBytes = 0;
        snapshotRetainedWriteBytes = 0;
        retainedBytes = 0;
    }
}
