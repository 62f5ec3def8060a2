package io.causalkv.protocol.node;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;

/** The flag in the status of a replica whose own stream has not resumed since a reboot, so that its disk may be an image. */
public final class RebootFlag {
    /** See {@link ReplicaStatus#extensions}. */
    private static final int TAG = 12;

    private RebootFlag() {}

    public static boolean appliesTo(LocalNode node, Replica replica) {
        OriginStream own = replica.isSuspended() ? replica.findStream(node.id()) : null;
        return own != null
                && own.getDecidedThrough() <= node.disk().getUnverifiedTimeMicros()
                && FeatureLevels.hasLevel5(node.getMap());
    }

    public static boolean isSetIn(ReplicaStatus status) {
        return status.extensions().getValue(TAG) != 0;
    }

    /** Returns the status of {@code replica}, with the flag if it applies. */
    static ReplicaStatus createStatus(LocalNode node, Replica replica) {
        ReplicaStatus status = replica.getStatus();
        return appliesTo(node, replica) ? status.withExtension(TAG, 1) : status;
    }
}
