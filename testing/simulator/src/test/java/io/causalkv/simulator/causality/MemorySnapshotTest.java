package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The process of node 0 continues from a snapshot of its machine's memory and disks. Its only shard is on nodes 0, 1 and 2. */
class MemorySnapshotTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long OUTAGE_MICROS = 30 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session writer = cluster.openSession(0);
    private Version olderVersion;

    @BeforeEach
    void writeOlderVersion() {
        olderVersion = writer.putValue(KEY);
        cluster.runFor(SECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void regainsAWriteThatTheLostProcessCoordinated(boolean restoresClock) {
        Runnable restoreSnapshot = takeSnapshot(restoresClock);
        Version written = writer.putValue(KEY);
        cluster.runFor(SECOND);

        restoreSnapshot.run();

        assertNoStaleRead(written, 10 * SECOND);
        assertThat(cluster.getCount("event.rollback_detected")).isOne();
        assertReadReturns(written);
        cluster.awaitConvergence();
    }

    /** No clock shows the pause, and the process passes the position of the write before it hears another node. */
    @ParameterizedTest
    @ValueSource(ints = {500, 4000})
    void regainsAWriteThatAnIsolatedProcessWithRestoredClocksHasPassed(int isolationMillis) {
        Runnable restoreSnapshot = cluster.getNode(0).takeMemorySnapshot(true);
        Version written = writeAtNewProcess();

        restoreSnapshot.run();
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1, 2, 3, 4, 5), Direction.BOTH),
                isolationMillis * MILLISECOND,
                0);

        assertNoStaleRead(written, 15 * SECOND);
        assertThat(cluster.getCount("event.rollback_detected")).isOne();
        assertReadReturns(written);
        cluster.awaitConvergence();
    }

    @Test
    void regainsAWriteOfALostPeriodBelowTheFailureTimeout() {
        long snapshotMicros = cluster.getCluster().getTrueTimeMicros();
        Runnable restoreSnapshot = cluster.getNode(0).takeMemorySnapshot(false);
        Version written = writeAtNewProcess();
        assertThat(cluster.getCluster().getTrueTimeMicros() - snapshotMicros).isLessThan(900 * MILLISECOND);

        restoreSnapshot.run();

        assertNoStaleRead(written, 10 * SECOND);
        assertThat(cluster.getCount("event.rollback_detected")).isOne();
        assertReadReturns(written);
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    /** A known issue: journal/bugs/memory_snapshot_reads_stale.md. Every node that has heard the lost period is down. */
    @Test
    void isExpectedToFailToRefuseAWriteOfWhichNoRunningNodeKnows() {
        List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        cluster.runFor(2 * SECOND);
        Runnable restoreSnapshot = takeSnapshot(false);
        writer.putValue(KEY);
        assertThat(getToken().getDots()).extracting(Dot::origin).containsExactly(0);
        List.of(1, 5).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        cluster.getNode(0).pauseNode();
        cluster.runFor(SECOND / 10);
        cluster.getNode(0).resumeNode();

        restoreSnapshot.run();
        List.of(2, 3, 4).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(8 * SECOND);

        assertReadReturns(olderVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheTargetOfAHandoffThatASoleSurvivorHasLost(boolean restoresClock) {
        writer.moveToSite(1);
        writer.getValue(KEY);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 2);
        Version written = writer.putValue(KEY);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1);
        Runnable restoreSnapshot = takeSnapshot(restoresClock);
        writer.moveToSite(0);
        for (int round = 0; round < 3; round++) {
            cluster.runFor(2 * SECOND);
            writer.getValue(KEY);
        }
        assertThat(getToken().getDots()).isEmpty();
        assertThat(getToken().getLimit(1)).isLessThan(written.timestamp());

        restoreSnapshot.run();

        assertNoStaleRead(written, OUTAGE_MICROS);
        cluster.awaitConvergence();
        assertReadReturns(written);
    }

    /** The peers fail before the pause, or after they have fenced node 0. A frontier above its stream is then no evidence. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void resumesTheStreamOfASoleSurvivorAfterAPause(int peerUptimeSeconds) {
        cluster.injectFault(NodeAction.PAUSE, 8 * SECOND, 0);
        cluster.runFor(peerUptimeSeconds * SECOND);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 2);
        cluster.runFor((11 - peerUptimeSeconds) * SECOND);

        assertThat(cluster.getDiagnostics(0).replicas().getFirst().status().getMaxReceived())
                .isGreaterThan(cluster.getCluster().getTrueTimeMicros() - SECOND);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();
        assertThat(writer.getValue(KEY).version()).isEqualTo(olderVersion);
    }

    private Runnable takeSnapshot(boolean restoresClock) {
        Runnable restoreSnapshot = cluster.getNode(0).takeMemorySnapshot(restoresClock);
        cluster.runFor(3 * SECOND);
        return restoreSnapshot;
    }

    /** Writes as soon as the process of the lost period can coordinate the write. */
    private Version writeAtNewProcess() {
        cluster.runUntil(
                () -> cluster.getDiagnostics(0).available()
                        && !cluster.getDiagnostics(0).replicas().getFirst().mayBeRolledBack(),
                3 * SECOND);
        Version written = writer.putValue(KEY);
        assertThat(getToken().getDots()).extracting(Dot::origin).contains(0);
        return written;
    }

    private Context getToken() {
        return writer.checked.getState().getContext();
    }

    private void assertNoStaleRead(Version expected, long durationMicros) {
        long endMicros = cluster.getCluster().getTrueTimeMicros() + durationMicros;
        while (cluster.getCluster().getTrueTimeMicros() < endMicros) {
            if (cluster.sendGet(0, KEY, getToken(), Request.ReadMode.LATEST) instanceof Reply.Value value) {
                assertThat(value.version()).isEqualTo(expected);
            }
            cluster.runFor(SECOND / 50);
        }
    }

    private void assertReadReturns(Version expected) {
        assertThat(cluster.sendGet(0, KEY, getToken(), Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(expected));
    }
}
