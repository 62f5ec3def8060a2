package io.causalkv.protocol.node;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Selects the nodes that may relay messages between two peers. */
final class RelayCandidates {
    /** In a cluster of up to this many nodes, a connection between any two costs little. */
    private static final int MAX_FULL_MESH_NODES = 64;

    private RelayCandidates() {}

    /**
     * Returns the candidates among {@code reportingNodes}: shortest path first: the other members of the shards of both ends, and one more node of each site.
     *
     * @param mayConnect whether to include nodes that need a new connection to the source or to the destination
     */
    static List<Integer> listRelayIds(
            ClusterMap map, int sourceId, int destinationId, NodeSet reportingNodes, boolean mayConnect) {
        NodeSet eligibleIds = reportingNodes.subtract(NodeSet.of(sourceId, destinationId));
        BitSet candidateIds = findSharedMembers(map, sourceId, destinationId)
                .intersectWith(eligibleIds)
                .toBitSet();
        if (mayConnect || map.getNodes().size() <= MAX_FULL_MESH_NODES) {
            // The hash spreads the sources over a site's nodes, and gives each source the same relays for all its
            // peers.
            Comparator<Node> order =
                    Comparator.comparingInt(node -> HashCommon.murmurHash3(node.id() << Short.SIZE | sourceId));
            map.getNodes().stream()
                    .filter(node -> eligibleIds.contains(node.id()))
                    .collect(Collectors.toMap(Node::siteId, node -> node, BinaryOperator.minBy(order)))
                    .values()
                    .forEach(node -> candidateIds.set(node.id()));
        }
        Site source = map.getSiteOf(sourceId);
        Site destination = map.getSiteOf(destinationId);
        return candidateIds.stream()
                .filter(id -> keepsResidency(map, source, destination, map.getSiteOf(id)))
                .boxed()
                .sorted(Comparator.comparingInt(id -> {
                    List<Integer> roundTripMicros = map.getSiteOf(id).roundTripMicros();
                    return roundTripMicros.get(source.id()) + roundTripMicros.get(destination.id());
                }))
                .toList();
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
