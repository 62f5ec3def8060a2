package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.createItemKey;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An open bug in which a transaction is refused although all of its replicas run. */
@SuppressWarnings("FutureReturnValueIgnored") // Background requests are judged by their effects.
class TransactionRefusalTest {
    private static final Key PRICE = createItemKey(0);
    private static final Key CURRENCY = createItemKey(1);

    private final TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    @Test
    void isExpectedToFailToCommitSeveralKeysBesideContinuousBatchesAndPuts() {
        cluster.scheduleRepeating(10 * MILLISECOND, () -> cluster.startRequest(2, createBatch()));
        cluster.runFor(5 * MILLISECOND);
        cluster.scheduleRepeating(10 * MILLISECOND, () -> cluster.startRequest(0, cluster.createWrite(PRICE, "put")));
        cluster.runFor(SECOND);
        var putBoth = Transaction.of(new Step.Put(PRICE, encodeText("1")), new Step.Put(CURRENCY, encodeText("1")));

        List<Reply> replies = Stream.generate(() -> cluster.sendTransaction(0, putBoth))
                .limit(10)
                .toList();

        assertThat(replies)
                .filteredOn(Reply.Failure.class::isInstance)
                .hasSizeGreaterThan(4)
                .allSatisfy(reply -> TransactionCluster.assertRefusal(reply, ErrorCode.WRITE_ABORTED));
    }

    private Request.Write createBatch() {
        var version = new Version(cluster.nodes.getClusterTimeMicros(), 7);
        return new Request.Write(
                0,
                Stream.of(PRICE, CURRENCY)
                        .map(key -> new WriteItem(key, version, encodeText("batch"), Versioned.NO_EXPIRY))
                        .toList(),
                Context.EMPTY,
                false);
    }
}
