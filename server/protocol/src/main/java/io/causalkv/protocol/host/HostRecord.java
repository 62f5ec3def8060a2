package io.causalkv.protocol.host;

import io.causalkv.core.context.NodeSet;

/**
 * What a node keeps outside its data volume, so that one disk can learn what the node has done with another.
 *
 * @param primaryDiskId the disk with which the node last opened its streams, or {@link #NO_DISK} if that is unknown
 * @param lastDiskId the disk with which the node last ran, or {@link #NO_DISK}
 * @param acknowledgedOriginIds the origins whose writes the node may have acknowledged on a disk other than the primary
 * @param timeOriginMicros the latest time origin that the node has known; see {@code ClusterClock.getOriginMicros}
 */
public record HostRecord(long primaryDiskId, long lastDiskId, NodeSet acknowledgedOriginIds, long timeOriginMicros) {
    public static final long NO_DISK = 0;
    public static final HostRecord EMPTY = new HostRecord(NO_DISK, NO_DISK, NodeSet.EMPTY, 0);
}
