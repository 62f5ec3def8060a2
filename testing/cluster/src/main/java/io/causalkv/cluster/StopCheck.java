package io.causalkv.cluster;

import static io.causalkv.topology.placement.PlacementReport.formatNode;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.RelayCandidates;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.server.admin.NodeStatus;
import io.causalkv.topology.placement.Availability;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides from the statuses of all serving nodes, by id, whether the others stay available while some are stopped. */
record StopCheck(ClusterMap map, Map<Integer, NodeStatus> statuses) {
    /** Returns why the others need one of {@code stoppedIds}, or null if they do not. */
    @Nullable
    String findProblem(NodeSet stoppedIds) {
        NodeSet servingIds =
                NodeSet.of(statuses.keySet().stream().mapToInt(id -> id).toArray());
        NodeSet remainingIds = servingIds.subtract(stoppedIds);
        if (!Availability.computeAvailability(map, servingIds::contains)
                .equals(Availability.computeAvailability(map, remainingIds::contains))) {
            return "other replicas are not serving";
        }
        var quorum = GroupQuorum.createForCluster(map);
        if (quorum.isMetBy(servingIds.stream()) && !quorum.isMetBy(remainingIds.stream())) {
            return "too few independent failure groups would be serving";
        }
        for (Site site : map.getSites()) {
            LeaseGrantors leaseGrantors = LeaseGrantors.selectFor(map, site.id());
            if (remainingIds.stream().anyMatch(id -> map.getNode(id).siteId() == site.id())
                    && leaseGrantors.hasMajority(servingIds::contains)
                    && !leaseGrantors.hasMajority(remainingIds::contains)) {
                return "the Redis session of site %s would lose the majority of its lease grantors"
                        .formatted(site.name());
            }
        }
        for (int sourceId : remainingIds.stream().toArray()) {
            for (Map.Entry<Integer, Integer> route :
                    getRelayIdsByPeerId(sourceId).entrySet()) {
                if (remainingIds.contains(route.getKey())
                        && stoppedIds.contains(route.getValue())
                        && !hasRelay(sourceId, route.getKey(), remainingIds)) {
                    return "the link from %s to %s has failed, and no other node is known to reach both"
                            .formatted(formatNode(map, sourceId), formatNode(map, route.getKey()));
                }
            }
        }
        for (Shard shard : map.getShards()) {
            if (FeatureLevels.hasLevel5(map)
                    && shard.members().stream().anyMatch(member -> stoppedIds.contains(member.nodeId()))
                    && shard.hasTransactionQuorum(servingIds::contains)
                    && !shard.hasTransactionQuorum(id -> remainingIds.contains(id)
                            && !Objects.requireNonNull(statuses.get(id)).mayWithholdVote(shard.id()))) {
                return "the transactions of shard %s need %s of its %s replicas"
                        .formatted(
                                shard.id(),
                                shard.countRequiredVotes(),
                                shard.members().size());
            }
        }
        return null;
    }

    private boolean hasRelay(int sourceId, int destinationId, NodeSet remainingIds) {
        return new RelayCandidates(map, sourceId, destinationId)
                .listRelayIds(remainingIds, true).stream()
                        .anyMatch(relayId -> hasDirectLink(sourceId, relayId) && hasDirectLink(relayId, destinationId));
    }

    /** Only nodes that share a shard test their link. For others, the tested links between their sites decide. */
    private boolean hasDirectLink(int sourceId, int destinationId) {
        NodeSet sourceIds = NodeSet.of(sourceId);
        NodeSet destinationIds = NodeSet.of(destinationId);
        return sharesShard(sourceIds, destinationIds)
                ? hasOnlyDirectLinks(sourceIds, destinationIds)
                : hasOnlyDirectLinks(findServingSiteNodes(sourceId), findServingSiteNodes(destinationId));
    }

    private boolean hasOnlyDirectLinks(NodeSet sourceIds, NodeSet destinationIds) {
        return sharesShard(sourceIds, destinationIds)
                && sourceIds.stream()
                        .noneMatch(
                                id -> getRelayIdsByPeerId(id).keySet().stream().anyMatch(destinationIds::contains));
    }

    private boolean sharesShard(NodeSet firstIds, NodeSet secondIds) {
        return map.getShards().stream()
                .anyMatch(shard -> shard.members().stream().anyMatch(member -> firstIds.contains(member.nodeId()))
                        && shard.members().stream().anyMatch(member -> secondIds.contains(member.nodeId())));
    }

    private NodeSet findServingSiteNodes(int nodeId) {
        return NodeSet.of(statuses.keySet().stream()
                .filter(id -> map.getNode(id).siteId() == map.getNode(nodeId).siteId())
                .mapToInt(id -> id)
                .toArray());
    }

    private Map<Integer, Integer> getRelayIdsByPeerId(int nodeId) {
        return Objects.requireNonNull(statuses.get(nodeId))
                .diagnostics()
                .path("relay_ids_by_peer_id")
                .properties()
                .stream()
                .collect(Collectors.toMap(
                        route -> Integer.valueOf(route.getKey()),
                        route -> route.getValue().asInt()));
    }
}
