package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static io.causalkv.simulator.support.TransactionCluster.createItemKey;
import static io.causalkv.simulator.support.TransactionCluster.toOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.ProtocolNode;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.transaction.TransactionCounter;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a leader admits, combines and publishes transactions: rules C6, C9 and C10, and the refusals. */
class TransactionServiceTest {
    private static final Transaction INCREMENT = Transaction.of(new Step.Add(KEY, 1));

    private TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    @Test
    void sellsTheStockExactlyOnceInFewDecisions() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "2000"));
        cluster.runFor(SECOND);
        Transaction purchase = Transaction.of(new Step.Add(KEY, -1, 0));

        // Each purchase is sent twice, through different nodes.
        List<CompletableFuture<Reply>> replies = IntStream.range(0, 5000)
                .mapToObj(index -> cluster.startTransaction(index % 3, purchase.withReceipt(createReceipt(index / 2))))
                .toList();
        List<TransactionOutcome> outcomes = replies.stream()
                .map(reply -> toOutcome(cluster.awaitReply(reply)))
                .toList();

        assertThat(outcomes)
                .filteredOn(outcome -> outcome.isApplied() && !outcome.isReplayed())
                .extracting(outcome -> outcome.getLastResult().number())
                .doesNotHaveDuplicates()
                .hasSize(2000);
        assertThat(outcomes).filteredOn(TransactionOutcome::isReplayed).hasSize(2500);
        assertThat(cluster.getCount(0, TransactionCounter.DECISIONS)).isLessThanOrEqualTo(5);
        cluster.assertValueEverywhere(KEY, "0");
        assertThat(cluster.nodes.getNode(0).getProtocol().isDrained()).isTrue();
    }

    @Test
    void keepsUpWithABacklogOfReceiptsAtADistantQuorum() {
        cluster.injectFault(
                Fault.LinkAction.delayMessages(Scope.EVERYTHING, Fault.Direction.INBOUND, 200 * MILLISECOND),
                60 * SECOND,
                0);

        List<CompletableFuture<Reply>> replies = IntStream.range(0, 12_000)
                .mapToObj(index -> cluster.startTransaction(0, INCREMENT.withReceipt(createReceipt(index))))
                .toList();

        assertThat(replies)
                .allMatch(reply -> toOutcome(cluster.awaitReply(reply)).isApplied());
        assertThat(cluster.getCount(0, TransactionCounter.DECISIONS)).isLessThanOrEqualTo(4);
        cluster.injectFault(NodeAction.KILL, SECOND, 0, 1, 2);
        cluster.runFor(10 * SECOND);
        cluster.assertValueEverywhere(KEY, "12000");
    }

    @Test
    void appendsNoDecisionBeforeItIsChosen() {
        cluster.dropMessages(SECOND, 0, PeerMessage.Consensus.class);
        CompletableFuture<Reply> reply = cluster.startTransaction(0, INCREMENT);

        cluster.runFor(900 * MILLISECOND);

        assertThat(cluster.getValue(0, KEY, Context.EMPTY)).isNull();
        assertThat(toOutcome(cluster.awaitReply(reply)).isApplied()).isTrue();
    }

    @Test
    void appendsAChosenDecisionAgainAfterAnAbort() {
        cluster.dropMessages(1300 * MILLISECOND, 0, PeerMessage.Acknowledge.class, PeerMessage.Status.class);

        assertThat(cluster.runTransaction(0, INCREMENT).isApplied()).isTrue();

        cluster.assertValueEverywhere(KEY, "1");
    }

    @Test
    void evaluatesOnTheDecisionOfAFailedLeader() {
        cluster.dropMessages(SECOND, 0, PeerMessage.Consensus.class);
        CompletableFuture<Reply> interrupted = cluster.startTransaction(1, INCREMENT.withReceipt(createReceipt(0)));
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);

        assertRefusal(cluster.awaitReply(interrupted), ErrorCode.WRITE_ABORTED);

        assertThat(cluster.runTransaction(1, INCREMENT).getLastResult().number())
                .isEqualTo(2);
        assertThat(cluster.runTransaction(2, INCREMENT.withReceipt(createReceipt(0)))
                        .getLastResult()
                        .number())
                .isOne();
    }

    @Test
    void forwardsARequestOnlyOnce() {
        cluster.dropMessages(8 * SECOND, 1, PeerMessage.TransactionReply.class);

        assertRefusal(cluster.sendTransaction(1, INCREMENT), ErrorCode.WRITE_ABORTED);

        assertThat(cluster.getLatest(0, KEY)).isEqualTo("1");
    }

    @Test
    void reportsOnlyProposedWritesAsIndeterminate() {
        cluster.dropMessages(4 * SECOND, 0, PeerMessage.Consensus.class);
        CompletableFuture<Reply> proposed = cluster.startTransaction(0, INCREMENT);
        cluster.runFor(SECOND);

        assertRefusal(cluster.sendTransaction(0, INCREMENT), ErrorCode.RECOVERING);
        assertRefusal(cluster.awaitReply(proposed), ErrorCode.WRITE_ABORTED);

        cluster.runFor(5 * SECOND);
        assertThat(cluster.getLatest(0, KEY)).isEqualTo("1");
    }

    @Test
    void finishesItsDecisionsWhileItShutsDown() {
        CompletableFuture<Reply> reply = cluster.startTransaction(0, INCREMENT);
        cluster.runFor(10 * MILLISECOND);

        cluster.nodes.getNode(0).runAction(ProtocolNode::beginShutdown);

        assertThat(cluster.nodes.getNode(0).getProtocol().isDrained()).isFalse();
        assertThat(toOutcome(cluster.awaitReply(reply)).isApplied()).isTrue();
    }

    @Test
    void causesNoElectionWhileItFinishesItsDecisions() {
        CompletableFuture<Reply> first = cluster.startTransaction(0, INCREMENT);
        cluster.runFor(10 * MILLISECOND);
        cluster.nodes.getNode(0).runAction(ProtocolNode::beginShutdown);

        assertRefusal(cluster.sendTransaction(0, INCREMENT), ErrorCode.RECOVERING);

        assertThat(toOutcome(cluster.awaitReply(first)).isApplied()).isTrue();
        assertThat(cluster.runTransaction(0, INCREMENT).getLastResult().number())
                .isEqualTo(2);
    }

    @Test
    void limitsTheDotsThatACounterInheritsFromItsSessions() {
        List<Key> carts = ScriptedCluster.getKeys(1);
        List<CompletableFuture<Reply>> writes = IntStream.range(0, 300)
                .mapToObj(index ->
                        cluster.startRequest(3, cluster.createWrite(carts.get(index % carts.size()), "cart")))
                .toList();
        List<Context> sessions = writes.stream()
                .map(write -> ((Reply.Done) cluster.awaitReply(write)).context())
                .toList();

        List<CompletableFuture<Reply>> replies = sessions.stream()
                .map(session -> cluster.startRequest(0, new Request.Transact(0, INCREMENT, session)))
                .toList();
        cluster.runUntil(() -> !cluster.listResults(0).isEmpty(), SECOND);

        var first = (Entry.Write) cluster.listResults(0).getFirst().entry();
        assertThat(first.dependencies().getDots())
                .hasSize(16)
                .containsAll(sessions.getFirst().getDots());
        assertThat(replies)
                .allMatch(reply -> toOutcome(cluster.awaitReply(reply)).isApplied());
        cluster.assertValueEverywhere(KEY, "300");
    }

    @Test
    void keepsADependencyOnAnotherPartitionWithTheSameHash() {
        Key counter = Key.of("k", "item10338");
        Key other = Key.of("k", "item18186");
        assertThat(other.getLocator()).isEqualTo(counter.getLocator());
        int nodeId = cluster.nodes.getReplicas(counter).getFirst().getId();
        cluster.getLatest(nodeId, counter);
        Context session = cluster.sendWrite(nodeId, cluster.createWrite(other, "cause"));

        cluster.sendRequest(nodeId, new Request.Transact(0, Transaction.of(new Step.Add(counter, 1)), session));

        var result = (Entry.Write) cluster.listResults(nodeId).getFirst().entry();
        assertThat(result.dependencies().getDots()).isNotEmpty().containsAll(session.getDots());
    }

    @Test
    void refusesASessionWhoseLimitsWouldHideTheResult() {
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 3, 4);
        cluster.runFor(3 * SECOND);
        Context capped = cluster.nodes
                .getNode(0)
                .getProtocol()
                .findCoveringFrontier(Context.EMPTY, cluster.nodes.getClusterTimeMicros() - SECOND);
        Context uncapped = Context.of(capped.getEpoch(), capped.getTimestamp()).withProvenance(capped.getProvenance());

        assertRefusal(
                cluster.sendRequest(0, new Request.Transact(0, INCREMENT, uncapped)), ErrorCode.CONTEXT_EXCEEDS_CAP);
        assertThat(toOutcome(cluster.sendRequest(0, new Request.Transact(0, INCREMENT, capped)))
                        .getLastResult()
                        .number())
                .isOne();
    }

    @Test
    void refusesTransactionsButNotPutsWithTwoOfFourReplicasDown() {
        cluster = new TransactionCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(1, 4, 5))), ProtocolConfig.DEFAULT);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 3);
        cluster.runFor(2 * SECOND);
        assertThat(cluster.runTransaction(1, INCREMENT).isApplied()).isTrue();
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 2);
        cluster.runFor(2 * SECOND);

        assertRefusal(cluster.sendTransaction(1, INCREMENT), ErrorCode.NOT_ENOUGH_REPLICAS);
        cluster.sendWrite(1, cluster.createWrite(KEY, "plain"));
    }

    @Test
    void refusesTransactionsBelowFeatureLevel5() {
        ClusterMap map = ScriptedCluster.MAP;
        cluster = new TransactionCluster(
                map.withProperties(map.getProperties().withFeatureLevel(4)), ProtocolConfig.DEFAULT);

        assertRefusal(cluster.sendTransaction(1, INCREMENT), ErrorCode.FEATURE_NOT_ENABLED);
    }

    @Test
    void refusesOnlyTheReadOfAPartitionThatIsTooLarge() {
        writeItems(Limits.MAX_TRANSACTION_READ_ITEMS + 1000, 1);
        CompletableFuture<Reply> increment = cluster.startTransaction(0, INCREMENT);

        assertRefusal(
                cluster.sendTransaction(0, Transaction.of(new Step.DigestPartition(KEY))), ErrorCode.BATCH_TOO_LARGE);
        assertThat(toOutcome(cluster.awaitReply(increment)).isApplied()).isTrue();
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // The sum shows that each callback has passed.
    void spreadsTheRefusalsOfLargeReadsOverManyEvents() {
        writeItems(1000, 10_000);
        Transaction digest = Transaction.of(new Step.DigestPartition(KEY));
        var countsByTime = new HashMap<Long, Integer>();

        for (int index = 0; index < 200; index++) {
            cluster.startTransaction(0, digest).thenAccept(reply -> {
                assertRefusal(reply, ErrorCode.BATCH_TOO_LARGE);
                countsByTime.merge(cluster.nodes.getClusterTimeMicros(), 1, Integer::sum);
            });
        }
        cluster.runFor(SECOND);

        assertThat(countsByTime.values().stream().mapToInt(Integer::intValue).sum())
                .isEqualTo(200);
        assertThat(countsByTime.values()).allMatch(count -> count <= 50);
    }

    @Test
    void answersFewLargeReadsInOneRound() {
        writeItems(1, 1 << 20);
        Transaction read = Transaction.of(new Step.Read(createItemKey(0)));

        List<CompletableFuture<Reply>> replies = IntStream.range(0, 100)
                .mapToObj(_ -> cluster.startTransaction(0, read))
                .toList();
        cluster.awaitReply(replies.getFirst());

        assertThat(replies).filteredOn(CompletableFuture::isDone).hasSizeLessThanOrEqualTo(10);
        assertThat(replies)
                .allMatch(reply -> toOutcome(cluster.awaitReply(reply)).isApplied());
    }

    private void writeItems(int itemCount, int valueBytes) {
        int batchSize = Math.min(Math.min(itemCount, 1000), Limits.MAX_BATCH_BYTES / 2 / valueBytes);
        for (int start = 0; start < itemCount; start += batchSize) {
            cluster.runTransaction(
                    0,
                    Transaction.of(IntStream.range(start, start + batchSize)
                            .mapToObj(number -> new Step.Put(createItemKey(number), new byte[valueBytes]))
                            .toArray(Step[]::new)));
        }
        cluster.runFor(SECOND);
    }

    private static Receipt createReceipt(int number) {
        return new Receipt(createItemKey(number), Expiration.NEVER);
    }
}
