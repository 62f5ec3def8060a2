package io.causalkv.audit.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.causalkv.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * One key of an operation.
 *
 * @param key the index of the key within its cohort
 * @param valueId unique to each put; {@link #ABSENT} for a delete or "not found"
 * @param version null if the client was not told
 */
public record Item(int key, long valueId, @Nullable Version version, Outcome outcome) {
    public static final long ABSENT = 0;
    /** The result of a read whose bytes no put has written under that key. */
    public static final long MALFORMED = -1;

    public static final int KEYS_PER_PARTITION = 4;

    /** What the client was told. */
    public enum Outcome {
        OK,
        REJECTED,
        INDETERMINATE,
        /** Indeterminate, and the session's token was lost with the connection, so later writes may not supersede it. */
        DISCONNECTED
    }

    /** Returns the item of a request that has no reply yet. */
    public static Item createRequest(int key, long valueId) {
        return new Item(key, valueId, null, Outcome.INDETERMINATE);
    }

    @JsonIgnore
    public int getPartition() {
        return key / KEYS_PER_PARTITION;
    }

    public Item withOutcome(Outcome newOutcome, @Nullable Version newVersion) {
        return new Item(key, valueId, newVersion, newOutcome);
    }
}
