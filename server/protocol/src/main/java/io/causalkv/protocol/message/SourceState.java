package io.causalkv.protocol.message;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.ReplicaStatus;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a node or a backup has of one shard, apart from the rows.
 *
 * @param incarnation differs between the starts of a node
 * @param epoch that of the node's map
 * @param hasAllAcknowledgedWrites whether the node was removed as dead, and still has every write that it acknowledged
 * @param mayLearnOfRemoval whether the node receives maps, of which none has removed it as dead and dropped its replica yet
 * @param member null unless the source is a running member of the shard that knows the cluster time
 */
public record SourceState(
        int nodeId,
        long incarnation,
        int epoch,
        List<DeleteProof> proofs,
        boolean hasAllAcknowledgedWrites,
        boolean mayLearnOfRemoval,
        @Nullable MemberState member) {
    public static final int NO_NODE = -1;

    /**
     * The state of a member's replica.
     *
     * @param isLost whether it refuses keys until an acceptance
     * @param minAcceptanceMicros the lowest time of an acceptance that covers all that it takes for lost
     * @param isCopying whether it is obtaining rows or entries from its peers
     */
    public record MemberState(
            ReplicaStatus status,
            List<MissingRows> missingParts,
            boolean isLost,
            long minAcceptanceMicros,
            boolean isCopying,
            long copiedRowCount) {
        public LocatorRanges getMissingRanges() {
            return missingParts.stream().map(MissingRows::ranges).reduce(LocatorRanges.EMPTY, LocatorRanges::uniteWith);
        }
    }

    public static SourceState createForBackup(List<DeleteProof> proofs) {
        return new SourceState(NO_NODE, 0, 0, proofs, false, false, null);
    }

    public MemberState getMember() {
        return Objects.requireNonNull(member, "member");
    }
}
