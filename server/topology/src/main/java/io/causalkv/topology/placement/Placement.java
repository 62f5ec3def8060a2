package io.causalkv.topology.placement;

import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToIntFunction;

/** Assigns replicas to nodes. Deterministic. Both methods throw {@link TopologyException} if that is impossible. */
public final class Placement {
    public static final int MAX_NODES_PER_SITE = 1000;

    private Placement() {}

    /** Returns the map of epoch 0. Node ids start at 0 and are consecutive within a site. */
    public static ClusterMap createMap(Topology topology, int nodesPerSite, int clusterId, AddressAllocator addresses) {
        return createMap(topology, _ -> nodesPerSite, clusterId, addresses);
    }

    /**
     * Returns the map of epoch 0 for sites of different sizes. If all homes have the same weight, the sites get equal
     * shares of the keys, so the nodes of a larger site have capacity to spare. Otherwise the nodes do.
     */
    public static ClusterMap createMap(
            Topology topology, ToIntFunction<Site> countNodes, int clusterId, AddressAllocator addresses) {
        int maxNodesPerSite = getMaxNodesPerSite(topology.sites().size());
        List<Node> nodes = new ArrayList<>();
        for (Site site : topology.sites()) {
            int nodeCount = countNodes.applyAsInt(site);
            if (nodeCount < 1 || nodeCount > maxNodesPerSite) {
                throw new TopologyException(String.format(
                        Locale.ROOT,
                        "the number of nodes per site is %d; it must be 1 to %d",
                        nodeCount,
                        maxNodesPerSite));
            }
            for (int index = 0; index < nodeCount; index++) {
                int nodeId = nodes.size();
                nodes.add(addresses.allocateAddress(nodeId, site, index).toNode(nodeId, site.id(), index));
            }
        }
        ClusterMap map = updateMap(createUnplacedMap(topology, clusterId), topology, nodes, Map.of(), true);
        List<Shard> shards = map.getShards().stream()
                .map(shard -> new Shard(shard.id(), Shard.NO_PARENT, 0, shard.members()))
                .toList();
        return new ClusterMap(clusterId, 0, topology.sites(), nodes, topology.keyspaces(), shards, map.getRings());
    }

    /**
     * Returns a placement for {@code topology} and {@code nodes} that differs little from {@code previous}. Its new
     * shards are splits of previous ones. It describes a destination and must not be installed: its epochs are 0.
     *
     * @param previous the result of this method or of {@link #createMap}, or a map that has reached such a result
     * @param topology has all sites of {@code previous}, with the same ids, and all of its keyspaces
     * @param successorsByNodeId for a removed node, the new node of the same site that takes all of its replicas
     * @param rebalanceSites whether to move replicas between sites only to balance them
     */
    public static ClusterMap updateMap(
            ClusterMap previous,
            Topology topology,
            List<Node> nodes,
            Map<Integer, Integer> successorsByNodeId,
            boolean rebalanceSites) {
        return new MapBuilder(previous, topology, nodes, successorsByNodeId).buildMap(rebalanceSites);
    }

    static int getMaxNodesPerSite(int siteCount) {
        return Math.min(MAX_NODES_PER_SITE, Limits.MAX_NODE_ID / siteCount);
    }

    /** Returns a map in which one shard with no members has all keys. */
    private static ClusterMap createUnplacedMap(Topology topology, int clusterId) {
        List<Ring.Slice> slices = List.of(new Ring.Slice(0, 0));
        List<Ring> rings = new ArrayList<>(List.of(new Ring(Keyspace.DEFAULT_TAG, Locator.NO_HOME, slices)));
        topology.sites()
                .forEach(site -> rings.add(new Ring(Keyspace.DEFAULT_TAG, Locator.computeTag(site.name()), slices)));
        List<Shard> shards = List.of(new Shard(0, Shard.NO_PARENT, 0, List.of()));
        return new ClusterMap(clusterId, 0, topology.sites(), List.of(), topology.keyspaces(), shards, rings);
    }
}
