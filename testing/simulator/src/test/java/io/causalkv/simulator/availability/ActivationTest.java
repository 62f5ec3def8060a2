package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

/** A member that becomes active makes a shard with one survivor writable. */
class ActivationTest {
    @Test
    void takesWritesFromTheStartPositionOfTheOnlyFollower() {
        var cluster = ScriptedCluster.startCluster();
        cluster.changeMember(new Member(5, Member.Role.JOINING, 1, 0), 0);
        cluster.runFor(3 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 1, 2);
        cluster.runFor(4 * SECOND);
        long startPosition = cluster.getCluster().getTrueTimeMicros() + SECOND;
        cluster.changeMember(new Member(5, Member.Role.ACTIVE, 1, startPosition), 0);

        cluster.runFor(SECOND);

        assertThat(cluster.sendRequest(
                        0, cluster.createPut(ScriptedCluster.getKeys(0).getFirst())))
                .isInstanceOf(Reply.Done.class);
    }
}
