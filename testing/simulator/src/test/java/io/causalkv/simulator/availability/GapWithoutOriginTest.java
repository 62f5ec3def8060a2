package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

/** Node 2 is down. Node 0 restarts, and later all running nodes do, with intact disks and correct clocks. */
final class GapWithoutOriginTest {
    private static final Key UNCHANGED_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key RECENT_KEY = ScriptedCluster.getKeys(1).getFirst();

    @Test
    void servesAnEarlierTokenIfTheGapHasItsClockEpoch() {
        assertThat(readAfterTheRestarts(ScriptedCluster.MAP))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.value()).isNotNull());
    }

    private static Reply readAfterTheRestarts(ClusterMap map) {
        var cluster = ScriptedCluster.startCluster(map, ProtocolConfig.DEFAULT);
        cluster.openSession(1).putValue(UNCHANGED_KEY);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.KILL, 120 * SECOND, 2);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(10 * SECOND);
        cluster.openSession(3).putValue(RECENT_KEY);
        cluster.runFor(3 * SECOND);
        var read = (Reply.Value) cluster.sendGet(3, RECENT_KEY, Context.EMPTY, Request.ReadMode.LATEST);
        cluster.injectFault(NodeAction.POWER_LOSS, 3 * SECOND, 0, 1, 3, 4, 5);
        cluster.runFor(20 * SECOND);
        return cluster.sendGet(1, UNCHANGED_KEY, read.context(), Request.ReadMode.LATEST);
    }
}
