package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 2 is cut off while nodes 0 and 1 acknowledge a write and lose their disks. It cannot tell that from their outage. */
class CutOffSurvivorTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @Test
    void refusesTheSessionsThatSawTheWriteAndAllSessionsOnceItHearsOfTheLoss() {
        ScriptedCluster.Session writer = cluster.openSession(0);
        Version olderVersion = writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 20 * SECOND, 2);
        cluster.runFor(3 * SECOND);
        Version lostVersion = writer.putValue(KEY);
        cluster.runFor(2 * SECOND);
        ScriptedCluster.Session reader = cluster.openSession(1);
        assertThat(reader.getValue(KEY).version()).isEqualTo(lostVersion);
        List<SimulatedNode> holders = List.of(cluster.getNode(0), cluster.getNode(1));
        holders.forEach(SimulatedNode::killNode);
        holders.forEach(SimulatedNode::wipeDisk);
        holders.forEach(SimulatedNode::startNode);
        cluster.runFor(10 * SECOND);

        assertRefused(writer.checked.getState().getContext(), ErrorCode.REPLICA_BEHIND);
        assertRefused(reader.checked.getState().getContext(), ErrorCode.REPLICA_BEHIND);
        assertThat(cluster.sendGet(2, KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .as("P3 requires this answer if nodes 0 and 1 are only down")
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(olderVersion));

        cluster.runFor(8 * SECOND);
        assertRefused(Context.EMPTY, ErrorCode.RECOVERING);
    }

    private void assertRefused(Context token, ErrorCode expectedCode) {
        assertThat(cluster.sendGet(2, KEY, token, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
