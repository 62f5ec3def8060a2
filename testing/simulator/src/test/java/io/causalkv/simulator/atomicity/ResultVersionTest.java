package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static io.causalkv.simulator.support.TransactionCluster.SHORT_AGE_CONFIG;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static io.causalkv.simulator.support.TransactionCluster.createItemKey;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One script for each rule about the versions of transactions' results, V1 to V4, and about their old timestamps. */
@SuppressWarnings("FutureReturnValueIgnored") // Background requests are judged by their effects.
class ResultVersionTest {
    private static final Transaction INCREMENT = Transaction.of(new Step.Add(KEY, 1));
    private static final Transaction FIELD_INCREMENT =
            Transaction.of(new Step.Add(TransactionCluster.createItemKey(0), 1));

    private final TransactionCluster cluster = TransactionCluster.startWithLeader(SHORT_AGE_CONFIG);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersAnUnseenPutWithAnEarlierTimestampAfterTheResult(boolean hasBase) {
        if (hasBase) {
            cluster.sendWrite(0, cluster.createWrite(KEY, "5"));
        }
        Request.Write delayedPut = cluster.createWrite(KEY, "100");
        cluster.runFor(100 * MILLISECOND);

        assertThat(cluster.runTransaction(0, INCREMENT).getLastResult().number())
                .isEqualTo(hasBase ? 6 : 1);
        cluster.sendWrite(2, delayedPut);

        cluster.assertValueEverywhere(KEY, "100");
    }

    @Test
    void exceedsATombstoneThatTheLeaderHasPurged() {
        Request.Write delete = cluster.createWrite(KEY, null);
        cluster.sendWrite(0, delete);
        cluster.runFor(SECOND);
        cluster.runUntil(() -> cluster.nodes.getNode(0).findRow(KEY) == null, PURGE_MICROS);

        assertThat(cluster.runTransaction(0, INCREMENT).getLastResult().version())
                .isGreaterThan(delete.version());
        cluster.assertValueEverywhere(KEY, "1");
    }

    @Test
    void keepsAConcurrentDeleteUntilALateResultHasSettled() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "5"));
        cluster.runFor(100 * MILLISECOND);
        cluster.dropMessages(PURGE_MICROS, 0, PeerMessage.Consensus.class);
        CompletableFuture<Reply> reply = cluster.startTransaction(0, INCREMENT);
        cluster.runFor(100 * MILLISECOND);
        for (int nodeId = 1; nodeId < 3; nodeId++) {
            cluster.dropMessages(PURGE_MICROS, nodeId, PeerMessage.Consensus.class);
        }
        assertRefusal(cluster.awaitReply(reply), ErrorCode.WRITE_ABORTED);
        cluster.sendWrite(1, cluster.createWrite(KEY, null));

        cluster.runUntil(() -> !cluster.listResults(1).isEmpty(), 2 * PURGE_MICROS);

        cluster.assertValueEverywhere(KEY, null);
        cluster.runUntil(() -> cluster.nodes.getNode(1).findRow(KEY) == null, PURGE_MICROS);
    }

    /** An import stops the purge horizon between the delete and the result, which is more than the maximum version age later. */
    @Test
    void keepsADeleteAgainstAnOldDiskWithAMuchLaterResult() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "5"));
        cluster.runFor(SECOND);
        cluster.injectFault(Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.OUTBOUND), SECOND, 2);
        Request.Write delete = cluster.createWrite(KEY, null);
        cluster.startRequest(2, delete);
        cluster.runFor(20 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 15 * SECOND, 2);
        cluster.runFor(10 * SECOND);
        assertThat(cluster.runTransaction(0, INCREMENT).getLastResult().number())
                .isEqualTo(6);
        cluster.runFor(3 * SECOND);
        cluster.injectFault(NodeAction.COPY_DISK, MILLISECOND, 1);
        long heldTimestamp = delete.version().timestamp() + 5 * SECOND;
        cluster.nodes
                .getNode(0)
                .runAction(protocol -> protocol.getPurgeHolds()
                        .mergeHold(PurgeHold.createActive("catalog", "", heldTimestamp, heldTimestamp, 1)));
        cluster.runFor(PURGE_MICROS);
        cluster.assertValueEverywhere(KEY, null);

        // The source must be node 2. The others have resubmitted the delete, at a position above the horizon.
        cluster.injectFault(Fault.LinkAction.dropMessages(Scope.ofNodes(0), Fault.Direction.BOTH), 20 * SECOND, 1);
        cluster.dropMessages(20 * SECOND, 0, PeerMessage.RangeRequest.class);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 1);
        cluster.runFor(2 * SECOND);
        cluster.runUntil(() -> findStatus(1).isWholeCopy(), 15 * SECOND);

        cluster.assertValueEverywhere(KEY, null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAResultUntilItExceedsTheVersionsOfAnImport(boolean hasBase) {
        if (hasBase) {
            cluster.sendWrite(0, cluster.createWrite(KEY, "0"));
        }
        Request.Write imported = cluster.createWrite(KEY, "100");
        long timestamp = imported.version().timestamp();
        cluster.nodes
                .getNode(0)
                .runAction(protocol -> protocol.getPurgeHolds()
                        .mergeHold(PurgeHold.createActive("catalog", "", timestamp, timestamp, 1)));
        cluster.runFor(SECOND);

        assertRefusal(cluster.sendTransaction(0, INCREMENT), ErrorCode.VERSION_EXPIRED);
        cluster.runFor(PURGE_MICROS);
        assertThat(cluster.runTransaction(0, INCREMENT).isApplied()).isTrue();
        cluster.sendWrite(0, imported);

        cluster.assertValueEverywhere(KEY, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsADigestOnlyUntilATombstoneFromItsTimeMayBePurged(boolean isWritten) {
        long digest = cluster.runTransaction(0, Transaction.of(new Step.DigestPartition(KEY)))
                .getLastResult()
                .number();
        if (isWritten) {
            cluster.sendWrite(0, cluster.createWrite(KEY, "1"));
            cluster.sendWrite(0, cluster.createWrite(KEY, null));
        }
        cluster.runFor(isWritten ? PURGE_MICROS : SECOND);

        var unchanged = new Transaction(List.of(new Condition.PartitionUnchanged(KEY, digest)), INCREMENT.steps());

        assertThat(cluster.runTransaction(0, unchanged).isApplied()).isEqualTo(!isWritten);
    }

    @Test
    void refusesTheDeleteOfAnAbsentItemThatAnImportMayBring() {
        long timestamp = cluster.nodes.getClusterTimeMicros();
        mergeHold(PurgeHold.createActive("catalog", "", timestamp, timestamp, 1).withKeyspaceFilter(0));

        assertRefusal(cluster.sendTransaction(0, Transaction.of(new Step.Delete(KEY))), ErrorCode.VERSION_EXPIRED);
        assertRefusal(
                cluster.sendTransaction(0, Transaction.of(new Step.DeletePartition(KEY))), ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void refusesAFieldDuringARepositoryRestore() {
        mergeHold(PurgeHold.createIngestion("restore", "", cluster.nodes.getClusterTimeMicros()));

        assertRefusal(cluster.sendTransaction(0, FIELD_INCREMENT), ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void refusesAFieldUntilEveryPartOfAnImportHasNamedItsKeyspaces() {
        long timestamp = cluster.nodes.getClusterTimeMicros();
        PurgeHold hold = PurgeHold.createActive("catalog", "", timestamp, timestamp, 3)
                .withKeyspaceFilter(0)
                .withFinishedPart(0)
                .withAbsentDigests(Map.of(1, 7L));
        mergeHold(hold);
        assertRefusal(cluster.sendTransaction(0, FIELD_INCREMENT), ErrorCode.VERSION_EXPIRED);

        mergeHold(hold.withAbsentDigests(Map.of(2, 8L)));

        assertThat(cluster.runTransaction(0, FIELD_INCREMENT).isApplied()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsAnImportedItemWhoseKeyATransactionWroteBeforeItsLeaderKnewTheHold(boolean isField) {
        Key key = isField ? createItemKey(0) : KEY;
        Request.Write imported = cluster.createWrite(key, "100");
        var otherItem = new Request.Write(0, createItemKey(1), encodeText("other"), imported.version(), Context.EMPTY);
        cluster.runFor(10 * MILLISECOND);
        cluster.runTransaction(0, Transaction.of(new Step.Add(key, 1)));
        long timestamp = imported.version().timestamp();
        cluster.nodes
                .getNode(1)
                .runAction(protocol -> protocol.getPurgeHolds()
                        .mergeHold(PurgeHold.createActive("catalog", "", timestamp, timestamp, 1)));
        cluster.runFor(100 * MILLISECOND);
        assertRefusal(cluster.sendRequest(1, imported), ErrorCode.REPLICA_BEHIND);

        cluster.runFor(3 * SECOND);
        cluster.sendWrite(1, imported);
        cluster.sendWrite(1, otherItem);
        cluster.assertValueEverywhere(key, "1");
        cluster.assertValueEverywhere(otherItem.key(), "other");
    }

    @Test
    void refusesAnImportedItemWhileADecisionOnItsKeyIsOpen() {
        Request.Write imported = cluster.createWrite(KEY, "100");
        cluster.runFor(10 * MILLISECOND);
        cluster.setDropFilter((_, receiverId, message) -> receiverId == 0 && message instanceof PeerMessage.Consensus);
        cluster.startTransaction(0, INCREMENT);
        cluster.runFor(100 * MILLISECOND);
        cluster.setDropFilter((_, _, message) -> message instanceof PeerMessage.Consensus);
        long timestamp = imported.version().timestamp();
        cluster.nodes
                .getNode(1)
                .runAction(protocol -> protocol.getPurgeHolds()
                        .mergeHold(PurgeHold.createActive("catalog", "", timestamp, timestamp, 1)));
        cluster.runFor(3 * SECOND);
        assertRefusal(cluster.sendRequest(1, imported), ErrorCode.REPLICA_BEHIND);

        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(4 * SECOND);
        cluster.sendWrite(1, imported);
        cluster.assertValueEverywhere(KEY, "1");
    }

    @Test
    void leavesAnUndecidedResultToTheNextLeader() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "5"));
        cluster.startTransaction(0, INCREMENT);
        cluster.runUntil(() -> !cluster.listResults(1).isEmpty(), SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0);
        cluster.dropMessages(4 * SECOND, 2, PeerMessage.Consensus.class);

        cluster.runFor(4 * SECOND);
        assertThat(cluster.getValue(2, KEY, Context.EMPTY)).isEqualTo("5");
        cluster.runFor(5 * SECOND);
        assertThat(cluster.getValue(2, KEY, Context.EMPTY)).isEqualTo("6");
    }

    @Test
    void limitsTheValidityOfAReadByTheRevisionOfANewerResult() {
        cluster.sendWrite(0, cluster.createWrite(KEY, "5"));
        cluster.runFor(2 * SECOND);
        Version result = cluster.runTransaction(0, INCREMENT).getLastResult().version();
        cluster.runFor(20 * MILLISECOND);

        var value = (Reply.Value)
                cluster.sendRequest(0, new Request.Get(0, KEY, Context.EMPTY, Request.ReadMode.SNAPSHOT_REPEAT, false));

        assertThat(value.value()).isEqualTo(encodeText("5"));
        assertThat(value.validUntil()).isBetween(result.revision() - 500 * MILLISECOND, result.revision());
    }

    @Test
    void repairsAPartitionWhoseTransactionsContinue() {
        var nextNumber = new AtomicInteger();
        cluster.scheduleRepeating(
                20 * MILLISECOND,
                () -> cluster.startTransaction(
                        0,
                        INCREMENT.withReceipt(
                                new Receipt(createItemKey(nextNumber.getAndIncrement()), Expiration.NEVER))));
        cluster.runFor(15 * SECOND);
        assertThat(findStatus(2).purgeHorizon()).isPositive();

        // The source must be the leader, whose purge horizon is the timestamp of its results.
        cluster.dropMessages(15 * SECOND, 1, PeerMessage.RangeRequest.class);
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 2);
        cluster.runFor(100 * MILLISECOND);

        cluster.runUntil(() -> findStatus(2).isWholeCopy(), 15 * SECOND);
    }

    private ReplicaStatus findStatus(int nodeId) {
        return cluster.nodes
                .getNode(nodeId)
                .getProtocol()
                .getDiagnostics()
                .replicas()
                .getFirst()
                .status();
    }

    private void mergeHold(PurgeHold hold) {
        cluster.nodes.getNode(0).runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        cluster.runFor(SECOND);
    }
}
