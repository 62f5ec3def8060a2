package io.causalkv.protocol.node;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Site;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;

/** Selects the nodes that may relay messages between two peers. */
final class RelayCandidates {
    /** In a cluster of up to this many nodes, a connection between any two costs little. */
    private static final int MAX_FULL_MESH_NODES = 64;

    private RelayCandidates() {}

    /**
     * Returns the candidates among {@code reportingNodes}: one of each site, shortest path first, and then the others.
     *
     * @param mayConnect whether to include nodes that need a new connection to the source or to the destination
     */
    static List<Integer> listRelayIds(
            ClusterMap map, int sourceId, int destinationId, NodeSet reportingNodes, boolean mayConnect) {
        NodeSet candidateIds = reportingNodes.subtract(NodeSet.of(sourceId, destinationId));
        if (!mayConnect && map.getNodes().size() > MAX_FULL_MESH_NODES) {
            candidateIds = candidateIds.intersectWith(findSharedMembers(map, sourceId, destinationId));
        }
        Site source = map.getSiteOf(sourceId);
        Site destination = map.getSiteOf(destinationId);
        List<Integer> sortedIds = candidateIds.stream()
                .filter(id -> map.findNode(id) != null && keepsResidency(map, source, destination, map.getSiteOf(id)))
                .boxed()
                .sorted(Comparator.comparingInt(id -> {
                    List<Integer> roundTripMicros = map.getSiteOf(id).roundTripMicros();
                    return roundTripMicros.get(source.id()) + roundTripMicros.get(destination.id());
                }))
                .toList();
        var siteIds = new HashSet<Integer>();
        var orderedIds = new LinkedHashSet<Integer>();
        for (int id : sortedIds) {
            if (siteIds.add(map.getNode(id).siteId())) {
                orderedIds.add(id);
            }
        }
        orderedIds.addAll(sortedIds);
        return List.copyOf(orderedIds);
    }

    /** Returns whether {@code relay} may hold every keyspace that both ends may hold. */
    private static boolean keepsResidency(ClusterMap map, Site source, Site destination, Site relay) {
        return map.getKeyspaces().stream()
                .map(Keyspace::regions)
                .filter(regions -> regions.contains(source.region()) && regions.contains(destination.region()))
                .allMatch(regions -> regions.contains(relay.region()));
    }

    private static NodeSet findSharedMembers(ClusterMap map, int sourceId, int destinationId) {
        return NodeSet.of(map.getShards().stream()
                .filter(shard -> shard.findMember(sourceId) != null && shard.findMember(destinationId) != null)
                .flatMap(shard -> shard.members().stream())
                .mapToInt(Member::nodeId)
                .toArray());
    }
}
