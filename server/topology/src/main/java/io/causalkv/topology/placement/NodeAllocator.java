package io.causalkv.topology.placement;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides a number of nodes among the sites of a new cluster, so that the busiest node has the lowest load. */
public final class NodeAllocator {
    /** The replica sets depend on the allocation, and the best allocation on the sets, so the two alternate. */
    private static final int ROUND_COUNT = 4;

    private NodeAllocator() {}

    /**
     * Returns the map that {@link Placement#createMap} gives for the best allocation. Its nodes have no addresses.
     *
     * @throws TopologyException if the sites cannot have {@code nodeCount} nodes
     */
    public static ClusterMap allocateNodes(Topology topology, int nodeCount) {
        int siteCount = topology.sites().size();
        int maxNodeCount = siteCount * Placement.getMaxNodesPerSite(siteCount);
        if (nodeCount < siteCount || nodeCount > maxNodeCount) {
            throw new TopologyException("the number of nodes is " + nodeCount + "; for " + siteCount
                    + " sites it must be " + siteCount + " to " + maxNodeCount);
        }
        // The sets of equal homes have the nearest replicas, so the search starts by giving them enough nodes.
        ClusterMap first = Placement.createMap(topology.withDefaultHomes(), 1, 1, AddressAllocator.NONE)
                .withSites(topology.sites());
        return Stream.iterate(first, previous -> {
                    int[] nodeCounts = divideNodes(computeSiteShares(previous), nodeCount);
                    return Placement.createMap(topology, site -> nodeCounts[site.id()], 1, AddressAllocator.NONE);
                })
                .skip(1)
                .limit(ROUND_COUNT)
                .min(Comparator.comparingDouble(NodeAllocator::computeMaxNodeShare))
                .orElseThrow();
    }

    /** Returns the number of nodes of each site, by site id. */
    static int[] countNodes(ClusterMap map) {
        int[] nodeCounts = new int[map.getSites().size()];
        map.getNodes().forEach(node -> nodeCounts[node.siteId()]++);
        return nodeCounts;
    }

    private static double computeMaxNodeShare(ClusterMap map) {
        double[] siteShares = computeSiteShares(map);
        int[] nodeCounts = countNodes(map);
        return IntStream.range(0, nodeCounts.length)
                .mapToDouble(siteId -> siteShares[siteId] / nodeCounts[siteId])
                .max()
                .orElseThrow();
    }

    /** Returns each site's highest share of the replicas of any keyspace, since their sizes are unknown. */
    private static double[] computeSiteShares(ClusterMap map) {
        double[] maxShares = new double[map.getSites().size()];
        for (Keyspace keyspace : map.getKeyspaces()) {
            double[] shardShares = KeyShares.computeShares(map, keyspace);
            double[] shares = new double[maxShares.length];
            for (Shard shard : map.getShards()) {
                for (Member member : shard.members()) {
                    shares[map.getNode(member.nodeId()).siteId()] += shardShares[shard.id()] / keyspace.replicaCount();
                }
            }
            Arrays.setAll(maxShares, siteId -> Math.max(maxShares[siteId], shares[siteId]));
        }
        return maxShares;
    }

    /** Gives every site one node, and each further node to the site whose nodes have the highest share. */
    private static int[] divideNodes(double[] siteShares, int nodeCount) {
        int[] nodeCounts = new int[siteShares.length];
        Arrays.fill(nodeCounts, 1);
        for (int remaining = nodeCount - nodeCounts.length; remaining > 0; remaining--) {
            int busiestId = IntStream.range(0, nodeCounts.length)
                    .filter(siteId -> nodeCounts[siteId] < Placement.getMaxNodesPerSite(nodeCounts.length))
                    .boxed()
                    .max(Comparator.comparingDouble(siteId -> siteShares[siteId] / nodeCounts[siteId]))
                    .orElseThrow();
            nodeCounts[busiestId]++;
        }
        return nodeCounts;
    }
}
