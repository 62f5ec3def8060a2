package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.HashCluster.ALL_ITEMS;
import static io.causalkv.simulator.support.HashCluster.TOMBSTONE_KEY;
import static io.causalkv.simulator.support.HashCluster.toField;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.HashCluster;
import io.causalkv.simulator.support.SimulatedSweeper;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Masked fields get tombstones, and the rows that mask them stay until then. */
final class HashSweepTest {
    private static final Key HEADER_KEY = PartitionHeader.createHeaderKey(KEY);
    private static final Key TIMER_KEY = PartitionHeader.createTimerKey(KEY);

    private final HashCluster hash = new HashCluster(TransactionCluster.SHORT_AGE_CONFIG);

    @Test
    void keepsPartitionTombstoneUntilItsFieldsAndExpiryAreSwept() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "a", "b"), getTime() + 1000 * SECOND);
        hash.putFields(1, hash.deleteHash(1, context), "new");
        hash.cluster.runFor(PURGE_MICROS);
        hash.cluster.injectFault(Fault.NodeAction.WIPE, SECOND, 2);
        hash.cluster.runFor(PURGE_MICROS);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(hash.cluster.nodes.getNode(nodeId).findRow(TOMBSTONE_KEY))
                    .isNotNull();
            assertThat(hash.readHash(nodeId, Context.EMPTY)).containsExactly("new");
        }

        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(PURGE_MICROS);

        assertStoredKeys(toField("new"));
    }

    @Test
    void sweepsExpiredFieldsOfRenewedHash() {
        String[] names = IntStream.range(0, 1000).mapToObj(Integer::toString).toArray(String[]::new);
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, names), getTime() + SECOND);
        hash.cluster.runFor(2 * SECOND);
        long expiry = getTime() + 3 * PURGE_MICROS;
        context = hash.setExpiry(hash.putFields(1, context, "new"), expiry);

        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(2 * PURGE_MICROS);

        assertStoredKeys(toField("new"), HEADER_KEY, TIMER_KEY);
        assertThat(hash.scanPage(1, context, ALL_ITEMS, 1, Request.ScanMode.FIRST_FIELD)
                        .items())
                .extracting(Reply.Item::expiry)
                .containsExactly(expiry);
        hash.cluster.runFor(3 * PURGE_MICROS);
        assertStoredKeys();
    }

    @Test
    void removesUnconfirmedExpiryOfCancelledImport() {
        Context context = hash.putFields(1, Context.EMPTY, "a");
        var version = new Version(getTime() + 1, 7);
        List<WriteItem> rows = List.of(
                new WriteItem(
                        HEADER_KEY,
                        version,
                        PartitionHeader.encodeHeader(0, PartitionHeader.UNCONFIRMED_EXPIRY),
                        Versioned.NO_EXPIRY),
                new WriteItem(TIMER_KEY, version, new byte[0], getTime() + SECOND));
        hash.cluster.sendWrite(1, new Request.Write(0, rows, context, false));

        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(3 * PURGE_MICROS);

        assertStoredKeys(toField("a"));
    }

    @Test
    void backupHoldDelaysNoSweep() {
        holdTombstones();
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "a"), getTime() + SECOND);

        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(2 * PURGE_MICROS);

        for (SimulatedNode replica : hash.cluster.nodes.getReplicas(KEY)) {
            assertThat(replica.getRows()).hasSize(3).allMatch(Row::isTombstone);
        }
    }

    @Test
    void sweepsFieldsAndKeepsHeaderWhileReplicaIsDown() {
        hash.cluster.injectFault(Fault.NodeAction.KILL, PURGE_MICROS, 2);
        hash.cluster.runFor(4 * SECOND);
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "a"), getTime() + SECOND);

        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(PURGE_MICROS / 2);

        SimulatedNode survivor = hash.cluster.nodes.getNode(1);
        assertThat(survivor.findRow(toField("a"))).matches(Row::isTombstone);
        assertThat(survivor.findRow(HEADER_KEY)).matches(row -> !row.isTombstone());
        hash.cluster.runFor(3 * PURGE_MICROS);
        assertStoredKeys();
    }

    @Test
    void retainedTombstonesCountTowardNoLimitOfTransaction() {
        holdTombstones();
        deleteMoreFieldsThanTransactionCanRead();

        assertThat(hash.cluster.nodes.getNode(0).getRows()).hasSizeGreaterThan(Limits.MAX_TRANSACTION_READ_ITEMS);
        assertThat(hash.cluster
                        .runTransaction(0, Transaction.of(new Step.ReadPartition(KEY, true)))
                        .getLastResult()
                        .number())
                .isEqualTo(1);
    }

    /** A known issue. With a fix, the read returns the one live field. */
    @Test
    void isExpectedToFailToIgnoreOldTombstonesWhileReplicaIsDown() {
        hash.cluster.injectFault(Fault.NodeAction.KILL, 10 * PURGE_MICROS, 2);
        hash.cluster.runFor(4 * SECOND);
        deleteMoreFieldsThanTransactionCanRead();

        TransactionCluster.assertRefusal(
                hash.cluster.sendTransaction(0, Transaction.of(new Step.ReadPartition(KEY, true))),
                ErrorCode.BATCH_TOO_LARGE);
    }

    @Test
    void deletesNoFieldOfLaterImport() {
        hash.deleteHash(1, hash.putFields(1, Context.EMPTY, "a"));
        hash.cluster.runFor(100 * MILLISECOND);
        long timestamp = getTime();
        PurgeHold hold = PurgeHold.createActive("carts", "", timestamp, timestamp, 1);
        hash.cluster
                .nodes
                .getNode(1)
                .runAction(protocol -> protocol.getPurgeHolds().mergeHold(hold));
        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(PURGE_MICROS);

        Context context = hash.cluster.sendWrite(
                1, new Request.Write(0, toField("a"), new byte[1], new Version(timestamp, 0), Context.EMPTY));

        assertThat(hash.readHash(2, context)).containsExactly("a");
    }

    private void deleteMoreFieldsThanTransactionCanRead() {
        for (int offset = 0; offset <= Limits.MAX_TRANSACTION_READ_ITEMS; offset += 1000) {
            List<Key> keys = IntStream.range(offset, offset + 1000)
                    .mapToObj(number -> toField("deleted" + number))
                    .toList();
            hash.cluster.sendWrite(1, hash.createWrite(Context.EMPTY, List.of(), keys));
        }
        hash.putFields(1, Context.EMPTY, "a");
        hash.cluster.runFor(PURGE_MICROS);
    }

    private void holdTombstones() {
        var hold = new LogRecord.BackupHold(1, getTime(), Long.MAX_VALUE / 2, getTime());
        for (SimulatedNode node : hash.cluster.nodes.getNodes()) {
            node.runAction(protocol -> protocol.getExports().changeHold(hold, () -> {}));
        }
    }

    private void assertStoredKeys(Key... expectedKeys) {
        for (SimulatedNode replica : hash.cluster.nodes.getReplicas(KEY)) {
            assertThat(replica.getRows().stream().map(Row::key).toList()).isEqualTo(List.of(expectedKeys));
        }
    }

    private long getTime() {
        return hash.cluster.nodes.getClusterTimeMicros();
    }
}
