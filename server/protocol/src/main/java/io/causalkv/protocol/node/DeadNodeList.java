package io.causalkv.protocol.node;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import java.util.List;
import java.util.Objects;

/**
 * Restores a node's own entry in the list of dead nodes, which keeps it from deleting its rows. A release that supports
 * only feature level 2 drops that list from each map that it commits or forwards.
 */
final class DeadNodeList {
    /** From this level on, every node keeps the list. */
    private static final int FEATURE_LEVEL = 3;

    private DeadNodeList() {}

    /** Returns {@code next}, with {@code nodeId} listed as dead if it may have lost a shard without a handover. */
    static ClusterMap restoreEntry(int nodeId, ClusterMap current, ClusterMap next) {
        return mayBeDead(nodeId, current, next)
                ? next.withProperties(next.getProperties()
                        .withDeadNodeIds(next.getProperties().deadNodeIds().uniteWith(NodeSet.of(nodeId))))
                : next;
    }

    private static boolean mayBeDead(int nodeId, ClusterMap current, ClusterMap next) {
        List<Member> nextMemberships = listMemberships(next, nodeId);
        if (!nextMemberships.isEmpty()) {
            return !nextMemberships.stream().allMatch(Member::isParticipant);
        }
        if (current.getProperties().deadNodeIds().contains(nodeId)) {
            return true;
        }
        // A node that is still in the map may join a shard again, so it must delete what it has handed over.
        boolean isRemoved = next.findNode(nodeId) == null;
        return current.getProperties().featureLevel() < FEATURE_LEVEL
                && listMemberships(current, nodeId).stream()
                        .anyMatch(member -> isRemoved || member.isActive() || !member.isParticipant());
    }

    private static List<Member> listMemberships(ClusterMap map, int nodeId) {
        return map.getShards().stream()
                .map(shard -> shard.findMember(nodeId))
                .filter(Objects::nonNull)
                .toList();
    }
}
