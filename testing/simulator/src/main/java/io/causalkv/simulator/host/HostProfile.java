package io.causalkv.simulator.host;

/**
 * How the network, disks and clocks of one simulation behave while no fault is active.
 *
 * @param usesCodecs whether messages and log records pass through the production codecs
 * @param forcesLastResort whether every read asks a lagging replica to answer, so that only the guard stops it
 * @param jitterMicros the largest random addition to a message's delay
 * @param diskLatencyMicros the largest duration of a disk operation
 * @param flushSpacingMicros the delay of a group commit
 * @param cacheMissProbability the share of lookups for which the version store needs I/O
 * @param checkpointRecordCount the number of log records after which the log requests a checkpoint
 * @param maxClockOffsetMicros the largest error of a correct wall clock
 */
public record HostProfile(
        boolean usesCodecs,
        boolean forcesLastResort,
        long jitterMicros,
        long diskLatencyMicros,
        long flushSpacingMicros,
        double cacheMissProbability,
        int checkpointRecordCount,
        long maxClockOffsetMicros,
        StoreKind storeKind) {
    /** How the stores take part in copies of whole ranges. */
    public enum StoreKind {
        /** A source sends all rows in one transfer. */
        SMALL,
        /** A source splits a copy into pieces, and sends range files. */
        LARGE,
        /** As {@link #LARGE}, but the sizes of pieces may be far off, and some files fail. */
        LARGE_AND_UNRELIABLE
    }

    public static final HostProfile DEFAULT =
            new HostProfile(true, false, 2_000, 2_000, 1_000, 0.2, 500, 10_000, StoreKind.SMALL);

    public HostProfile withLargeStore() {
        return new HostProfile(
                usesCodecs,
                forcesLastResort,
                jitterMicros,
                diskLatencyMicros,
                flushSpacingMicros,
                cacheMissProbability,
                checkpointRecordCount,
                maxClockOffsetMicros,
                StoreKind.LARGE);
    }
}
