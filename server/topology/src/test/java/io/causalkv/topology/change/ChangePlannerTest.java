package io.causalkv.topology.change;

import static io.causalkv.topology.AddressAllocator.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.causalkv.core.TaggedFields;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.PlacementAssertions;
import io.causalkv.topology.RandomTopologies;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyException;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangePlannerTest {
    private static final Topology REFERENCE = TopologyReader.readDefault();

    @Property(tries = 60)
    void reachesAValidPlacementThroughOverlappingChanges(@ForAll long seed) {
        var random = new Random(seed);
        var cluster = createCluster(RandomTopologies.createTopology(random), 1 + random.nextInt(2));
        for (int changeCount = 0; changeCount < 8; changeCount++) {
            try {
                cluster.target = addRandomEdit(cluster, random).createTarget();
            } catch (TopologyException refusal) {
                continue;
            }
            for (int stepCount = random.nextInt(12); stepCount > 0; stepCount--) {
                cluster.runStep();
            }
            if (random.nextBoolean()) {
                cluster.stepper = new ChangeStepper();
            }
            if (random.nextInt(8) == 0) {
                cluster.target = ChangePlanner.recoverTarget(cluster.map);
            }
        }
        cluster.runToCompletion();

        PlacementAssertions.assertPoliciesHold(cluster.map);
        assertThat(ChangeStepper.isComplete(cluster.map, cluster.createPlanner().createTarget()))
                .as("a change with no edits moves nothing")
                .isTrue();
    }

    /** The first three create a keyspace beside an unwritable shard. The others lose the target while a site drains. */
    @ParameterizedTest
    @ValueSource(
            longs = {5601070, 6587461775236960566L, 6036446524316437669L, 2507480778170006671L, -1945375698835851353L})
    void reachesAValidPlacementInRareSequencesOfChanges(long seed) {
        reachesAValidPlacementThroughOverlappingChanges(seed);
    }

    @Test
    void recoversATargetThatDrainsASiteWithNoReplicaSetUnderTheNewGroups() {
        var cluster = createCluster(TopologyReader.parseText("t", "sites: {a: , b: , c: , d: }"), 1);
        cluster.target = cluster.createPlanner()
                .drainSite("d")
                .setFailureGroup("grid", List.of("a", "d"))
                .setFailureGroup("fiber", List.of("b", "d"))
                .createTarget();
        cluster.runStep();

        cluster.target = ChangePlanner.recoverTarget(cluster.map);
        cluster.runToCompletion();

        assertThat(cluster.map.getNodes()).extracting(Node::siteId).containsExactly(0, 1, 2);
        PlacementAssertions.assertPoliciesHold(cluster.map);
    }

    @Test
    void growsFromTwelveToThirtySixNodesWithMinimalMovement() {
        var cluster = createCluster(REFERENCE, 1);

        ChangeSummary summary = cluster.runChange(cluster.createPlanner().growSites(3, NONE));

        assertThat(summary.addedNodes()).hasSize(24);
        assertThat(summary.movedShare()).isCloseTo(2.0 / 3, within(0.001));
        assertThat(summary.balance().maxLoad()).isLessThan(1.001);
        assertThat(summary.balance().maxShardCount()).isEqualTo(7);
        assertThat(summary.balance().maxPeerCount()).isLessThanOrEqualTo(11);
    }

    @Test
    void boundsShardsAndImbalanceWhenGrowingOneNodePerSiteAtATime() {
        var cluster = createCluster(REFERENCE, 1);
        for (int nodesPerSite = 2; nodesPerSite <= 30; nodesPerSite++) {
            Target target =
                    cluster.createPlanner().growSites(nodesPerSite, NONE).createTarget();
            ChangeSummary summary = ChangeSummary.summarizeChange(cluster.map, target);

            assertThat(summary.movedShare()).isCloseTo(summary.minMovedShare(), within(1e-9));
            assertThat(summary.balance().maxLoad()).isLessThan(1.2);
            assertThat(summary.balance().maxShardCount()).isLessThanOrEqualTo(60);
            assertThat(summary.balance().maxPeerCount()).isLessThanOrEqualTo(11);
            cluster = new ModelCluster(target.placement());
        }
    }

    @Test
    void replacesANodeWithoutTouchingOthers() {
        var cluster = createCluster(REFERENCE, 3);

        ChangeSummary summary = cluster.runChange(cluster.createPlanner().replaceNode(4, NONE));

        assertThat(summary.removedNodes()).containsExactly("ap2/1");
        assertThat(summary.addedNodes()).containsExactly("ap2/3");
        assertThat(summary.splitCount()).isZero();
        assertThat(summary.copyCount()).isEqualTo(7);
    }

    @Test
    void neverReusesANodeIdOrIndex() {
        var cluster = createCluster(REFERENCE, 2);
        cluster.runChange(cluster.createPlanner().removeNode(23));

        cluster.runChange(cluster.createPlanner().addNode("sa2", NONE));

        assertThat(cluster.map.getNodes().getLast())
                .extracting(Node::id, Node::index)
                .containsExactly(24, 2);
    }

    @Test
    void drainsEachSiteByMovingLittleMoreThanItsData() {
        for (Site site : REFERENCE.sites()) {
            var cluster = createCluster(REFERENCE, 1);

            ChangeSummary summary = cluster.runChange(cluster.createPlanner().drainSite(site.name()));

            PlacementAssertions.assertPoliciesHold(cluster.map);
            assertThat(summary.movedShare()).as(site.name()).isLessThan(1.2 / 12);
            assertThat(summary.balance().maxLoad()).as(site.name()).isLessThan(1.2);
        }
    }

    @Test
    void addsASiteThatTakesItsShare() {
        var cluster = createCluster(REFERENCE, 2);

        ChangeSummary summary = cluster.runChange(cluster.createPlanner().applyTopology(addSite(REFERENCE), 2, NONE));

        PlacementAssertions.assertPoliciesHold(cluster.map);
        assertThat(summary.movedShare()).isLessThan(1.0 / 13);
        assertThat(summary.balance().maxLoad()).isLessThan(1.1);
    }

    @Test
    void addsNoSiteWhoseNameIsTextInARedisKey() {
        var cluster = createCluster(TopologyReader.parseText("t", "sites: {a: , eu.west: , '3': }"), 1);

        for (String name : List.of("example.com", "2x")) {
            Topology desired = TopologyReader.parseText("t", "sites: {a: , eu.west: , '3': , " + name + ": }");
            assertThatThrownBy(() -> cluster.createPlanner().applyTopology(desired, 1, NONE))
                    .hasMessageContaining("the name '" + name + "' of an added site");
        }
        Topology desired = TopologyReader.parseText("t", "sites: {a: , eu.west: , '3': , eu-east: }");
        cluster.runChange(cluster.createPlanner().applyTopology(desired, 1, NONE));

        assertThat(cluster.map.getSites()).hasSize(4);
    }

    @Test
    void createsAKeyspaceWithTheDefaultPolicyWithoutCopying() {
        var cluster = createCluster(REFERENCE, 2);

        ChangeSummary summary =
                cluster.runChange(cluster.createPlanner().setKeyspace(new Keyspace("reviews", 3, List.of())));

        assertThat(summary.copyCount() + summary.splitCount()).isZero();
        assertThat(cluster.map.getEpoch()).isEqualTo(1);
    }

    @Test
    void keepsTheSettingsOfAKeyspaceWhosePolicyIsReplaced() {
        TaggedFields settings = TaggedFields.EMPTY.withValue(1, 7);
        List<Keyspace> keyspaces = REFERENCE.keyspaces().stream()
                .map(keyspace -> keyspace.withSettings(settings))
                .toList();
        var cluster = createCluster(new Topology(REFERENCE.name(), REFERENCE.sites(), keyspaces), 1);

        cluster.runChange(cluster.createPlanner().applyTopology(REFERENCE, 1, NONE));
        cluster.runChange(cluster.createPlanner()
                .setKeyspace(new Keyspace("carts", 4, List.of()))
                .setKeyspace(new Keyspace("reviews", 3, List.of())));

        assertThat(cluster.map.getKeyspaces()).map(Keyspace::settings).containsOnly(settings);
    }

    @Test
    void movesOnlyTheKeyspaceWhosePolicyChanges() {
        var cluster = createCluster(REFERENCE, 1);

        ChangeSummary summary =
                cluster.runChange(cluster.createPlanner().setKeyspace(new Keyspace("carts", 3, List.of("europe"))));

        PlacementAssertions.assertPoliciesHold(cluster.map);
        // Europe held a third of the keyspace's 3 replicas, of 17 in all keyspaces.
        assertThat(summary.movedShare()).isLessThan(2.1 / 17);
    }

    @Test
    void refusesImpossibleChanges() {
        var cluster = createCluster(REFERENCE, 1);

        assertThatThrownBy(() -> cluster.createPlanner()
                        .setKeyspace(new Keyspace("orders", 4, List.of("europe")))
                        .createTarget())
                .hasMessageContaining("needs 4 sites in europe");
        assertThatThrownBy(() -> cluster.createPlanner().drainSite("eu9")).hasMessageContaining("unknown site 'eu9'");
        assertThatThrownBy(() -> cluster.createPlanner()
                        .applyTopology(TopologyReader.parseText("t", "sites: {ap1: , ap2: , eu1: }"), 1, NONE))
                .hasMessageContaining("site 'eu2' is missing");
        assertThatThrownBy(() -> cluster.createPlanner().growSites(2, (_, _, _) -> new NodeAddress("host", 1, 2, 3, 4)))
                .hasMessage("the address host:1 belongs to node ap1/1");
    }

    private static ChangePlanner addRandomEdit(ModelCluster cluster, Random random) {
        Topology topology = Topology.fromMap(cluster.target.placement());
        List<Node> nodes = cluster.target.placement().getNodes();
        int nodeId = nodes.get(random.nextInt(nodes.size())).id();
        String site =
                topology.getSiteNames().get(random.nextInt(topology.sites().size()));
        ChangePlanner planner = cluster.createPlanner();
        return switch (random.nextInt(9)) {
            case 0 -> planner.addNode(site, NONE);
            case 1 -> planner.growSites(1 + random.nextInt(3), NONE);
            case 2 -> planner.removeNode(nodeId);
            case 3 -> planner.replaceNode(nodeId, NONE);
            case 4 -> planner.drainSite(site);
            case 5 ->
                planner.setKeyspace(
                        RandomTopologies.createKeyspace(List.of("", "a", "c").get(random.nextInt(3)), random));
            case 6 ->
                planner.setFailureGroup(
                        "group" + random.nextInt(3),
                        topology.getSiteNames().stream()
                                .filter(_ -> random.nextInt(4) == 0)
                                .toList());
            case 7 -> planner.applyTopology(addSite(topology), 1 + random.nextInt(2), NONE);
            default -> planner.rebalanceSites();
        };
    }

    private static Topology addSite(Topology topology) {
        List<Site> sites = new ArrayList<>();
        List<Integer> roundTrips = new ArrayList<>();
        for (Site site : topology.sites()) {
            int roundTrip = site.roundTripMicros().getFirst() + 20_000;
            roundTrips.add(roundTrip);
            sites.add(new Site(
                    site.id(),
                    site.name(),
                    site.region(),
                    site.failureGroups(),
                    Stream.concat(site.roundTripMicros().stream(), Stream.of(roundTrip))
                            .toList()));
        }
        roundTrips.add(0);
        sites.add(new Site(sites.size(), "new" + sites.size(), "west", List.of(), roundTrips));
        return new Topology(topology.name(), sites, topology.keyspaces());
    }

    private static ModelCluster createCluster(Topology topology, int nodesPerSite) {
        return new ModelCluster(Placement.createMap(topology, nodesPerSite, 1, NONE));
    }
}
