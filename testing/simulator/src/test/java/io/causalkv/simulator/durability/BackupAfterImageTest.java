package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.SimulatedBackups;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupAfterImageTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key DEPENDENT_KEY = ScriptedCluster.getKeys(1).getFirst();

    /** The image of node 0 has a fence of node 1, which returned in the lost period and coordinated the write. */
    @Test
    void waitsForALostWriteThatASettledRowOfAnotherShardDependsOn() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
        ScriptedCluster.Session writer = cluster.openSession(1);
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.PAUSE, 7 * SECOND, 1);
        cluster.runFor(6 * SECOND);
        cluster.getNode(0).takeBackup();
        // An empty disk acknowledges, but extends no stream that could expose the image.
        cluster.injectFault(NodeAction.WIPE, SECOND, 0);
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 15 * SECOND, 2);
        cluster.runFor(7 * SECOND);
        Version lost = writer.putValue(KEY);
        cluster.runFor(3 * SECOND);
        writer.putValue(DEPENDENT_KEY);
        cluster.runFor(3 * SECOND);
        cluster.injectFault(NodeAction.KILL, 25 * SECOND, 1);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(10 * SECOND);
        var backups = new SimulatedBackups(
                cluster.getCluster(),
                cluster.testbed.ledger(),
                cluster.testbed.environment().random().splitSource());

        backups.requestBackup();
        cluster.runUntil(() -> backups.findPendingBackup().isEmpty(), 60 * SECOND);

        assertThat(backups.getLastRows()).containsKey(DEPENDENT_KEY);
        assertThat(backups.getLastRows().get(KEY)).extracting(Row::version).isEqualTo(lost);
    }
}
