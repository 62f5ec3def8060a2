package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.backup.load.BlockSource;
import io.causalkv.backup.load.CheckedSource;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.RetainedReceipts;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.OutcomeCodec;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.write.ImportedHashes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExpiredHashesTest {
    private static final long PASSED_EXPIRY = 5;
    private static final long MAX_TIMESTAMP = 20;
    private static final long PENDING_EXPIRY = 30;

    @Test
    void writesOnlyTheReceiptsOfAnExpiredHash() throws IOException {
        Key receiptKey = Key.of("carts", null, "alice", "order");
        List<VersionedValue> items = List.of(
                createItem(Key.of("carts", null, "alice", "book"), new byte[1]),
                createItem(receiptKey, OutcomeCodec.encodeReceipt(new TransactionOutcome(true, -1, List.of(), false))),
                createItem(
                        PartitionHeader.createHeaderKey(receiptKey),
                        Objects.requireNonNull(PartitionHeader.encodeHeader(0, 5))));

        assertThat(filterItems(items, 0, 1))
                .extracting(VersionedValue::key)
                .containsExactly(RetainedReceipts.createRetainedKey(receiptKey));
    }

    @Test
    void sendsExpiredHeaderOnlyForPartsThatCannotKnowItsExpiry() {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, 2), true);
        List<VersionedValue> items = List.of(createHeader("alice", PASSED_EXPIRY), createHeader("bob", PASSED_EXPIRY));
        List<PurgeHold> earlierImports = List.of(PurgeHold.createActive("earlier", "", 1, 2, 2));
        hashes.observeHashExpiry(items.getFirst().key(), PASSED_EXPIRY);
        hashes.observeItem(items.getFirst());
        hashes.checkEarlierImports(earlierImports);
        hashes.observeItem(items.getLast());

        assertThat(writeItems(hashes, items, MAX_TIMESTAMP)).containsExactly(items.getLast());
        assertThatIllegalArgumentException().isThrownBy(() -> hashes.checkEarlierImports(earlierImports));
        hashes.checkEarlierImports(
                List.of(PurgeHold.createActive("later", "", MAX_TIMESTAMP + 1, MAX_TIMESTAMP + 2, 2)));
    }

    @Test
    void omitsFieldsOnceTheExpiryOfTheirHashHasPassed() {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, 1), true);
        List<VersionedValue> items =
                List.of(createField("alice", Versioned.NO_EXPIRY), createHeader("alice", PENDING_EXPIRY));
        items.forEach(hashes::observeItem);

        assertThat(writeItems(hashes, items, PENDING_EXPIRY)).containsExactly(items.getLast());
    }

    @Test
    void sendsAllFieldsOfAHashWhoseFirstOnePrecedesItsExpiry() {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, 1), true);
        List<VersionedValue> items =
                List.of(createField("alice", Versioned.NO_EXPIRY), createHeader("alice", PENDING_EXPIRY));
        items.forEach(hashes::observeItem);

        assertThat(writeItems(hashes, items, PENDING_EXPIRY - 1)).isEqualTo(items);
        assertThat(writeItems(hashes, items, PENDING_EXPIRY)).isEqualTo(items);
    }

    /** A known issue: a refused field counts as sent. With a fix, its repetition is omitted. */
    @Test
    void isExpectedToFailToOmitARefusedFieldThatIsRepeatedAfterItsExpiry() {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, 1), true);
        List<VersionedValue> fields = List.of(createField("alice", Versioned.NO_EXPIRY));
        fields.forEach(hashes::observeItem);
        hashes.observeItem(createHeader("alice", PENDING_EXPIRY));
        var refusal = new Failure(ErrorCode.NOT_ENOUGH_REPLICAS, "the shard is unwritable");
        hashes.filterWriter((_, _) -> CompletableFuture.completedFuture(Map.of(0, refusal)), () -> PENDING_EXPIRY - 1)
                .writeItems(fields, false)
                .join();

        assertThat(writeItems(hashes, fields, PENDING_EXPIRY)).isEqualTo(fields);
    }

    @Test
    void sendsTheFieldsOfAHashThatMayBeginInThePreviousPart() {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, 2), true);
        List<VersionedValue> items =
                List.of(createField("alice", Versioned.NO_EXPIRY), createHeader("alice", PENDING_EXPIRY));
        items.forEach(hashes::observeItem);

        assertThat(writeItems(hashes, items, PENDING_EXPIRY)).isEqualTo(items);
    }

    @ParameterizedTest
    @CsvSource({"true,1,0", "false,1,1", "true,2,1"})
    void reportsARefusedExpiryIfAnotherRunMayHaveWrittenFields(boolean isNewHold, int partCount, int expectedCount) {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, partCount), isNewHold);
        List<VersionedValue> items =
                List.of(createField("alice", Versioned.NO_EXPIRY), createHeader("alice", PENDING_EXPIRY));
        hashes.observeItem(createField("aaron", Versioned.NO_EXPIRY));
        items.forEach(hashes::observeItem);
        var refusal = new Failure(ErrorCode.WRITE_CONFLICT, ImportedHashes.CHANGED_REASON);

        Map<Integer, Failure> failures = hashes.filterWriter(
                        (_, _) -> CompletableFuture.completedFuture(Map.of(0, refusal)), () -> PENDING_EXPIRY)
                .writeItems(items, false)
                .join();

        assertThat(failures).hasSize(expectedCount);
    }

    /** A known issue: the header is in the next part. With a fix, the field is omitted. */
    @Test
    void isExpectedToFailToOmitFieldOfSplitHashThatExpiresDuringTheImport() {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, 2), true);
        VersionedValue field = createField("alice", Versioned.NO_EXPIRY);
        hashes.observeHashExpiry(field.key(), PENDING_EXPIRY);
        hashes.observeItem(field);

        assertThat(writeItems(hashes, List.of(field), PENDING_EXPIRY)).containsExactly(field);
    }

    @Test
    void omitsExpiredHeaderThatALaterOneReplaces() throws IOException {
        List<VersionedValue> items = List.of(
                createHeader("alice", PASSED_EXPIRY),
                createField("alice", Versioned.NO_EXPIRY),
                createHeader("alice", PENDING_EXPIRY));

        assertThat(filterItems(items, 0, 1)).isEqualTo(items.subList(1, 3));
    }

    @ParameterizedTest
    @CsvSource({"0,1", "0,2", "1,2"})
    void omitsExpiryOfHashWithoutLiveField(int partIndex, int partCount) throws IOException {
        List<VersionedValue> kept = List.of(
                createField("alice", Versioned.NO_EXPIRY),
                createHeader("alice", PENDING_EXPIRY),
                createTimer("alice"),
                createField("bob", PASSED_EXPIRY));
        List<VersionedValue> omitted = List.of(
                createHeader("bob", PENDING_EXPIRY),
                createTimer("bob"),
                createHeader("carol", PENDING_EXPIRY),
                createTimer("carol"));

        assertThat(filterItems(Stream.concat(kept.stream(), omitted.stream()).toList(), partIndex, partCount))
                .isEqualTo(kept);
    }

    @Test
    void keepsExpiryOfHashWhoseFieldsMayBeElsewhere() throws IOException {
        List<VersionedValue> shuffled = List.of(
                createField("alice", Versioned.NO_EXPIRY),
                createField("bob", Versioned.NO_EXPIRY),
                createHeader("alice", PENDING_EXPIRY));
        List<VersionedValue> continued = List.of(createHeader("alice", PENDING_EXPIRY), createTimer("alice"));
        List<VersionedValue> scattered = List.of(createHeader("alice", PENDING_EXPIRY), createTimer("bob"));

        assertThat(filterItems(shuffled, 0, 1)).isEqualTo(shuffled);
        assertThat(filterItems(continued, 1, 2)).isEqualTo(continued);
        assertThat(filterItems(scattered, 0, 2)).isEqualTo(scattered);
    }

    /** A known issue: the previous part has no field of the hash. With a fix, the expiry does not reach a stored hash. */
    @Test
    void isExpectedToFailToOmitExpiryOfEmptyHashThatBeginsAPart() throws IOException {
        List<VersionedValue> items = List.of(
                createField("alice", PASSED_EXPIRY), createHeader("alice", PENDING_EXPIRY), createTimer("alice"));

        assertThat(filterItems(items, 1, 2)).isEqualTo(items);
    }

    private static List<VersionedValue> filterItems(List<VersionedValue> items, int partIndex, int partCount)
            throws IOException {
        var hashes = new ExpiredHashes(PurgeHold.createActive("carts", "", 10, MAX_TIMESTAMP, partCount), true);
        hashes.findEmptyHashes(
                CheckedSource.checkSource(new BlockSource(1, _ -> items), "items", hashes::observeItem, _ -> {}),
                partIndex);
        return writeItems(hashes, items, MAX_TIMESTAMP);
    }

    private static List<VersionedValue> writeItems(ExpiredHashes hashes, List<VersionedValue> items, long timeMicros) {
        var written = new ArrayList<VersionedValue>();
        hashes.filterWriter(
                        (batch, _) -> {
                            written.addAll(batch);
                            return CompletableFuture.completedFuture(Map.of());
                        },
                        () -> timeMicros)
                .writeItems(items, false)
                .join();
        return written;
    }

    private static VersionedValue createField(String hashName, long expiry) {
        return new VersionedValue(Key.of("carts", null, hashName, "book"), new Version(10, 0), new byte[1], expiry);
    }

    private static VersionedValue createHeader(String hashName, long expiry) {
        return createItem(
                PartitionHeader.createHeaderKey(Key.of("carts", hashName)),
                Objects.requireNonNull(PartitionHeader.encodeHeader(0, expiry)));
    }

    private static VersionedValue createTimer(String hashName) {
        return new VersionedValue(
                PartitionHeader.createTimerKey(Key.of("carts", hashName)),
                new Version(10, 0),
                new byte[0],
                PENDING_EXPIRY);
    }

    private static VersionedValue createItem(Key key, byte[] value) {
        return new VersionedValue(key, new Version(10, 0), value, Versioned.NO_EXPIRY);
    }
}
