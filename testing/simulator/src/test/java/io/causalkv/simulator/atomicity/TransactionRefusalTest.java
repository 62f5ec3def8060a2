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
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Open bugs in which a transaction is refused although enough of its replicas run. */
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
                .allSatisfy(reply -> TransactionCluster.assertRefusal(reply, ErrorCode.REPLICA_BEHIND));
    }

    /** Node 2 has no write of the key, but its heartbeats have raised the frontier. */
    @Test
    void isExpectedToFailToServeASessionThatIsPastBothSurvivors() {
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 0, 1);
        cluster.runFor(9 * SECOND);
        Context frontier =
                cluster.nodes.getNode(2).getProtocol().getDiagnostics().frontier();
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 2);
        cluster.injectFault(NodeAction.KILL, MILLISECOND, 3, 4, 5); // They forget the lists of its writes.
        cluster.runFor(10 * SECOND);

        Reply reply = cluster.sendRequest(0, new Request.Transact(0, Transaction.of(new Step.Add(PRICE, 1)), frontier));

        TransactionCluster.assertRefusal(reply, ErrorCode.REPLICA_BEHIND);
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
