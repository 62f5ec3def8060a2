package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static io.causalkv.simulator.support.TransactionCluster.SHORT_AGE_CONFIG;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.FixedWriteTime;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write with a fixed time, whose attempts arrive late and through the engines of different sites. */
class FixedWriteTimeTest {
    private TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesToALaterWriteThatItsReplicaLacks(boolean isDelete) {
        long timeMicros = cluster.nodes.getClusterTimeMicros();
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 2);
        cluster.runFor(MILLISECOND);
        cluster.sendWrite(0, cluster.createWrite(KEY, isDelete ? null : "later"));
        cluster.runFor(4 * SECOND);

        assertThat(sendWrite(2, timeMicros, new Mutation(KEY, encodeText("delayed"))))
                .isInstanceOf(Version.class);

        cluster.assertValueEverywhere(KEY, isDelete ? null : "later");
    }

    @Test
    void keepsTheTransactionsBetweenItsAttempts() {
        long timeMicros = cluster.nodes.getClusterTimeMicros();
        var put = new Mutation(KEY, encodeText("100"), Expiration.ofTimeToLive(Duration.ofHours(1)));

        var versions = IntStream.range(0, 10).mapToObj(index -> {
            Object version = sendWrite(index % 5, timeMicros, put);
            cluster.runTransaction(0, Transaction.of(new Step.Add(KEY, 1)));
            return version;
        });

        assertThat(versions.distinct()).singleElement().isInstanceOf(Version.class);
        cluster.assertValueEverywhere(KEY, "110");
    }

    @Test
    void ordersDifferentWritesOfOneTime() {
        long timeMicros = cluster.nodes.getClusterTimeMicros();

        var first = (Version) sendWrite(0, timeMicros, new Mutation(KEY, encodeText("first")));
        var second = (Version) sendWrite(2, timeMicros, new Mutation(KEY, encodeText("second")));

        assertThat(first).isNotEqualTo(second);
        cluster.assertValueEverywhere(KEY, first.isNewerThan(second) ? "first" : "second");
    }

    @Test
    void isRefusedOnceALaterDeleteMayBePurged() {
        cluster = TransactionCluster.startWithLeader(SHORT_AGE_CONFIG);
        long timeMicros = cluster.nodes.getClusterTimeMicros();
        cluster.runFor(MILLISECOND);
        cluster.sendWrite(0, cluster.createWrite(KEY, null));
        cluster.runFor(SECOND);
        cluster.runUntil(() -> cluster.nodes.getNode(0).findRow(KEY) == null, PURGE_MICROS);

        assertThat(sendWrite(0, timeMicros, new Mutation(KEY, encodeText("delayed"))))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.VERSION_EXPIRED));

        cluster.assertValueEverywhere(KEY, null);
    }

    @Test
    void asksForANewTimeAtItsFirstConflict() {
        long timeMicros = cluster.nodes.getClusterTimeMicros();
        cluster.runFor(10 * MILLISECOND);
        var bounds = new AttemptBounds(cluster.nodes.getClusterTimeMicros(), 0, 0);
        var transaction = Transaction.of(new Step.Put(KEY, encodeText("transaction")));
        cluster.sendRequest(0, new Request.Transact(0, transaction, Context.EMPTY, 0, bounds));
        var put = new Mutation(KEY, encodeText("put"));

        assertThat(sendWrite(2, timeMicros, put)).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.VERSION_EXPIRED);
            assertThat(failure.indeterminateVersion()).isNull();
        });
        assertThat(cluster.nodes.getClusterTimeMicros() - timeMicros).isLessThan(2 * SECOND);

        assertThat(sendWrite(2, cluster.nodes.getClusterTimeMicros(), put)).isInstanceOf(Version.class);
        cluster.assertValueEverywhere(KEY, "put");
    }

    /** Returns the version or the failure. */
    private Object sendWrite(int siteId, long timeMicros, Mutation mutation) {
        var client = new SimulatedClient(
                cluster.nodes,
                ScriptedCluster.MAP.getSites().get(siteId),
                EngineConfig.DEFAULT.withRebindEnabled(false));
        var session = new SessionState();
        session.setVersionTimeMapper(new FixedWriteTime(timeMicros));
        var outcomes = new ArrayList<Object>();
        client.getEngine().applyMutation(session, mutation, Callback.of(outcomes::add, outcomes::add));
        cluster.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
        return outcomes.getFirst();
    }
}
