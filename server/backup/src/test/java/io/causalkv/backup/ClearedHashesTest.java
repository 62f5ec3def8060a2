package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causalkv.backup.file.Item;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.OutcomeCodec;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ClearedHashesTest {
    private static final long CUT_POSITION = 100;
    private static final Key HASH = Key.of("carts", "alice");
    private static final Key HEADER_KEY = PartitionHeader.createHeaderKey(HASH);
    private static final Key TIMER_KEY = PartitionHeader.createTimerKey(HASH);

    @Test
    void omitsFieldsAndExpiryUnderPartitionTombstone() {
        List<Item> exported = exportItems(
                createField(1, 10),
                createField(2, 20),
                createHeader(15, 0, 500),
                new Item(TIMER_KEY, new Version(15, 0), new byte[0], 500),
                new Item(PartitionHeader.createTombstoneKey(HASH), new Version(20, 0), null));

        assertThat(exported)
                .extracting(Item::key)
                .containsExactly(createField(2, 20).key());
    }

    @Test
    void omitsMaskedFieldThatSortsAfterReservedRows() {
        Key lastField = HASH.withSortKey(new byte[] {-1, -1, -1});

        assertThat(exportItems(
                        new Item(PartitionHeader.createTombstoneKey(HASH), new Version(20, 0), null),
                        new Item(lastField, new Version(10, 0), new byte[1])))
                .isEmpty();
    }

    @Test
    void movesMaskedReceiptToItsReservedKey() {
        Key receiptKey = HASH.withSortKey(new byte[] {1});
        byte[] receipt = OutcomeCodec.encodeReceipt(new TransactionOutcome(true, -1, List.of(), false));

        assertThat(exportItems(
                        new Item(receiptKey, new Version(10, 0), receipt),
                        new Item(PartitionHeader.createTombstoneKey(HASH), new Version(20, 0), null)))
                .extracting(Item::key, Item::value)
                .containsExactly(tuple(RetainedReceipts.createRetainedKey(receiptKey), receipt));
    }

    @Test
    void movesDueTimerToPendingExpiry() {
        List<Item> exported = exportItems(
                createField(1, 60),
                createHeader(70, 49, 500),
                new Item(TIMER_KEY, new Version(70, 0), new byte[0], 50));

        assertThat(exported)
                .extracting(Item::key, Item::expiry)
                .containsExactly(
                        tuple(createField(1, 60).key(), Versioned.NO_EXPIRY),
                        tuple(HEADER_KEY, Versioned.NO_EXPIRY),
                        tuple(TIMER_KEY, 500L));
        assertThat(exported.get(1).value()).isEqualTo(PartitionHeader.encodeHeader(0, 500));
    }

    @Test
    void omitsUnconfirmedExpiry() {
        assertThat(exportItems(
                        createField(1, 60),
                        createHeader(70, 0, PartitionHeader.UNCONFIRMED_EXPIRY),
                        new Item(TIMER_KEY, new Version(70, 0), new byte[0], 500)))
                .extracting(Item::key)
                .containsExactly(createField(1, 60).key());
    }

    private static List<Item> exportItems(Item... items) {
        var hashes = new ClearedHashes(CUT_POSITION);
        List<Item> exported;
        do {
            exported = Stream.of(items)
                    .flatMap(item -> Stream.ofNullable(hashes.findExportedItem(item)))
                    .toList();
        } while (hashes.beginSecondPass());
        return exported;
    }

    private static Item createField(int number, long timestamp) {
        return new Item(HASH.withSortKey(new byte[] {(byte) number}), new Version(timestamp, 0), new byte[1]);
    }

    private static Item createHeader(long timestamp, long clearedThrough, long expiry) {
        return new Item(HEADER_KEY, new Version(timestamp, 0), PartitionHeader.encodeHeader(clearedThrough, expiry));
    }
}
