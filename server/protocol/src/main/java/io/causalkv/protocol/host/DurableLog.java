package io.causalkv.protocol.host;

import io.causalkv.protocol.message.LogRecord;
import java.util.List;

/**
 * The node's log. At start the host replays the snapshot of the last committed checkpoint, and then every record
 * appended after that checkpoint began. Of a batch that was in flight at a crash, any prefix may be replayed.
 * If records are damaged, the host replays a {@link LogRecord.RecordsLost} in their place.
 */
public interface DurableLog {
    long UNKNOWN_DIGEST = 0;

    /**
     * Appends {@code records} and runs {@code onDurable} once they are fsynced. At most one batch is in flight. The
     * records are immutable, so another thread may encode them. While the disk is full or stalled the callback is
     * delayed; after a failed fsync it never runs, and the host stops the node.
     */
    void appendBatch(List<LogRecord> records, Runnable onDurable);

    /** Appends {@code records}, passes the log's new end to {@code recorder} once it is durable, and then runs {@code onDurable}. */
    default void appendBatch(List<LogRecord> records, EndRecorder recorder, Runnable onDurable) {
        appendBatch(records, () -> {
            recorder.recordEnd(getSequence(), findDigest(getSequence()));
            onDurable.run();
        });
    }

    /** Returns a number that each durable batch raises, and that no restart lowers. No batch may be in flight. */
    long getSequence();

    /**
     * Returns a digest of all that the log held when its sequence was {@code sequence}. It is {@link #UNKNOWN_DIGEST} after
     * damage, and may be for a sequence before the last checkpoint or the last batch of this process. No batch may be in flight.
     */
    long findDigest(long sequence);

    /** Returns whether the records since the last checkpoint are large or old enough to warrant a new one. */
    boolean needsCheckpoint();

    /** Marks the current end of the log. Called with no batch and no other checkpoint in flight. */
    Checkpoint beginCheckpoint();

    /** Keeps the end of the log outside its volume. */
    interface EndRecorder {
        /** May block, so a host calls it on the thread that has written the batch. */
        void recordEnd(long sequence, long digest);
    }

    /** A position in the log. */
    interface Checkpoint {
        /** Atomically replaces the records before this position with {@code snapshot}. Appends continue meanwhile. */
        void commit(List<LogRecord> snapshot, Runnable onDurable);

        /** Lets {@link #commit}, whether it has begun or not, write at full speed even if that delays batches. */
        default void expediteCommit() {}
    }
}
