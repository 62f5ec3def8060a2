package io.causalkv.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a write stores under one key: a value, or a tombstone if {@code value} is null. */
@SuppressWarnings("ArrayRecordComponent")
public record WriteItem(Key key, Version version, byte @Nullable [] value, long expiry) implements Versioned {
    public static WriteItem getOnlyItem(List<WriteItem> items) {
        Invariants.checkInvariant(items.size() == 1, "an atomic batch was used as the write of one key");
        return items.get(0);
    }

    /** Returns the size of the sort key and the value. */
    public int getByteCount() {
        return Limits.computeBatchItemBytes(key, value);
    }
}
