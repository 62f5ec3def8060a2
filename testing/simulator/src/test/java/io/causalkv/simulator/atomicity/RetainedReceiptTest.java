package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.HashCluster.toField;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.support.HashCluster;
import io.causalkv.simulator.support.SimulatedSweeper;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A receipt lasts until its own expiry, whatever happens to its hash. */
final class RetainedReceiptTest {
    enum Removal {
        EXPIRY,
        PLAIN_DELETION,
        TRANSACTION
    }

    private final HashCluster hash = new HashCluster(TransactionCluster.SHORT_AGE_CONFIG);

    @ParameterizedTest
    @EnumSource
    void replaysOutcomeAfterHashIsGoneUntilReceiptExpires(Removal removal) {
        Transaction sale = createSale("order", new Expiration(getTime() + 3 * PURGE_MICROS, false));
        hash.cluster.runTransaction(0, sale);
        hash.cluster.runFor(SECOND);

        switch (removal) {
            case EXPIRY -> hash.setExpiry(Context.EMPTY, getTime() + SECOND);
            case PLAIN_DELETION -> hash.deleteHash(1, Context.EMPTY);
            case TRANSACTION -> hash.cluster.runTransaction(0, Transaction.of(new Step.DeletePartition(KEY)));
        }

        hash.cluster.runFor(3 * SECOND);
        assertThat(hash.cluster.runTransaction(1, sale).isReplayed()).isTrue();
        assertThat(hash.readHash(2, Context.EMPTY)).isEmpty();

        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(2 * PURGE_MICROS);
        assertThat(hash.cluster.runTransaction(1, sale).isReplayed()).isTrue();
        assertThat(hash.readHash(2, Context.EMPTY)).isEmpty();
        assertThat(hash.cluster.nodes.getNode(2).getRows())
                .extracting(Row::key)
                .containsExactly(RetainedReceipts.createRetainedKey(toField("order")));

        hash.cluster.runFor(2 * PURGE_MICROS);
        assertThat(hash.cluster.nodes.getNode(2).getRows()).isEmpty();
        assertThat(hash.cluster.runTransaction(1, sale).isReplayed()).isFalse();
    }

    @Test
    void sweepsMoreReceiptsThanOneBatchCanMove() {
        List<Transaction> sales = IntStream.range(0, 600)
                .mapToObj(number -> createSale("order" + number, Expiration.NEVER))
                .toList();
        List<CompletableFuture<Reply>> replies = sales.stream()
                .map(sale -> hash.cluster.startTransaction(0, sale))
                .toList();
        replies.forEach(reply -> TransactionCluster.toOutcome(hash.cluster.awaitReply(reply)));
        hash.deleteHash(1, Context.EMPTY);

        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(2 * PURGE_MICROS);

        assertThat(hash.cluster.nodes.getNode(2).getRows())
                .hasSameSizeAs(sales)
                .allMatch(row -> RetainedReceipts.isRetainedKey(row.key()));
    }

    @Test
    void deleteOfReceiptKeyEndsReceipt() {
        Transaction sale = createSale("order", Expiration.NEVER);
        hash.cluster.runTransaction(0, sale);

        hash.deleteField(1, Context.EMPTY, "order");

        assertThat(hash.cluster.runTransaction(1, sale).isReplayed()).isFalse();
    }

    @Test
    void deletionThatSparesTheWritesSparesTheReceipt() {
        Request.Write deletion = hash.createWrite(Context.EMPTY, List.of(), List.of(KEY, HashCluster.TOMBSTONE_KEY));
        hash.cluster.runFor(1);
        hash.cluster.sendWrite(0, hash.cluster.createWrite(toField("stock"), "10"));
        hash.cluster.runTransaction(0, createSale("order", Expiration.NEVER));

        Context context = hash.cluster.sendWrite(2, deletion);

        hash.cluster.runFor(SECOND);
        assertThat(hash.readHash(2, context)).containsExactly("order", "stock");
    }

    private static Transaction createSale(String receiptName, Expiration expiration) {
        return Transaction.of(new Step.Add(toField("stock"), -1))
                .withReceipt(new Receipt(toField(receiptName), expiration));
    }

    private long getTime() {
        return hash.cluster.nodes.getClusterTimeMicros();
    }
}
