package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static io.causalkv.simulator.support.TransactionCluster.SHORT_AGE_CONFIG;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static io.causalkv.simulator.support.TransactionCluster.createItemKey;
import static io.causalkv.simulator.support.TransactionCluster.toOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.support.TransactionCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node does with an attempt that arrives after its deadline, or after the receipt of its call has gone. */
class LateAttemptTest {
    private static final Transaction INCREMENT = Transaction.of(new Step.Add(KEY, 1));
    private static final Key RECEIPT_KEY = createItemKey(0);

    private final TransactionCluster cluster = TransactionCluster.startWithLeader(SHORT_AGE_CONFIG);

    @Test
    void refusesATransactionAfterItsDeadline() {
        Request.Transact request = createRequest(INCREMENT, new AttemptBounds(0, getTime() + SECOND, 0));
        assertThat(toOutcome(cluster.sendRequest(1, request)).isApplied()).isTrue();
        cluster.runFor(SECOND);

        assertRefusal(cluster.sendRequest(1, request), ErrorCode.DEADLINE_PASSED);

        assertThat(cluster.getLatest(0, KEY)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(longs = {SECOND, PURGE_MICROS})
    void refusesAnAttemptWhoseReceiptHasExpired(long delayMicros) {
        Transaction transaction = INCREMENT.withReceipt(new Receipt(RECEIPT_KEY, new Expiration(SECOND, true)));
        Request.Transact request = createRequest(transaction, new AttemptBounds(0, 0, getTime()));
        cluster.sendRequest(0, request);
        assertThat(toOutcome(cluster.sendRequest(0, request)).isReplayed()).isTrue();
        cluster.runFor(delayMicros);

        assertRefusal(cluster.sendRequest(0, request), ErrorCode.WRITE_CONFLICT);

        Request.Transact laterCall = createRequest(transaction, new AttemptBounds(0, 0, getTime()));
        assertThat(toOutcome(cluster.sendRequest(0, laterCall)).getLastResult().number())
                .isEqualTo(2);
    }

    @Test
    void refusesAHedgeAfterTheReceiptThatItsCallReplayedHasExpired() {
        Transaction transaction = INCREMENT.withReceipt(new Receipt(RECEIPT_KEY, new Expiration(2 * SECOND, true)));
        cluster.runTransaction(0, transaction);
        cluster.runFor(SECOND);
        Request.Transact request = createRequest(transaction, new AttemptBounds(0, getTime() + 3 * SECOND, getTime()));
        assertThat(toOutcome(cluster.sendRequest(0, request)).isReplayed()).isTrue();
        cluster.runFor(2 * SECOND);

        assertRefusal(cluster.sendRequest(0, request), ErrorCode.WRITE_CONFLICT);

        assertThat(cluster.getLatest(0, KEY)).isEqualTo("1");
    }

    @Test
    void refusesAnAttemptWhoseReceiptWasDeleted() {
        Request.Transact request = createRequest(
                INCREMENT.withReceipt(new Receipt(RECEIPT_KEY, Expiration.NEVER)), new AttemptBounds(0, 0, getTime()));
        cluster.sendRequest(0, request);
        cluster.sendWrite(1, cluster.createWrite(RECEIPT_KEY, null));

        assertRefusal(cluster.sendRequest(0, request), ErrorCode.WRITE_CONFLICT);
    }

    @Test
    void refusesAWriteWhoseTimeToLiveHasBegun() {
        var write = new Request.Write(
                0, cluster.createWrite(KEY, "1").items(), Context.EMPTY, false, getTime() + 100 * MILLISECOND);
        cluster.runFor(200 * MILLISECOND);

        assertRefusal(cluster.sendRequest(0, write), ErrorCode.DEADLINE_PASSED);
        assertThat(cluster.getLatest(0, KEY)).isNull();
    }

    private static Request.Transact createRequest(Transaction transaction, AttemptBounds bounds) {
        return new Request.Transact(0, transaction, Context.EMPTY, Long.MAX_VALUE, bounds);
    }

    private long getTime() {
        return cluster.nodes.getClusterTimeMicros();
    }
}
