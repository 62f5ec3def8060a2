package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

class MemoryBoundTest {
    private static final int MAX_UNSETTLED_BYTES = 64 << 10;
    private static final ProtocolConfig CONFIG = new ProtocolConfig(
            40_000, 1_000_000, 30_000_000, 1_000_000, 100_000, MAX_UNSETTLED_BYTES, 16_384, 8, 32, 256 << 10, 16);

    /** The node refuses appends at its limit, and must not fetch the same writes with one small transfer after another. */
    @Test
    void boundsUnsettledWritesWhileStoreIsFull() {
        var cluster = ScriptedCluster.startCluster(ScriptedCluster.MAP, CONFIG);
        var workload = cluster.startWorkload(ScriptedCluster.getKeys(0), 30);
        cluster.injectFault(NodeAction.DISK_FULL, 61 * SECOND, 2);

        cluster.runFor(60 * SECOND);

        assertThat(cluster.getDiagnostics(2).getUnsettledBytes())
                .isBetween(2L * MAX_UNSETTLED_BYTES, 4L * MAX_UNSETTLED_BYTES);
        cluster.runFor(2 * SECOND);
        workload.stopUsers();
        cluster.awaitConvergence();
    }
}
