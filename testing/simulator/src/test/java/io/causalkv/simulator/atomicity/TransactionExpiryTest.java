package io.causalkv.simulator.atomicity;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static io.causalkv.simulator.support.TransactionCluster.createItemKey;
import static io.causalkv.simulator.support.TransactionCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.SimulatedSweeper;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions beside the expiry of an item or of a partition's fields. */
class TransactionExpiryTest {
    private static final Key FIELD = createItemKey(0);
    private static final Key OTHER_FIELD = createItemKey(1);
    private static final Transaction INCREMENT = Transaction.of(new Step.Add(FIELD, 1));

    private TransactionCluster cluster = TransactionCluster.startWithLeader(ProtocolConfig.DEFAULT);

    @Test
    void showsEqualExpiriesTogether() {
        long expiry = getTime() + SECOND;
        writeItems(List.of(FIELD, OTHER_FIELD), "1", expiry);
        runUntilTime(expiry + MILLISECOND);

        var reply = (Reply.Transacted) cluster.sendTransaction(0, Transaction.of(new Step.Read(FIELD)));

        assertThat(reply.outcome().getLastResult().findItem()).isNull();
        assertThat(reply.context().getTimestamp()).isGreaterThanOrEqualTo(expiry);
        assertThat(cluster.listResults(0)).isEmpty();
    }

    @Test
    void readsAPartitionWhoseItemsExpireContinually() {
        long firstExpiry = getTime() + 500 * MILLISECOND;
        cluster.runTransaction(
                0,
                Transaction.of(IntStream.range(0, 1000)
                        .mapToObj(index -> new Step.Put(
                                createItemKey(index),
                                new byte[1],
                                new Expiration(firstExpiry + index * 10L * MILLISECOND, false)))
                        .toArray(Step[]::new)));
        runUntilTime(firstExpiry + SECOND + MILLISECOND);

        TransactionOutcome outcome = cluster.runTransaction(
                0, Transaction.of(new Step.ReadPartition(KEY, false), new Step.Put(KEY, new byte[1])));

        assertThat(outcome.results().getFirst().number()).isBetween(800L, 899L);
    }

    @Test
    void restartsACounterWhoseRevisionIsAfterTheExpiryOfItsHash() {
        long expiry = createHash(SECOND);
        runUntilTime(expiry - 300 * MILLISECOND);
        Key otherKey = ScriptedCluster.getKeys(0).getLast();
        cluster.sendWrite(0, new Request.Write(0, otherKey, new byte[1], new Version(expiry, 0), Context.EMPTY));

        assertThat(cluster.runTransaction(0, INCREMENT).getLastResult().number())
                .isOne();
        assertThat(getTime()).isGreaterThan(expiry);
    }

    @Test
    void keepsTheFieldsOfATransactionThatFailsAfterItHasExpiredThem() {
        writeItems(List.of(FIELD), "5", Versioned.NO_EXPIRY);

        TransactionOutcome outcome = cluster.runTransaction(
                0,
                Transaction.of(
                        new Step.ExpirePartition(FIELD, new Expiration(1, false), false), new Step.Add(FIELD, -1, 0)));

        assertThat(outcome.isApplied()).isFalse();
        assertThat(cluster.getLatest(0, FIELD)).isEqualTo("5");
    }

    @Test
    void keepsAnIncrementAfterTheExpiryAgainstLateWritesFromBeforeIt() {
        long expiry = createHash(SECOND);
        Request.Write latePut = cluster.createWrite(FIELD, "100");
        Request.Write lateDelete = cluster.createWrite(FIELD, null);
        runUntilTime(expiry + SECOND);
        cluster.runTransaction(0, INCREMENT);

        TransactionCluster.assertRefusal(cluster.sendRequest(1, latePut), ErrorCode.VERSION_EXPIRED);
        cluster.sendWrite(1, lateDelete);

        assertThat(cluster.getLatest(0, FIELD)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheExpiryOfAFieldThatALateDeleteSpares(boolean readsWholePartition) {
        var lateDelete = new Version(getTime(), 0);
        cluster.runFor(MILLISECOND);
        writeItems(List.of(FIELD), "5", Versioned.NO_EXPIRY);
        cluster.runTransaction(
                0,
                Transaction.of(
                        new Step.ExpirePartition(FIELD, new Expiration(60 * SECOND, true), readsWholePartition)));

        deletePartition(lateDelete);

        assertThat(getPartitionExpiry()).isNotEqualTo(Versioned.NO_EXPIRY);
    }

    @Test
    void startsAPermanentHashAfterADeleteOfThePartition() {
        createHash(60 * SECOND);
        deletePartition(new Version(getTime(), 0));

        cluster.runTransaction(0, Transaction.of(new Step.Add(OTHER_FIELD, 1)));

        assertThat(cluster.getLatest(0, FIELD)).isNull();
        assertThat(cluster.getLatest(0, OTHER_FIELD)).isEqualTo("1");
        assertThat(getPartitionExpiry()).isEqualTo(Versioned.NO_EXPIRY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsTheExpiryOnlyIfNoFieldFollowsManyTombstones(boolean hasField) {
        Key lastField = KEY.withSortKey(encodeText("last"));
        createHash(600 * SECOND);
        writeItems(List.of(lastField), hasField ? "1" : null, Versioned.NO_EXPIRY);
        for (int start = 0; start < 12_000; start += 1000) {
            writeItems(
                    IntStream.range(start, start + 1000)
                            .mapToObj(TransactionCluster::createItemKey)
                            .sorted()
                            .toList(),
                    null,
                    Versioned.NO_EXPIRY);
        }
        cluster.runFor(SECOND);

        cluster.runTransaction(0, INCREMENT);

        assertThat(hasHeader()).isEqualTo(hasField);
    }

    @Test
    void endsTheExpiryAfterADeleteThatOnlyTheVotersHave() {
        createHash(60 * SECOND);
        cluster.runFor(SECOND);
        cluster.dropMessages(300 * MILLISECOND, 0, PeerMessage.Append.class, PeerMessage.TransferChunk.class);
        cluster.sendWrite(2, cluster.createWrite(FIELD, null));

        cluster.runTransaction(0, Transaction.of(new Step.RemoveExpiryIfEmpty(KEY)));

        assertThat(hasHeader()).isFalse();
    }

    @Test
    void keepsTheExpiryForAFieldThatOnlyTheVotersHave() {
        createHash(60 * SECOND);
        cluster.runFor(SECOND);
        cluster.dropMessages(500 * MILLISECOND, 0, PeerMessage.Append.class, PeerMessage.TransferChunk.class);
        cluster.sendWrite(2, cluster.createWrite(OTHER_FIELD, "1"));
        cluster.sendWrite(2, cluster.createWrite(FIELD, null));

        cluster.runTransaction(0, INCREMENT);

        assertThat(hasHeader()).isTrue();
    }

    @Test
    void endsTheExpiryBetweenTheDeleteOfTheLastFieldAndAPut() {
        createHash(60 * SECOND);

        cluster.runTransaction(0, Transaction.of(new Step.Delete(FIELD), new Step.Put(OTHER_FIELD, new byte[1])));

        assertThat(getPartitionExpiry()).isEqualTo(Versioned.NO_EXPIRY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAnExtensionThatWouldGetItsPositionAfterTheExpiry(boolean isHash) {
        long expiry = createExpiringField(isHash);
        runUntilTime(expiry - 10 * MILLISECOND);

        TransactionOutcome outcome = cluster.runTransaction(0, createExtension(isHash));

        assertThat(outcome.getLastResult().number()).isZero();
        cluster.assertValueEverywhere(FIELD, null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @SuppressWarnings("FutureReturnValueIgnored") // The leader fails before it answers.
    void showsNoExpiryThatTheDecisionOfAFailedLeaderExtends(boolean isHash) {
        long expiry = createExpiringField(isHash);
        runUntilTime(expiry - 300 * MILLISECOND);
        cluster.dropMessages(SECOND, 0, PeerMessage.Consensus.class);
        cluster.startTransaction(0, createExtension(isHash));
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0);
        cluster.setDropFilter(
                (_, _, message) -> message instanceof PeerMessage.Consensus && getTime() < expiry + 3 * SECOND);

        var replies = new ArrayList<CompletableFuture<Reply>>();
        cluster.scheduleRepeating(20 * MILLISECOND, () -> {
            replies.add(cluster.startRequest(
                    1, new Request.Get(0, FIELD, Context.EMPTY, Request.ReadMode.LATEST, false, true)));
            replies.add(cluster.startRequest(
                    2,
                    new Request.Scan(
                            0, new KeyRange(KEY, null), 1, Context.EMPTY, false, true, Request.Scan.SINGLE_PAGE)));
        });
        cluster.runFor(10 * SECOND);

        assertThat(replies)
                .map(reply -> reply.getNow(null))
                .noneMatch(reply -> reply instanceof Reply.Value value && value.value() == null)
                .noneMatch(reply ->
                        reply instanceof Reply.Page page && page.items().isEmpty());
        assertThat(cluster.getValue(1, FIELD, Context.EMPTY)).isEqualTo("5");
    }

    /** Node 2 misses the round. If {@code isLeftOut}, it has been down, so that the extension does not need its vote. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    @SuppressWarnings("FutureReturnValueIgnored") // The leader fails before it answers.
    void showsNoExpiryThatAMissedDecisionOfAFailedLeaderExtends(boolean isHash, boolean isLeftOut) {
        long expiry = createExpiringField(isHash, 10 * SECOND);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.KILL, isLeftOut ? 4 * SECOND : MILLISECOND, 2);
        cluster.runFor(3500 * MILLISECOND);
        cluster.setDropFilter((senderId, receiverId, message) -> message instanceof PeerMessage.Consensus
                && !(senderId == 0 && receiverId == 1)
                && getTime() < expiry + 3 * SECOND);
        cluster.startTransaction(0, createExtension(isHash));
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        runUntilTime(expiry + SECOND);

        Reply reply = cluster.sendRequest(2, new Request.Get(0, FIELD, Context.EMPTY, Request.ReadMode.LATEST, true));
        cluster.runFor(10 * SECOND);

        TransactionCluster.assertRefusal(reply, ErrorCode.REPLICA_BEHIND);
        assertThat(cluster.getValue(2, FIELD, Context.EMPTY)).isEqualTo(isLeftOut ? "5" : null);
    }

    /** See journal/bugs/plain_writes_starve_transaction.md. With a fix, the transaction is applied. */
    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // The puts are judged by their effect.
    void isExpectedToFailToRunATransactionOnAKeyWhoseValuesExpireWithinTheFrontiersLag() {
        cluster.scheduleRepeating(20 * MILLISECOND, () -> {
            var item = new WriteItem(FIELD, new Version(getTime(), 7), encodeText("5"), getTime() + 30 * MILLISECOND);
            cluster.startRequest(1, new Request.Write(0, List.of(item), Context.EMPTY, false));
        });
        cluster.runFor(SECOND);

        Reply reply =
                cluster.sendTransaction(0, Transaction.of(new Step.Read(FIELD), new Step.Put(FIELD, encodeText("6"))));

        TransactionCluster.assertRefusal(reply, ErrorCode.REPLICA_BEHIND);
    }

    /** See journal/bugs/unfinished_extension_refuses_expired_keys.md. With a fix, node 2 reports the key as absent. */
    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // The leader fails before it answers.
    void isExpectedToFailToShowTheExpiryOfAnotherKeyBesideAnUnfinishedExtension() {
        long expiry = createExpiringField(false, 5 * SECOND);
        Key otherKey = ScriptedCluster.getKeys(0).getLast();
        writeItems(List.of(otherKey), "5", expiry + SECOND);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 2 * SECOND, 2);
        cluster.startTransaction(0, createExtension(false));
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0);
        cluster.runFor(20 * SECOND);

        assertThat(cluster.getValue(1, otherKey, Context.EMPTY)).isNull();
        TransactionCluster.assertRefusal(
                cluster.sendRequest(2, new Request.Get(0, otherKey, Context.EMPTY, Request.ReadMode.LATEST, true)),
                ErrorCode.REPLICA_BEHIND);
    }

    /** The delays cover the time before and after the leader has detected the partition. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1200, 4000})
    void refusesAnExtensionWhileAMemberIsInAnotherLiveHalf(int delayMillis) {
        long expiry = createExpiringField(false, 8 * SECOND);
        cluster.runFor(SECOND);
        Set<Integer> otherHalf = Set.of(2, 4, 5);
        cluster.setDropFilter(
                (senderId, receiverId, _) -> otherHalf.contains(senderId) != otherHalf.contains(receiverId));
        cluster.runFor(delayMillis * MILLISECOND);

        assertThat(cluster.sendTransaction(0, createExtension(false))).isInstanceOf(Reply.Failure.class);
        assertThat(cluster.runTransaction(0, INCREMENT).isApplied()).isTrue();

        runUntilTime(expiry + SECOND);
        assertThat(cluster.getValue(2, FIELD, Context.EMPTY)).isNull();
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(8 * SECOND);
        cluster.assertValueEverywhere(FIELD, null);
    }

    /** Each of the six sites has three nodes. The half of node 2 has one or two nodes of each of three sites. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revivesNoValueThatAHalfOfPartsOfSitesHasReportedAsExpired(boolean hasMostNodes) {
        List<List<Integer>> replicaSets =
                List.of(List.of(0, 1, 2), List.of(3, 4, 5), List.of(6, 7, 8), List.of(9, 10, 11));
        cluster = new TransactionCluster(ScriptedCluster.createMap(replicaSets, 3), ProtocolConfig.DEFAULT);
        long expiry = createExpiringField(false, 12 * SECOND);
        cluster.runFor(SECOND);
        Set<Integer> otherHalf = hasMostNodes ? Set.of(2, 4, 5, 8, 10, 11) : Set.of(2, 4, 5);
        cluster.setDropFilter(
                (senderId, receiverId, _) -> otherHalf.contains(senderId) != otherHalf.contains(receiverId));
        cluster.runFor(5 * SECOND);

        Reply extension = cluster.sendTransaction(0, createExtension(false));
        runUntilTime(expiry + SECOND);
        Reply read = cluster.sendRequest(2, new Request.Get(0, FIELD, Context.EMPTY, Request.ReadMode.LATEST, true));
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(8 * SECOND);

        if (hasMostNodes) {
            assertThat(((Reply.Value) read).value()).isNull();
            TransactionCluster.assertRefusal(extension, ErrorCode.NOT_ENOUGH_REPLICAS);
        } else {
            TransactionCluster.assertRefusal(read, ErrorCode.REPLICA_BEHIND);
        }
        cluster.assertValueEverywhere(FIELD, hasMostNodes ? null : "5");
    }

    /**
     * A known issue. Node 2 has caught up after a restart, and the frontier still leaves it out. With a fix, it does not report the expiry, or
     * the field stays expired.
     */
    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // The leader fails before it answers.
    void isExpectedToFailToKeepAnExpiryWhoseExtensionIsRecoveredInAnotherHalf() {
        long expiry = createExpiringField(false, 16 * SECOND);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 2);
        cluster.runFor(5500 * MILLISECOND);
        Set<Integer> otherHalf = Set.of(2, 4, 5);
        cluster.setDropFilter(
                (senderId, receiverId, _) -> otherHalf.contains(senderId) != otherHalf.contains(receiverId));
        cluster.startTransaction(0, createExtension(false));
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 100 * MILLISECOND, 0);

        runUntilTime(expiry + SECOND);
        Reply reply = cluster.sendRequest(2, new Request.Get(0, FIELD, Context.EMPTY, Request.ReadMode.LATEST, true));
        cluster.setDropFilter((_, _, _) -> false);
        cluster.runFor(8 * SECOND);

        assertThat(((Reply.Value) reply).value()).isNull();
        cluster.assertValueEverywhere(FIELD, "5");
    }

    @Test
    void refusesAnExtensionAtOnceInALastingPartition() {
        createExpiringField(false, 60 * SECOND);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 2, 4, 5);
        cluster.runFor(4 * SECOND);
        long startMicros = getTime();

        TransactionCluster.assertRefusal(
                cluster.sendTransaction(0, createExtension(false)), ErrorCode.NOT_ENOUGH_REPLICAS);

        assertThat(getTime() - startMicros).isLessThan(500 * MILLISECOND);
    }

    @Test
    void extendsAnExpiryWhileAMemberAndAnotherSiteAreDown() {
        long expiry = createExpiringField(false, 6 * SECOND);
        cluster.injectFault(NodeAction.KILL, 8 * SECOND, 2, 5);
        cluster.runFor(100 * MILLISECOND);

        assertThat(cluster.runTransaction(0, createExtension(false))
                        .getLastResult()
                        .number())
                .isOne();

        runUntilTime(expiry + 8 * SECOND);
        cluster.assertValueEverywhere(FIELD, "5");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsTheExpiryOfACommittedExtensionThatStaysOpen(boolean isHash) {
        long expiry = createExpiringField(isHash);
        var later = new Expiration(expiry + 5 * SECOND, false);
        cluster.runTransaction(
                0,
                Transaction.of(isHash ? new Step.ExpirePartition(KEY, later, true) : new Step.SetExpiry(FIELD, later)));
        cluster.setDropFilter((_, _, message) -> message instanceof PeerMessage.Consensus);

        runUntilTime(later.micros() + SECOND);

        assertThat(cluster.nodes.getNode(1).getProtocol().getInspector().listOpenDecisions(KEY))
                .isNotEmpty();
        assertThat(cluster.getValue(1, FIELD, Context.EMPTY)).isNull();
        assertThat(cluster.sendRequest(1, new Request.Scan(0, new KeyRange(KEY, null), 10, Context.EMPTY, false)))
                .isInstanceOf(Reply.Page.class);
    }

    @Test
    void keepsAnImportedFieldThatArrivesLongAfterTheExpiryOfItsHash() {
        cluster = TransactionCluster.startWithLeader(TransactionCluster.SHORT_AGE_CONFIG);
        SimulatedSweeper.startSweeps(cluster);
        runUntilTime(createHash(SECOND) + 200 * MILLISECOND);
        Request.Write imported = cluster.createWrite(FIELD, "imported");
        long timestamp = imported.version().timestamp();
        cluster.nodes
                .getNode(0)
                .runAction(protocol -> protocol.getPurgeHolds()
                        .mergeHold(PurgeHold.createActive("catalog", "", timestamp, timestamp, 1)));
        cluster.runFor(TransactionCluster.PURGE_MICROS);
        assertThat(cluster.getLatest(0, FIELD)).isNull();

        cluster.sendWrite(0, imported);

        cluster.assertValueEverywhere(FIELD, "imported");
    }

    @Test
    void inheritsNoMoreThanTheFrontierForAnExpiryThatOnlyTheContextHasPassed() {
        long expiry = createExpiringField(false);
        runUntilTime(expiry + 80 * MILLISECOND);
        Context bound = Context.of(0, expiry + 10 * MILLISECOND);

        var reply = (Reply.Value)
                cluster.sendRequest(0, new Request.Get(0, FIELD, bound, Request.ReadMode.SNAPSHOT_REPEAT, false, true));

        assertThat(reply.value()).isNull();
        assertThat(Objects.requireNonNull(reply.inherited()).getTimestamp()).isEqualTo(expiry);
    }

    private long createExpiringField(boolean isHash) {
        return createExpiringField(isHash, SECOND);
    }

    private long createExpiringField(boolean isHash, long timeToLiveMicros) {
        if (isHash) {
            return createHash(timeToLiveMicros);
        }
        long expiry = getTime() + timeToLiveMicros;
        writeItems(List.of(FIELD), "5", expiry);
        return expiry;
    }

    private static Transaction createExtension(boolean isHash) {
        var expiration = new Expiration(60 * SECOND, true);
        return Transaction.of(
                isHash ? new Step.ExpirePartition(KEY, expiration, true) : new Step.SetExpiry(FIELD, expiration));
    }

    /** Gives {@link #FIELD} the value 5, and returns the expiry of its partition. */
    private long createHash(long timeToLiveMicros) {
        writeItems(List.of(FIELD), "5", Versioned.NO_EXPIRY);
        long expiry = getTime() + timeToLiveMicros;
        cluster.runTransaction(0, Transaction.of(new Step.ExpirePartition(KEY, new Expiration(expiry, false), true)));
        return expiry;
    }

    private void writeItems(List<Key> keys, @Nullable String text, long expiry) {
        var version = new Version(getTime(), 7);
        List<WriteItem> items = keys.stream()
                .map(key -> new WriteItem(key, version, text == null ? null : encodeText(text), expiry))
                .toList();
        cluster.sendWrite(0, new Request.Write(0, items, Context.EMPTY, false));
    }

    private void deletePartition(Version version) {
        List<WriteItem> items = List.of(
                new WriteItem(KEY, version, null, Versioned.NO_EXPIRY),
                new WriteItem(PartitionHeader.createTombstoneKey(KEY), version, null, Versioned.NO_EXPIRY));
        cluster.sendWrite(1, new Request.Write(0, items, Context.EMPTY, false));
    }

    private long getPartitionExpiry() {
        return cluster.runTransaction(0, Transaction.of(new Step.DescribePartition(KEY)))
                .getLastResult()
                .items()
                .getFirst()
                .expiry();
    }

    private boolean hasHeader() {
        return cluster.getLatest(0, PartitionHeader.createHeaderKey(KEY)) != null;
    }

    private long getTime() {
        return cluster.nodes.getClusterTimeMicros();
    }

    private void runUntilTime(long timeMicros) {
        cluster.runFor(timeMicros - getTime());
    }
}
