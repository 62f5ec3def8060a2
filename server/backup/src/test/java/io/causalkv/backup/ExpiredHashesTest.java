package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.OutcomeCodec;
import io.causalkv.protocol.model.PurgeHold;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ExpiredHashesTest {
    @Test
    void writesOnlyTheReceiptsOfAnExpiredHash() {
        Key receiptKey = Key.of("carts", null, "alice", "order");
        List<VersionedValue> items = List.of(
                createItem(Key.of("carts", null, "alice", "book"), new byte[1]),
                createItem(receiptKey, OutcomeCodec.encodeReceipt(new TransactionOutcome(true, -1, List.of(), false))),
                createItem(
                        PartitionHeader.createHeaderKey(receiptKey),
                        Objects.requireNonNull(PartitionHeader.encodeHeader(0, 5))));
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, 20, 1));
        items.forEach(hashes::observeItem);
        var written = new ArrayList<VersionedValue>();

        hashes.filterWriter((batch, _) -> {
                    written.addAll(batch);
                    return CompletableFuture.completedFuture(Map.of());
                })
                .writeItems(items, false)
                .join();

        assertThat(written)
                .extracting(VersionedValue::key)
                .containsExactly(RetainedReceipts.createRetainedKey(receiptKey));
    }

    private static VersionedValue createItem(Key key, byte[] value) {
        return new VersionedValue(key, new Version(10, 0), value, Versioned.NO_EXPIRY);
    }
}
