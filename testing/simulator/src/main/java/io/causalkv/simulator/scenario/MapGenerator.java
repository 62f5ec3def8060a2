package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;

import io.causalkv.core.Locator;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Ring;
import io.causalkv.core.map.Shard;
import io.causalkv.core.map.Site;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyRules;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.Target;
import io.causalkv.topology.placement.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Draws sites, failure groups and shards. */
public final class MapGenerator {
    private static final int CLUSTER_ID = 1;

    private final SeededRandom random;

    MapGenerator(SeededRandom random) {
        this.random = random;
    }

    /**
     * Returns {@code independentCount} sites that share no group, and extra sites in up to {@code maxGroupCount} of
     * theirs.
     */
    Topology drawTopology(int independentCount, int extraSiteCount, int maxGroupCount) {
        int siteCount = independentCount + extraSiteCount;
        List<List<String>> groupsBySite = new ArrayList<>();
        IntStream.range(0, siteCount).forEach(_ -> groupsBySite.add(new ArrayList<>()));
        for (int siteId = independentCount; siteId < siteCount; siteId++) {
            for (int leaderId : random.drawSample(
                    IntStream.range(0, independentCount).boxed().toList(), random.drawOne(1, 1, maxGroupCount))) {
                String group = "group" + leaderId;
                groupsBySite.get(siteId).add(group);
                groupsBySite.set(leaderId, List.of(group));
            }
        }
        // Round trips are distances in a plane, so they satisfy the triangle inequality.
        double[] xs = random.doubles(siteCount).toArray();
        double[] ys = random.doubles(siteCount).toArray();
        long scaleMicros = random.drawOne(10, 80, 155) * MILLISECOND;
        List<Site> sites = IntStream.range(0, siteCount)
                .mapToObj(from -> new Site(
                        from,
                        "site" + from,
                        "region",
                        groupsBySite.get(from),
                        IntStream.range(0, siteCount)
                                .mapToObj(to -> from == to
                                        ? 0
                                        : (int) (scaleMicros
                                                * (0.2 + Math.hypot(xs[from] - xs[to], ys[from] - ys[to]))))
                                .toList()))
                .toList();
        int replicaCount = Math.min(independentCount, random.drawOne(3, 3, 4));
        return new Topology("random", sites, List.of(new Keyspace("", replicaCount, List.of())));
    }

    public static ClusterMap createProductionMap(Topology topology, int nodesPerSite) {
        return Placement.createMap(topology, nodesPerSite, CLUSTER_ID, SimulatedClient.ADDRESSES);
    }

    /** Returns a first map whose node ids are those that {@code replacementCount} random replacements leave. */
    ClusterMap replaceNodes(ClusterMap map, int replacementCount) {
        Target target = ChangePlanner.recoverTarget(map);
        for (int count = 0; count < replacementCount; count++) {
            int nodeId = random.drawElement(target.placement().getNodes()).id();
            target = new ChangePlanner(target.placement(), target)
                    .replaceNode(nodeId, SimulatedClient.ADDRESSES)
                    .createTarget();
        }
        ClusterMap aged = target.placement();
        Member founder = map.getShards().getFirst().members().getFirst();
        List<Shard> shards = aged.getShards().stream()
                .map(shard -> new Shard(
                        shard.id(),
                        shard.parentId(),
                        0,
                        shard.members().stream()
                                .map(member -> new Member(member.nodeId(), founder.role(), 0, founder.startPosition()))
                                .toList()))
                .toList();
        return new ClusterMap(
                        CLUSTER_ID, 0, aged.getSites(), aged.getNodes(), aged.getKeyspaces(), shards, aged.getRings())
                .withProperties(map.getProperties());
    }

    /** Returns a map with few shards on random replica sets, which makes faults and operations meet more often. */
    ClusterMap drawMap(Topology topology, int maxNodesPerSite, int shardCount) {
        List<Node> nodes = new ArrayList<>();
        for (Site site : topology.sites()) {
            int nodeCount = random.nextInt(maxNodesPerSite) + 1;
            for (int index = 0; index < nodeCount; index++) {
                int nodeId = nodes.size();
                nodes.add(SimulatedClient.ADDRESSES
                        .allocateAddress(nodeId, site, index)
                        .toNode(nodeId, site.id(), index));
            }
        }
        List<Shard> shards = new ArrayList<>();
        while (shards.size() < shardCount) {
            shards.add(new Shard(shards.size(), Shard.NO_PARENT, 0, drawMembers(topology.sites(), nodes, shards)));
        }
        return assembleMap(topology, nodes, shards);
    }

    /** Returns a map that divides the partition hashes of every keyspace and home equally among {@code shards}. */
    public static ClusterMap assembleMap(Topology topology, List<Node> nodes, List<Shard> shards) {
        List<Ring.Slice> slices = shards.stream()
                .map(shard -> new Ring.Slice(Locator.PARTITION_HASH_COUNT / shards.size() * shard.id(), shard.id()))
                .toList();
        List<Ring> rings = new ArrayList<>(List.of(new Ring(Keyspace.DEFAULT_TAG, Locator.NO_HOME, slices)));
        topology.sites()
                .forEach(site -> rings.add(new Ring(Keyspace.DEFAULT_TAG, Locator.computeTag(site.name()), slices)));
        return new ClusterMap(CLUSTER_ID, 0, topology.sites(), nodes, topology.keyspaces(), shards, rings);
    }

    /** Prefers the nodes that no shard in {@code shards} uses. */
    private List<Member> drawMembers(List<Site> sites, List<Node> nodes, List<Shard> shards) {
        List<Node> candidates = new ArrayList<>(random.drawSample(nodes, nodes.size()));
        candidates.sort(Comparator.comparing(
                node -> shards.stream().anyMatch(shard -> shard.findMember(node.id()) != null)));
        List<Site> candidateSites = candidates.stream()
                .map(node -> sites.get(node.siteId()))
                .distinct()
                .toList();
        return TopologyRules.findIndependentSites(List.of(), candidateSites, random.drawOne(3, 3, 4)).stream()
                .map(site -> candidates.stream()
                        .filter(node -> node.siteId() == site.id())
                        .findFirst()
                        .orElseThrow()
                        .id())
                .sorted()
                .map(Member::createFounder)
                .toList();
    }
}
