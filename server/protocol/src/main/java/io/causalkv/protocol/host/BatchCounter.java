package io.causalkv.protocol.host;

import static io.causalkv.protocol.host.HostRecord.NO_DISK;

/**
 * How far the node has used its disks, kept outside the data volume. A log whose {@link DurableLog#getSequence
 * sequence} is below the one recorded for its disk is an old copy.
 *
 * @param sequence that of the last batch that the node may have applied from {@code diskId}
 * @param primarySequence the same for {@code primaryDiskId}, while the node runs with another disk
 * @param timeMicros the latest cluster time at which the node has saved the counter
 * @param unverifiedTimeMicros see {@code DiskTracker.getUnverifiedTimeMicros}. It is kept only in the machine's memory, with a copy of
 *     the other fields, and is {@link #UNVERIFIED} at a start at which that copy does not confirm the durable one
 */
public record BatchCounter(
        long diskId,
        long sequence,
        long primaryDiskId,
        long primarySequence,
        long timeMicros,
        long unverifiedTimeMicros) {
    public static final long UNVERIFIED = Long.MAX_VALUE;
    public static final BatchCounter EMPTY = new BatchCounter(NO_DISK, 0, NO_DISK, 0, 0, UNVERIFIED);

    public BatchCounter withTime(long value) {
        return new BatchCounter(diskId, sequence, primaryDiskId, primarySequence, value, unverifiedTimeMicros);
    }

    public BatchCounter withUnverifiedTime(long value) {
        return new BatchCounter(diskId, sequence, primaryDiskId, primarySequence, timeMicros, value);
    }

    /** Returns the sequence that is recorded for {@code id}, or 0. */
    public long getSequence(long id) {
        if (id == diskId) {
            return sequence;
        }
        return id == primaryDiskId ? primarySequence : 0;
    }
}
