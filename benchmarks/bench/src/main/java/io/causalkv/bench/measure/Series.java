package io.causalkv.bench.measure;

/** A quantity whose distribution is recorded. Durations are in microseconds. */
public enum Series {
    /** A successful read of keys that the session's site holds. */
    LOCAL_READ,
    REMOTE_READ,
    WRITE,
    /** From a write's acknowledgment until an unrelated session at another site can read it. */
    VISIBILITY,
    /** The part of {@link #VISIBILITY} after the commit and the one-way delay to the reader's replica. */
    VISIBILITY_EXCESS,
    /** From a displaced session's first request until its first success. */
    REBIND,
    TOKEN_BYTES,
    /** From an arrival's scheduled time until the generator sends it. The latencies include it. */
    START_DELAY
}
