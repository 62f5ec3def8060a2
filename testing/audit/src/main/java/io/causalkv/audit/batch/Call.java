package io.causalkv.audit.batch;

import java.util.Map;

/**
 * One request and its outcome. Calls of one {@code session} are ordered if one ends before the other starts.
 *
 * @param values by item index, the {@code writeId} that was written or read, or {@link #ABSENT}
 * @param writeId 0 for a read; increases with each write
 * @param timeToLiveMicros 0 if the written values are permanent
 * @param detail the client, its site and any error
 */
record Call(
        String session,
        long startMicros,
        long endMicros,
        int writeId,
        long timeToLiveMicros,
        Map<Integer, Integer> values,
        Outcome outcome,
        String detail) {
    static final int ABSENT = 0;

    /** Item 0 of a partition is its Redis string; the others are the fields of its hash. */
    static final int ITEMS_PER_PARTITION = 5;

    /** Every client writes all fields of these first partitions. Each other partition has one sequential writer. */
    static final int SHARED_PARTITION_COUNT = 4;

    /** The prefix of the sessions that read after convergence. */
    static final String FINAL_SESSION_PREFIX = "final-";

    enum Outcome {
        SUCCEEDED,
        REJECTED,
        INDETERMINATE
    }

    boolean isWrite() {
        return writeId != 0;
    }

    static boolean isShared(int item) {
        return item / ITEMS_PER_PARTITION < SHARED_PARTITION_COUNT;
    }
}
