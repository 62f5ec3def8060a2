package io.causalkv.bench.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.server.admin.DumpEntry;
import org.junit.jupiter.api.Test;

final class ReplicaComparisonTest {
    private static final long CUTOFF = 100;
    private static final Key KEY = Key.of("listings", "1");

    @Test
    void acceptsEqualReplicasAndWritesStillInTransit() {
        assertThat(isDifferent(createValue(50), createValue(50), createValue(50)))
                .isFalse();
        assertThat(isDifferent(createValue(50), createValue(150), createValue(160)))
                .isFalse();
        assertThat(isDifferent(createValue(150))).isFalse();
    }

    @Test
    void findsAStaleOrMissingReplica() {
        assertThat(isDifferent(createValue(40), createValue(50), createValue(150)))
                .isTrue();
        assertThat(isDifferent(createValue(50), createValue(50))).isTrue();
    }

    @Test
    void findsDifferentValuesOfOneVersion() {
        var corrupt = new DumpEntry(KEY, new Version(50, 1), false, true, 999);

        assertThat(isDifferent(createValue(50), corrupt, createValue(50))).isTrue();
    }

    @Test
    void acceptsAPurgedTombstoneButNotAMissedDelete() {
        var tombstone = new DumpEntry(KEY, new Version(50, 1), true, true, 0);

        assertThat(isDifferent(tombstone)).isFalse();
        assertThat(isDifferent(tombstone, tombstone, createValue(40))).isTrue();
    }

    @Test
    void datesADifferenceByTheMissingVersion() {
        var comparison = new ReplicaComparison(CUTOFF);
        comparison.addEntry(0, 2, createValue(40));
        comparison.addEntry(0, 2, createValue(50));

        assertThat(comparison.hasDifferenceUpTo(49)).isFalse();
        assertThat(comparison.hasDifferenceUpTo(50)).isTrue();
    }

    /** Compares a key with three replicas, of which those with no element in {@code entries} hold nothing. */
    private static boolean isDifferent(DumpEntry... entries) {
        var comparison = new ReplicaComparison(CUTOFF);
        for (DumpEntry entry : entries) {
            comparison.addEntry(0, 3, entry);
        }
        return comparison.countDifferentKeys() == 1;
    }

    private static DumpEntry createValue(int timestamp) {
        return new DumpEntry(KEY, new Version(timestamp, 1), false, true, timestamp);
    }
}
