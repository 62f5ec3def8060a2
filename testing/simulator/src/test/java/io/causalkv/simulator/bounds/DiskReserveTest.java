package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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
}
