package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.SeedResult;
import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import io.causalkv.simulator.scenario.SimulatedBackups;
import io.causalkv.simulator.scenario.Workload;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@link SimulatedBackups} checks every backup as a causal snapshot. Shard 0 is on nodes 0, 1 and 2, and shard 1 on 1, 3 and 4. */
class BackupCutTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_KEY = ScriptedCluster.getKeys(0).getLast();
    private static final Key DEPENDENT_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long OUTAGE_MICROS = 100 * SECOND;
    private static final long FIRST_BACKUP_SEED = 1_000_000_000;

    private final ScriptedCluster cluster = ScriptedCluster.startWithShortVersionAge(ScriptedCluster.MAP, 5);
    private final SimulatedBackups backups = new SimulatedBackups(
            cluster.getCluster(),
            cluster.testbed.ledger(),
            cluster.testbed.environment().random().splitSource());

    @Test
    void hasEveryAcknowledgedWriteWhenANodeDiesUnderLoad() {
        cluster.startWorkload(ScriptedCluster.KEYS, 12);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1);

        takeBackup();

        assertThat(backups.getLastCut().incompleteOrigins()).isEmpty();
        assertThat(backups.getLastRows()).hasSizeGreaterThan(ScriptedCluster.KEYS.size() / 4);
    }

    @Test
    void repeatsNoRowWhileAMemberStaysDown() {
        Workload workload = cluster.startWorkload(ScriptedCluster.KEYS, 12);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1);
        cluster.runFor(6 * SECOND);
        workload.stopUsers();
        cluster.runFor(3 * SECOND);
        takeBackup();

        // Half of the simulated store's cursors add rows at random, as a real one may.
        IntStream addedRowCounts = IntStream.range(0, 30).map(_ -> {
            int rowCount = backups.countExportedRows();
            takeBackup();
            return backups.countExportedRows() - rowCount;
        });

        assertThat(addedRowCounts.anyMatch(count -> count == 0)).isTrue();
    }

    /** Node 0 commits the write when it returns, at a position below the cut that has passed its fence. */
    @Test
    void findsAWriteThatCommitsBehindAnEarlierCut() {
        cluster.cutLinks(SECOND, 0, 1, 2, 3, 4, 5);
        var put = cluster.createPut(KEY);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(put, _ -> {}));
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 15 * SECOND, 0);
        takeBackup();
        assertThat(backups.getLastRows()).doesNotContainKey(KEY);
        int scanCount = backups.getScanCount();
        cluster.runUntil(() -> cluster.getNode(0).isRunning(), 15 * SECOND);
        cluster.awaitConvergence();
        assertThat(cluster.getNode(1).findRow(KEY))
                .extracting(Row::position)
                .matches(position -> position < backups.getLastCut().position());

        takeBackup();

        assertThat(backups.getLastRows().get(KEY)).extracting(Row::version).isEqualTo(put.version());
        assertThat(backups.getScanCount()).isEqualTo(scanCount);
    }

    @Test
    void keepsATombstoneThroughRestartsUntilTheNextBackupHasIt() {
        var writer = cluster.openSession(0);
        writer.putValue(KEY);
        takeBackup();
        int scanCount = backups.getScanCount();
        Version delete = writer.deleteValue(KEY);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.injectFault(NodeAction.KILL, MILLISECOND, nodeId);
            cluster.runFor(20 * SECOND);
        }

        takeBackup();

        assertThat(backups.getLastRows().get(KEY)).extracting(Row::version).isEqualTo(delete);
        assertThat(backups.getScanCount()).isEqualTo(scanCount);
        cluster.testbed.awaitPurge();
    }

    @Test
    void scansAgainIfADeleteSinceTheLastBackupIsPurged() {
        var writer = cluster.openSession(0);
        writer.putValue(KEY);
        writer.putValue(OTHER_KEY);
        takeBackup();
        backups.releaseHolds();
        writer.deleteValue(KEY);
        cluster.awaitConvergence();
        cluster.testbed.awaitPurge();

        takeBackup();

        assertThat(backups.getLastRows()).containsOnlyKeys(OTHER_KEY);
    }

    @Test
    void namesTwoDownReplicasOnWhoseWritesNothingDepends() {
        Version put = cluster.openSession(0).putValue(KEY);
        cluster.awaitConvergence();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0, 2);
        cluster.runFor(3 * SECOND);
        Version laterPut = cluster.openSession(3).putValue(DEPENDENT_KEY);

        takeBackup();

        assertThat(backups.getLastCut().incompleteOrigins()).containsExactly(0, 2);
        assertThat(backups.getLastRows().values()).extracting(Row::version).containsExactlyInAnyOrder(put, laterPut);
    }

    @Test
    void waitsForADependencyThatOnlyDownReplicasHave() {
        var writer = cluster.openSession(0);
        cluster.cutLinks(2 * SECOND, 1, 0, 2);
        Version put = writer.putValue(KEY);
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0, 2);
        cluster.runFor(5 * SECOND);
        writer.moveToSite(3);
        writer.putValue(DEPENDENT_KEY);

        backups.requestBackup();
        cluster.runFor(50 * SECOND);

        assertThat(backups.findPendingBackup()).get().asString().contains("may depend on writes of node 0");
        cluster.runUntil(() -> backups.findPendingBackup().isEmpty(), 30 * SECOND);
        assertThat(backups.getLastRows().get(KEY)).extracting(Row::version).isEqualTo(put);
    }

    @ParameterizedTest
    @EnumSource(names = {"RANDOM_FAULTS", "TOPOLOGY_CHANGE"})
    void takesAChainOfBackupsUnderFaults(ScenarioKind kind) {
        long cutCount = 0;
        for (long seed = FIRST_BACKUP_SEED; seed < FIRST_BACKUP_SEED + 2; seed++) {
            SeedResult result = Simulation.runScenario(
                    seed, ScenarioGenerator.drawScenario(seed, kind), Trace.NONE, MessageFilter.NONE);

            assertThat(result.error()).isNull();
            cutCount += result.counters().getSum("backup.complete_cuts");
        }
        assertThat(cutCount).isGreaterThan(2);
    }

    private void takeBackup() {
        backups.requestBackup();
        cluster.runUntil(() -> backups.findPendingBackup().isEmpty(), 30 * SECOND);
    }
}
