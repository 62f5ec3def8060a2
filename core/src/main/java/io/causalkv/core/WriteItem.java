package io.causalkv.core;

import org.jspecify.annotations.Nullable;

/** What a write stores under one key: a value, or a tombstone if {@code value} is null. */
@SuppressWarnings("ArrayRecordComponent")
public record WriteItem(Key key, Version version, byte @Nullable [] value, long expiry) implements Versioned {
    /** Returns the size of the sort key and the value. */
    public int getByteCount() {
        return Limits.computeBatchItemBytes(key, value);
    }
}
