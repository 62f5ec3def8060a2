package io.causalkv.audit.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExternalFaultTest {
    private static final Topology TOPOLOGY = TopologyReader.parseText(
            "test", "{sites: {a: {}, b: {}, c: {}, d: {}, e: {}}, failure_groups: {grid: [a, b]}}");

    @Test
    void promisesAvailabilityForUpToTwoTargets() {
        List<String> lines =
                List.of("# comment", "1 2.5 9 group:grid site:c", "", "50 50 60 site:a site:c site:d", "100 101 102");

        assertThat(ExternalFault.parseSchedule(lines, TOPOLOGY))
                .containsExactly(
                        new ExternalFault(1_000_000, 2_500_000, 9_000_000, Set.of("a", "b", "c"), true),
                        new ExternalFault(50_000_000, 50_000_000, 60_000_000, Set.of("a", "c", "d"), false),
                        new ExternalFault(100_000_000, 101_000_000, 102_000_000, Set.of(), true));
    }

    @ParameterizedTest
    @CsvSource({
        "50 60, expected BEGIN COMPLETE HEAL",
        "50 60 soon, soon",
        "50 60 55, BEGIN <= COMPLETE <= HEAL",
        "42 50 60, 40 s after the previous HEAL",
        "50 60 70 group:fiber, fiber",
        "50 60 70 node:a/0, a group or a site"
    })
    void rejectsAnInvalidLine(String line, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ExternalFault.parseSchedule(List.of("1 2 3", line), TOPOLOGY))
                .withMessageContainingAll("line 2", expectedMessage);
    }
}
