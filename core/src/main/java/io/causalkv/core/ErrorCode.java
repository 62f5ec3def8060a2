package io.causalkv.core;

/** The cause of a failed request. Names and numbers are stable across releases. */
public enum ErrorCode {
    /** The replica does not hold everything that the session may have seen. */
    REPLICA_BEHIND(1, true),
    /** The node holds no replica of the key under its cluster map. */
    NOT_REPLICA(2, true),
    /** The node is starting, or is rebuilding the shard from its peers. */
    RECOVERING(3, true),
    /** The node is cut off from the rest of the cluster; the client should rebind. */
    ISOLATED(4, true),
    /** The node reaches no replica of the key in another failure group. */
    NOT_ENOUGH_REPLICAS(5, true),
    /** Other replicas have not received this node's stream, so it coordinates no write. */
    ORIGIN_CAPPED(6, true),
    /** The session depends on writes from the other side of a network partition. */
    CONTEXT_EXCEEDS_CAP(7, true),
    /** The version's timestamp is too far ahead of the cluster's time. */
    VERSION_AHEAD(8, true),
    /** The version's timestamp is older than the maximum version age. */
    VERSION_EXPIRED(9, true),
    /** The session has the maximum number of explicit dependencies. */
    TOO_MANY_DEPENDENCIES(10, true),
    /** A bounded queue or table is full. */
    OVERLOADED(11, true),
    /** The write was logged but not acknowledged by a second replica in time. It may still appear. */
    WRITE_ABORTED(12, true),
    /** The node's disk is full, stalled or failing. */
    STORAGE_UNAVAILABLE(13, true),
    /** No reply arrived before the deadline. */
    TIMEOUT(14, true),
    /** No replica of the key is reachable. */
    UNREACHABLE(15, true),
    /** A scan or multi-get found no consistent snapshot within its round limit. */
    SNAPSHOT_CONTENDED(16, true),
    /** The attempt arrived after the cluster time that it names as its deadline. It had no effect. */
    DEADLINE_PASSED(17, true),
    /** The write's version conflicts with a committed transaction, and the attempt had no effect. For an import, a hash's expiry is undetermined. */
    WRITE_CONFLICT(18, true),
    KEY_TOO_LARGE(32, false),
    VALUE_TOO_LARGE(33, false),
    FRAME_TOO_LARGE(34, false),
    /** An atomic batch has too many items or bytes. */
    BATCH_TOO_LARGE(80, false),
    /** The request cannot be decoded, or an argument is invalid. */
    INVALID_REQUEST(35, false),
    /** The key names a home that is not a site of the cluster. */
    UNKNOWN_HOME(36, false),
    /** The write names a keyspace that is not listed, in a cluster that restricts the regions of another. */
    UNKNOWN_KEYSPACE(50, false),
    /** The token is truncated or corrupt, or its signature is wrong. */
    TOKEN_INVALID(37, false),
    /** The token or connection belongs to another cluster, or to this one before a restore. */
    FOREIGN_CLUSTER(38, false),
    /** The token names a position that the cluster cannot have reached. */
    TOKEN_FROM_FUTURE(39, false),
    UNAUTHENTICATED(40, false),
    FORBIDDEN(41, false),
    /** The peer uses a format version that this release does not support. */
    UNSUPPORTED_VERSION(42, false),
    /** The key's newest write may be lost. Its reads fail until it is rewritten or restored, or the loss is accepted. */
    DATA_LOST(45, false),
    /** The request needs a feature level that the cluster has not reached; see {@code topology upgrade}. */
    FEATURE_NOT_ENABLED(85, false),
    /** The changes after the cursor of a change feed are no longer known. The consumer must start again from a full copy. */
    FEED_EXPIRED(230, false),
    /** The client is closed. */
    CLOSED(43, false);

    private final int number;
    private final boolean retryable;

    ErrorCode(int number, boolean retryable) {
        this.number = number;
        this.retryable = retryable;
    }

    public int getNumber() {
        return number;
    }

    /** Returns whether the same request can succeed later or at another replica. */
    public boolean isRetryable() {
        return retryable;
    }

    public static ErrorCode fromNumber(int number) {
        for (ErrorCode code : values()) {
            if (code.number == number) {
                return code;
            }
        }
        throw new InvalidInputException(INVALID_REQUEST, "unknown error number " + number);
    }
}
