package io.causalkv.topology.placement;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What a map puts where, how evenly, and what survives the outage of each pair of failure groups. Shares are estimated
 * by {@link KeyShares}.
 */
public record PlacementReport(
        int siteCount,
        int nodeCount,
        int shardCount,
        Balance balance,
        List<SiteLoad> sites,
        List<HomePlacement> homes,
        List<ReplicaSet> replicaSets,
        List<NodeLoad> nodes,
        List<GroupPair> groupPairs) {
    /** The extremes over all nodes. A load is a node's share of keys divided by the mean. */
    public record Balance(double minLoad, double maxLoad, int maxShardCount, int maxPeerCount) {}

    /**
     * The sites that hold the keys of one keyspace and home.
     *
     * @param sites ordered by distance from the home
     * @param writeRoundTripMs from the home to the nearest replica, plus from there to the nearest other
     */
    public record HomePlacement(String keyspace, String home, List<String> sites, double writeRoundTripMs) {}

    /**
     * The nodes of one site. A read load is a node's reads divided by the mean of all nodes with no outage, by the
     * model of {@link SurvivorLoads}.
     *
     * @param outageReadLoad the highest in any outage of two groups
     * @param worstGroups the groups of that outage
     */
    public record SiteLoad(
            String site, int nodeCount, double readLoad, double outageReadLoad, List<String> worstGroups) {}

    /** A shard, with its nodes as {@code SITE/INDEX}. */
    public record ReplicaSet(int shardId, List<String> sites, List<String> nodes, double keyShare) {}

    /** The share of all keys that a node holds, its shards, and the other nodes in those shards. */
    public record NodeLoad(String site, int index, double keyShare, int shardCount, int peerCount) {}

    /** The availability while all sites of two failure groups are down. */
    public record GroupPair(
            List<String> groups, double readable, double writable, Map<String, Availability.Shares> keyspaces) {}

    public static PlacementReport createReport(ClusterMap map) {
        double[] shares = KeyShares.computeShares(map);
        List<NodeLoad> nodes = computeNodeLoads(map, shares);
        List<ReplicaSet> replicaSets = map.getShards().stream()
                .map(shard -> new ReplicaSet(
                        shard.id(),
                        listSites(map, shard).stream().map(Site::name).toList(),
                        shard.members().stream()
                                .map(member -> formatNode(map, member.nodeId()))
                                .toList(),
                        Availability.roundShare(shares[shard.id()])))
                .toList();
        return new PlacementReport(
                map.getSites().size(),
                nodes.size(),
                replicaSets.size(),
                computeBalance(nodes),
                listSiteLoads(map),
                listHomes(map),
                replicaSets,
                nodes,
                listGroupPairs(map));
    }

    public static Balance computeBalance(ClusterMap map) {
        return computeBalance(computeNodeLoads(map, KeyShares.computeShares(map)));
    }

    /** Returns the placement under the default policy if {@code map} does not list {@code keyspace}. */
    public static HomePlacement describeHome(ClusterMap map, Keyspace keyspace, Site home) {
        List<Site> sites = new ArrayList<>(listSites(map, keyspace, home));
        sites.sort(Topology.orderByDistanceFrom(home));
        Site nearest = sites.getFirst();
        int micros = home.roundTripMicros().get(nearest.id())
                + sites.stream()
                        .skip(1)
                        .mapToInt(site -> nearest.roundTripMicros().get(site.id()))
                        .min()
                        .orElse(0);
        return new HomePlacement(
                Availability.getLabel(keyspace),
                home.name(),
                sites.stream().map(Site::name).toList(),
                micros / 1000.0);
    }

    /** Returns a node's name, {@code SITE/INDEX}. */
    public static String formatNode(ClusterMap map, int nodeId) {
        return map.getSiteOf(nodeId).name() + "/" + map.getNode(nodeId).index();
    }

    private static Balance computeBalance(List<NodeLoad> nodes) {
        var shares = nodes.stream().mapToDouble(NodeLoad::keyShare).summaryStatistics();
        return new Balance(
                Availability.roundShare(shares.getMin() / shares.getAverage()),
                Availability.roundShare(shares.getMax() / shares.getAverage()),
                nodes.stream().mapToInt(NodeLoad::shardCount).max().orElseThrow(),
                nodes.stream().mapToInt(NodeLoad::peerCount).max().orElseThrow());
    }

    private static List<NodeLoad> computeNodeLoads(ClusterMap map, double[] shares) {
        int idCount = map.getNodes().stream().mapToInt(Node::id).max().orElseThrow() + 1;
        List<List<Shard>> shardsByNodeId = IntStream.range(0, idCount)
                .<List<Shard>>mapToObj(nodeId -> new ArrayList<>())
                .toList();
        for (Shard shard : map.getShards()) {
            shard.members()
                    .forEach(member -> shardsByNodeId.get(member.nodeId()).add(shard));
        }
        List<NodeLoad> loads = new ArrayList<>();
        for (Node node : map.getNodes()) {
            List<Shard> shards = shardsByNodeId.get(node.id());
            Set<Integer> peerIds = new HashSet<>();
            shards.forEach(shard -> shard.members().forEach(member -> peerIds.add(member.nodeId())));
            peerIds.remove(node.id());
            double share =
                    shards.stream().mapToDouble(shard -> shares[shard.id()]).sum();
            loads.add(new NodeLoad(
                    map.getSiteOf(node.id()).name(),
                    node.index(),
                    Availability.roundShare(share),
                    shards.size(),
                    peerIds.size()));
        }
        return loads;
    }

    private static List<HomePlacement> listHomes(ClusterMap map) {
        return map.getKeyspaces().stream()
                .flatMap(keyspace -> map.getSites().stream().map(home -> describeHome(map, keyspace, home)))
                .toList();
    }

    private static List<SiteLoad> listSiteLoads(ClusterMap map) {
        List<Outage> outages = new ArrayList<>(List.of(new Outage(List.of(), 0)));
        outages.addAll(Outage.listOutages(Topology.fromMap(map)));
        int[] nodeCounts = NodeAllocator.countNodes(map);
        var loads = new SurvivorLoads(map.getSites(), outages, nodeCounts);
        double totalLoad = 0;
        for (Keyspace keyspace : map.getKeyspaces()) {
            for (Site home : map.getSites()) {
                loads.updateLoads(home.id(), SiteSelector.toSet(listSites(map, keyspace, home)), 1);
                totalLoad += home.homePolicy().weight();
            }
        }
        double meanLoad = totalLoad / map.getNodes().size();
        List<SiteLoad> siteLoads = new ArrayList<>();
        for (Site site : map.getSites()) {
            int worstIndex = IntStream.range(0, outages.size())
                    .boxed()
                    .max(Comparator.comparingDouble(index -> loads.getNodeLoad(index, site.id())))
                    .orElseThrow();
            siteLoads.add(new SiteLoad(
                    site.name(),
                    nodeCounts[site.id()],
                    Availability.roundShare(loads.getNodeLoad(0, site.id()) / meanLoad),
                    Availability.roundShare(loads.getNodeLoad(worstIndex, site.id()) / meanLoad),
                    outages.get(worstIndex).groups()));
        }
        return siteLoads;
    }

    private static List<GroupPair> listGroupPairs(ClusterMap map) {
        Map<String, double[]> sharesByKeyspace = Availability.computeSharesByKeyspace(map);
        List<GroupPair> pairs = new ArrayList<>();
        for (Outage outage : Outage.listOutages(Topology.fromMap(map))) {
            Availability availability = Availability.computeAvailability(
                    map,
                    sharesByKeyspace,
                    nodeId -> !outage.isDown(map.getNode(nodeId).siteId()));
            pairs.add(new GroupPair(
                    outage.groups(), availability.readable(), availability.writable(), availability.keyspaces()));
        }
        return pairs;
    }

    private static List<Site> listSites(ClusterMap map, Keyspace keyspace, Site home) {
        long locator = Locator.of(keyspace.getTag(), Locator.computeTag(home.name()), 0);
        return listSites(map, Objects.requireNonNull(map.findShard(locator)));
    }

    private static List<Site> listSites(ClusterMap map, Shard shard) {
        return shard.members().stream()
                .map(Member::nodeId)
                .map(map::getSiteOf)
                .distinct()
                .toList();
    }
}
