package io.causalkv.protocol.host;

import io.causalkv.core.context.NodeSet;

/**
 * What a node keeps outside its data volume, so that one disk can learn what the node has done with another.
 *
 * @param primaryDiskId the disk with which the node last opened its streams, or {@link #NO_DISK} if that is unknown
 * @param lastDiskId the disk with which the node last ran, or {@link #NO_DISK}
 * @param acknowledgedOriginIds the origins whose writes the node may have acknowledged on a disk other than the primary
 * @param clockEpochMicros the latest clock epoch that the node has known; see {@code ClusterClock.getOriginMicros}
 */
public record Superblock(long primaryDiskId, long lastDiskId, NodeSet acknowledgedOriginIds, long clockEpochMicros) {
    public static final long NO_DISK = 0;
    public static final Superblock EMPTY = new Superblock(NO_DISK, NO_DISK, NodeSet.EMPTY, 0);
}
