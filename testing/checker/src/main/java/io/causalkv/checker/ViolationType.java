package io.causalkv.checker;

/** The ways in which a history can break a guarantee. */
public enum ViolationType {
    /** A read or a replica has a version of a key that nobody wrote. */
    THIN_AIR_READ,
    /** A read or a replica has the version of a rejected write. */
    REJECTED_WRITE_READ,
    /** A read or a replica has a write's version, but not its value. */
    WRONG_VALUE,
    /** Two writes of a key have the same version. */
    DUPLICATE_VERSION,
    /** An operation is in its own causal past. */
    CAUSAL_CYCLE,
    /** A write's timestamp is not above all those in its causal past and those that its session assigned. */
    VERSION_ORDER,
    /** A read returned a version, or "not found", although a newer write of its key is in its causal past. */
    STALE_READ,
    /** A read found a version expired before its time to live had passed. */
    EARLY_EXPIRY,
    /** A read returned a value although a read in its causal past had found it expired. */
    EXPIRED_VALUE_READ,
    /** No replica ends with a version as new as one that was acknowledged or read. */
    LOST_WRITE,
    /** The replicas of a key end with different contents. */
    DIVERGENT_REPLICAS,
    /** A transaction missed a write that was acknowledged, or read by a transaction, before it began. */
    STALE_TRANSACTION,
    /** A transaction replaced another version than the one that it read, as a second winner or a lost increment does. */
    LOST_UPDATE,
    /** No serial order of the transactions agrees with their versions and with real time. */
    NOT_LINEARIZABLE
}
