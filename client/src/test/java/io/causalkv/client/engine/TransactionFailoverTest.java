package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions whose leader, node 0, stops or fails. */
class TransactionFailoverTest extends EngineFixture {
    private static final Transaction INCREMENT = Transaction.of(new Step.Add(KEY, 1));
    private static final Transaction WITH_RECEIPT =
            INCREMENT.withReceipt(new Receipt(KEY.withSortKey(VALUE), Expiration.NEVER));
    private static final TransactionOutcome APPLIED =
            new TransactionOutcome(true, TransactionOutcome.NO_FALSE_CONDITION, List.of(), false);

    @BeforeEach
    void answerTransactions() {
        cluster.nodes.forEach(node -> node.interceptor = request -> request instanceof Request.Transact
                ? new Reply.Transacted(request.id(), Context.EMPTY, APPLIED)
                : null);
    }

    @Test
    void awaitsTheReplyOfAStoppingNodeAfterLeavingItsSite() {
        cluster.nodes.get(0).available = false;
        cluster.runFor(10_000);
        cluster.nodes.get(0).extraDelayMicros = 700_000;

        assertThat(runTransaction(INCREMENT).getResult()).isEqualTo(APPLIED);

        assertThat(getBoundSite()).isEqualTo("s1");
        assertThat(cluster.listReceivers(Request.Transact.class)).containsExactly(0);
    }

    @Test
    void hedgesNoCallWithoutAReceipt() {
        cluster.nodes.get(0).extraDelayMicros = 10_000_000;

        assertThat(runTransaction(INCREMENT).getFailure().isIndeterminate()).isTrue();

        assertThat(cluster.listReceivers(Request.Transact.class)).containsExactly(0);
    }

    @Test
    void hedgesNoCallWithAReceipt() {
        restartEngine(CONFIG.withRebindEnabled(false));
        cluster.nodes.get(0).extraDelayMicros = 1_500_000;

        runTransaction(WITH_RECEIPT).getResult();

        assertThat(cluster.listReceivers(Request.Transact.class)).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void avoidsALeaderThatHasFailedWhileTheClientWasIdle(boolean isReadOnly) {
        restartEngine(CONFIG.withSite("s3"));
        runTransaction(WITH_RECEIPT).getResult();
        cluster.runFor(40_000_000);
        cluster.nodes.get(0).mode = FakeCluster.Mode.SILENT;
        cluster.liveNodes = NodeSet.of(1, 2, 3);
        cluster.runFor(3_000_000);

        Outcome<TransactionOutcome> outcome =
                runTransaction(isReadOnly ? Transaction.of(new Step.Read(KEY, false)) : WITH_RECEIPT);

        assertThat(outcome.getResult()).isEqualTo(APPLIED);
        assertThat(outcome.latencyMicros).isLessThan(1_000_000);
    }

    @Test
    void sendsTheCallsOfAnActiveClientWithoutAPrecedingPing() {
        restartEngine(CONFIG.withSite("s3"));
        runTransaction(WITH_RECEIPT).getResult();

        for (int count = 0; count < 10; count++) {
            cluster.runFor(1_100_000);
            assertThat(runTransaction(WITH_RECEIPT).latencyMicros)
                    .as("one round trip")
                    .isLessThan(125_000);
        }
    }

    private Outcome<TransactionOutcome> runTransaction(Transaction transaction) {
        return cluster.runOperation(callback -> engine.runTransaction(session, transaction, callback));
    }
}
