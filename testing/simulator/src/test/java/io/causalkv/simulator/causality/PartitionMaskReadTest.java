package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static io.causalkv.simulator.support.HashCluster.ALL_ITEMS;
import static io.causalkv.simulator.support.HashCluster.listNames;
import static io.causalkv.simulator.support.HashCluster.toField;
import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionTombstoneKeys;
import io.causalkv.core.Versioned;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.ReadValidity;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.core.wire.Request.ScanMode;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.HashCluster;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.TransactionCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica applies a partition's header and tombstone to gets, scans and listings. */
final class PartitionMaskReadTest {
    private HashCluster hash = new HashCluster(ProtocolConfig.DEFAULT);

    @Test
    void hidesExpiredFieldsFromEveryRead() {
        long expiry = getTime() + 2 * SECOND;
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "a", "b"), expiry);
        hash.cluster.runFor(SECOND);
        assertThat(listPartitions()).extracting(PartitionSlice.Partition::key).containsExactly(toField("a"));
        hash.cluster.runFor(2 * SECOND);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Reply.Value value = hash.getField(nodeId, Context.EMPTY, "a", ReadMode.LATEST);
            assertThat(value.value()).isNull();
            assertThat(value.context().getTimestamp()).isGreaterThanOrEqualTo(expiry);
            assertThat(hash.readHash(nodeId, Context.EMPTY)).isEmpty();
            Reply.Page page =
                    hash.scanPage(nodeId, Context.EMPTY, new KeyRange(KEY, toField("b")), 10, ScanMode.MASKED);
            assertThat(page.items()).isEmpty();
            assertThat(page.context().getTimestamp()).isGreaterThanOrEqualTo(expiry);
        }
        assertThat(listPartitions()).noneMatch(PartitionSlice.Partition::hasItem);
        assertThat(listNames(hash.scanPage(1, Context.EMPTY, new KeyRange(KEY, toField("b")), 10, ScanMode.UNMASKED)))
                .containsExactly("a");
        assertThat(hash.readHash(2, hash.putFields(1, Context.EMPTY, "c"))).containsExactly("c");
    }

    @Test
    void partitionTombstoneDeletesOlderFieldsAndTheirExpiry() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "a", "b"), getTime() + 2 * SECOND);
        Request.Write batch = hash.createWrite(context, List.of("c"), List.of(KEY, HashCluster.TOMBSTONE_KEY));
        context = hash.cluster.sendWrite(2, batch);

        for (long delayMicros : new long[] {0, 4 * SECOND}) {
            hash.cluster.runFor(delayMicros);
            assertThat(hash.readHash(1, context)).containsExactly("c");
            for (String name : List.of("a", "unwritten")) {
                Reply.Value value = hash.getField(1, context, name, ReadMode.LATEST);
                assertThat(value.value()).isNull();
                assertThat(value.version()).isEqualTo(batch.version());
            }
        }
    }

    @Test
    void cachedFieldIsInvalidAfterDeletion() {
        hash.putFields(1, Context.EMPTY, "a", "b");
        hash.cluster.runFor(SECOND);
        Context deletion = hash.deleteHash(1, Context.EMPTY);
        Reply.Value beforeDeletion = hash.getField(1, Context.EMPTY, "a", ReadMode.CACHE_REFRESH);
        assertThat(beforeDeletion.value()).isNotNull();
        assertThat(isValid(beforeDeletion, deletion)).isFalse();
    }

    @Test
    void cachedFieldIsInvalidFromExpiry() {
        long expiry = getTime() + 2 * SECOND;
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "a"), expiry);
        Reply.Value beforeExpiry = hash.getField(1, Context.EMPTY, "a", ReadMode.CACHE_REFRESH);
        while (getTime() < expiry + SECOND) {
            Reply.Value value = hash.getField(1, Context.EMPTY, "a", ReadMode.CACHE_REFRESH);
            beforeExpiry = value.value() == null ? beforeExpiry : value;
            hash.cluster.runFor(10 * MILLISECOND);
        }
        assertThat(beforeExpiry.value()).isNotNull();
        assertThat(beforeExpiry.validUntil()).isLessThan(expiry);
    }

    @Test
    void refusesFieldWhoseHeaderIsMissing() {
        Context context = hash.putFields(2, Context.EMPTY, "a");
        hash.cluster.runFor(SECOND);
        hash.cluster.injectFault(Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.BOTH), SECOND, 2);
        context = hash.setExpiry(context, getTime() + 60 * SECOND);

        TransactionCluster.assertRefusal(
                hash.cluster.sendRequest(2, new Request.Get(0, toField("a"), context, ReadMode.LATEST, true)),
                ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void refusesFieldThatAnOutdatedExpiryMasks() {
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "a"), getTime() + 5 * SECOND);
        hash.cluster.runFor(SECOND);
        hash.cluster.setDropFilter((senderId, receiverId, message) ->
                receiverId == 2 && (senderId == 0 || (senderId == 1 && !(message instanceof PeerMessage.Append))));
        context = hash.putFields(1, hash.deleteHash(0, context), "b");
        hash.cluster.runFor(100 * MILLISECOND);
        hash.cluster.injectFault(Fault.NodeAction.POWER_LOSS, 60 * SECOND, 0, 1);
        hash.cluster.runFor(10 * SECOND);

        TransactionCluster.assertRefusal(
                hash.cluster.sendRequest(2, new Request.Get(0, toField("b"), context, ReadMode.LATEST, true)),
                ErrorCode.REPLICA_BEHIND);
    }

    /** A known issue. With a fix, the get returns the field, since a plain batch sets no expiry. */
    @Test
    void isExpectedToFailToServeRewrittenFieldBehindUnreachableBatch() {
        hash.cluster.setDropFilter((senderId, receiverId, _) -> senderId == 0 && receiverId == 2);
        Context context = hash.putFields(1, hash.putFields(0, Context.EMPTY, "a", "b"), "a");
        hash.cluster.runFor(20 * MILLISECOND);
        hash.cluster.injectFault(Fault.NodeAction.KILL, 60 * SECOND, 0, 1);
        hash.cluster.runFor(5 * SECOND);

        TransactionCluster.assertRefusal(
                hash.cluster.sendRequest(2, new Request.Get(0, toField("a"), context, ReadMode.LATEST, true)),
                ErrorCode.REPLICA_BEHIND);
        Reply.Value field = hash.getField(2, Context.EMPTY, "a", ReadMode.LATEST);
        assertThat(field.value()).isNotNull();
    }

    /** A known issue. With a fix, the field is served like the string. */
    @Test
    void isExpectedToFailToServeRewrittenFieldOfLostShard() {
        hash.putFields(1, Context.EMPTY, "a");
        hash.cluster.runFor(2 * SECOND);
        hash.cluster.injectFault(Fault.NodeAction.KILL, 5 * SECOND, 2);
        hash.cluster.runFor(3 * SECOND);
        hash.putFields(1, Context.EMPTY, "a");
        hash.cluster.runFor(SECOND);
        List<SimulatedNode> holders = hash.cluster.nodes.getNodes().subList(0, 2);
        holders.forEach(SimulatedNode::killNode);
        holders.forEach(SimulatedNode::wipeDisk);
        hash.cluster.runFor(SECOND);
        holders.forEach(SimulatedNode::startNode);
        hash.cluster.runFor(20 * SECOND);

        Context context = hash.cluster.sendWrite(2, hash.cluster.createWrite(KEY, "rewritten"));
        context = hash.putFields(2, context, "a");

        assertThat(hash.cluster.sendRequest(2, new Request.Get(0, KEY, context, ReadMode.LATEST, true)))
                .isInstanceOf(Reply.Value.class);
        assertThat(hash.cluster.sendRequest(2, new Request.Get(0, toField("a"), context, ReadMode.LATEST, true)))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void tellsCacheThatFieldWillExpire() {
        Context context = hash.putFields(1, Context.EMPTY, "a");
        assertThat(hash.getField(1, context, "a", ReadMode.CACHE_REFRESH).hasHashExpiry())
                .isFalse();

        context = hash.setExpiry(context, getTime() + 60 * SECOND);

        assertThat(hash.getField(1, context, "a", ReadMode.CACHE_REFRESH).hasHashExpiry())
                .isTrue();
    }

    @Test
    void reportsNoExpiryThatDeletionOfTwoUnreachableReplicasMayEnd() {
        startFourReplicasWithExpiringHash();
        hash.cluster.setDropFilter((senderId, receiverId, _) -> senderId < 2 != receiverId < 2);
        hash.deleteHash(0, Context.EMPTY);
        hash.cluster.injectFault(Fault.NodeAction.KILL, 15 * SECOND, 0, 1);
        hash.cluster.setDropFilter((_, _, _) -> false);
        hash.cluster.runFor(4 * SECOND);
        Context context = hash.putFields(2, Context.EMPTY, "later");
        hash.cluster.runFor(7 * SECOND);

        assertThat(List.of(
                        new Request.Get(0, toField("later"), context, ReadMode.LATEST, true),
                        new Request.Scan(0, ALL_ITEMS, 10, context, true, false, Request.Scan.SINGLE_PAGE)))
                .allSatisfy(read ->
                        TransactionCluster.assertRefusal(hash.cluster.sendRequest(2, read), ErrorCode.REPLICA_BEHIND));
        assertThat(hash.cluster.sendRequest(2, new Request.Get(0, toField("later"), context, ReadMode.LATEST, true)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).endsWith("hash " + KEY));
        assertThat(hash.getField(2, context, "earlier", ReadMode.LATEST).value())
                .isNull();
        hash.cluster.runFor(15 * SECOND);
        assertThat(hash.readHash(2, context)).containsExactly("later");
    }

    /** The cap of the first replica is lifted before the second one fails, so only the second failure bounds the refusal. */
    @Test
    void reportsExpiryOfOldFieldBesideLongDeadReplica() {
        startFourReplicasWithExpiringHash();
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "earlier"), getTime() + 110 * SECOND);
        hash.cluster.injectFault(Fault.NodeAction.KILL, 200 * SECOND, 0);
        hash.cluster.runFor(40 * SECOND);
        Context context = hash.putFields(2, Context.EMPTY, "later");
        hash.cluster.runFor(60 * SECOND);
        hash.cluster.injectFault(Fault.NodeAction.KILL, 100 * SECOND, 1);
        hash.cluster.runFor(15 * SECOND);

        assertThat(hash.getField(2, context, "later", ReadMode.LATEST).value()).isNull();
    }

    /** A second member is down at the restart of the origin for {@code secondOutageSeconds}. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void keepsFieldExpiredAfterUnacknowledgedDeletionOfCrashedOrigin(int secondOutageSeconds) {
        startFourReplicasWithExpiringHash();
        crashOriginOfDeletion(15 * SECOND);
        hash.cluster.runFor(4 * SECOND);
        Context context = hash.putFields(2, Context.EMPTY, "later");
        hash.cluster.runFor(7 * SECOND);

        assertThat(hash.readHash(2, context)).isEmpty();
        if (secondOutageSeconds > 0) {
            hash.cluster.injectFault(Fault.NodeAction.KILL, secondOutageSeconds * SECOND, 3);
        }
        hash.cluster.runFor(20 * SECOND);
        assertThat(hash.readHash(2, context)).isEmpty();
        hash.putFields(0, context, "new");
    }

    /** A second member is down at the restart of the origin. Without an expiry, the origin does not wait for it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsFieldExpiredAfterUnacknowledgedDeletionOfOriginThatLacksHeader(boolean setsExpiry) {
        hash = new HashCluster(new TransactionCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(1, 3, 4))), ProtocolConfig.DEFAULT));
        hash.putFields(1, Context.EMPTY, "earlier");
        hash.cluster.runFor(SECOND);
        crashOriginOfDeletion(15 * SECOND);
        hash.cluster.runFor(5 * SECOND);
        if (setsExpiry) {
            hash.cluster.runTransaction(
                    1, Transaction.of(new Step.ExpirePartition(KEY, new Expiration(3 * SECOND, true), true)));
        }
        Context context = hash.putFields(2, Context.EMPTY, "later");
        hash.cluster.runFor(6 * SECOND);
        assertThat(hash.readHash(2, context).contains("later")).isNotEqualTo(setsExpiry);

        hash.cluster.injectFault(Fault.NodeAction.KILL, 20 * SECOND, 3);
        hash.cluster.runFor(15 * SECOND);
        if (!setsExpiry) {
            hash.putFields(0, context, "new");
        }
        hash.cluster.runFor(15 * SECOND);

        assertThat(hash.readHash(2, context).contains("later")).isNotEqualTo(setsExpiry);
        hash.putFields(0, context, "new");
    }

    /** The origin crashes {@code leadMillis} before the expiry, and no fence has passed it then. */
    @ParameterizedTest
    @CsvSource({"1500, 2000", "1500, 2800", "2500, 2600", "1500, 8000"})
    void revivesNoFieldThatExpiresSoonAfterCrashOfDeletionsOrigin(int leadMillis, int outageMillis) {
        startFourReplicasWithExpiringHash();
        long expiry = getTime() + 5 * SECOND;
        hash.setExpiry(Context.EMPTY, expiry);
        hash.cluster.runFor(expiry - leadMillis * MILLISECOND - getTime());
        crashOriginOfDeletion(outageMillis * MILLISECOND);
        Context context = hash.putFields(2, Context.EMPTY, "later");

        var presences = new ArrayList<Boolean>();
        while (getTime() < expiry + 12 * SECOND) {
            hash.cluster.runFor(50 * MILLISECOND);
            var get = new Request.Get(0, toField("later"), context, ReadMode.LATEST, true);
            if (hash.cluster.sendRequest(2, get) instanceof Reply.Value field) {
                presences.add(field.value() != null);
            }
        }

        assertThat(presences).hasSizeGreaterThan(150).isSortedAccordingTo(Comparator.reverseOrder());
    }

    private void crashOriginOfDeletion(long outageMicros) {
        hash.cluster.setDropFilter((senderId, _, _) -> senderId == 0);
        var _ = hash.cluster.startRequest(
                0, hash.createWrite(Context.EMPTY, List.of(), List.of(KEY, HashCluster.TOMBSTONE_KEY)));
        hash.cluster.runFor(100 * MILLISECOND);
        hash.cluster.injectFault(Fault.NodeAction.KILL, outageMicros, 0);
        hash.cluster.setDropFilter((_, _, _) -> false);
    }

    @Test
    void findsFirstFieldOfChangingHashBehindTombstones() {
        for (int batch = 0; batch < 12; batch++) {
            int offset = 1000 * batch;
            List<Key> keys = IntStream.range(offset, offset + 1000)
                    .mapToObj(number -> toField("m" + number))
                    .toList();
            hash.cluster.sendWrite(1, hash.createWrite(Context.EMPTY, List.of(), keys));
        }
        Context context = hash.putFields(1, Context.EMPTY, "z");
        hash.cluster.runFor(2 * SECOND);

        String name = "z";
        for (int round = 0; round < 12; round++) {
            String nextName = (round % 2 == 0 ? "a" : "z") + round;
            Request.Write move = hash.createWrite(context, List.of(nextName), List.of(toField(name)));
            var reply = hash.cluster.startRequest(1, move);
            assertThat(listNames(hash.scanPage(2, context, ALL_ITEMS, 1, ScanMode.FIRST_FIELD)))
                    .singleElement()
                    .isIn(name, nextName);
            context = ((Reply.Done) hash.cluster.awaitReply(reply)).context();
            name = nextName;
            hash.cluster.runFor(round * 70L * MILLISECOND);
        }
        Reply.Page page = hash.scanPage(2, hash.deleteField(1, context, name), ALL_ITEMS, 1, ScanMode.FIRST_FIELD);
        assertThat(page.items()).isEmpty();
        assertThat(page.nextSortKey()).isNull();
    }

    @Test
    void firstFieldHasExpiryOfItsSnapshot() {
        Context context = hash.putFields(1, Context.EMPTY, "a", "b");
        assertThat(hash.scanPage(2, context, ALL_ITEMS, 1, ScanMode.FIRST_FIELD).items())
                .extracting(Reply.Item::expiry)
                .containsExactly(Versioned.NO_EXPIRY);
        long expiry = getTime() + 60 * SECOND;
        context = hash.setExpiry(context, expiry);
        assertThat(hash.scanPage(2, context, ALL_ITEMS, 1, ScanMode.FIRST_FIELD).items())
                .extracting(Reply.Item::expiry)
                .containsExactly(expiry);
    }

    @Test
    void masksTheRowsOfLevel5OnlyAfterTheUpgrade() {
        ClusterMap map = ScriptedCluster.MAP;
        hash = new HashCluster(new TransactionCluster(
                map.withProperties(map.getProperties().withFeatureLevel(5)), ProtocolConfig.DEFAULT));
        Context context = hash.setExpiry(hash.putFields(1, Context.EMPTY, "a"), getTime() + 2 * SECOND);
        hash.cluster.runFor(4 * SECOND);

        assertThat(hash.getField(1, Context.EMPTY, "a", ReadMode.LATEST).value())
                .isNotNull();
        assertThat(hash.readHash(1, Context.EMPTY)).hasSize(2).startsWith("a");

        // The result has a timestamp below that of the old partition tombstone, which must not mask it.
        Key oldTombstoneKey = PartitionTombstoneKeys.createKey(KEY);
        context = hash.cluster.sendWrite(1, hash.createWrite(context, List.of(), List.of(KEY, oldTombstoneKey)));
        hash.cluster.runTransaction(0, Transaction.of(new Step.Add(toField("counter"), 1)));
        long expiry = getTime() + 5 * SECOND;
        context = hash.setExpiry(context, expiry);
        ClusterMap current = hash.cluster.nodes.getMap();
        ClusterMap upgraded = current.createSuccessor(
                        current.getSites(),
                        current.getNodes(),
                        current.getKeyspaces(),
                        current.getShards(),
                        current.getRings())
                .withProperties(current.getProperties().withFeatureLevel(6));
        hash.cluster.nodes.commitMap(upgraded);
        hash.cluster.nodes.getNode(0).runAction(protocol -> protocol.installMap(upgraded));
        hash.cluster.runFor(2 * SECOND);

        assertThat(hash.scanPage(1, context, ALL_ITEMS, 10, ScanMode.FIRST_FIELD)
                        .items())
                .extracting(Reply.Item::sortKey, Reply.Item::expiry)
                .containsExactly(tuple(toField("counter").getSortKey(), expiry));
        hash.cluster.runFor(4 * SECOND);
        assertThat(hash.readHash(1, context)).isEmpty();
    }

    private void startFourReplicasWithExpiringHash() {
        hash = new HashCluster(new TransactionCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3), List.of(1, 3, 4))), ProtocolConfig.DEFAULT));
        hash.setExpiry(hash.putFields(1, Context.EMPTY, "earlier"), getTime() + 10 * SECOND);
        hash.cluster.runFor(SECOND);
    }

    private long getTime() {
        return hash.cluster.nodes.getClusterTimeMicros();
    }

    private List<PartitionSlice.Partition> listPartitions() {
        var request = new Request.ListPartitions(0, KEY, KEY, KEY.getLocator(), 10, Context.EMPTY, false);
        return ((Reply.Partitions) hash.cluster.sendRequest(1, request)).slice().partitions();
    }

    private static boolean isValid(Reply.Value cached, Context context) {
        return new ReadValidity(cached.context(), cached.validUntil(), 0, cached.cappedValidity())
                .holdsForKey(context.uniteWith(cached.context()), toField("a").getLocator());
    }
}
