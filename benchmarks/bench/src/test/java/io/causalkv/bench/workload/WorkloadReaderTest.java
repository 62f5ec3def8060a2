package io.causalkv.bench.workload;

import static io.causalkv.bench.TestPlans.MAP;
import static io.causalkv.bench.TestPlans.MINIMAL_WORKLOAD;
import static io.causalkv.bench.TestPlans.WORKLOAD_DIRECTORY;
import static io.causalkv.bench.TestPlans.parseWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import io.causalkv.topology.yaml.YamlParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WorkloadReaderTest {
    @Test
    void readsEveryBundledWorkload() throws IOException {
        List<Path> files;
        try (Stream<Path> listing = Files.list(WORKLOAD_DIRECTORY)) {
            files = listing.filter(file -> file.toString().endsWith(".yaml")
                            && YamlParser.readFile(file).asEntries().containsKey("duration_s"))
                    .toList();
        }
        assertThat(files)
                .hasSizeGreaterThan(3)
                .allSatisfy(file -> assertThat(readBundledFile(file).name() + ".yaml")
                        .isEqualTo(file.getFileName().toString()));
    }

    @Test
    void readsAllFieldsOfTheOutageWorkload() {
        Workload workload = readFile(WORKLOAD_DIRECTORY.resolve("two-group-outage.yaml"), WorkloadOverrides.NONE);

        assertThat(workload.keyspaces().get(2))
                .isEqualTo(new KeyspaceLoad(
                        "messages",
                        300_000,
                        0.2,
                        0.75,
                        0.01,
                        new ValueSize(200, 2000),
                        new Distribution.Latest(0.9),
                        0.8,
                        0,
                        0));
        assertThat(workload.chains()).containsExactly(new Chain("messages", "listings", 0.002));
        assertThat(workload.faults())
                .contains(new ScheduledFault(10, 20, Fault.of(FaultAction.POWER_LOSS, "group:fiber-eu")));
    }

    @Test
    void appliesOverrides() {
        Workload workload =
                readFile(WORKLOAD_DIRECTORY.resolve("marketplace.yaml"), new WorkloadOverrides(0.0, 5, 9L, 70, 0.01));

        assertThat(workload)
                .extracting(Workload::isClosedLoop, Workload::durationSeconds, Workload::seed, Workload::userCount)
                .containsExactly(true, 5, 9L, 70);
        assertThat(workload.keyspaces()).extracting(KeyspaceLoad::keyCount).containsExactly(4000, 2000, 3000, 1000);
    }

    @Test
    void ignoresByteOrderMarkLineEndingsAndKeyOrder() {
        String reordered = MINIMAL_WORKLOAD.replace("name: minimal\n", "") + "name: minimal # comment\n";

        assertThat(parseWorkload(MAP, "\uFEFF" + reordered.replace("\n", "\r\n")))
                .isEqualTo(parseWorkload(MAP, MINIMAL_WORKLOAD));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            "sede: 1"                                                              | sede
            "    locality: 1.5"                                                    | above the maximum of 1
            "    multi_get: 0"                                                     | below the minimum of 1
            "    distribution: {type: zipf}"                                       | missing key 'theta'
            "    distribution: {type: uniform, theta: 1}"                          | theta
            "    distribution: {type: hotspot, hot_keys: 1201, hot_fraction: 1}"   | above the maximum of 1200
            "  - {name: listings, keys: 1, read_fraction: 1, value_bytes: {median: 9}}" | listed twice
            "  - {name: b, keys: 1, read_fraction: 1, value_bytes: {median: 9, p99: 8}}" | below the minimum of 9
            "site_weights: {na9: 1}"                                               | na9
            "site_weights: {na1: 0}"                                               | no site has a positive weight
            "chains: [{first: listings, second: carts, weight: 0.1}]"              | carts
            "phases: [{at_s: 60, rate_multiplier: 2}]"                             | not before the end
            "faults: [{at_s: 1, action: kil, target: 'site:na1'}]"                 | kil
            "faults: [{at_s: 1, action: kill, target: 'group:power'}]"             | power
            "faults: [{at_s: 1, action: kill, target: 'node:na1/1'}]"              | no node with index 1
            "faults: [{at_s: 1, action: kill, target: 'site:na1', from: 'site:na2'}]" | only to partitions
            "faults: [{at_s: 1, action: clock_skew, target: 'site:na1'}]"          | nonzero skew
            """)
    void reportsTheLineAndCauseOfAnError(String tenthLine, String expectedCause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parseWorkload(MAP, MINIMAL_WORKLOAD + tenthLine))
                .withMessageStartingWith("test.yaml:10")
                .withMessageContaining(expectedCause);
    }

    private static Workload readBundledFile(Path file) {
        ClusterMap map = switch (file.getFileName().toString()) {
            case "large-cluster.yaml" ->
                Placement.createMap(TopologyReader.readDefault(), 84, 1, AddressAllocator.NONE);
            case "routine-failures.yaml" ->
                Placement.createMap(TopologyReader.readDefault(), 3, 1, AddressAllocator.NONE);
            case "saturated-heal.yaml" ->
                Placement.createMap(
                        TopologyReader.readFile(file.resolveSibling("three-sites.yaml")), 1, 1, AddressAllocator.NONE);
            default -> MAP;
        };
        return new WorkloadReader(map, WorkloadOverrides.NONE).readWorkload(YamlParser.readFile(file));
    }

    private static Workload readFile(Path file, WorkloadOverrides overrides) {
        return new WorkloadReader(MAP, overrides).readWorkload(YamlParser.readFile(file));
    }
}
