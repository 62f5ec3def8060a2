package io.causalkv.protocol.transaction;

/** What a node counts about transactions since its start. */
public enum TransactionCounter {
    APPLIED,
    /** A condition was false, or a step failed. */
    NOT_APPLIED,
    /** The outcome came from a receipt. */
    REPLAYED,
    REFUSED,
    INDETERMINATE,
    FORWARDED,
    /** Evaluations that were repeated because a voter had a newer plain write. */
    REEVALUATED,
    /** Decisions that committed in this node's stream. */
    DECISIONS
}
