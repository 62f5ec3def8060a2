package io.causalkv.checker.history;

/** The final outcome of a write, after the client's retries. */
public enum Outcome {
    /** Acknowledged: the write is saved, and precedes the session's later operations. */
    OK,
    /** The write never appears. */
    REJECTED,
    /** The write may appear. It follows the session's earlier operations, but later ones need not see it. */
    INDETERMINATE
}
