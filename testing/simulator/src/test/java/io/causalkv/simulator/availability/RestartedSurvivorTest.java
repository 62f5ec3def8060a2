package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 restarts while the other replicas of its shard are down, and cannot resume its stream without them. */
class RestartedSurvivorTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session session = cluster.openSession(3);

    @Test
    void failsAWriteWithoutWaitingForThePeers() {
        restartSurvivor();

        assertThat(cluster.sendRequest(0, cluster.createPut(KEY)))
                .isInstanceOfSatisfying(Reply.Failure.class, refusal -> {
                    assertThat(refusal.code()).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
                    assertThat(refusal.canWait()).isFalse();
                });
        long startMicros = cluster.getDiagnostics(3).timeMicros();
        assertThat(session.getPutRefusal(KEY).code()).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS);
        assertThat(cluster.getDiagnostics(3).timeMicros() - startMicros).isLessThan(250 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 600, 1000})
    void completesAWriteWhileThePeersStart(int delayMillis) {
        restartSurvivor();
        cluster.runUntil(() -> cluster.getNode(1).isRunning(), 30 * SECOND);
        cluster.runFor(delayMillis * MILLISECOND);

        assertThat(session.putValue(KEY)).isNotNull();
    }

    @Test
    void completesAWriteDuringAnOrdinaryRestartOfAllReplicas() {
        session.putValue(KEY);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(NodeAction.KILL, 200 * MILLISECOND, 0);
        cluster.injectFault(NodeAction.KILL, 1500 * MILLISECOND, 1, 2);
        cluster.runFor(100 * MILLISECOND);

        assertThat(session.putValue(KEY)).isNotNull();
    }

    private void restartSurvivor() {
        session.putValue(KEY);
        cluster.awaitConvergence();
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 0);
        cluster.runFor(4 * SECOND);
        cluster.injectFault(NodeAction.KILL, 20 * SECOND, 1, 2);
        cluster.runFor(10 * SECOND);
        // The client waits for a node to which it has just reconnected.
        session.getPutRefusal(KEY);
        cluster.runFor(4 * SECOND);
    }
}
