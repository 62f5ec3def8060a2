package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.SessionState;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction without a receipt cannot be repeated, so it must not be the request that discovers a failed connection. */
final class IdleConnectionTest {
    private final TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);
    private final SimulatedClient client =
            new SimulatedClient(cluster.nodes, ScriptedCluster.MAP.getSites().get(3), EngineConfig.DEFAULT);

    /** The client's connection to the leader, node 0, gets no reset. After two minutes, an idle client pings twice a minute. */
    @ParameterizedTest
    @CsvSource({"true,3", "false,3", "true,60", "false,60"})
    void appliesATransactionAfterAPowerLossOfTheLeader(boolean usesOtherShard, int outageSeconds) {
        cluster.runFor(120 * SECOND);
        assertThat(incrementCounter()).isEqualTo(1);
        cluster.injectFault(NodeAction.POWER_LOSS, outageSeconds * SECOND, 0);
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), (outageSeconds + 1) * SECOND, 0);
        runWithoutTheLeader(10 * SECOND, usesOtherShard);

        assertThat(incrementCounter()).isEqualTo(2);
    }

    @Test
    void addsNoRoundTripOnTheIdleConnectionOfAnActiveClient() {
        incrementCounter();
        long busyMicros = measureIncrementMicros();
        runWithoutTheLeader(10 * SECOND, true);

        assertThat(measureIncrementMicros()).isLessThan(busyMicros + 30 * MILLISECOND);
    }

    private void runWithoutTheLeader(long durationMicros, boolean usesOtherShard) {
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += SECOND / 2) {
            if (usesOtherShard) {
                runTransaction(
                        Transaction.of(new Step.Read(ScriptedCluster.getKeys(1).getFirst())));
            }
            cluster.runFor(SECOND / 2);
        }
    }

    private long measureIncrementMicros() {
        long startMicros = cluster.nodes.getTrueTimeMicros();
        incrementCounter();
        return cluster.nodes.getTrueTimeMicros() - startMicros;
    }

    private long incrementCounter() {
        return runTransaction(Transaction.of(new Step.Add(TransactionCluster.KEY, 1)))
                .getLastResult()
                .number();
    }

    private TransactionOutcome runTransaction(Transaction transaction) {
        var outcomes = new ArrayList<TransactionOutcome>();
        client.getEngine()
                .runTransaction(
                        new SessionState(),
                        transaction,
                        Callback.of(
                                outcomes::add, failure -> assertThat(failure).isNull()));
        cluster.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
        return outcomes.getFirst();
    }
}
