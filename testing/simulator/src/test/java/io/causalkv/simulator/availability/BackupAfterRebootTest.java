package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.SimulatedBackups;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

/** Node 1 reboots with undecided writes in shard 0, which it shares with the nodes 0 and 2. It is also in shard 1. */
class BackupAfterRebootTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key DEPENDENT_KEY = ScriptedCluster.getKeys(0).getLast();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long OUTAGE_MICROS = 60 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final SimulatedBackups backups = new SimulatedBackups(
            cluster.getCluster(),
            cluster.testbed.ledger(),
            cluster.testbed.environment().random().splitSource());

    @Test
    void coversASettledWriteInsideTheGapOfAnotherShard() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0);
        cluster.runFor(5 * SECOND);
        startUndecidedPut();
        ScriptedCluster.Session session = cluster.openSession(1);
        Version dependency = session.putValue(OTHER_SHARD_KEY);
        session.checked.putValue(DEPENDENT_KEY, 0, Callback.of(_ -> {}, _ -> {}));
        cluster.runFor(20 * MILLISECOND);
        rebootNode();

        takeBackup();

        assertThat(backups.getLastRows()).containsKey(DEPENDENT_KEY);
        assertThat(backups.getLastRows().get(OTHER_SHARD_KEY))
                .extracting(Row::version)
                .isEqualTo(dependency);
    }

    @Test
    void coversASettledWriteAboveAnOpenGap() {
        cluster.injectFault(NodeAction.KILL, 2 * OUTAGE_MICROS, 0);
        cluster.runFor(5 * SECOND);
        rebootNode();
        // The frontier trails a laggard's stream, so the exports list the dots of its recent writes.
        cluster.injectFault(new Fault.SlowDisk(900 * MILLISECOND, 900 * MILLISECOND), 20 * SECOND, 1);
        cluster.runFor(5 * SECOND);
        backups.setRepeating(true);
        cluster.startWorkload(ScriptedCluster.KEYS, 20);
        cluster.runFor(20 * SECOND);
        backups.setRepeating(false);

        takeBackup();

        assertThat(backups.getLastCut().incompleteOrigins()).isEmpty();
    }

    @Test
    void exportsTheUndecidedWritesOfASoleSurvivorAndScansAgainOnceTheyAreDecided() {
        Request.Write put = startUndecidedPut();
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0, 2);
        rebootNode();

        takeBackup();
        int scanCount = backups.getScanCount();
        takeBackup();

        assertThat(backups.getLastRows().get(KEY)).extracting(Row::version).isEqualTo(put.version());
        assertThat(backups.getLastCut().incompleteOrigins()).contains(0, 2);
        assertThat(backups.getScanCount()).isEqualTo(scanCount);

        cluster.runFor(OUTAGE_MICROS);
        cluster.awaitConvergence();
        takeBackup();
        assertThat(backups.getScanCount()).isGreaterThan(scanCount);
    }

    private Request.Write startUndecidedPut() {
        cluster.cutLinks(SECOND, 1, 0, 2);
        Request.Write put = cluster.createPut(KEY);
        cluster.getNode(1).runAction(protocol -> protocol.handleRequest(put, _ -> {}));
        cluster.runFor(20 * MILLISECOND);
        return put;
    }

    private void rebootNode() {
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 1);
        cluster.runFor(10 * SECOND);
    }

    private void takeBackup() {
        backups.requestBackup();
        cluster.runUntil(() -> backups.findPendingBackup().isEmpty(), 20 * SECOND);
    }
}
