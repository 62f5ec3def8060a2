package io.causalkv.checker.history;

/** What a row of a history records. The ordinals are part of the binary format. */
public enum RowType {
    PRELOAD,
    PUT,
    DELETE,
    READ_VALUE,
    READ_TOMBSTONE,
    /** A read that found no version: the key never existed, its tombstone was purged, or a scan omitted it. */
    READ_ABSENT,
    READ_REFUSED,
    EXPORT,
    IMPORT,
    REPLICA_VALUE,
    REPLICA_TOMBSTONE,
    /** The time to live, in the timestamp field, of the puts of the next operation. */
    TIME_TO_LIVE;

    public boolean isWrite() {
        return this == PUT || this == DELETE;
    }

    public boolean isRead() {
        return this == READ_VALUE || this == READ_TOMBSTONE || this == READ_ABSENT || this == READ_REFUSED;
    }

    public boolean isReplicaItem() {
        return this == REPLICA_VALUE || this == REPLICA_TOMBSTONE;
    }

    /** Returns whether other sessions can inherit the row's causal past. */
    public boolean isSource() {
        return isWrite() || this == EXPORT;
    }

    public boolean hasKey() {
        return this != EXPORT && this != IMPORT;
    }

    public boolean hasSession() {
        return this != PRELOAD && this != TIME_TO_LIVE && !isReplicaItem();
    }

    /** Returns whether the row writes or returns a value, and so has a value hash. */
    public boolean hasValue() {
        return this == PRELOAD || this == PUT || this == READ_VALUE || this == REPLICA_VALUE;
    }
}
