package io.causalkv.core.map;

import io.causalkv.core.Invariants;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Decides whether a node's copy of a shard, or of some of its keys, may be deleted. A node cannot know that its copy is
 * not the last, so it gives up data only after the replacement is durable.
 */
public final class DeletionRule {
    private DeletionRule() {}

    /**
     * Returns whether {@code nodeId} itself has the replacement for its copy, or else all other serving members of
     * {@code shard} have it and two of them share no failure group. Two holders alone would not do: the deletion may
     * happen long after this decision, when one of them has lost its disk.
     *
     * @param hasReplacement tells, by node id, whether the node is known to hold a durable and intact version of each
     *     key in the copy that is no older. It must be false for a node whose state is unknown
     */
    public static boolean canDeleteCopy(ClusterMap map, Shard shard, int nodeId, IntPredicate hasReplacement) {
        if (hasReplacement.test(nodeId)) {
            return true;
        }
        List<Integer> otherIds = shard.members().stream()
                .filter(member -> member.isServing() && member.nodeId() != nodeId)
                .map(Member::nodeId)
                .toList();
        return otherIds.stream().allMatch(hasReplacement::test)
                && Site.spansTwoGroups(otherIds.stream().map(map::getSiteOf).toList());
    }

    /** Fails an invariant unless {@link #canDeleteCopy} holds. */
    public static void checkCanDeleteCopy(ClusterMap map, Shard shard, int nodeId, IntPredicate hasReplacement) {
        Invariants.checkInvariant(
                canDeleteCopy(map, shard, nodeId, hasReplacement),
                "nodeId=%d is deleting its copy of shardId=%d, which has no durable replacement",
                nodeId,
                shard.id());
    }
}
