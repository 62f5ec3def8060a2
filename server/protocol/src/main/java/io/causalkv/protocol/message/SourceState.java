package io.causalkv.protocol.message;

import io.causalkv.core.map.LocatorRanges;
import io.causalkv.protocol.model.DeleteProof;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.ReplicaStatus;
import java.util.Collections;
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
 * @param ingestions the repository restores of which the node has heard
 */
public record SourceState(
        int nodeId,
        long incarnation,
        int epoch,
        List<DeleteProof> proofs,
        boolean hasAllAcknowledgedWrites,
        boolean mayLearnOfRemoval,
        @Nullable MemberState member,
        List<PurgeHold> ingestions) {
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

    /**
     * Returns the state of a backup, which is the same for all shards because its shard ids may name other keys. Its cut proves
     * nothing: the stream of a node that was down ends earlier, and may go on with a result whose timestamp is old.
     *
     * @param purgeHorizons those of the backup's shards, or none if it proves no delete
     * @param settledPosition the backup has every write up to it. With 0, the lowest horizon takes its place
     */
    public static SourceState createForBackup(List<Long> purgeHorizons, long settledPosition) {
        List<DeleteProof> proofs = purgeHorizons.isEmpty()
                ? List.of()
                : List.of(new DeleteProof(
                        LocatorRanges.FULL,
                        Collections.max(purgeHorizons),
                        settledPosition > 0 ? settledPosition : Collections.min(purgeHorizons)));
        return new SourceState(NO_NODE, 0, 0, proofs, false, false, null, List.of());
    }

    public SourceState withoutProofs() {
        return new SourceState(
                nodeId, incarnation, epoch, List.of(), hasAllAcknowledgedWrites, mayLearnOfRemoval, member, ingestions);
    }

    public MemberState getMember() {
        return Objects.requireNonNull(member, "member");
    }
}
