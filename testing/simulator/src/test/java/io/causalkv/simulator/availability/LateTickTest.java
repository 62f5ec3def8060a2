package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LateTickTest {
    /** A tick waits for its commit, as it does for two iterations of a saturated event loop. */
    @Test
    void causesNoRouteSearchWhileEachCommitTakesTwoTicks() {
        ScriptedCluster cluster = ScriptedCluster.startCluster();
        cluster.startWorkload(ScriptedCluster.getKeys(0), 4);
        cluster.runFor(5 * SECOND);
        var probeCount = new AtomicInteger();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.RouteProbe && senderId == 0 && receiverId == 2) {
                    probeCount.incrementAndGet();
                }
                return message;
            }
        });

        cluster.injectFault(new Fault.SlowDisk(85 * MILLISECOND, 95 * MILLISECOND), 6 * SECOND, 2);
        cluster.runFor(6 * SECOND);

        assertThat(probeCount).hasValue(0);
    }
}
