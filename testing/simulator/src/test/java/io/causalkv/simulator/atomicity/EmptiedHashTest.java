package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.simulator.runtime.Counters;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.HashCluster;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin of a put keeps the expiry of a hash that has ceased to exist from deleting the new field. */
final class EmptiedHashTest {
    private HashCluster hash = new HashCluster(ProtocolConfig.DEFAULT);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void putIntoEmptiedHashIsPermanent(int originId) {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "old"), getTime() + 3 * SECOND);
        context = hash.putFields(originId, hash.deleteField(1, context, "old"), "new");
        hash.cluster.runFor(5 * SECOND);

        assertThat(hash.readHash(2, context)).containsExactly("new");
    }

    @Test
    void putAfterConcurrentDeletesOfLastTwoFieldsIsPermanent() {
        emptyHashConcurrently(getTime() + 4 * SECOND);
        hash.cluster.runFor(SECOND);
        hash.putFields(1, Context.EMPTY, "new");
        hash.cluster.runFor(5 * SECOND);

        assertThat(hash.readHash(2, Context.EMPTY)).containsExactly("new");
    }

    @Test
    void fieldImportedIntoEmptiedHashIsPermanent() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "old"), getTime() + 4 * SECOND);
        hash.deleteField(1, context, "old");
        hash.cluster.runFor(SECOND);
        Request.Write item = hash.createWrite(Context.EMPTY, List.of("imported"), List.of());
        long timestamp = item.version().timestamp();
        PurgeHold hold = PurgeHold.createActive("carts", "", timestamp, timestamp, 1);
        hash.cluster
                .nodes
                .getNode(1)
                .runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        hash.cluster.runFor(5 * SECOND);

        assertThat(hash.readHash(2, hash.cluster.sendWrite(1, item))).containsExactly("imported");
    }

    @Test
    void putBesideAnotherFieldKeepsExpiry() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "a", "b"), getTime() + 3 * SECOND);
        context = hash.putFields(2, hash.deleteField(1, context, "a"), "new");
        assertThat(hash.readHash(2, context)).containsExactly("b", "new");
        hash.cluster.runFor(5 * SECOND);

        assertThat(hash.readHash(2, context)).isEmpty();
    }

    @Test
    void putsBesideKnownFieldScanNothing() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "status"), getTime() + 60 * SECOND);
        context = hash.putFields(1, context, "first");
        Counters counters = hash.cluster.nodes.getEnvironment().counters();
        long pageCount = counters.getSum("store.scanned_pages");

        for (int index = 0; index < 5; index++) {
            context = hash.deleteField(1, hash.putFields(1, context, "job" + index), "job" + index);
        }

        assertThat(counters.getSum("store.scanned_pages")).isEqualTo(pageCount);
    }

    @Test
    void deletionThatMissedExpiryEndsIt() {
        Context context = hash.putFields(1, Context.EMPTY, "old");
        hash.setExpiry(context, getTime() + 3 * SECOND);
        context = hash.putFields(1, hash.deleteHash(2, context), "new");
        hash.cluster.runFor(5 * SECOND);

        assertThat(hash.readHash(2, context)).containsExactly("new");
    }

    @Test
    void repeatedDeletionSparesLaterResult() {
        Context context = hash.putFields(1, Context.EMPTY, "old");
        Request.Write deletion = hash.createWrite(context, List.of(), List.of(KEY, HashCluster.TOMBSTONE_KEY));
        hash.cluster.sendWrite(1, deletion);
        Key counter = HashCluster.toField("counter");
        hash.cluster.runTransaction(0, Transaction.of(new Step.Add(counter, 1)));

        var items = new ArrayList<>(deletion.items());
        items.add(1, new WriteItem(counter, deletion.version(), null, Versioned.NO_EXPIRY));
        hash.cluster.sendWrite(2, new Request.Write(0, items, context, false));

        hash.cluster.assertValueEverywhere(counter, "1");
    }

    @Test
    void refusesPutThatExpiryHasMasked() {
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "old"), getTime() + 2 * SECOND);
        Request.Write delayed = hash.createWrite(Context.EMPTY, List.of("new"), List.of());
        hash.cluster.runFor(4 * SECOND);

        assertRefusal(hash.cluster.sendRequest(1, delayed), ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void lateDeletionRevivesNoExpiredField() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "old"), getTime() + 2 * SECOND);
        Request.Write delayed = hash.createWrite(context, List.of(), List.of(KEY, HashCluster.TOMBSTONE_KEY));
        hash.cluster.runFor(SECOND);
        context = hash.putFields(1, context, "new");
        hash.cluster.runFor(3 * SECOND);

        assertRefusal(hash.cluster.sendRequest(2, delayed), ErrorCode.VERSION_EXPIRED);
        hash.cluster.runFor(SECOND);
        assertThat(hash.readHash(2, context)).isEmpty();
    }

    @Test
    void refusesLateDeletionAtOriginWhoseFrontierHidesTheExpiry() {
        Context context = hash.putFields(1, Context.EMPTY, "old");
        Request.Write delayed = hash.createWrite(context, List.of(), List.of(KEY, HashCluster.TOMBSTONE_KEY));
        long expiry = getTime() + 200 * MILLISECOND;
        hash.setExpiry(context, expiry);
        hash.putFields(1, context, "new");
        hash.cluster.runUntil(() -> getTime() > expiry + 10 * MILLISECOND, SECOND);

        assertRefusal(hash.cluster.sendRequest(2, delayed), ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void lateDeletionAtOriginWithoutHeaderRevivesNoField() {
        Context context = hash.putFields(1, Context.EMPTY, "old");
        hash.cluster.runFor(SECOND);
        Request.Write delayed = hash.createWrite(context, List.of(), List.of(KEY, HashCluster.TOMBSTONE_KEY));
        hash.cluster.setDropFilter((senderId, receiverId, message) -> receiverId == 2
                && ((senderId == 0 && message instanceof PeerMessage.Append)
                        || message instanceof PeerMessage.TransferChunk));
        context = hash.putFields(1, hash.setExpiry(context, getTime() + 2 * SECOND), "new");
        hash.cluster.runFor(6 * SECOND);
        assertThat(hash.readHash(1, context)).isEmpty();

        Reply reply = hash.cluster.sendRequest(2, delayed);

        hash.cluster.setDropFilter((_, _, _) -> false);
        hash.cluster.runFor(6 * SECOND);
        assertThat(hash.readHash(1, context)).as("after %s", reply).isEmpty();
    }

    @Test
    void refusesPutIfExpiryOfEmptiedHashPassesBeforeItsTransaction() {
        long expiry = getTime() + 2 * SECOND;
        emptyHashConcurrently(expiry);
        hash.cluster.runFor(expiry - getTime() - 5 * MILLISECOND);

        assertRefusal(
                hash.cluster.sendRequest(1, hash.createWrite(Context.EMPTY, List.of("new"), List.of())),
                ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void refusesPutIntoEmptiedHashWhileTwoOfFourReplicasAreDown() {
        hash = new HashCluster(new TransactionCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(1, 3, 4))), ProtocolConfig.DEFAULT));
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "a", "b"), getTime() + 20 * SECOND);
        hash.cluster.runFor(SECOND);
        hash.cluster.injectFault(Fault.NodeAction.KILL, 10 * SECOND, 2, 3);
        hash.cluster.runFor(4 * SECOND);
        context = hash.putFields(1, hash.deleteField(1, context, "a"), "b");
        context = hash.deleteField(1, context, "b");

        Reply reply = hash.cluster.sendRequest(1, hash.createWrite(context, List.of("refused"), List.of()));
        assertRefusal(reply, ErrorCode.NOT_ENOUGH_REPLICAS);
        hash.cluster.runFor(11 * SECOND);
        context = hash.putFields(1, context, "new");
        hash.cluster.runFor(10 * SECOND);
        assertThat(hash.readHash(2, context)).containsExactly("new");
    }

    @Test
    void originThatLacksThePartitionsRowsLeavesThePutToAnother() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "old"), getTime() + 8 * SECOND);
        hash.cluster.runFor(2 * SECOND);
        hash.cluster.dropMessages(SECOND, 2, PeerMessage.ShardMessage.class);
        hash.cluster.nodes.getNode(2).damageBlocks(LocatorRanges.FULL, Long.MAX_VALUE);
        hash.cluster.nodes.getNode(2).discoverDamage();

        assertPutIsLeftToNode1(hash.deleteField(2, context, "old"));
    }

    @Test
    void originThatLacksTheSessionsExpiryLeavesThePutToAnother() {
        Context context = hash.putFields(1, Context.EMPTY, "old");
        assertThat(hash.cluster.getLatest(0, TransactionCluster.KEY)).isNull();
        hash.cluster.setDropFilter((senderId, receiverId, _) -> senderId == 0 && receiverId == 2);
        context = hash.setExpiry(context, getTime() + 8 * SECOND);

        assertPutIsLeftToNode1(hash.deleteField(2, context, "old"));
    }

    private void assertPutIsLeftToNode1(Context context) {
        Request.Write put = hash.createWrite(context, List.of("new"), List.of());
        assertRefusal(hash.cluster.sendRequest(2, put), ErrorCode.REPLICA_BEHIND);
        // The end of the expiry needs the vote of node 2 too.
        hash.cluster.setDropFilter((_, _, _) -> false);
        Context written = hash.cluster.sendWrite(1, put);
        hash.cluster.runFor(10 * SECOND);

        assertThat(hash.readHash(1, written)).containsExactly("new");
    }

    /** Neither delete sees the other, so the expiry stays. */
    private void emptyHashConcurrently(long expiry) {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "1", "2"), expiry);
        hash.cluster.runFor(SECOND / 2);
        for (int nodeId = 1; nodeId <= 2; nodeId++) {
            Key field = HashCluster.toField(Integer.toString(nodeId));
            var _ = hash.cluster.startRequest(nodeId, hash.createWrite(context, List.of(), List.of(field)));
        }
    }

    private long getTime() {
        return hash.cluster.nodes.getClusterTimeMicros();
    }
}
