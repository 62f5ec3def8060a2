package io.causalkv.client.model;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One write of a batch.
 *
 * @param value null for a delete
 */
@SuppressWarnings("ArrayRecordComponent")
public record Mutation(Key key, byte @Nullable [] value, Expiration expiration) {
    public Mutation(Key key, byte @Nullable [] value, Expiration expiration) {
        if (!expiration.equals(Expiration.NEVER) && value == null) {
            throw new IllegalArgumentException("the delete of key " + key + " has expiration=" + expiration);
        }
        this.key = key;
        this.value = value;
        this.expiration = expiration;
    }

    /** Creates a delete, or a put that never expires. */
    public Mutation(Key key, byte @Nullable [] value) {
        this(key, value, Expiration.NEVER);
    }

    /** Returns the size of the sort keys and values, which counts toward {@link Limits#MAX_BATCH_BYTES}. */
    public static long countBytes(List<Mutation> mutations) {
        long byteCount = 0;
        for (Mutation mutation : mutations) {
            byteCount += Limits.computeBatchItemBytes(mutation.key, mutation.value);
        }
        return byteCount;
    }
}
