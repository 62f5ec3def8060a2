package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Known issues of reads after the nodes 0 and 1 have lost the only copies of a write. Each test ends with the faulty result. */
class LostShardReadTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session writer = cluster.openSession(3);

    @BeforeEach
    void loseLatestWrite() {
        writer.putValue(KEY);
        cluster.awaitConvergence();
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 2);
        cluster.runFor(3 * SECOND);
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        List<SimulatedNode> holders = List.of(cluster.getNode(0), cluster.getNode(1));
        holders.forEach(SimulatedNode::killNode);
        holders.forEach(SimulatedNode::wipeDisk);
        cluster.runFor(SECOND);
        holders.forEach(SimulatedNode::startNode);
        cluster.runFor(15 * SECOND);
    }

    /** With a fix, the last read returns the rewritten version. */
    @Test
    void isExpectedToFailToServeARewrittenKeyAfterAllNodesHaveRestarted() {
        ScriptedCluster.Session session = cluster.openSession(2);
        Version rewritten = session.putValue(KEY);
        assertThat(session.getValue(KEY).version()).isEqualTo(rewritten);

        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(15 * SECOND);

        assertThat(cluster.openSession(2).getRefusal(KEY).code()).isEqualTo(ErrorCode.RECOVERING);
    }
}
