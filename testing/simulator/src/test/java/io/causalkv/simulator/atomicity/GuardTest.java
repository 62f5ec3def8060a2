package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static io.causalkv.simulator.support.TransactionCluster.createItemKey;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static io.causalkv.simulator.support.TransactionCluster.toOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction and a plain write that cannot be ordered with it do not both succeed: rules C12 and V5. */
@SuppressWarnings("FutureReturnValueIgnored") // Background requests are judged by their effects.
class GuardTest {
    private static final Key PRICE = createItemKey(0);
    private static final Key CURRENCY = createItemKey(1);
    private static final Transaction PUT_BOTH = Transaction.of(
            new Step.Put(PRICE, encodeText("transaction")), new Step.Put(CURRENCY, encodeText("transaction")));

    private final TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    /** Its version is below the put of {@link #PRICE}, and above the absent {@link #CURRENCY}. */
    private final Request.Write batch = createBatch("batch");

    private Request.Write put = batch;

    @BeforeEach
    void putPrice() {
        cluster.runFor(MILLISECOND);
        put = cluster.createWrite(PRICE, "put");
        cluster.sendWrite(0, put);
        cluster.runFor(10 * MILLISECOND);
    }

    @Test
    void refusesABatchThatWouldSplitATransactionAtEveryMember() {
        cluster.runTransaction(0, PUT_BOTH);
        assertRefusalEverywhere(batch);
        cluster.runFor(5 * SECOND);
        assertRefusalEverywhere(batch);
        assertValues("transaction", "transaction");

        cluster.sendWrite(2, createBatch("later"));
        assertValues("later", "later");
    }

    @Test
    void acceptsARetryOfAWriteThatTheTransactionHasSeen() {
        cluster.sendWrite(2, batch);
        cluster.runTransaction(0, PUT_BOTH);

        cluster.sendWrite(1, batch);
        cluster.sendWrite(1, put);
        assertValues("transaction", "transaction");
    }

    @Test
    void refusesADeletionOfThePartitionThatWouldKeepHalfOfATransaction() {
        cluster.runTransaction(0, PUT_BOTH);

        assertRefusalEverywhere(new Request.Write(
                0,
                List.of(
                        new WriteItem(KEY, batch.version(), null, Versioned.NO_EXPIRY),
                        new WriteItem(
                                PartitionHeader.createTombstoneKey(KEY), batch.version(), null, Versioned.NO_EXPIRY)),
                Context.EMPTY,
                false));
    }

    /** The delays cover the batch before, in and after the log batch of each vote. */
    @ParameterizedTest
    @ValueSource(ints = {-30_000, -15_000, -100, 0, 100, 19_000, 19_900, 20_100, 20_500, 21_000, 22_000, 25_000})
    void ordersATransactionAfterAConflictingBatchOrRefusesTheBatch(int delayMicros) {
        cluster.setDropFilter((senderId, receiverId, message) ->
                senderId == 2 && receiverId == 0 && message instanceof PeerMessage.Append);
        CompletableFuture<Reply> transacted;
        CompletableFuture<Reply> written;
        if (delayMicros < 0) {
            written = cluster.startRequest(2, batch);
            cluster.runFor(-delayMicros);
            transacted = cluster.startTransaction(0, PUT_BOTH);
        } else {
            transacted = cluster.startTransaction(0, PUT_BOTH);
            cluster.runFor(delayMicros);
            written = cluster.startRequest(2, batch);
        }
        cluster.runFor(200 * MILLISECOND);
        cluster.setDropFilter((_, _, _) -> false);

        assertThat(toOutcome(cluster.awaitReply(transacted)).isApplied()).isTrue();
        if (cluster.awaitReply(written) instanceof Reply.Failure failure) {
            assertRefusal(failure, ErrorCode.WRITE_CONFLICT);
        }
        assertValues("transaction", "transaction");
    }

    @Test
    void countsAWriteThatItsOriginHasNotLoggedYet() {
        cluster.injectFault(NodeAction.DISK_STALL, 100 * MILLISECOND, 2);
        cluster.runFor(50 * MILLISECOND);
        CompletableFuture<Reply> written = cluster.startRequest(2, batch);
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 1 && message instanceof PeerMessage.Consensus);

        assertThat(cluster.runTransaction(0, PUT_BOTH).isApplied()).isTrue();
        assertThat(cluster.awaitReply(written)).isInstanceOf(Reply.Done.class);
        assertValues("transaction", "transaction");
    }

    @Test
    void refusesAWriteWhileItLogsACleanVote() {
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 1 && message instanceof PeerMessage.Consensus);
        cluster.injectFault(NodeAction.DISK_STALL, 100 * MILLISECOND, 2);
        cluster.startTransaction(0, PUT_BOTH);
        cluster.runFor(50 * MILLISECOND);

        assertRefusal(cluster.sendRequest(2, batch), ErrorCode.WRITE_CONFLICT);
    }

    /** The leader has an undecided put, so its first round carries no guard. The batch follows that round's votes. */
    @Test
    void reportsAConflictInTheSecondRound() {
        cluster.startRequest(0, cluster.createWrite(PRICE, "unseen"));
        cluster.runFor(10 * MILLISECOND);
        CompletableFuture<Reply> transacted = cluster.startTransaction(0, PUT_BOTH);
        cluster.runFor(35 * MILLISECOND);
        cluster.setDropFilter((senderId, receiverId, message) ->
                senderId == 2 && receiverId == 0 && message instanceof PeerMessage.Append);
        CompletableFuture<Reply> written = cluster.startRequest(2, batch);
        cluster.runFor(200 * MILLISECOND);
        cluster.setDropFilter((_, _, _) -> false);

        assertThat(toOutcome(cluster.awaitReply(transacted)).isApplied()).isTrue();
        assertThat(cluster.awaitReply(written)).isInstanceOf(Reply.Done.class);
        assertValues("transaction", "transaction");
    }

    @Test
    void withholdsAcknowledgmentsFromAnOriginThatLacksTheGuard() {
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 2 && message instanceof PeerMessage.Consensus);
        cluster.runTransaction(0, PUT_BOTH);

        assertRefusal(cluster.sendRequest(2, batch), ErrorCode.WRITE_ABORTED);
        cluster.runFor(SECOND);
        cluster.sendWrite(2, cluster.createWrite(KEY, "unrelated"));
        assertValues("transaction", "transaction");
    }

    @Test
    void sendsAGuardToAMemberThatHasMissedIt() {
        cluster.setDropFilter((senderId, receiverId, _) -> senderId == 2 || receiverId == 2);
        cluster.runFor(3 * SECOND);
        cluster.runTransaction(0, PUT_BOTH);
        cluster.runFor(3 * SECOND);
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(4 * SECOND);

        assertRefusalEverywhere(batch);
    }

    @Test
    void reportsNoSuccessFromTheAcknowledgmentOfAMemberThatHasLostItsGuards() {
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 2 && message instanceof PeerMessage.Consensus);
        Request.Write otherPut = cluster.createWrite(PRICE, "other");
        cluster.runFor(10 * MILLISECOND);
        runAfterFailure(cluster.createWrite(PRICE, "failed"));
        cluster.setDropFilter((_, _, message) -> message instanceof PeerMessage.Consensus);
        cluster.injectFault(NodeAction.WIPE, 100 * MILLISECOND, 1);
        cluster.runFor(8 * SECOND);

        assertRefusal(cluster.sendRequest(2, otherPut), ErrorCode.WRITE_ABORTED);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.sendWrite(2, cluster.createWrite(PRICE, "later"));
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "POWER_LOSS", "WIPE"})
    void keepsAGuardAcrossARestartAndAnElection(NodeAction action) {
        cluster.runTransaction(0, PUT_BOTH);
        cluster.runFor(SECOND);
        cluster.injectFault(action, 100 * MILLISECOND, 0);
        cluster.runFor(8 * SECOND);
        cluster.runTransaction(0, Transaction.of(new Step.Add(KEY, 1)));

        assertRefusalEverywhere(batch);
    }

    @Test
    void keepsAGuardAcrossASplit() {
        cluster.runTransaction(0, PUT_BOTH);
        cluster.runFor(SECOND);
        ClusterMap split = ScriptedCluster.splitFirstShard(cluster.nodes.getMap());
        cluster.nodes.commitMap(split);
        cluster.nodes.getNode(0).runAction(protocol -> protocol.installMap(split));
        cluster.runFor(3 * SECOND);

        assertRefusalEverywhere(batch);
    }

    @Test
    void ordersATransactionAfterItsSessionsFailedPut() {
        Request.Write failedPut = cluster.createWrite(PRICE, "failed");
        cluster.runFor(10 * MILLISECOND);
        runAfterFailure(failedPut);

        assertRefusalEverywhere(failedPut);
        cluster.sendWrite(1, put);
        cluster.assertValueEverywhere(PRICE, "transaction");
    }

    /** A restart commits the put without an acknowledgment, so only the raised version keeps the result. */
    @Test
    void ordersATransactionAfterAFailedPutThatACrashedOriginHasLogged() {
        Request.Write failedPut = cluster.createWrite(PRICE, "failed");
        logAndCrash(failedPut, 5 * SECOND);
        runAfterFailure(failedPut);
        cluster.runFor(10 * SECOND);

        cluster.assertValueEverywhere(PRICE, "transaction");
    }

    @Test
    void raisesNoResultAboveAnUnseenPutThatIsAcknowledged() {
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 2 && message instanceof PeerMessage.Consensus);
        Request.Write otherPut = cluster.createWrite(PRICE, "other");
        cluster.runFor(10 * MILLISECOND);
        runAfterFailure(cluster.createWrite(PRICE, "failed"));

        assertRefusal(cluster.sendRequest(2, otherPut), ErrorCode.WRITE_ABORTED);
    }

    @Test
    void refusesAPutOfANewFieldBelowARaisedPartitionTombstone() {
        Request.Write newField = cluster.createWrite(CURRENCY, "unseen");
        cluster.runFor(10 * MILLISECOND);
        runAfterFailure(cluster.createWrite(PRICE, "failed"), new Step.DeletePartition(KEY));

        assertRefusalEverywhere(newField);
        cluster.sendWrite(2, cluster.createWrite(CURRENCY, "later"));
        cluster.assertValueEverywhere(CURRENCY, "later");
    }

    @Test
    void refusesAPutBelowAFieldThatFollowsARaisedTombstoneInItsCycle() {
        Request.Write newField = cluster.createWrite(CURRENCY, "100");
        cluster.runFor(10 * MILLISECOND);
        var bounds = new AttemptBounds(cluster.nodes.getClusterTimeMicros(), 0, 0);
        var deletion = Transaction.of(new Step.ReadPartition(KEY, true), new Step.DeletePartition(KEY));
        // The next two transactions wait for this one, and so share a cycle.
        cluster.startTransaction(0, Transaction.of(new Step.Put(PRICE, encodeText("first"))));
        cluster.runFor(MILLISECOND);
        cluster.startRequest(0, new Request.Transact(0, deletion, Context.EMPTY, 0, bounds));
        cluster.runFor(MILLISECOND);
        cluster.startTransaction(0, Transaction.of(new Step.Add(CURRENCY, 1, Long.MIN_VALUE)));
        cluster.runFor(SECOND);

        assertRefusalEverywhere(newField);
        cluster.assertValueEverywhere(CURRENCY, "1");
    }

    @Test
    void refusesABatchThatWouldHalfSurviveATransactionThatDeletesItsPartition() {
        cluster.runTransaction(0, Transaction.of(new Step.DeletePartition(KEY)));

        assertRefusalEverywhere(batch);
        cluster.sendWrite(2, createBatch("later"));
        assertValues("later", "later");
    }

    @Test
    void refusesAClientsPutWhoseTimestampIsInTheRangeOfAnImport() {
        Request.Write otherPut = cluster.createWrite(PRICE, "other");
        cluster.runFor(10 * MILLISECOND);
        runAfterFailure(cluster.createWrite(PRICE, "failed"));
        long timestamp = otherPut.version().timestamp();
        PurgeHold hold = PurgeHold.createActive("catalog", "", timestamp - MILLISECOND, timestamp + MILLISECOND, 1);
        cluster.nodes.getNode(0).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        cluster.runFor(5 * SECOND);

        assertRefusalEverywhere(otherPut);
    }

    @Test
    void finishesBesideContinuousPutsAndBatches() {
        cluster.scheduleRepeating(70 * MILLISECOND, () -> cluster.startRequest(2, createBatch("batch")));
        cluster.scheduleRepeating(30 * MILLISECOND, () -> cluster.startRequest(0, cluster.createWrite(PRICE, "put")));

        for (int index = 0; index < 20; index++) {
            assertThat(cluster.runTransaction(0, PUT_BOTH).isApplied()).isTrue();
        }
    }

    /** The origin cannot know whether the batch was acknowledged, so its restart commits it. The last downtime outlasts the guard. */
    @ParameterizedTest
    @CsvSource({"2, false", "5, false", "5, true", "50, true"})
    void keepsATransactionWholeBesideABatchOfACrashedOrigin(int downtimeSeconds, boolean stopsOtherMember) {
        logAndCrash(batch, downtimeSeconds * SECOND);
        cluster.runTransaction(0, PUT_BOTH);
        if (stopsOtherMember) {
            cluster.injectFault(NodeAction.KILL, (downtimeSeconds + 3) * SECOND, 1);
        }
        cluster.runFor((downtimeSeconds + 10) * SECOND);

        assertValues("transaction", "transaction");
    }

    @Test
    void keepsATransactionWholeIfTheOriginOfABatchCrashesDuringItsRound() {
        cluster.setDropFilter((senderId, _, _) -> senderId == 2);
        cluster.startRequest(2, batch);
        cluster.runFor(10 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, 2);
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runTransaction(0, PUT_BOTH);
        cluster.runFor(10 * SECOND);

        assertValues("transaction", "transaction");
    }

    /** The origin returns while nobody knows the outcome of the transaction. After 50 s, the put is older than any closed guard. */
    @ParameterizedTest
    @CsvSource({"0, true", "50, true", "0, false"})
    void hidesAFailedPutThatAnUnpublishedTransactionHasNotSeen(int delaySeconds, boolean stopsLeader) {
        Request.Write failedPut = cluster.createWrite(PRICE, "failed");
        logAndCrash(failedPut, (delaySeconds + 2) * SECOND);
        cluster.runFor(delaySeconds * SECOND);
        cluster.setDropFilter((senderId, _, message) -> senderId != 0 && message instanceof PeerMessage.Consensus);
        cluster.startRequest(0, createSwap(failedPut));
        cluster.runFor(100 * MILLISECOND);
        if (stopsLeader) {
            cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        }
        assertFailedPutStaysHidden(6 * SECOND);

        cluster.setDropFilter((_, _, _) -> false);
        assertFailedPutStaysHidden(5 * SECOND);
        assertThat(cluster.getValue(1, PRICE, Context.EMPTY)).isEqualTo("transaction");
        assertThat(cluster.getValue(2, PRICE, Context.EMPTY)).isEqualTo("transaction");
    }

    /** The put commits while its origin cannot copy the result that it has missed. */
    @Test
    void hidesAFailedPutAtItsOriginUntilThatHasCaughtUp() {
        Request.Write failedPut = cluster.createWrite(PRICE, "failed");
        logAndCrash(failedPut, 5 * SECOND);
        assertThat(toOutcome(cluster.sendRequest(0, createSwap(failedPut))).isApplied())
                .isTrue();
        cluster.runFor(2 * SECOND);
        cluster.injectFault(NodeAction.KILL, 12 * SECOND, 0);
        cluster.setDropFilter((_, receiverId, message) ->
                receiverId == 2 && message.unwrapContent() instanceof PeerMessage.TransferChunk);

        assertFailedPutStaysHidden(10 * SECOND);

        cluster.setDropFilter((_, _, _) -> false);
        assertFailedPutStaysHidden(5 * SECOND);
        cluster.assertValueEverywhere(PRICE, "transaction");
    }

    private Request.Transact createSwap(Request.Write failedPut) {
        var swap = new Transaction(
                List.of(new Condition.ValueEquals(PRICE, encodeText("put"))),
                List.of(new Step.Put(PRICE, encodeText("transaction"))));
        return new Request.Transact(
                0, swap, Context.EMPTY, 0, new AttemptBounds(failedPut.version().timestamp(), 0, 0));
    }

    /** Reads {@link #PRICE} at the nodes 1 and 2 every 10 ms, also as a last resort. */
    private void assertFailedPutStaysHidden(long durationMicros) {
        var replies = new ArrayList<CompletableFuture<Reply>>();
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += 10 * MILLISECOND) {
            for (int nodeId = 1; nodeId <= 2; nodeId++) {
                if (cluster.nodes.getNode(nodeId).isRunning()) {
                    replies.add(cluster.startRequest(
                            nodeId, new Request.Get(0, PRICE, Context.EMPTY, Request.ReadMode.LATEST, true)));
                }
            }
            cluster.runFor(10 * MILLISECOND);
        }
        assertThat(replies.stream().map(reply -> reply.getNow(null)).filter(Reply.Value.class::isInstance))
                .noneMatch(reply -> Arrays.equals(((Reply.Value) reply).value(), encodeText("failed")));
    }

    /** Node 2 logs {@code write}, sends it to nobody, and is down for {@code downtimeMicros}. */
    private void logAndCrash(Request.Write write, long downtimeMicros) {
        cluster.setDropFilter((senderId, _, _) -> senderId == 2);
        cluster.startRequest(2, write);
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, downtimeMicros, 2);
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(SECOND);
    }

    private void runAfterFailure(Request.Write failedWrite) {
        runAfterFailure(failedWrite, new Step.Put(PRICE, encodeText("transaction")));
    }

    private void runAfterFailure(Request.Write failedWrite, Step step) {
        var request = new Request.Transact(
                0,
                Transaction.of(step),
                Context.EMPTY,
                0,
                new AttemptBounds(failedWrite.version().timestamp(), 0, 0));
        assertThat(toOutcome(cluster.sendRequest(0, request)).isApplied()).isTrue();
    }

    private Request.Write createBatch(String text) {
        var version = new Version(cluster.nodes.getClusterTimeMicros(), 7);
        return new Request.Write(
                0,
                Stream.of(PRICE, CURRENCY)
                        .map(key -> new WriteItem(key, version, encodeText(text), Versioned.NO_EXPIRY))
                        .toList(),
                Context.EMPTY,
                false);
    }

    private void assertRefusalEverywhere(Request.Write write) {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertRefusal(cluster.sendRequest(nodeId, write), ErrorCode.WRITE_CONFLICT);
        }
    }

    private void assertValues(String expectedPrice, String expectedCurrency) {
        cluster.assertValueEverywhere(PRICE, expectedPrice);
        cluster.assertValueEverywhere(CURRENCY, expectedCurrency);
    }
}
