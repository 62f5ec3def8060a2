package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReturningFollowersTest {
    @Test
    void leavesTheSoleSurvivorUncappedWhileBothFollowersKnowOnlyAnOldFrontier() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4))), ProtocolConfig.DEFAULT);
        cluster.startWorkload(ScriptedCluster.KEYS, 12);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 5);
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 1, 2);
        cluster.runFor(9 * SECOND);
        // A catch-up takes seconds if it has many rows.
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                4 * SECOND,
                0);

        for (int step = 0; step < 500; step++) {
            cluster.runFor(SECOND / 100);

            assertThat(cluster.getDiagnostics(0).frontier().hasCap(0))
                    .as("whether node 0 is capped at step %d", step)
                    .isFalse();
        }
    }
}
