package io.causalkv.core.map;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * Decides whether a node's copy of a shard may be deleted. Only a map that drops a member deletes a copy. A rollback, a
 * repair and a restore merge newer versions into the copy that the node has.
 */
public final class DeletionRule {
    private DeletionRule() {}

    /**
     * Returns whether all other serving members of {@code shard} can replace the copy of {@code nodeId}, and two of them
     * share no failure group. Two holders alone would not do: the deletion may happen long after this decision, when
     * one of them has lost its disk.
     *
     * @param hasReplacement tells, by node id, whether the node is known to hold a durable and intact version of each
     *     key in the copy that is no older. It must be false for a node whose state is unknown
     */
    public static boolean canDeleteCopy(ClusterMap map, Shard shard, int nodeId, IntPredicate hasReplacement) {
        List<Integer> otherIds = shard.members().stream()
                .filter(member -> member.isServing() && member.nodeId() != nodeId)
                .map(Member::nodeId)
                .toList();
        return otherIds.stream().allMatch(hasReplacement::test)
                && Site.spansTwoGroups(otherIds.stream().map(map::getSiteOf).toList());
    }
}
