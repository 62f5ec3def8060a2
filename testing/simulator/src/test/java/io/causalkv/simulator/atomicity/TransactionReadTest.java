package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static io.causalkv.simulator.support.TransactionCluster.createItemKey;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static io.causalkv.simulator.support.TransactionCluster.toOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.transaction.TransactionCounter;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader reads while plain writes of the same keys are in flight: rules C3 and C5. */
@SuppressWarnings("FutureReturnValueIgnored") // Background requests are judged by their effects.
class TransactionReadTest {
    private static final Key OTHER_KEY = createItemKey(0);
    private static final Transaction PUT_IF_ABSENT = new Transaction(
            List.of(new Condition.Absent(KEY)),
            List.of(new Step.Put(KEY, encodeText("conditional")), new Step.Put(OTHER_KEY, encodeText("conditional"))));

    private final TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    @Test
    void ignoresAWriteThatItsOriginAborts() {
        cluster.dropMessages(1200 * MILLISECOND, 2, PeerMessage.Acknowledge.class, PeerMessage.Status.class);
        CompletableFuture<Reply> put = cluster.startRequest(2, cluster.createWrite(KEY, "aborted"));
        cluster.runFor(200 * MILLISECOND);

        assertThat(cluster.getLatest(0, KEY)).isNull();
        assertRefusal(cluster.awaitReply(put), ErrorCode.WRITE_ABORTED);
    }

    @Test
    void readsACommittedWriteThatTheGateHides() {
        cluster.dropMessages(500 * MILLISECOND, 0, PeerMessage.FrontierMessage.class);
        Context dependency = cluster.sendWrite(
                3, cluster.createWrite(ScriptedCluster.getKeys(1).getFirst(), "dependency"));
        cluster.sendWrite(0, (Request.Write) cluster.createWrite(KEY, "hidden").withContext(dependency));
        cluster.runFor(20 * MILLISECOND);

        assertThat(cluster.getValue(0, KEY, Context.EMPTY)).isNull();
        assertThat(cluster.getLatest(0, KEY)).isEqualTo("hidden");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seesAnAcknowledgedPutThatTheLeaderLacks(boolean isUndecidedAtVoter) {
        interruptStreamsToLeader(300 * MILLISECOND);
        cluster.sendWrite(2, cluster.createWrite(KEY, "plain"));
        if (isUndecidedAtVoter) {
            cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 2);
        }

        assertThat(cluster.runTransaction(0, PUT_IF_ABSENT).isApplied()).isFalse();
    }

    @Test
    void seesAPutThatSettlesAtTheVotersBeforeTheRoundArrives() {
        interruptStreamsToLeader(100 * MILLISECOND);
        cluster.sendWrite(2, cluster.createWrite(KEY, "plain"));
        cluster.dropMessages(SECOND, 1, PeerMessage.Consensus.class);
        cluster.dropMessages(SECOND, 2, PeerMessage.Consensus.class);

        assertThat(cluster.runTransaction(0, PUT_IF_ABSENT).isApplied()).isFalse();
    }

    @Test
    void seesAPutBeyondTheSizeLimitOfAReport() {
        Request.Write older = cluster.createWrite(KEY, "older");
        cluster.runFor(MILLISECOND);
        cluster.sendWrite(0, cluster.createWrite(KEY, "base"));
        interruptStreamsToLeader(300 * MILLISECOND);
        IntStream.range(0, 300).forEach(_ -> cluster.startRequest(2, older));
        cluster.sendWrite(2, cluster.createWrite(KEY, "newest"));

        assertThat(cluster.getLatest(0, KEY)).isEqualTo("newest");
    }

    @Test
    void seesANewItemInAReadOfTheWholePartition() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "settled"));
        cluster.runFor(SECOND);
        interruptStreamsToLeader(300 * MILLISECOND);
        cluster.sendWrite(2, cluster.createWrite(OTHER_KEY, "unseen"));

        assertThat(cluster.runTransaction(0, Transaction.of(new Step.ReadPartition(KEY, true)))
                        .getLastResult()
                        .items())
                .extracting(WriteItem::key)
                .containsExactly(KEY, OTHER_KEY);
    }

    @Test
    void neverPublishesTheDecisionOfAFirstRoundThatWasRepeated() {
        interruptStreamsToLeader(300 * MILLISECOND);
        cluster.sendWrite(2, cluster.createWrite(KEY, "plain"));
        assertThat(cluster.runTransaction(0, PUT_IF_ABSENT).isApplied()).isFalse();

        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.runFor(2 * SECOND);

        assertThat(cluster.getLatest(1, OTHER_KEY)).isNull();
    }

    @Test
    void doesNotShareASecondRoundWithALaterRequest() {
        interruptStreamsToLeader(300 * MILLISECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1), Direction.INBOUND).restrictToType(PeerMessage.Append.class),
                SECOND,
                0);
        cluster.sendWrite(2, cluster.createWrite(KEY, "first"));
        Request.Write newer = cluster.createWrite(KEY, "newer");
        CompletableFuture<Reply> repeated = cluster.startTransaction(0, Transaction.of(new Step.Read(KEY)));
        cluster.sendWrite(1, cluster.createWrite(OTHER_KEY, "second"));

        // This commit resolves the first round's report, just as the later request arrives.
        cluster.sendWrite(0, newer);

        assertThat(cluster.getLatest(0, OTHER_KEY)).isEqualTo("second");
        assertThat(toOutcome(cluster.awaitReply(repeated)).isApplied()).isTrue();
    }

    @Test
    void finishesBesideContinuousPlainWritesOfItsKey() {
        cluster.scheduleRepeating(2 * MILLISECOND, () -> cluster.startRequest(2, cluster.createWrite(KEY, "100")));
        cluster.runFor(SECOND);

        assertThat(cluster.runTransaction(0, Transaction.of(new Step.Add(KEY, 1)))
                        .getLastResult()
                        .number())
                .isEqualTo(101);
        assertThat(cluster.getCount(0, TransactionCounter.REEVALUATED)).isOne();
    }

    @Test
    void refusesASessionThatDependsOnAWriteOfItsKeyWhichTheLeaderLacks() {
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 2);
        cluster.runFor(500 * MILLISECOND);
        Context session = cluster.sendWrite(0, cluster.createWrite(OTHER_KEY, "own"))
                .addDot(Dot.forWrite(2, cluster.nodes.getClusterTimeMicros(), KEY));

        assertRefusal(
                cluster.sendRequest(0, new Request.Transact(0, PUT_IF_ABSENT, session)), ErrorCode.REPLICA_BEHIND);
        assertThat(cluster.sendRequest(0, new Request.Transact(0, Transaction.of(new Step.Read(OTHER_KEY)), session)))
                .isInstanceOf(Reply.Transacted.class);
    }

    @Test
    void refusesAKeyWhoseRowTheLeaderHasLost() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "plain"));
        cluster.runFor(PURGE_MICROS);
        cluster.dropMessages(5 * SECOND, 0, PeerMessage.TransferChunk.class);
        cluster.nodes.getNode(0).damageBlocks(LocatorRanges.FULL, Long.MAX_VALUE);
        CompletableFuture<Reply> reply = cluster.startTransaction(0, PUT_IF_ABSENT);
        cluster.nodes.getNode(0).discoverDamage();

        assertThat(cluster.awaitReply(reply) instanceof Reply.Transacted transacted
                        && transacted.outcome().isApplied())
                .isFalse();
    }

    @Test
    void makesTheReaderOfAFalseConditionDependOnWhatItRead() {
        Context writer = cluster.sendWrite(2, cluster.createWrite(KEY, "plain"));

        var reply = (Reply.Transacted) cluster.sendTransaction(0, PUT_IF_ABSENT);

        assertThat(reply.outcome().isApplied()).isFalse();
        assertThat(writer.getDots())
                .singleElement()
                .matches(dot ->
                        reply.context().listsWrite(dot) || reply.context().coversByLimit(dot));
    }

    @Test
    void hidesAValueFromLaterGetsOnceTheLeadersClockHasExpiredIt() {
        cluster.runTransaction(0, Transaction.of(new Step.Put(KEY, encodeText("brief"), new Expiration(SECOND, true))));
        cluster.runFor(800 * MILLISECOND);
        cluster.dropMessages(800 * MILLISECOND, 1, PeerMessage.FrontierMessage.class);
        cluster.runFor(150 * MILLISECOND);

        var reply = (Reply.Transacted) cluster.sendTransaction(0, Transaction.of(new Step.Read(KEY)));

        assertThat(reply.outcome().getLastResult().findItem()).isNull();
        assertThat(cluster.getValue(1, KEY, reply.context())).isNull();
    }

    private void interruptStreamsToLeader(long durationMicros) {
        cluster.dropMessages(durationMicros, 0, PeerMessage.Append.class, PeerMessage.TransferChunk.class);
    }
}
