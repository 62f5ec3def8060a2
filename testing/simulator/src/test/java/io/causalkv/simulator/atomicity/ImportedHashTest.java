package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.HashCluster.toField;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.PURGE_MICROS;
import static io.causalkv.simulator.support.TransactionCluster.assertRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.ImportedVersions;
import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.HeaderVersions;
import io.causalkv.protocol.model.ProvisionalHeaders;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.HashCluster;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.SimulatedSweeper;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An imported hash acts as an HSET and an EXPIREAT at the import's start. */
final class ImportedHashTest {
    private static final long LONG_TIME_TO_LIVE_MICROS = 1000 * SECOND;
    private static final long TIMESTAMP_COUNT = 1 << 14;

    private HashCluster hash = new HashCluster(TransactionCluster.SHORT_AGE_CONFIG);
    private PurgeHold hold = PurgeHold.createActive("unused", "", 1, 1, 1);
    private long nextOrdinal;

    @Test
    void revivesNoExpiredFieldAndKeepsItsSweepDue() {
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "expired"), getTime() + SECOND);
        hash.cluster.runFor(2 * SECOND);
        startImport();
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;

        importField("imported");
        importExpiry(expiry);

        assertHash(expiry, "imported");
        changeHold(hold.withFinishedPart(0).withEnd(getTime()));
        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runFor(2 * PURGE_MICROS);
        assertThat(hash.cluster.nodes.getNode(1).getRows()).extracting(Row::key).doesNotContain(toField("expired"));
        assertHash(expiry, "imported");
    }

    @Test
    void importedFieldsOutlastStoredExpiryThatPassesDuringImport() {
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "expired"), getTime() + 2 * SECOND);
        startImport();
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;

        importField("first");
        importExpiry(expiry);
        importField("second");

        assertHash(expiry, "first", "second");
    }

    @Test
    void revivesNoFieldThatWasWrittenAndExpiredDuringImport() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "older"), getTime() + 5 * SECOND);
        startImport();
        hash.putFields(1, context, "later");
        hash.cluster.runFor(4 * SECOND);

        importExpiry(getTime() + LONG_TIME_TO_LIVE_MICROS);

        assertHash(Versioned.NO_EXPIRY);
    }

    @Test
    void importedExpiryLosesToLaterPersistOfPermanentHash() {
        startImport();
        hash.putFields(1, Context.EMPTY, "later");
        var hasExpiry = new Condition.PartitionExpiryCompares(KEY, Condition.Relation.BELOW, Expiration.NEVER);
        hash.cluster.runTransaction(
                0,
                Transaction.of(
                        new Step.Try(List.of(hasExpiry), new Step.ExpirePartition(KEY, Expiration.NEVER, true))));

        importField("imported");
        importExpiry(getTime() + LONG_TIME_TO_LIVE_MICROS);

        assertHash(Versioned.NO_EXPIRY, "imported", "later");
    }

    @Test
    void importedHashLosesToLaterPassedExpiryOfAbsentKey() {
        startImport();
        hash.cluster.runFor(PURGE_MICROS);
        hash.cluster.runTransaction(0, Transaction.of(new Step.ExpirePartition(KEY, new Expiration(1, false), true)));
        hash.putFields(1, Context.EMPTY, "later");

        importField("imported");
        importExpiry(getTime() + LONG_TIME_TO_LIVE_MICROS);

        assertHash(Versioned.NO_EXPIRY, "later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void winsOverSweepButNotOverTransactionBeforeItsHoldIsKnown(boolean deletesField) {
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "a", "b"), getTime() + SECOND);
        hash.cluster.runFor(PURGE_MICROS);
        long timestamp = getTime();
        SimulatedSweeper.startSweeps(hash.cluster);
        hash.cluster.runUntil(
                () -> hash.cluster.nodes.getNode(1).getRows().stream().allMatch(Row::isTombstone), 4 * SECOND);
        if (deletesField) {
            hash.cluster.runTransaction(0, Transaction.of(new Step.Delete(toField("a"))));
        }
        startImport(timestamp);
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;

        importField("a");
        importField("b");
        importExpiry(expiry);

        assertHash(expiry, deletesField ? new String[] {"b"} : new String[] {"a", "b"});
    }

    @Test
    void refusesHeaderWhileStoredExpiryIsPassing() {
        long storedExpiry = getTime() + 5 * SECOND;
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "stored"), storedExpiry);
        startImport();
        hash.cluster.runFor(storedExpiry - getTime() + MILLISECOND);

        assertRefusal(
                hash.cluster.sendRequest(1, createHeader(getTime() + LONG_TIME_TO_LIVE_MICROS)),
                ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void expiredHeaderDeletesNoStoredField() {
        long passedExpiry = getTime();
        hash.putFields(1, Context.EMPTY, "stored");
        startImport();

        importExpiry(passedExpiry);

        assertHash(Versioned.NO_EXPIRY, "stored");
    }

    @Test
    void expiredHeaderMasksFieldsOfOtherParts() {
        long passedExpiry = getTime();
        startImport();
        hash.putFields(1, Context.EMPTY, "later");

        importField("first");
        importExpiry(passedExpiry);
        importField("second");

        assertHash(Versioned.NO_EXPIRY, "later");
    }

    /** The versions of a restore have one timestamp, and the ids of the backup. */
    @Test
    void expiredHeaderOfRestoreMasksItsFields() {
        long passedExpiry = getTime() - SECOND;
        changeHold(PurgeHold.createActive("backup", "", getTime(), getTime(), 1));
        hash.cluster.runFor(4 * SECOND);
        var version = new Version(hold.maxTimestamp(), 7);
        hash.cluster.sendWrite(1, new Request.Write(0, toField("restored"), new byte[1], version, Context.EMPTY));
        hash.putFields(1, Context.EMPTY, "later");
        hash.cluster.runFor(SECOND);

        importExpiry(passedExpiry);

        assertHash(Versioned.NO_EXPIRY, "later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesFieldOfHashWhoseImportedExpiryHasEndedUntilUserDecides(boolean persists) {
        startImport();
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;
        Request.Write header = createHeader(expiry);
        hash.cluster.sendWrite(2, header);
        hash.cluster.runFor(PURGE_MICROS);
        hash.putFields(1, Context.EMPTY, "later");
        Request.Write field = createItem(toField("imported"), new byte[1], Versioned.NO_EXPIRY);

        assertConflict(field);
        assertConflict(createConfirmation(header));

        hash.setExpiry(Context.EMPTY, persists ? Versioned.NO_EXPIRY : expiry);
        hash.cluster.runFor(SECOND);
        hash.cluster.sendWrite(1, field);
        hash.cluster.sendWrite(2, createConfirmation(header));
        assertHash(persists ? Versioned.NO_EXPIRY : expiry, "imported", "later");
    }

    @Test
    void acceptsRepeatedRowsOfHashThatWasEmptiedAfterItsImport() {
        startImport();
        Request.Write field = createItem(toField("imported"), new byte[1], Versioned.NO_EXPIRY);
        Request.Write header = createHeader(getTime() + LONG_TIME_TO_LIVE_MICROS);
        hash.cluster.sendWrite(1, field);
        hash.cluster.sendWrite(2, header);
        hash.cluster.runFor(PURGE_MICROS);
        hash.putFields(1, hash.deleteField(1, Context.EMPTY, "imported"), "later");
        hash.cluster.runFor(SECOND);

        List.of(field, header, createConfirmation(header)).forEach(write -> hash.cluster.sendWrite(1, write));

        assertHash(Versioned.NO_EXPIRY, "later");
    }

    @ParameterizedTest
    @ValueSource(strings = {"later", "imported"})
    void refusesExpiryOfHashThatWasEmptiedDuringImport(String putName) {
        startImport();
        hash.putFields(1, hash.deleteField(1, Context.EMPTY, "imported"), putName);
        importField("imported");

        assertConflict(createHeader(getTime() + LONG_TIME_TO_LIVE_MICROS));

        assertHash(Versioned.NO_EXPIRY, putName);
    }

    /** A restore has one timestamp. */
    @ParameterizedTest
    @ValueSource(longs = {0, TIMESTAMP_COUNT})
    void withdrawsExpiryThatPutIntoEmptiedHashHasMissed(long timestampCount) {
        changeHold(PurgeHold.createActive("carts", "", getTime() - timestampCount, getTime(), 1));
        hash.cluster.runFor(4 * SECOND);
        Request.Write line = createHeader(getTime() + LONG_TIME_TO_LIVE_MICROS);
        Request.Write header = createProvisional(line);
        importField("imported");
        hash.cluster.runFor(SECOND);
        hash.cluster.setDropFilter((senderId, _, _) -> senderId == 2);
        var reply = hash.cluster.startRequest(2, header);
        hash.cluster.runFor(10 * MILLISECOND);
        hash.putFields(1, hash.deleteField(1, Context.EMPTY, "imported"), "later");
        hash.cluster.setDropFilter((_, _, _) -> false);
        assertThat(hash.cluster.awaitReply(reply)).isInstanceOf(Reply.Done.class);
        hash.cluster.runFor(2 * SECOND);

        assertConflict(createConfirmation(line));
        // The origin replies before it has logged the withdrawal's commit.
        hash.cluster.runFor(SECOND);
        hash.cluster.sendWrite(2, header);
        assertConflict(createConfirmation(line));

        assertHash(Versioned.NO_EXPIRY, "later");
    }

    @Test
    void refusesExpiryWhileCrashedReplicasMayHaveEmptiedHash() {
        startFourReplicas();
        startImport();
        importField("imported");
        hash.cluster.runFor(SECOND);
        replaceFieldAndCrashHolders();
        hash.cluster.runFor(5 * SECOND);
        Request.Write header = createHeader(getTime() + LONG_TIME_TO_LIVE_MICROS);

        assertRefusal(hash.cluster.sendRequest(2, header), ErrorCode.REPLICA_BEHIND);
        assertRefusal(hash.cluster.sendRequest(2, createConfirmation(header)), ErrorCode.REPLICA_BEHIND);

        hash.cluster.runFor(15 * SECOND);
        assertConflict(header);
    }

    @Test
    void withdrawsExpiryWhoseTimePassesBeforeItsConfirmation() {
        startFourReplicas();
        startImport();
        importField("imported");
        hash.cluster.runFor(SECOND);
        replaceFieldAndCrashHolders();
        Request.Write header = createHeader(getTime() + 8 * SECOND);
        // The frontier has no cap yet.
        hash.cluster.sendWrite(2, createProvisional(header));
        hash.cluster.runFor(5 * SECOND);
        assertRefusal(hash.cluster.sendRequest(2, createConfirmation(header)), ErrorCode.REPLICA_BEHIND);

        hash.cluster.runFor(15 * SECOND);
        // The empty name is that of the counter.
        assertHash(Versioned.NO_EXPIRY, "", "later");
        assertConflict(createConfirmation(header));

        assertHash(Versioned.NO_EXPIRY, "", "later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesExpiryOnlyAtItsConfirmation(boolean hasPassed) {
        long expiry = getTime() + (hasPassed ? 8 * SECOND : LONG_TIME_TO_LIVE_MICROS);
        Request.Write header = importProvisionalHash(expiry);
        assertHash(Versioned.NO_EXPIRY, "imported");

        hash.cluster.sendWrite(1, createConfirmation(header));

        assertHash(expiry, hasPassed ? new String[0] : new String[] {"imported"});
    }

    @Test
    void confirmationLosesToPersistOfProvisionalHash() {
        Request.Write header = importProvisionalHash(getTime() + LONG_TIME_TO_LIVE_MICROS);
        var hasExpiry = new Condition.PartitionExpiryCompares(KEY, Condition.Relation.BELOW, Expiration.NEVER);
        assertThat(hash.cluster
                        .runTransaction(
                                0,
                                Transaction.of(new Step.Try(
                                        List.of(hasExpiry), new Step.ExpirePartition(KEY, Expiration.NEVER, true))))
                        .getLastResult()
                        .isDone())
                .isFalse();

        hash.cluster.sendWrite(1, createConfirmation(header));

        assertHash(Versioned.NO_EXPIRY, "imported");
    }

    @Test
    void confirmationLosesToPutIntoEmptiedHashThatItHasMissed() {
        Request.Write header = importProvisionalHash(getTime() + LONG_TIME_TO_LIVE_MICROS);
        hash.cluster.setDropFilter((senderId, _, _) -> senderId == 2);
        var reply = hash.cluster.startRequest(2, createConfirmation(header));
        hash.cluster.runFor(10 * MILLISECOND);
        Context context = hash.deleteField(1, Context.EMPTY, "imported");
        var putReply = hash.cluster.startRequest(1, hash.createWrite(context, List.of("later"), List.of()));
        hash.cluster.runFor(10 * MILLISECOND);
        hash.cluster.setDropFilter((_, _, _) -> false);

        assertThat(hash.cluster.awaitReply(reply)).isInstanceOf(Reply.Done.class);
        assertThat(hash.cluster.awaitReply(putReply)).isInstanceOf(Reply.Done.class);
        assertHash(Versioned.NO_EXPIRY, "later");
    }

    /** V4: results exceed the import's versions only once every replica has a checkpoint that is 30 s above them. */
    @Test
    void acceptsExpireOfRefusedHashOneMinuteAfterImportsStart() {
        startFourReplicas();
        startImport();
        importField("imported");
        hash.cluster.runFor(SECOND);
        replaceFieldAndCrashHolders();
        hash.cluster.runFor(15 * SECOND);
        assertConflict(createHeader(getTime() + LONG_TIME_TO_LIVE_MICROS));
        Transaction change =
                Transaction.of(new Step.ExpirePartition(KEY, new Expiration(LONG_TIME_TO_LIVE_MICROS, true), true));
        assertRefusal(hash.cluster.sendTransaction(0, change), ErrorCode.VERSION_EXPIRED);

        hash.cluster.runFor(hold.maxTimestamp() + 60 * SECOND - getTime());

        assertThat(hash.cluster.runTransaction(0, change).getLastResult().number())
                .isPositive();
    }

    @Test
    void setsExpiryWhileOneReplicaIsDown() {
        startFourReplicas();
        startImport();
        importField("imported");
        hash.cluster.injectFault(Fault.NodeAction.KILL, 60 * SECOND, 3);
        hash.cluster.runFor(5 * SECOND);
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;

        importExpiry(expiry);

        hash.cluster.runFor(SECOND);
        Reply.Page page = hash.scanPage(2, Context.EMPTY, HashCluster.ALL_ITEMS, 10, Request.ScanMode.FIRST_FIELD);
        assertThat(page.items().getLast().expiry()).isEqualTo(expiry);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastHeaderWinsInFileOfOverFourGibibytes(boolean arrivesFirst) {
        startImport();
        importField("imported");
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;
        Request.Write first = createHeader(expiry / 2 + getTime() / 2);
        nextOrdinal = 1L << Integer.SIZE;
        Request.Write last = createHeader(expiry);

        for (Request.Write header : arrivesFirst ? List.of(last, first) : List.of(first, last)) {
            hash.cluster.runFor(SECOND);
            hash.cluster.sendWrite(2, header);
            hash.cluster.sendWrite(2, createConfirmation(header));
        }

        assertHash(expiry, "imported");
    }

    /** V4 refuses the transaction that ends the expiry. After 3 s, the tombstone has left the unsettled table. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void refusesFieldOfExpiringHashThatWasEmptiedSoonAfterStart(int delaySeconds) {
        hash = new HashCluster(ProtocolConfig.DEFAULT);
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "stored"), expiry);
        startImport();
        hash.deleteField(2, context, "stored");
        hash.cluster.runFor(delaySeconds * SECOND);
        Request.Write field = createItem(toField("imported"), new byte[1], Versioned.NO_EXPIRY);

        assertRefusal(hash.cluster.sendRequest(2, field), ErrorCode.WRITE_CONFLICT);

        assertConflict(field);
        assertHash(Versioned.NO_EXPIRY, "imported");
        hash.cluster.runFor(70 * SECOND);
        hash.setExpiry(Context.EMPTY, expiry);
        hash.cluster.runFor(SECOND);
        hash.cluster.sendWrite(2, field);
        assertHash(expiry, "imported");
    }

    /** Otherwise a put succeeds without a transaction, while the header's origin still sees the stored expiry. */
    @Test
    void supersededFieldLeavesExpiryOfEmptiedHash() {
        hash = new HashCluster(ProtocolConfig.DEFAULT);
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "imported"), getTime() + 100 * SECOND);
        startImport();
        context = hash.deleteField(1, context, "imported");
        hash.cluster.runFor(SECOND);
        hash.cluster.setDropFilter((_, receiverId, _) -> receiverId == 2);

        importField("imported");
        Reply putReply = hash.cluster.sendRequest(1, hash.createWrite(context, List.of("later"), List.of()));
        var headerReply = hash.cluster.startRequest(2, createHeader(getTime() + LONG_TIME_TO_LIVE_MICROS));
        hash.cluster.runFor(10 * MILLISECOND);
        hash.cluster.setDropFilter((_, _, _) -> false);

        assertThat(hash.cluster.awaitReply(headerReply)).isInstanceOf(Reply.Done.class);
        assertHash(Versioned.NO_EXPIRY);
        assertRefusal(putReply, ErrorCode.VERSION_EXPIRED);
    }

    @Test
    void keepsConfirmedExpiryOfHashWhoseFieldsAreRewritten() {
        startImport();
        hash.putFields(1, hash.deleteField(1, Context.EMPTY, "deleted"), "later");
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;
        importField("deleted");
        importField("witness");
        hash.cluster.runFor(SECOND);
        Request.Write header = createHeader(expiry);
        List<Request.Write> writes = List.of(header, createConfirmation(header));
        writes.forEach(write -> hash.cluster.sendWrite(1, write));
        hash.cluster.runFor(SECOND);
        hash.putFields(1, Context.EMPTY, "witness");

        writes.forEach(write -> hash.cluster.sendWrite(1, write));

        assertHash(expiry, "later", "witness");
    }

    @Test
    void replacesStoredExpiryOfHashWhoseFieldsAreRewritten() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "a"), getTime() + 100 * SECOND);
        startImport();
        hash.putFields(1, context, "a");
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;
        importField("a");
        Request.Write header = createHeader(expiry);

        hash.cluster.sendWrite(1, createProvisional(header));
        hash.cluster.runFor(SECOND);
        hash.cluster.sendWrite(2, createConfirmation(header));

        assertHash(expiry, "a");
    }

    /** With 2 s, the stored expiry passes before the item arrives. */
    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void fieldImportedIntoHashThatTransactionHasEmptiedIsPermanent(int secondsToLive) {
        emptyHash(getTime() + secondsToLive * SECOND);
        startImport();

        importField("imported");

        hash.cluster.runFor(8 * SECOND);
        assertHash(Versioned.NO_EXPIRY, "imported");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importedExpiryReplacesThatOfEmptiedHash(boolean isHeaderFirst) {
        emptyHash(getTime() + 8 * SECOND);
        startImport();
        long expiry = getTime() + LONG_TIME_TO_LIVE_MICROS;

        if (isHeaderFirst) {
            importExpiry(expiry);
        }
        importField("imported");
        if (!isHeaderFirst) {
            importExpiry(expiry);
        }

        hash.cluster.runFor(8 * SECOND);
        assertHash(expiry, "imported");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void fieldImportedBesideStoredFieldExpiresWithIt(int secondsToLive) {
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "stored"), getTime() + secondsToLive * SECOND);
        startImport();

        importField("imported");

        hash.cluster.runFor(8 * SECOND);
        assertHash(Versioned.NO_EXPIRY);
    }

    @Test
    void importsStringAfterTwoOfFourReplicasHaveFailed() {
        startFourReplicas();
        hash.cluster.injectFault(Fault.NodeAction.KILL, 60 * SECOND, 0, 3);
        startImport();

        Context context =
                hash.cluster.sendWrite(1, createItem(KEY, TransactionCluster.encodeText("7"), Versioned.NO_EXPIRY));

        assertThat(hash.cluster.getValue(1, KEY, context)).isEqualTo("7");
    }

    @Test
    void refusesStringWhileOnlyTheOtherSurvivorHasADecision() {
        startFourReplicas();
        long timestamp = getTime();
        hash.cluster.setDropFilter((senderId, receiverId, message) -> (senderId == 0 || senderId == 3)
                && (receiverId == 1 || (receiverId == 2 && !(message instanceof PeerMessage.Consensus))));
        hash.cluster.runTransaction(0, Transaction.of(new Step.Add(KEY, 1)));
        hash.cluster.injectFault(Fault.NodeAction.KILL, 60 * SECOND, 0, 3);
        startImport(timestamp);

        assertRefusal(
                hash.cluster.sendRequest(1, createItem(KEY, TransactionCluster.encodeText("7"), Versioned.NO_EXPIRY)),
                ErrorCode.REPLICA_BEHIND);
    }

    private void startFourReplicas() {
        hash = new HashCluster(new TransactionCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(1, 3, 4))), ProtocolConfig.DEFAULT));
        hash.cluster.runTransaction(0, Transaction.of(new Step.Add(KEY, 1)));
        hash.cluster.runFor(2 * SECOND);
    }

    private void replaceFieldAndCrashHolders() {
        hash.cluster.setDropFilter(
                (senderId, receiverId, _) -> (senderId == 0 || senderId == 3) && receiverId != 0 && receiverId != 3);
        hash.putFields(0, hash.deleteField(0, Context.EMPTY, "imported"), "later");
        hash.cluster.injectFault(Fault.NodeAction.KILL, 10 * SECOND, 0, 3);
        hash.cluster.setDropFilter((_, _, _) -> false);
    }

    private void emptyHash(long expiry) {
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "old"), expiry);
        hash.cluster.runTransaction(0, Transaction.of(new Step.Delete(toField("old"))));
    }

    private void startImport() {
        hash.cluster.runFor(TIMESTAMP_COUNT + 10 * MILLISECOND);
        startImport(getTime());
    }

    private void startImport(long timestamp) {
        changeHold(PurgeHold.createActive("carts", "", timestamp - TIMESTAMP_COUNT, timestamp, 1));
        hash.cluster.runFor(4 * SECOND);
    }

    private void changeHold(PurgeHold changed) {
        hold = changed;
        hash.cluster
                .nodes
                .getNode(1)
                .runAction(protocol -> protocol.getPurgeHolds().mergeHold(changed));
    }

    private void importField(String name) {
        hash.cluster.sendWrite(1, createItem(toField(name), new byte[1], Versioned.NO_EXPIRY));
    }

    private void importExpiry(long expiry) {
        hash.cluster.sendWrite(2, createHeader(expiry));
        hash.cluster.sendWrite(2, createItem(PartitionHeader.createTimerKey(KEY), new byte[0], expiry));
    }

    private void assertConflict(Request.Write write) {
        hash.cluster.runFor(SECOND);
        assertRefusal(hash.cluster.sendRequest(2, write), ErrorCode.WRITE_CONFLICT);
    }

    /** Returns the line of the header, after results have begun to exceed the import's versions. */
    private Request.Write importProvisionalHash(long expiry) {
        startImport();
        importField("imported");
        hash.cluster.runFor(SECOND);
        Request.Write header = createHeader(expiry);
        hash.cluster.sendWrite(2, createProvisional(header));
        hash.cluster.runFor(PURGE_MICROS);
        return header;
    }

    private Request.Write createProvisional(Request.Write header) {
        return new Request.Write(
                0,
                header.key(),
                ProvisionalHeaders.encodeRequest(PartitionHeader.decodeHeader(header.version(), header.value())),
                new HeaderVersions(hold).createProvisional(header.version()),
                Context.EMPTY);
    }

    private Request.Write createConfirmation(Request.Write header) {
        Version version = new HeaderVersions(hold).createConfirmed(header.version());
        return new Request.Write(0, header.key(), header.value(), version, Context.EMPTY);
    }

    private Request.Write createHeader(long expiry) {
        return createItem(
                PartitionHeader.createHeaderKey(KEY),
                Objects.requireNonNull(PartitionHeader.encodeHeader(0, expiry)),
                Versioned.NO_EXPIRY);
    }

    private Request.Write createItem(Key key, byte[] value, long expiry) {
        return new Request.Write(
                0,
                key,
                value,
                ImportedVersions.createVersion(hold.minTimestamp(), nextOrdinal++, key, value, expiry),
                Context.EMPTY,
                false,
                expiry);
    }

    private void assertHash(long expectedExpiry, String... expectedNames) {
        hash.cluster.runFor(SECOND);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Reply.Page page =
                    hash.scanPage(nodeId, Context.EMPTY, HashCluster.ALL_ITEMS, 10, Request.ScanMode.FIRST_FIELD);
            assertThat(HashCluster.listNames(page)).containsExactly(expectedNames);
            assertThat(page.items()).allMatch(field -> field.expiry() == expectedExpiry);
        }
    }

    private long getTime() {
        return hash.cluster.nodes.getClusterTimeMicros();
    }
}
