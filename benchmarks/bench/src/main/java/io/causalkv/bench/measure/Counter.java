package io.causalkv.bench.measure;

/** A count of events. */
public enum Counter {
    OK,
    REFUSED,
    INDETERMINATE,
    /** Refused operations that were never sent, because every session was busy until their deadline. */
    NOT_STARTED,
    /** Failures for lack of live replicas that came too soon after a fault or a heal for the checker to judge them. */
    UNJUDGED_REQUIRED_FAILURES,
    CHAINS_STARTED,
    CHAINS_OBSERVED,
    /** Visibility probes whose write was still not readable at their deadline. */
    EXPIRED_PROBES,
    ROAMS,
    /** Sessions of the workload's {@code displaced_sessions} that have sent their request. */
    REPLAYED_SESSIONS,
    /** The key and value bytes of acknowledged writes. */
    WRITTEN_BYTES,
    /** The value bytes of successful reads. */
    READ_BYTES,
    /** The successful reads that the client's cache answered. */
    CACHED_READS,
    /** The user and system time of the generator processes. */
    GENERATOR_CPU_NANOS
}
