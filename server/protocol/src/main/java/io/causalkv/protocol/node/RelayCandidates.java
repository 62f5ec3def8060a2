package io.causalkv.protocol.node;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The nodes that may relay messages from one node to one of its peers, under one map.
 *
 * <p>Shards join the nodes at the same relative index of their sites, and relays are taken from that index too. A node
 * therefore relays only to a few others, however large the cluster is and however many links seem to have failed.
 */
public final class RelayCandidates {
    /** In a cluster of up to this many nodes, a connection between any two costs little. */
    private static final int MAX_FULL_MESH_NODES = 64;
    /** In a larger cluster. The second replaces one that is down, or that is the source or the destination. */
    private static final int CANDIDATES_PER_SITE = 2;

    private final ClusterMap map;
    private final boolean isFullMesh;
    private final Site source;
    private final Site destination;
    private final NodeSet endpointIds;
    private final NodeSet sharedMemberIds;
    private final Predicate<String> allowedRegions;
    /** For each site, in order of preference. */
    private final List<List<Integer>> siteCandidateIds;

    public RelayCandidates(ClusterMap map, int sourceId, int destinationId) {
        this.map = map;
        isFullMesh = map.getNodes().size() <= MAX_FULL_MESH_NODES;
        source = map.getSiteOf(sourceId);
        destination = map.getSiteOf(destinationId);
        endpointIds = NodeSet.of(sourceId, destinationId);
        allowedRegions = findAllowedRegions(map, sourceId, destinationId);
        sharedMemberIds = findSharedMembers(map, sourceId, destinationId);
        Map<Integer, List<Integer>> nodeIdsBySiteId = map.getNodes().stream()
                .sorted(Comparator.comparingInt(Node::index))
                .collect(Collectors.groupingBy(Node::siteId, Collectors.mapping(Node::id, Collectors.toList())));
        List<Integer> sourceSiteNodeIds = Objects.requireNonNull(nodeIdsBySiteId.get(source.id()));
        int sourceIndex = sourceSiteNodeIds.indexOf(sourceId);
        siteCandidateIds = nodeIdsBySiteId.values().stream()
                .map(nodeIds -> selectCandidateIds(nodeIds, sourceIndex * nodeIds.size() / sourceSiteNodeIds.size()))
                .toList();
    }

    int getEpoch() {
        return map.getEpoch();
    }

    /**
     * Returns the candidates among {@code runningNodes}, shortest path first: the other members of the shards of both
     * ends, and one more node of each site.
     *
     * @param mayConnect whether to include nodes that need a new connection to the source or to the destination
     */
    public List<Integer> listRelayIds(NodeSet runningNodes, boolean mayConnect) {
        NodeSet eligibleIds = runningNodes.subtract(endpointIds);
        BitSet relayIds = sharedMemberIds.intersectWith(eligibleIds).toBitSet();
        if (mayConnect || isFullMesh) {
            for (List<Integer> nodeIds : siteCandidateIds) {
                nodeIds.stream().filter(eligibleIds::contains).findFirst().ifPresent(relayIds::set);
            }
        }
        return relayIds.stream()
                .filter(id -> allowedRegions.test(map.getSiteOf(id).region()))
                .boxed()
                .sorted(Comparator.comparingInt(id -> {
                    List<Integer> roundTripMicros = map.getSiteOf(id).roundTripMicros();
                    return roundTripMicros.get(source.id()) + roundTripMicros.get(destination.id());
                }))
                .toList();
    }

    private List<Integer> selectCandidateIds(List<Integer> nodeIds, int firstIndex) {
        int count = isFullMesh ? nodeIds.size() : Math.min(nodeIds.size(), CANDIDATES_PER_SITE);
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> nodeIds.get(index % nodeIds.size()))
                .toList();
    }

    /** Returns whether {@code map} has the three nodes, and the relay may hold every keyspace that both ends may hold. */
    static boolean keepsResidency(ClusterMap map, int sourceId, int destinationId, int relayId) {
        return IntStream.of(sourceId, destinationId, relayId).allMatch(id -> map.findNode(id) != null)
                && findAllowedRegions(map, sourceId, destinationId)
                        .test(map.getSiteOf(relayId).region());
    }

    /** During a change, an end can still hold a keyspace that its region is no longer allowed to. */
    private static Predicate<String> findAllowedRegions(ClusterMap map, int sourceId, int destinationId) {
        List<String> endRegions = List.of(
                map.getSiteOf(sourceId).region(), map.getSiteOf(destinationId).region());
        List<Keyspace> restrictedKeyspaces = map.getKeyspaces().stream()
                .filter(keyspace -> !keyspace.regions().isEmpty())
                .filter(keyspace -> keyspace.regions().containsAll(endRegions)
                        || hasSharedShard(map, keyspace, sourceId, destinationId))
                .toList();
        return region -> endRegions.contains(region)
                || restrictedKeyspaces.stream()
                        .allMatch(keyspace -> keyspace.regions().contains(region));
    }

    private static boolean hasSharedShard(ClusterMap map, Keyspace keyspace, int sourceId, int destinationId) {
        int keyspaceTag = keyspace.getTag();
        return map.getRings().stream()
                .filter(ring -> ring.keyspaceTag() == keyspaceTag)
                .flatMap(ring -> ring.slices().stream())
                .map(slice -> map.getShards().get(slice.shardId()))
                .anyMatch(shard -> shard.findMember(sourceId) != null && shard.findMember(destinationId) != null);
    }

    private static NodeSet findSharedMembers(ClusterMap map, int sourceId, int destinationId) {
        return NodeSet.of(map.getShards().stream()
                .filter(shard -> shard.findMember(sourceId) != null && shard.findMember(destinationId) != null)
                .flatMap(shard -> shard.members().stream())
                .mapToInt(Member::nodeId)
                .toArray());
    }
}
