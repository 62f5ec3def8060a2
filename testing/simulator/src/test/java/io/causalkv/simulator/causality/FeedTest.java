package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.PartitionSlice;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.ShardCursor;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.SeedResult;
import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    private static final ProtocolConfig SHORT_VERSION_AGE = ScriptedCluster.createConfig(SECOND, 1 << 18, 16);

    private final List<Key> keys = ScriptedCluster.getKeys(0);
    private final Map<Key, ReadResult> mirror = new HashMap<>();

    private ScriptedCluster cluster;
    private CheckedSession consumer;
    private FeedCursor cursor;

    @ParameterizedTest
    @EnumSource(names = {"RANDOM_FAULTS", "TOPOLOGY_CHANGE", "TRANSACTIONS"})
    void keepsExactMirrorsUnderFaults(ScenarioKind kind) {
        // One seed has listings, one a long retention, and one a short retention.
        for (long seed : List.of(20_000L, 20_002L, 20_006L)) {
            SeedResult result = Simulation.runScenario(
                    seed, ScenarioGenerator.drawScenario(seed, kind), Trace.NONE, MessageFilter.NONE);

            assertThat(result.error()).isNull();
            assertThat(result.counters().getSum(seed == 20_000 ? "listing.served" : "feed.changes"))
                    .isPositive();
        }
    }

    @Test
    void deliversAWriteOnceAndBeforeItSettlesBehindMultiGets() {
        openFeed(60, ProtocolConfig.DEFAULT);
        ScriptedCluster.Session writer = cluster.openSession(0);
        writer.getValues(keys.subList(0, 2));

        Version version = writer.putValue(keys.getFirst());
        cluster.runFor(400 * MILLISECOND);

        assertThat(readPage().changes()).extracting(ReadResult::version).containsExactly(version);
        assertThat(cluster.getNode(0).findRow(keys.getFirst())).isNull();
        cluster.runFor(3 * SECOND);
        assertThat(readPage().changes()).isEmpty();
    }

    /** The smaller memory leaves most of the backlog only in the index. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 28, 1 << 19})
    void keepsItsProgressInABacklogThroughChangesOfTheReplica(int memoryBytes) {
        List<Key> items = keys.stream()
                .limit(30)
                .flatMap(key ->
                        IntStream.rangeClosed(1, 100).mapToObj(index -> key.withSortKey(new byte[] {(byte) index})))
                .toList();
        openFeed(ScriptedCluster.startCluster(
                setRetention(ScriptedCluster.MAP, 600),
                ScriptedCluster.createConfig(2 * SECOND, 1 << 18, 16).withMaxUnsettledBytes(memoryBytes),
                items));
        ScriptedCluster.Session writer = cluster.openSession(0);
        for (int index = 0; index < items.size(); index += 100) {
            writer.checked.putBatch(items.subList(index, index + 100), () -> {});
            cluster.runFor(SECOND / 2);
        }

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            IntStream.range(0, 14).forEach(_ -> readUntilFullIndexPage());
            cluster.injectFault(Fault.NodeAction.KILL, 5 * SECOND, nodeId);
            cluster.runFor(3 * SECOND);
        }

        assertThat(mirror).hasSize(3000);
    }

    @Test
    void boundsThePagesThatWaitForTheDisk() {
        openFeed(600, ProtocolConfig.DEFAULT);
        Key key = keys.getFirst();
        var opened = (Reply.Changes)
                cluster.sendRequest(0, new Request.ReadChanges(0, key, 0, null, 1, 1, Context.EMPTY, true));
        ShardCursor copy = opened.cursor().withScan(new ShardCursor.Scan(0, Key.ofLocator("", 0)));
        cluster.injectFault(new Fault.SlowDisk(SECOND / 2, SECOND / 2), SECOND, 0);
        cluster.runFor(MILLISECOND);
        var replies = new ArrayList<Reply>();

        for (int id = 0; id < 100; id++) {
            var read = new Request.ReadChanges(id, key, 0, copy, 1, 1, Context.EMPTY, true);
            cluster.getNode(0).runAction(protocol -> protocol.handleRequest(read, replies::add));
        }
        cluster.runUntil(() -> replies.size() == 100, 10 * SECOND);

        assertThat(replies).filteredOn(Reply.Changes.class::isInstance).hasSize(32);
    }

    @Test
    void deliversADeleteBelowThePurgeHorizonFromARebuiltReplica() {
        openFeed(3600, SHORT_VERSION_AGE);
        cluster.openSession(0).putValue(keys.getFirst());
        readAllChanges();
        Version version = cluster.openSession(0).deleteValue(keys.getFirst());
        cluster.runFor(20 * SECOND);
        assertThat(cluster.getDiagnostics(0).replicas().getFirst().status().purgeHorizon())
                .isGreaterThan(version.timestamp());

        cluster.injectFault(Fault.NodeAction.WIPE, SECOND, 1);
        cluster.runFor(2 * SECOND);
        cluster.awaitConvergence();
        cluster.injectFault(Fault.NodeAction.KILL, 60 * SECOND, 0, 2);
        cluster.runFor(5 * SECOND);
        readAllChanges();

        assertThat(mirror.get(keys.getFirst()).version()).isEqualTo(version);
    }

    @Test
    void expiresACursorOnceItsDeleteMayBePurged() {
        openFeed(2, SHORT_VERSION_AGE);
        cluster.openSession(0).deleteValue(keys.getFirst());

        cluster.testbed.awaitPurge();
        cluster.runFor(20 * SECOND);

        assertThat(readOutcome())
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FEED_EXPIRED));
    }

    @Test
    void keepsAnOldCursorThroughAnIncreaseOfTheRetentionButNotThroughADecreaseBeforeIt() {
        openFeed(100, SHORT_VERSION_AGE);
        FeedCursor initial = cursor;
        cluster.runFor(20 * SECOND);
        changeRetention(200);
        readAllChanges();

        changeRetention(1);
        changeRetention(200);
        cursor = initial;

        assertThat(readOutcome())
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.message()).contains("lowered"));
    }

    @Test
    void continuesInBothPartsOfASplitShard() {
        openFeed(60, ProtocolConfig.DEFAULT);
        cursor = cursor.divideCursor(2).getFirst();
        keys.subList(0, 10).forEach(cluster.openSession(0)::putValue);

        installMap(ScriptedCluster.splitFirstShard(cluster.getCluster().getMap()));
        keys.subList(10, keys.size()).forEach(cluster.openSession(0)::putValue);
        cluster.openSession(0).putValue(ScriptedCluster.getKeys(1).getFirst());
        readAllChanges();

        assertThat(cursor.partsByShardId()).containsOnlyKeys(0, 2);
        assertThat(mirror).containsOnlyKeys(keys);
    }

    @Test
    void readsTheOtherShardsAndFailsAListingWhileOneShardIsDown() {
        openFeed(60, ProtocolConfig.DEFAULT);
        Key survivingKey = ScriptedCluster.getKeys(1).getFirst();
        cluster.openSession(3).putValue(survivingKey);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(Fault.NodeAction.KILL, 60 * SECOND, 0, 1, 2);
        cluster.runFor(5 * SECOND);
        consumer = cluster.openSession(3).checked;

        FeedPage page = readPage();

        assertThat(page.changes()).extracting(ReadResult::key).containsExactly(survivingKey);
        assertThat(page.failures()).extracting(Failure::code).containsExactly(ErrorCode.UNREACHABLE);
        assertThat(this.<PartitionSlice>awaitOutcome(callback -> consumer.listPartitions("k", null, 100, callback)))
                .isInstanceOf(Failure.class);
    }

    @Test
    void readsTheOtherShardsWhileOneIsLost() {
        openFeed(60, ProtocolConfig.DEFAULT);
        for (int nodeId : List.of(0, 2)) {
            cluster.getNode(nodeId).cutPower();
        }
        cluster.changeMember(new Member(0, Member.Role.DEAD, 0, 0), 1);
        cluster.changeMember(new Member(2, Member.Role.DEAD, 0, 0), 1);
        cluster.runFor(10 * SECOND);
        consumer = cluster.openSession(3).checked;
        Key survivingKey = ScriptedCluster.getKeys(1).getFirst();
        cluster.openSession(3).putValue(survivingKey);
        cluster.runFor(2 * SECOND);

        FeedPage page = readPage();

        assertThat(page.changes()).extracting(ReadResult::key).containsExactly(survivingKey);
        assertThat(page.failures()).extracting(Failure::code).containsExactly(ErrorCode.RECOVERING);
    }

    /** Only a new session can read that shard, so the consumer must not go on without it. */
    @Test
    void failsTheWholeReadOfASessionFromBeforeAnAcceptedLoss() {
        openFeed(60, ProtocolConfig.DEFAULT);
        CheckedSession oldSession = consumer;
        cluster.injectFault(Fault.NodeAction.KILL, 5 * SECOND, 1);
        cluster.runFor(3 * SECOND);
        cluster.openSession(0).putValue(keys.getFirst());
        List<SimulatedNode> holders = List.of(cluster.getNode(0), cluster.getNode(2));
        holders.forEach(SimulatedNode::killNode);
        holders.forEach(SimulatedNode::wipeDisk);
        holders.forEach(SimulatedNode::startNode);
        cluster.runFor(15 * SECOND);
        cluster.acceptLoss(0);
        cluster.runFor(5 * SECOND);
        consumer = cluster.openSession(3).checked;
        cursor = (FeedCursor)
                this.<FeedCursor>awaitOutcome(callback -> consumer.openFeed("k", FeedStart.FULL_COPY, callback));
        consumer = oldSession;

        assertThat(readOutcome())
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.DATA_LOST));
    }

    /** Node 0 returns from an image, with clocks behind. Node 1 later offers the write that only it has, which is in no stream. */
    @Test
    void expiresACursorThatHasPassedTheWritesThatAForkReturns() {
        openFeed(600, ProtocolConfig.DEFAULT);
        cluster.getNode(2).cutPower();
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(19 * SECOND);
        Version lost = cluster.openSession(0).putValue(keys.getFirst());
        cluster.runFor(SECOND);
        List.of(3, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).cutPower());
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 300 * SECOND, 0, 2, 3, 4, 5);
        cluster.injectFault(Fault.NodeAction.KILL, 35 * SECOND, 1);
        cluster.injectFault(Fault.NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(SECOND);
        List.of(2, 3, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        for (int second = 0; second < 60; second++) {
            cluster.runFor(SECOND);
            consumer = cluster.openSession(0).checked;
            if (readOutcome() instanceof FeedPage page) {
                assertThat(page.changes()).isEmpty();
                cursor = page.cursor();
            }
        }

        assertThat(readOutcome())
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FEED_EXPIRED));

        cursor = (FeedCursor)
                this.<FeedCursor>awaitOutcome(callback -> consumer.openFeed("k", FeedStart.FULL_COPY, callback));
        readAllChanges();
        assertThat(mirror.get(keys.getFirst()).version()).isEqualTo(lost);
    }

    private void openFeed(long retentionSeconds, ProtocolConfig config) {
        openFeed(ScriptedCluster.startCluster(setRetention(ScriptedCluster.MAP, retentionSeconds), config));
    }

    private void openFeed(ScriptedCluster started) {
        cluster = started;
        consumer = cluster.openSession(0).checked;
        cursor =
                (FeedCursor) this.<FeedCursor>awaitOutcome(callback -> consumer.openFeed("k", FeedStart.NOW, callback));
    }

    private static ClusterMap setRetention(ClusterMap map, long seconds) {
        Keyspace policy = map.getKeyspaces().getFirst();
        return map.withKeyspaces(List.of(policy.withSettings(
                FeedRetention.changeSettings(policy.settings(), FeedRetention.createSettings(seconds)))));
    }

    private void changeRetention(long seconds) {
        ClusterMap map = cluster.getCluster().getMap();
        installMap(setRetention(map.createSuccessor(map.getShards()), seconds));
    }

    private void installMap(ClusterMap map) {
        cluster.getCluster().commitMap(map);
        cluster.getNode(0).runAction(protocol -> protocol.installMap(map));
        cluster.runFor(2 * SECOND);
    }

    private void readAllChanges() {
        cluster.runFor(2 * SECOND);
        for (int count = 0; !readPage().isCaughtUp(); count++) {
            assertThat(count).isLessThan(100);
        }
    }

    /** A read that the store has cut short yields at most 5 changes, so it does not count. */
    private void readUntilFullIndexPage() {
        long shortPageCount;
        FeedPage page;
        do {
            shortPageCount = cluster.getCount("store.short_change_pages");
            page = readPage();
        } while (cluster.getCount("store.short_change_pages") > shortPageCount
                && page.changes().size() <= 5);
    }

    private FeedPage readPage() {
        Object outcome = readOutcome();
        assertThat(outcome).isInstanceOf(FeedPage.class);
        var page = (FeedPage) outcome;
        page.changes().forEach(change -> mirror.put(change.key(), change));
        cursor = page.cursor();
        return page;
    }

    private Object readOutcome() {
        return this.<FeedPage>awaitOutcome(callback -> consumer.readChanges(cursor, 100, callback));
    }

    private <T> Object awaitOutcome(Consumer<Callback<T>> operation) {
        var outcomes = new ArrayList<Object>();
        operation.accept(Callback.of(outcomes::add, outcomes::add));
        cluster.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
        return outcomes.getFirst();
    }
}
