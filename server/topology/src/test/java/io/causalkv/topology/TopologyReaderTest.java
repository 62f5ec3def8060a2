package io.causalkv.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.causalkv.core.Locator;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.topology.yaml.YamlException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TopologyReaderTest {
    private static final String FOUR_SITES = "sites: {a: {region: west}, b: {region: west}, c: , d: }\n";

    @Test
    void readsTheReferenceDeployment() {
        Topology topology = TopologyReader.readDefault();
        Site site = topology.getSite("na2");

        assertThat(topology).isEqualTo(TopologyReader.readFile(Path.of("../../workloads/topology.yaml")));
        assertThat(site.failureGroups()).containsExactly("power-na");
        assertThat(site.roundTripMicros().get(topology.getSite("na1").id())).isEqualTo(30_000);
        assertThat(topology.getKeyspace("orders").replicaCount()).isEqualTo(4);
        assertThat(topology.getKeyspace("unlisted")).isEqualTo(new Keyspace("", 3, List.of()));
        assertThat(topology.getFailureGroups()).hasSize(14);
    }

    @Test
    void defaultsToNoWanDelay() {
        assertThat(TopologyReader.readFile(Path.of("../../workloads/three-sites.yaml"))
                        .sites())
                .extracting(Site::roundTripMicros)
                .containsExactly(List.of(0, 0, 0), List.of(0, 0, 0), List.of(0, 0, 0));
    }

    @Test
    void ignoresKeyOrder() {
        String first = """
                sites: {a: , b: , c: , d: }
                failure_groups: {g: [a, b], h: [b]}
                keyspaces: {x: {replicas: 3}, y: }
                round_trip_ms: {a: {b: 1, c: 2, d: 3}, b: {c: 4, d: 5}, c: {d: 6.5}}
                """;
        String second = """
                round_trip_ms: {d: {c: 6.5, b: 5, a: 3}, c: {b: 4, a: 2}, b: {a: 1}}
                keyspaces: {y: , x: {replicas: 3}}
                failure_groups: {h: [b], g: [b, a]}
                sites: {d: , c: , b: , a: }
                """;

        assertThat(TopologyReader.parseText("t.yaml", first)).isEqualTo(TopologyReader.parseText("t.yaml", second));
    }

    @ParameterizedTest
    @MethodSource("listInvalidSections")
    void reportsLineAndCause(String section, String expectedCause) {
        assertThatThrownBy(() -> TopologyReader.parseText("t.yaml", FOUR_SITES + section))
                .isInstanceOf(YamlException.class)
                .hasMessageStartingWith("t.yaml:2: ")
                .hasMessageContaining(expectedCause);
    }

    static Stream<Arguments> listInvalidSections() {
        return Stream.of(
                arguments("failure_group: {}", "did you mean 'failure_groups'?"),
                arguments("failure_groups: {g: [a, e]}", "failure_groups.g[1]: unknown site 'e'"),
                arguments("failure_groups: {g: [a, a]}", "duplicate site 'a'"),
                arguments("failure_groups: {a: [b]}", "has the name of a site"),
                arguments("failure_groups: {g: []}", "expected at least one site"),
                arguments("keyspaces: {x: {replicas: 5}}", "keyspaces.x.replicas: 5 is above the maximum of 4"),
                arguments("keyspaces: {x/y: }", "keyspace name 'x/y' must have"),
                arguments("keyspaces: {x: {regions: [wets]}}", "did you mean 'west'?"),
                arguments("keyspaces: {x: {regions: [west]}}", "needs 3 sites in west that pairwise share no"),
                arguments(
                        "keyspaces: {x: {replicas: 4}}\nfailure_groups: {g: [a, b]}",
                        "the largest such set has 3: [a, c, d]"),
                arguments(
                        "default_keyspace: {}\nfailure_groups: {g: [a, b], h: [a, c]}",
                        "the largest such set that contains a has 2: [a, d]"),
                arguments("round_trip_ms: {a: {b: 1}}", "missing the round trip between a and c"),
                arguments("round_trip_ms: {a: {b: 1}, b: {a: 2}}", "differs from a.b"),
                arguments("round_trip_ms: {a: {b: -1}}", "-1 is below the minimum of 0"),
                arguments(createTagCollision(), "hash to the same tag"));
    }

    private static String createTagCollision() {
        Map<Integer, String> namesByTag = new HashMap<>();
        for (int index = 0; ; index++) {
            String name = "keyspace" + index;
            String other = namesByTag.put(Locator.computeTag(name), name);
            if (other != null) {
                return "keyspaces: {%s: , %s: }".formatted(other, name);
            }
        }
    }
}
