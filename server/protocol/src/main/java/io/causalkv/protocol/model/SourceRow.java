package io.causalkv.protocol.model;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;

/**
 * One version of a key at one source of a merge.
 *
 * @param frontier the limits that a replica's frontier needs before it stores {@code row}
 * @param origin the origin of the stream that has the entry, or {@link #NO_STREAM} if no stream will deliver it
 */
public record SourceRow(Row row, Context frontier, State state, int origin) {
    public static final int NO_STREAM = -1;

    /** The ordinal is the number in a message. */
    public enum State {
        /** A row of the store or of a backup. */
        STORED,
        /** A committed log entry. */
        COMMITTED,
        /** A log entry that may have been acknowledged, or aborted. */
        UNDECIDED
    }

    public static SourceRow createStored(Row row, Context frontier) {
        return new SourceRow(row, frontier.truncateAt(row.position()), State.STORED, NO_STREAM);
    }

    public Key getKey() {
        return row.key();
    }
}
