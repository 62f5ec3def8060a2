package io.causalkv.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.admin.Json;
import io.causalkv.server.emulation.EmulationRules;
import io.causalkv.server.emulation.EmulationRules.Endpoint;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultTest {
    private static final ClusterMap MAP =
            Placement.createMap(TopologyReader.readDefault(), 2, 1, AddressAllocator.NONE);

    @ParameterizedTest
    @CsvSource({"group:power-na,6", "group:sa1,2", "site:eu3,2", "node:ap1/1,1"})
    void resolvesTarget(String text, int nodeCount) {
        FaultTarget target = FaultTarget.parseText(text);

        assertThat(target.findNodes(MAP)).hasSize(nodeCount);
        assertThat(target).hasToString(text);
    }

    @ParameterizedTest
    @CsvSource({
        "na1,expected group:NAME",
        "node:na1,expected group:NAME",
        "node:na1/-1,expected group:NAME",
        "node:na1/2,no node with index 2",
        "site:power-na,power-na",
        "group:power-nz,power-na"
    })
    void explainsInvalidTarget(String text, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultTarget.parseText(text).findNodes(MAP))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void addsUpPartitionsWithTheirDirections() {
        EmulationRules rules = createRules(
                Fault.of(FaultAction.PARTITION, "group:fiber-eu", "site:na1"),
                Fault.of(FaultAction.ONE_WAY_PARTITION, "node:ap1/0", "site:ap2"));

        assertThat(dropsTraffic(rules, "eu2", "na1")).isTrue();
        assertThat(dropsTraffic(rules, "na1", "eu2")).isTrue();
        assertThat(dropsTraffic(rules, "eu2", "na2")).isFalse();
        assertThat(dropsTraffic(rules, "ap1", "ap2")).isTrue();
        assertThat(dropsTraffic(rules, "ap2", "ap1")).isFalse();
        assertThat(rules.dropsTraffic(new Endpoint("ap1", 1), new Endpoint("ap2", 0)))
                .isFalse();
    }

    @Test
    void isolatesTargetFromEverythingElseByDefault() {
        EmulationRules rules = createRules(Fault.of(FaultAction.PARTITION, "group:fiber-eu"));

        assertThat(dropsTraffic(rules, "eu1", "sa2")).isTrue();
        assertThat(dropsTraffic(rules, "sa2", "eu1")).isTrue();
        assertThat(dropsTraffic(rules, "eu1", "eu2")).isFalse();
        assertThat(dropsTraffic(rules, "eu1", "eu1")).isFalse();
    }

    @Test
    void addsUpClockSkews() {
        FaultTarget node = FaultTarget.parseText("node:na1/0");

        EmulationRules rules = createRules(
                new Fault(FaultAction.CLOCK_SKEW, node, List.of(), 500),
                new Fault(FaultAction.CLOCK_SKEW, FaultTarget.parseText("site:na1"), List.of(), -200));

        assertThat(rules.clockSkewMillis())
                .hasSize(2)
                .containsEntry(node.findNodes(MAP).getFirst().id(), 300L);
    }

    @Test
    void refusesParametersOfOtherActions() {
        assertThatIllegalArgumentException().isThrownBy(() -> Fault.of(FaultAction.KILL, "site:na1", "site:na2"));
        assertThatIllegalArgumentException().isThrownBy(() -> Fault.of(FaultAction.CLOCK_SKEW, "site:na1"));
    }

    @Test
    void refusesAMissingOrNegativeLatencyOrRate() {
        FaultTarget site = FaultTarget.parseText("site:na1");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> Fault.of(FaultAction.SLOW_DISK, "site:na1"))
                .withMessageContaining("latency in ms");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Fault(FaultAction.BANDWIDTH_LIMIT, site, List.of(), 0, null, -1))
                .withMessageContaining("rate in kbit/s");
        assertThatIllegalArgumentException().isThrownBy(() -> new Fault(FaultAction.KILL, site, List.of(), 0, 5, null));
    }

    @Test
    void limitsOnlyWhatTheTargetSendsToOtherSites() {
        EmulationRules rules = createRules(
                new Fault(FaultAction.BANDWIDTH_LIMIT, FaultTarget.parseText("site:na1"), List.of(), 0, null, 500));

        assertThat(rules.findRateKbitPerSecond(new Endpoint("na1", 0), new Endpoint("eu1", 0)))
                .isEqualTo(500);
        assertThat(rules.findRateKbitPerSecond(new Endpoint("eu1", 0), new Endpoint("na1", 0)))
                .isZero();
        assertThat(rules.findRateKbitPerSecond(new Endpoint("na1", 0), new Endpoint("na1", 1)))
                .isZero();
    }

    @Test
    void readsRulesWithoutLatenciesAndBandwidthLimits() {
        byte[] json = "{\"dropped_links\": [], \"clock_skew_millis\": {}, \"disk_faults\": {}}"
                .getBytes(StandardCharsets.UTF_8);

        assertThat(Json.decode(json, EmulationRules.class)).isEqualTo(EmulationRules.NONE);
    }

    private static EmulationRules createRules(Fault... faults) {
        return Fault.createEmulationRules(List.of(faults), MAP);
    }

    private static boolean dropsTraffic(EmulationRules rules, String senderSite, String receiverSite) {
        return rules.dropsTraffic(new Endpoint(senderSite, 0), new Endpoint(receiverSite, 0));
    }
}
