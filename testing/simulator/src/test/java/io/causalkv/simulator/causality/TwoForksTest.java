package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Node 0 reboots from an image, and nodes 2, 4 and 5 restart with clocks that are 20 s behind. Nodes 1 and 3 have the entries of that
 * period, so shard 0 has one fork and shard 1 has two.
 */
class TwoForksTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 1, 3)));
    private static final Key ONE_FORK_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key TWO_FORKS_KEY = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @Test
    void regainsTheWriteOfTheShardWithOneFork() {
        Version lost = loseWrite(ONE_FORK_KEY);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(cluster.getNode(nodeId).findRow(ONE_FORK_KEY).version())
                    .as("the row of nodeId=%d", nodeId)
                    .isEqualTo(lost);
        }
        assertThat(writer.getValue(ONE_FORK_KEY).version()).isEqualTo(lost);
    }

    /** A known issue: journal/bugs/fork_of_other_shard_blocks_offer.md. */
    @Test
    void isExpectedToFailToRegainTheWriteOfTheShardWithTwoForksWithoutAnOperator() {
        Version lost = loseWrite(TWO_FORKS_KEY);
        assertThat(writer.getRefusal(TWO_FORKS_KEY)).isNotNull();

        cluster.acceptLoss(1);
        cluster.runFor(20 * SECOND);

        cluster.awaitConvergence();
        assertThat(writer.getRefusal(TWO_FORKS_KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(cluster.openSession(0).getValue(TWO_FORKS_KEY).version()).isEqualTo(lost);
    }

    /** Returns 26 s after the restart of the last node. */
    private Version loseWrite(Key key) {
        writer.putValue(key);
        cluster.runFor(SECOND);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(19 * SECOND);
        Version lost = writer.putValue(key);
        cluster.runFor(SECOND);
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 4, 5);
        cluster.injectFault(NodeAction.KILL, 25 * SECOND, 3);
        cluster.injectFault(NodeAction.KILL, 35 * SECOND, 1);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        List.of(2, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(60 * SECOND);
        return lost;
    }
}
