package io.causalkv.protocol.host;

/** Keeps the {@link Superblock} on storage that survives a change of the data volume. */
public interface SuperblockStore {
    /** Returns what the node's earlier starts have saved, or {@link Superblock#EMPTY}. */
    Superblock getInitialRecord();

    /**
     * Replaces the record atomically, and repeats a failed write. {@code onSaved} runs on the node's thread once the
     * record is durable. At most one call is in flight.
     */
    void saveRecord(Superblock record, Runnable onSaved);

    /** Returns what the node's earlier starts have saved, or {@link BatchCounter#EMPTY}. */
    BatchCounter getInitialCounter();

    /** Returns false if only the machine's memory has the initial counter: after a crash during its write, or a rollback. */
    boolean isInitialCounterDurable();

    /**
     * Replaces the counter, and runs {@code onFinished} on the node's thread once that is durable or has failed. A failure
     * leaves an earlier counter. It does not wait for the batch in flight, and keeps an end that this batch has recorded.
     */
    void saveCounter(BatchCounter counter, Runnable onFinished);

    /**
     * Returns the recorder for the next batch. It saves {@code counter}, or a later one of {@link #saveCounter}, with that batch's
     * end as the current one of {@code diskId}.
     */
    DurableLog.EndRecorder prepareCounter(BatchCounter counter, long diskId);

    /**
     * Returns the time that an earlier process has passed to {@link #retainTime}, advanced by the machine's monotonic
     * clock, or 0 if there is none, as after a reboot.
     */
    long findRetainedTimeMicros();

    /** Keeps the current cluster time in the machine's memory. */
    void retainTime(long timeMicros);
}
