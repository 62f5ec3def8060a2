package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.HashCluster.toField;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.support.HashCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expiry that a repository restore brings deletes no field that was written into the empty hash. */
final class RestoredHashTest {
    private final HashCluster hash = new HashCluster(TransactionCluster.SHORT_AGE_CONFIG);

    /** Without {@code hasField}, the backup has the expiry of a hash that a transaction had emptied. */
    @ParameterizedTest
    @CsvSource({"true,false", "true,true", "false,false"})
    void keepsEveryAcknowledgedFieldOfEmptiedHash(boolean hasField, boolean isTransaction) {
        var version = new Version(getTime() - 3600 * SECOND, 0);
        PurgeHold hold = startRestore(KEY.getKeyspace());
        Context context = hasField ? hash.deleteField(1, Context.EMPTY, "restored") : Context.EMPTY;
        Reply reply = hash.cluster.sendRequest(0, createPut(context, isTransaction));
        if (hasField) {
            ingestRow(toField("restored"), version, new byte[1]);
        }
        ingestRow(
                PartitionHeader.createHeaderKey(KEY), version, PartitionHeader.encodeHeader(0, getTime() + 8 * SECOND));
        mergeHold(hold.withFinishedPart(0));
        hash.cluster.runFor(2 * SECOND);
        if (reply instanceof Reply.Failure) {
            assertRefusal(reply, ErrorCode.REPLICA_BEHIND);
            assertThat(hash.cluster.sendRequest(0, createPut(context, isTransaction)))
                    .isNotInstanceOf(Reply.Failure.class);
        }

        hash.cluster.runFor(8 * SECOND);

        assertThat(hash.readHash(2, Context.EMPTY)).containsExactly("later");
    }

    @Test
    void acceptsStringsAndDeletionsDuringRestore() {
        startRestore(KEY.getKeyspace());

        assertThat(hash.cluster
                        .runTransaction(0, Transaction.of(new Step.Add(KEY, 1)))
                        .isApplied())
                .isTrue();
        hash.deleteHash(1, hash.deleteField(1, Context.EMPTY, "restored"));
    }

    @Test
    void acceptsFieldsOfOtherKeyspaces() {
        startRestore("other");

        assertThat(hash.readHash(1, hash.putFields(1, Context.EMPTY, "later"))).containsExactly("later");
    }

    /** A known issue: a hold from feature level 5 names no keyspace, even if it is for another one. With a fix, the put succeeds. */
    @Test
    void isExpectedToFailToAcceptFieldsBesideKeyspaceRestoreFromLevel5() {
        mergeHold(PurgeHold.createIngestion("backup", "", getTime()));
        hash.cluster.runFor(SECOND);

        assertRefusal(hash.cluster.sendRequest(0, createPut(Context.EMPTY, false)), ErrorCode.REPLICA_BEHIND);
    }

    private Request createPut(Context context, boolean isTransaction) {
        return isTransaction
                ? new Request.Transact(0, Transaction.of(new Step.Add(toField("later"), 1)), context)
                : hash.createWrite(context, List.of("later"), List.of());
    }

    /** Returns after results have begun to exceed the restore's versions. */
    private PurgeHold startRestore(String keyspace) {
        PurgeHold hold = PurgeHold.createIngestion("backup", "", getTime(), Set.of(keyspace));
        mergeHold(hold);
        hash.cluster.runFor(PURGE_MICROS);
        return hold;
    }

    private void mergeHold(PurgeHold hold) {
        hash.cluster
                .nodes
                .getNodes()
                .forEach(node ->
                        node.runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold)));
    }

    private void ingestRow(Key key, Version version, byte[] value) {
        var row = new Row(key, version, value, version.timestamp() + 1, List.of());
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            hash.cluster.nodes.getNode(nodeId).ingestRows(List.of(row));
        }
    }

    private long getTime() {
        return hash.cluster.nodes.getClusterTimeMicros();
    }
}
