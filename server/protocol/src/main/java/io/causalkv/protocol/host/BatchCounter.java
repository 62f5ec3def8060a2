package io.causalkv.protocol.host;

import static io.causalkv.protocol.host.Superblock.NO_DISK;

/**
 * How far the node has used its disks, kept outside the data volume. A log whose {@link DurableLog#getSequence
 * sequence} is below the one recorded for its disk is an old copy. One with another digest at that sequence has diverged.
 *
 * @param current the last batch that the node may have applied
 * @param primary the same for the primary disk, while the node runs with another
 * @param timeMicros the latest cluster time at which the node has saved the counter
 * @param unverifiedTimeMicros see {@code DiskTracker.getUnverifiedTimeMicros}. It is {@link #UNVERIFIED} at a start at which the
 *     machine does not confirm that the durable counter is the latest
 */
public record BatchCounter(LogEnd current, LogEnd primary, long timeMicros, long unverifiedTimeMicros) {
    public static final long UNVERIFIED = Long.MAX_VALUE;
    public static final BatchCounter EMPTY =
            new BatchCounter(LogEnd.createEmpty(NO_DISK), LogEnd.createEmpty(NO_DISK), 0, UNVERIFIED);
    private static final long RESTORED_SEQUENCE = Long.MAX_VALUE;

    /** The {@link DurableLog#getSequence sequence} and the {@link DurableLog#findDigest digest} of the log of a disk. */
    public record LogEnd(long diskId, long sequence, long digest) {
        private static LogEnd createEmpty(long diskId) {
            return new LogEnd(diskId, 0, DurableLog.UNKNOWN_DIGEST);
        }

        /** Returns whether {@code log} provably lacks a batch up to this end. */
        public boolean isMissingFrom(DurableLog log) {
            long actual = log.findDigest(sequence);
            return sequence > log.getSequence()
                    || (digest != DurableLog.UNKNOWN_DIGEST && actual != DurableLog.UNKNOWN_DIGEST && actual != digest);
        }
    }

    public BatchCounter withCurrent(LogEnd value) {
        return new BatchCounter(value, primary, timeMicros, unverifiedTimeMicros);
    }

    public BatchCounter withTime(long value) {
        return new BatchCounter(current, primary, value, unverifiedTimeMicros);
    }

    public BatchCounter withUnverifiedTime(long value) {
        return new BatchCounter(current, primary, timeMicros, value);
    }

    /** Returns the counter of a machine that an operator has declared restored from an image. No log reaches it. */
    public BatchCounter markRestored() {
        return new BatchCounter(
                new LogEnd(current.diskId, RESTORED_SEQUENCE, DurableLog.UNKNOWN_DIGEST),
                primary,
                timeMicros,
                UNVERIFIED);
    }

    public boolean isRestored() {
        return current.sequence == RESTORED_SEQUENCE;
    }

    /** Returns the end that is recorded for {@code diskId}, or that of an empty log. */
    public LogEnd getLogEnd(long diskId) {
        if (diskId == current.diskId) {
            return current;
        }
        return diskId == primary.diskId ? primary : LogEnd.createEmpty(diskId);
    }
}
