package io.causalkv.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one replica, as its peers and the control plane see it.
 *
 * @param initialized false from the loss or rollback of the disk, or from joining, until the first catch-up
 * @param collecting whether the replica must collect its own stream from its peers before it continues it
 * @param checkpointedPosition every committed entry at or below it is settled and durable in the version store
 * @param purgeHorizon no replica of the shard purges a tombstone above it
 */
public record ReplicaStatus(
        int shardId,
        int rangeEpoch,
        boolean initialized,
        boolean collecting,
        long checkpointedPosition,
        List<Watermarks> streams,
        long purgeHorizon) {
    public @Nullable Watermarks findStream(int origin) {
        for (Watermarks stream : streams) {
            if (stream.origin() == origin) {
                return stream;
            }
        }
        return null;
    }
}
