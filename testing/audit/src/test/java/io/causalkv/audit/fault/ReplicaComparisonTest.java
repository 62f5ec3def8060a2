package io.causalkv.audit.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.server.admin.DumpEntry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReplicaComparisonTest {
    private static final Key KEY = Key.of("carts", null, "alice", "");

    private final ReplicaComparison comparison = new ReplicaComparison(List.of(KEY));

    @Test
    void doesNotConvergeWithoutASuccessfulPoll() {
        assertThat(comparison.findDifference()).isPresent();
        comparison.addFailedPoll("node 1 is not available");
        assertThat(comparison.findDifference()).contains("node 1 is not available");
    }

    @Test
    void convergesWhenAllReplicasHaveReachedTheNewestVersionOfTheFirstPoll() {
        assertThat(addPoll(Optional.empty(), createValue(5, 0))).isPresent();
        assertThat(addPoll(createValue(4, 0), createValue(6, 0))).isPresent();
        assertThat(addPoll(createValue(5, 0), createValue(7, 0))).isEmpty();
    }

    @Test
    void doesNotConvergeWithDifferentValuesOfOneVersion() {
        assertThat(addPoll(createValue(5, 1), createValue(5, 2))).isPresent();
        assertThat(addPoll(createValue(5, 1), createValue(5, 2))).isPresent();
    }

    @Test
    void treatsAPurgedTombstoneAsEqualToATombstoneButNotToAValue() {
        assertThat(addPoll(Optional.empty(), createValue(5, 0))).isPresent();
        assertThat(addPoll(Optional.empty(), Optional.of(new DumpEntry(KEY, new Version(6, 1), true, true, 0))))
                .isEmpty();
    }

    private Optional<String> addPoll(Optional<DumpEntry> first, Optional<DumpEntry> second) {
        comparison.addPoll(Map.of(KEY, Map.of(0, first, 1, second)));
        return comparison.findDifference();
    }

    private static Optional<DumpEntry> createValue(long timestamp, int checksum) {
        return Optional.of(new DumpEntry(KEY, new Version(timestamp, 1), false, true, checksum));
    }
}
