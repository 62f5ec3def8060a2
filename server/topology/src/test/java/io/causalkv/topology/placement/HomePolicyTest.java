package io.causalkv.topology.placement;

import static io.causalkv.topology.AddressAllocator.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.HomePolicy;
import io.causalkv.core.map.Site;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.topology.PlacementAssertions;
import io.causalkv.topology.RandomTopologies;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.TopologyWriter;
import io.causalkv.topology.change.ChangePlanner;
import io.causalkv.topology.change.ChangeSummary;
import io.causalkv.topology.change.PolicyChange;
import io.causalkv.topology.change.Target;
import io.causalkv.topology.placement.PlacementReport.HomePlacement;
import io.causalkv.topology.placement.PlacementReport.SiteLoad;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Placement with unequal homes, and with homes that allow slower writes for less load during an outage. */
class HomePolicyTest {
    private static final Topology REFERENCE = TopologyReader.readDefault();
    private static final ClusterMap REFERENCE_MAP = Placement.createMap(REFERENCE, 1, 1, NONE);

    @Test
    void balances120NodesAroundAnyBusyHomeWithoutSlowingAWrite() {
        for (String busyName : REFERENCE.getSiteNames()) {
            ClusterMap map = NodeAllocator.allocateNodes(withBusyHome(busyName), 120);

            assertThat(map.getNodes()).hasSize(120);
            assertBalancedAndNoSlower(map);
        }
    }

    @Test
    void balancesARunningClusterThatGrowsToTheAdvisedSizes() {
        Topology weighted = withBusyHome("eu1");
        ChangePlanner planner = createPlanner(REFERENCE_MAP).applyTopology(weighted, 1, NONE);
        ChangeSummary weightsOnly = ChangeSummary.summarizeChange(REFERENCE_MAP, planner.createTarget());
        assertThat(weightsOnly.copyCount()).isZero();
        assertThat(weightsOnly.balance().maxLoad()).isGreaterThan(2);
        assertThat(PolicyChange.listChanges(REFERENCE, weighted))
                .containsExactly(new PolicyChange("site eu1: from weight 1 to 10", false));

        for (SiteLoad advice : PlacementReport.createReport(NodeAllocator.allocateNodes(weighted, 120))
                .sites()) {
            for (int nodeCount = 1; nodeCount < advice.nodeCount(); nodeCount++) {
                planner.addNode(advice.site(), NONE);
            }
        }

        assertBalancedAndNoSlower(planner.rebalanceSites().createTarget().placement());
    }

    @Test
    void reportsTheWorstOutageOfEachSite() {
        SiteLoad load = PlacementReport.createReport(REFERENCE_MAP)
                .sites()
                .get(REFERENCE.getSite("na4").id());

        // It serves 3 homes in the three keyspaces with 3 replicas, and 4 homes in the two with 4.
        assertThat(load.outageReadLoad()).isEqualTo(3.4);
        assertThat(load.readLoad()).isEqualTo(1);
        assertThat(load.worstGroups()).contains("power-na");
    }

    @Test
    void lowersTheWorstSurvivorLoadWithinTheAllowedLatencyOnlyAtARebalance() {
        Topology relaxed = TopologyReader.parseText(
                "t", TopologyWriter.formatTopology(REFERENCE) + "allowed_write_round_trip_ms: 90");
        ChangePlanner planner = createPlanner(REFERENCE_MAP).applyTopology(relaxed, 1, NONE);
        assertThat(ChangeSummary.summarizeChange(REFERENCE_MAP, planner.createTarget())
                        .copyCount())
                .isZero();

        ClusterMap map = planner.rebalanceSites().createTarget().placement();

        PlacementAssertions.assertPoliciesHold(map);
        PlacementReport report = PlacementReport.createReport(map);
        // The minimum, since some survivor serves a failed site's home in addition to its own.
        assertThat(report.sites()).allMatch(site -> site.outageReadLoad() <= 2);
        assertThat(report.homes()).allMatch(home -> home.writeRoundTripMs() <= 90);
        assertThat(report.balance().maxLoad()).isLessThan(1.001);
    }

    @Property(tries = 20)
    void keepsThePoliciesOfKeyspacesWithAnyWeights(@ForAll long seed) {
        var random = new Random(seed);
        Topology topology =
                withPolicies(RandomTopologies.createTopology(random), _ -> new HomePolicy(1 + random.nextInt(1000), 0));

        ClusterMap map = NodeAllocator.allocateNodes(topology, topology.sites().size() + random.nextInt(40));

        PlacementAssertions.assertPoliciesHold(map);
        assertThat(ClusterMapCodec.fromBytes(ClusterMapCodec.toBytes(map)).getSites())
                .isEqualTo(topology.sites());
        assertThat(ChangeSummary.summarizeChange(map, createPlanner(map).createTarget())
                        .copyCount())
                .isZero();
    }

    @Test
    void rejectsFewerNodesThanSites() {
        assertThatThrownBy(() -> NodeAllocator.allocateNodes(REFERENCE, 11))
                .hasMessageStartingWith("the number of nodes is 11; for 12 sites it must be 12 to");
    }

    private static void assertBalancedAndNoSlower(ClusterMap map) {
        PlacementAssertions.assertPoliciesHold(map);
        PlacementReport report = PlacementReport.createReport(map);
        assertThat(report.balance().maxLoad()).isLessThan(1.25);
        assertThat(report.homes())
                .zipSatisfy(
                        PlacementReport.createReport(REFERENCE_MAP).homes(),
                        (HomePlacement actual, HomePlacement reference) -> assertThat(actual.writeRoundTripMs())
                                .isLessThanOrEqualTo(reference.writeRoundTripMs()));
    }

    private static ChangePlanner createPlanner(ClusterMap map) {
        return new ChangePlanner(map, Target.createInitial(map));
    }

    private static Topology withBusyHome(String siteName) {
        return withPolicies(REFERENCE, site -> new HomePolicy(site.name().equals(siteName) ? 10 : 1, 0));
    }

    private static Topology withPolicies(Topology topology, Function<Site, HomePolicy> getPolicy) {
        return new Topology(
                topology.name(),
                topology.sites().stream()
                        .map(site -> site.withHomePolicy(getPolicy.apply(site)))
                        .toList(),
                topology.keyspaces());
    }
}
