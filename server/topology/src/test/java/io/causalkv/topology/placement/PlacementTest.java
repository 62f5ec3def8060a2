package io.causalkv.topology.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.PlacementAssertions;
import io.causalkv.topology.RandomTopologies;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyException;
import io.causalkv.topology.TopologyReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    private static final Topology REFERENCE = TopologyReader.readDefault();

    @Property(tries = 150)
    void satisfiesPoliciesAndSurvivesAnyTwoGroups(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 7) int nodeCount) {
        ClusterMap map = createMap(RandomTopologies.createTopology(new Random(seed)), nodeCount);

        PlacementAssertions.assertPoliciesHold(map);
        assertThat(PlacementReport.createReport(map).groupPairs()).allSatisfy(pair -> {
            assertThat(pair.readable()).isEqualTo(1);
            map.getKeyspaces().stream()
                    .filter(keyspace -> keyspace.replicaCount() == 4)
                    .map(keyspace -> pair.keyspaces().get(Availability.getLabel(keyspace)))
                    .forEach(shares -> assertThat(shares).isEqualTo(new Availability.Shares(1, 1)));
        });
    }

    @Property(tries = 50)
    void loadsTheNodesOfASiteEqually(@ForAll long seed, @ForAll @IntRange(min = 2, max = 20) int nodeCount) {
        ClusterMap map = createMap(RandomTopologies.createTopology(new Random(seed)), nodeCount);

        PlacementReport.createReport(map).nodes().stream()
                .collect(Collectors.groupingBy(
                        PlacementReport.NodeLoad::site,
                        Collectors.summarizingDouble(PlacementReport.NodeLoad::keyShare)))
                .forEach((site, shares) ->
                        assertThat(shares.getMax()).as(site).isCloseTo(shares.getMin(), within(1e-5)));
    }

    @Test
    void givesSitesOfDifferentSizesEqualShares() {
        Map<String, Integer> nodeCounts = Map.of("na4", 12, "eu3", 10, "eu4", 10, "ap1", 7, "ap2", 7);
        ClusterMap map = Placement.createMap(
                REFERENCE, site -> nodeCounts.getOrDefault(site.name(), 5), 1, AddressAllocator.NONE);

        PlacementAssertions.assertPoliciesHold(map);
        List<PlacementReport.NodeLoad> nodes = PlacementReport.createReport(map).nodes();
        double siteShare =
                nodes.stream().mapToDouble(PlacementReport.NodeLoad::keyShare).sum()
                        / REFERENCE.sites().size();
        assertThat(nodes)
                .allSatisfy(node -> assertThat(node.keyShare() * nodeCounts.getOrDefault(node.site(), 5) / siteShare)
                        .isCloseTo(1, within(0.001)));
    }

    @Property(tries = 30)
    void isDeterministic(@ForAll long seed) {
        Topology topology = RandomTopologies.createTopology(new Random(seed));

        assertThat(ClusterMapCodec.toBytes(createMap(topology, 3)))
                .isEqualTo(ClusterMapCodec.toBytes(createMap(topology, 3)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 84})
    void keepsPerNodeCostsConstant(int nodesPerSite) {
        ClusterMap map = createMap(REFERENCE, nodesPerSite);
        PlacementReport.Balance balance = PlacementReport.computeBalance(map);

        assertThat(balance.maxLoad()).isLessThan(1.001);
        assertThat(balance.maxShardCount()).isEqualTo(7);
        assertThat(balance.maxPeerCount()).isLessThanOrEqualTo(11);
        assertThat(map.getNodes()).allMatch(node -> node.id() == node.siteId() * nodesPerSite + node.index());
    }

    @Test
    void usesTheNearestIndependentSiteUnlessBalanceForbidsIt() {
        var report = PlacementReport.createReport(createMap(REFERENCE, 1));

        // na4 and eu3 are each nearest to three other homes, but with three replicas a site has room for two.
        assertThat(listHomesWithoutNearestSite(report, "carts")).hasSize(2);
        assertThat(listHomesWithoutNearestSite(report, "orders")).isEmpty();
    }

    @Test
    void minimizesKeysThatTheTwoLargeGroupsMakeReadOnly() {
        ClusterMap map = createMap(REFERENCE, 1);

        Availability availability = Availability.computeAvailability(
                map, nodeId -> map.getSiteOf(nodeId).failureGroups().isEmpty());

        // The groups' five sites hold 15 replicas of 12 sets, so at least 3 sets have one in each group.
        assertThat(availability.keyspaces())
                .containsEntry("carts", new Availability.Shares(1, 0.75))
                .containsEntry("orders", new Availability.Shares(1, 1));
    }

    @Test
    void reportsNothingWritableWithOneGroupLeft() {
        ClusterMap map = createMap(REFERENCE, 2);

        Availability availability = Availability.computeAvailability(
                map, nodeId -> map.getSiteOf(nodeId).failureGroups().contains("power-na"));

        assertThat(availability.writable()).isZero();
        assertThat(availability.readable()).isEqualTo(0.85);
    }

    @Test
    void hashesKeysWithoutHomeOverAllNodes() {
        ClusterMap map = createMap(REFERENCE, 2);

        Map<Integer, Long> keyCounts = IntStream.range(0, 80_000)
                .mapToObj(index -> findShard(map, Key.of("unlisted", "key" + index)))
                .flatMap(shard -> shard.members().stream())
                .collect(Collectors.groupingBy(member -> member.nodeId(), Collectors.counting()));

        assertThat(keyCounts.keySet())
                .containsExactlyInAnyOrderElementsOf(
                        map.getNodes().stream().map(Node::id).toList());
        assertThat(keyCounts.values()).allSatisfy(count -> assertThat(count).isBetween(9_500L, 10_500L));
    }

    @Test
    void sharesShardsBetweenKeyspacesWithOnePolicy() {
        ClusterMap map = createMap(REFERENCE, 3);

        assertThat(findShard(map, Key.of("carts", "eu1", "user", "")))
                .isEqualTo(findShard(map, Key.of("listings", "eu1", "user", "")))
                .isNotEqualTo(findShard(map, Key.of("orders", "eu1", "user", "")));
    }

    @Test
    void rejectsAnInvalidNodeCount() {
        assertThatThrownBy(() -> createMap(REFERENCE, 0))
                .isInstanceOf(TopologyException.class)
                .hasMessage("the number of nodes per site is 0; it must be 1 to 1000");
    }

    private static List<String> listHomesWithoutNearestSite(PlacementReport report, String keyspace) {
        return report.homes().stream()
                .filter(placement -> {
                    var home = REFERENCE.getSite(placement.home());
                    int nearestMicros = REFERENCE.sites().stream()
                            .filter(home::isIndependentOf)
                            .mapToInt(site -> home.roundTripMicros().get(site.id()))
                            .min()
                            .orElseThrow();
                    return placement.keyspace().equals(keyspace) && placement.writeRoundTripMs() * 1000 > nearestMicros;
                })
                .map(PlacementReport.HomePlacement::home)
                .toList();
    }

    private static Shard findShard(ClusterMap map, Key key) {
        return Objects.requireNonNull(map.findShard(key.getLocator()));
    }

    private static ClusterMap createMap(Topology topology, int nodesPerSite) {
        return Placement.createMap(topology, nodesPerSite, 1, AddressAllocator.NONE);
    }
}
