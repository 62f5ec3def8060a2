package io.causalkv.protocol.state;

/**
 * Tracks whether a replay would remove rows from the store. It would then also remove those of a range file that was ingested
 * later, and which no later record restores.
 */
public final class StoreRemovals {
    private long removalCount;
    private long snapshotCount;
    private long checkpointedCount;
    private long requestedCount;

    /** Returns whether a checkpoint has replaced every record that removed rows. If not, it requests one. */
    public boolean requestCheckpoint() {
        requestedCount = removalCount;
        return checkpointedCount == removalCount;
    }

    void recordRemoval() {
        removalCount++;
    }

    boolean needsCheckpoint() {
        return requestedCount > checkpointedCount;
    }

    void handleSnapshotCreated() {
        snapshotCount = removalCount;
    }

    void handleSnapshotDurable() {
        checkpointedCount = snapshotCount;
    }
}
