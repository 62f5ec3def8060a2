package io.causalkv.checker.history;

import java.util.Comparator;

/** One read or write of a key, with its whole version. That is all zeros if it is unknown, or the key was absent without one. */
public record Access(RowType type, int key, long timestamp, long versionId, long revision, int valueHash) {
    public static final Comparator<Access> VERSION_ORDER = Comparator.comparingLong(Access::timestamp)
            .thenComparingLong(Access::versionId)
            .thenComparingLong(Access::revision);

    /** Returns the time of the write, which is above those in its causal past. The timestamp of a transaction's is not. */
    public long getWriteTime() {
        return revision == 0 ? timestamp : Math.max(timestamp, revision);
    }
}
