package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

final class DiskReserveTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    /** A purge and the drop of a leaving member both wait for a checkpoint that covers the last write. */
    @Test
    void checkpointsTheLastWriteOfNearlyFullDisks() {
        ScriptedCluster cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, 6);
        ScriptedCluster.Session session = cluster.openSession(0);
        Version version = session.deleteValue(KEY);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.getNode(nodeId).getDiskTiming().enterReserveUntil(Long.MAX_VALUE);
        }

        cluster.runFor(60 * SECOND);

        assertThat(session.getPutRefusal(KEY).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.getDiagnostics(0).replicas().getFirst().status().purgeHorizon())
                .isGreaterThan(version.timestamp());
    }

    /** A known issue: journal/bugs/full_disk_cannot_free_space.md. */
    @Test
    void isExpectedToFailToDeleteOnNearlyFullDisks() {
        ScriptedCluster cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, 6);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.getNode(nodeId).getDiskTiming().enterReserveUntil(Long.MAX_VALUE);
        }

        assertThatThrownBy(() -> cluster.openSession(0).deleteValue(KEY)).hasMessageContaining("OVERLOADED");
    }

    /** A known issue: journal/bugs/full_disk_cannot_free_space.md. */
    @Test
    void isExpectedToFailToPurgeBesideOneFullDisk() {
        ScriptedCluster cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, 6);
        cluster.getNode(2).getDiskTiming().fillUntil(Long.MAX_VALUE);
        Version version = cluster.openSession(0).deleteValue(KEY);

        cluster.runFor(60 * SECOND);

        assertThat(cluster.getDiagnostics(0).replicas().getFirst().status().purgeHorizon())
                .isLessThan(version.timestamp());
    }
}
