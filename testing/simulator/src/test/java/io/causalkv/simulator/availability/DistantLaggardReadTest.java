package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A known issue; see journal/bugs/distant_laggard_refuses_first_read.md. */
class DistantLaggardReadTest {
    private static final long FAULT_MICROS = 120 * SECOND;

    /** With a fix, the first read succeeds too. */
    @Test
    void isExpectedToFailToAwaitTheHandshakeOfTheLastReplica() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(2, 3, 4)), 1, 220_000),
                ProtocolConfig.DEFAULT);
        Key key = ScriptedCluster.getKeys(0).getFirst();
        ScriptedCluster.Session session = cluster.openSession(3);
        session.getValue(ScriptedCluster.getKeys(1).getFirst());
        cluster.injectFault(new Fault.SlowDisk(900 * MILLISECOND, 900 * MILLISECOND), FAULT_MICROS, 2);
        cluster.runFor(10 * SECOND);
        cluster.injectFault(Fault.NodeAction.POWER_LOSS, FAULT_MICROS, 0, 1);
        for (int second = 0; second < 10; second++) {
            cluster.runFor(SECOND);
            session.getValue(ScriptedCluster.getKeys(1).getFirst());
        }

        assertThat(session.getRefusal(key).code()).isEqualTo(ErrorCode.UNREACHABLE);

        cluster.runFor(SECOND);
        session.getValue(key);
    }
}
