package io.causalkv.protocol.transfer;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.model.Ingestions;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import java.util.List;

/** The rule by which both ends of a catch-up agree on a whole copy after a restore, whose rows no stream has. */
final class IngestedRows {
    private IngestedRows() {}

    /**
     * Returns whether the requester's disk may be an image from before the end of the last restore. The source must be past that end,
     * or else all replicas could await each other's rows. A requester of feature level 5 would not accept the copy.
     */
    static boolean mayBeMissing(
            LocalNode node,
            int requesterId,
            List<Watermarks> requesterStreams,
            int sourceId,
            List<Watermarks> sourceStreams) {
        long ingestionEnd = node.state().getHolds().getIngestions().findLastEnd();
        return ingestionEnd != Ingestions.NEVER
                && FeatureLevels.hasLevel6(node.getMap())
                && hasFollowedPast(sourceId, sourceStreams, ingestionEnd)
                && !hasFollowedPast(requesterId, requesterStreams, ingestionEnd);
    }

    /** A node's own stream resumes at the present, whatever the age of its disk. */
    private static boolean hasFollowedPast(int nodeId, List<Watermarks> streams, long position) {
        return streams.stream()
                .anyMatch(stream -> stream.origin() != nodeId
                        && stream.decidedThrough() > position
                        && stream.decidedThrough() != Watermarks.SEALED);
    }
}
