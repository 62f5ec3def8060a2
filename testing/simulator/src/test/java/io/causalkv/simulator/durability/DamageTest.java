package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.SimulatedOperator;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.simulator.scenario.Workload;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged blocks and logs among the replicas of shard 0, which are nodes 0, 1 and 2. */
final class DamageTest {
    private static final List<Key> KEYS =
            ScriptedCluster.getKeys(0).stream().sorted().toList();

    /** One row per chunk, and tombstones that are purged within seconds. */
    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1, 2));

    private final Map<Key, Version> versions = new HashMap<>();

    @BeforeEach
    void writeKeys() {
        ScriptedCluster.Session session = cluster.openSession(0);
        KEYS.forEach(key -> versions.put(key, session.putValue(key)));
        cluster.runFor(8 * SECOND);
    }

    @Test
    void rebuildsFromTwoReplicasThatAreDamagedInDifferentRanges() {
        damageKeys(0, 5, 15);
        damageKeys(1, 30, 40);
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 2);
        cluster.runFor(10 * SECOND);
        discoverDamage(0, 1);

        cluster.awaitConvergence();
        assertEveryReplicaServes(KEYS);
        assertThat(cluster.getCount("event.ranges_lost")).isZero();
    }

    @Test
    void refusesOnlyTheDamagedRangeUntilAPeerReturns() {
        cluster.injectFault(NodeAction.KILL, 20 * SECOND, 1, 2);
        damageKeys(0, 5, 15);
        discoverDamage(0);
        for (int round = 0; round < 3; round++) {
            assertRefuses(0, KEYS.get(5));
            assertServes(0, KEYS.get(4));
            assertServes(0, KEYS.get(15));
            cluster.injectFault(NodeAction.KILL, MILLISECOND, 0);
            cluster.runFor(5 * SECOND);
        }
        cluster.runFor(5 * SECOND);

        cluster.awaitConvergence();
        assertEveryReplicaServes(KEYS);
    }

    @Test
    void refusesARangeThatIsDamagedEverywhereUntilTheLossIsAccepted() {
        IntStream.of(0, 1).forEach(nodeId -> damageKeys(nodeId, 5, 15));
        // Node 2 reports the same range, but loses only the rows that were written first.
        cluster.getNode(2)
                .damageBlocks(createRanges(5, 15), versions.get(KEYS.get(10)).timestamp() - 1);
        discoverDamage(0, 1, 2);
        versions.put(KEYS.get(6), cluster.openSession(0).putValue(KEYS.get(6)));
        cluster.runFor(60 * SECOND);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertRefuses(nodeId, KEYS.get(5));
            assertThat(cluster.getDiagnostics(nodeId).replicas().getFirst().lostRangeCount())
                    .isEqualTo(1);
        }
        assertEveryReplicaServes(List.of(KEYS.get(4), KEYS.get(6)));

        cluster.acceptLoss(0);
        cluster.runFor(5 * SECOND);

        versions.remove(KEYS.get(5));
        assertEveryReplicaServes(KEYS.subList(0, 7));
        assertEveryReplicaServes(KEYS.subList(10, KEYS.size()));

        IntStream.of(0, 1, 2).forEach(nodeId -> damageKeys(nodeId, 20, 21));
        discoverDamage(0, 1, 2);
        cluster.runFor(5 * SECOND);
        assertRefuses(0, KEYS.get(20));
    }

    @Test
    void removesTheDeletedRowsThatDamageExposes() {
        deleteAndPurge(KEYS.subList(0, 20));
        damageKeys(0, 0, 30);
        discoverDamage(0);
        assertThat(KEYS.subList(0, 20)).anyMatch(key -> cluster.getNode(0).findRow(key) != null);

        cluster.awaitConvergence();
        assertThat(cluster.getCount("store.deleted_rows_removed")).isPositive();
        assertEveryReplicaServes(KEYS);
    }

    @Test
    void keepsTheRowsOfAnOldDiskWhileItIsReplaced() {
        cluster.getNode(0).takeBackup();
        deleteAndPurge(KEYS.subList(0, 20));
        cluster.injectFault(NodeAction.OLD_DISK, MILLISECOND, 0);
        cluster.runFor(MILLISECOND);

        cluster.runUntil(
                () -> {
                    assertThat(cluster.getNode(0).findRow(KEYS.getLast())).isNotNull();
                    return cluster.getNode(0).hasRebuiltReplicas();
                },
                20 * SECOND);
        cluster.awaitConvergence();
        assertEveryReplicaServes(KEYS);
    }

    @ParameterizedTest(name = "{0} of the source={1}")
    @CsvSource({"KILL, false", "PAUSE, false", "KILL, true", "PAUSE, true"})
    void resumesARebuildWhereItStopped(NodeAction action, boolean hitsSource) {
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 2);
        cluster.runFor(MILLISECOND);
        cluster.runUntil(() -> cluster.getNode(2).getRows().size() >= 30, 10 * SECOND);
        var sentKeys = new HashSet<Key>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.TransferChunk chunk) {
                    chunk.getRows().forEach(row -> sentKeys.add(row.key()));
                }
                return message;
            }
        });

        cluster.injectFault(
                action,
                40 * SECOND,
                hitsSource ? cluster.getDiagnostics(2).replicas().getFirst().transferSourceId() : 2);
        cluster.runFor(40 * SECOND);

        cluster.awaitConvergence();
        assertEveryReplicaServes(KEYS);
        assertThat(sentKeys).contains(KEYS.getLast()).doesNotContainAnyElementsOf(KEYS.subList(0, 29));
    }

    @Test
    void recoversTheWritesInADamagedPartOfTheLog() {
        ScriptedCluster.Session session = cluster.openSession(0);
        KEYS.forEach(key -> versions.put(key, session.putValue(key)));
        cluster.getNode(0).killNode();
        cluster.getNode(0).damageLog(50);
        cluster.getNode(0).startNode();
        assertThat(cluster.getNode(0).getRows()).hasSameSizeAs(KEYS);
        assertRefuses(0, KEYS.getLast());

        cluster.awaitConvergence();
        assertEveryReplicaServes(KEYS);
    }

    @Test
    void keepsEveryWriteWhenTwoLogsAreDamagedAndTheThirdDiskIsWiped() {
        ScriptedCluster.Session session = cluster.openSession(0);
        KEYS.forEach(key -> versions.put(key, session.putValue(key)));
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 2);
        cluster.injectFault(NodeAction.KILL, MILLISECOND, 0, 1);
        IntStream.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).damageLog(1));
        cluster.runFor(10 * SECOND);
        IntStream.of(0, 1, 2).forEach(nodeId -> assertRefuses(nodeId, KEYS.getLast()));

        cluster.acceptLoss(0);
        cluster.runFor(20 * SECOND);

        assertEveryReplicaServes(KEYS);
    }

    /** The oracle checks every read of the workload, so a key with no intact copy must be refused. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void servesEachKeyThatHasAnIntactCopyAfterRandomDamageUnderLoad(int seed) {
        var random = new Random(seed);
        var damageCounts = new int[KEYS.size()];
        Workload workload = cluster.startWorkload(KEYS.subList(0, 10), 3);
        cluster.runFor(3 * SECOND);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            LocatorRanges ranges = LocatorRanges.EMPTY;
            for (int index = 0; index < KEYS.size(); index++) {
                if (random.nextInt(3) > 0) {
                    damageCounts[index]++;
                    ranges = ranges.uniteWith(createRanges(index, index + 1));
                }
            }
            cluster.getNode(nodeId).damageBlocks(ranges, cluster.getCluster().getTrueTimeMicros());
        }
        discoverDamage(0, 1, 2);
        cluster.runFor(random.nextLong(SECOND));
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, random.nextInt(3));
        cluster.runFor(15 * SECOND);
        workload.stopUsers();

        for (int index = 10; index < KEYS.size(); index++) {
            Key key = KEYS.get(index);
            if (damageCounts[index] == 3) {
                IntStream.of(0, 1, 2).forEach(nodeId -> assertRefuses(nodeId, key));
            } else {
                assertEveryReplicaServes(List.of(key));
            }
        }
    }

    @Test
    void passesOnARangeThatWasMissingWhenACatchUpBegan() {
        cluster.getNode(2).killNode();
        ScriptedCluster.Session session = cluster.openSession(0);
        KEYS.forEach(key -> versions.put(key, session.putValue(key)));
        cluster.runFor(8 * SECOND);
        // After a restart, node 0 sends the missed rows from a snapshot, and not by key.
        cluster.injectFault(NodeAction.KILL, MILLISECOND, 0);
        cluster.runFor(8 * SECOND);
        var heldRequests = new ArrayList<PeerMessage>();
        var catchUpBegan = new AtomicBoolean();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                PeerMessage content = message.unwrapContent();
                if (receiverId == 2
                        && content instanceof PeerMessage.TransferChunk chunk
                        && !chunk.getRows().isEmpty()) {
                    catchUpBegan.set(true);
                }
                if (content instanceof PeerMessage.RangeRequest && !catchUpBegan.get()) {
                    heldRequests.add(content);
                    return null;
                }
                return senderId == 1 && receiverId == 2 && content instanceof PeerMessage.Status && !catchUpBegan.get()
                        ? null
                        : message;
            }
        });
        damageKeys(0, 5, 7);
        discoverDamage(0);
        cluster.runUntil(() -> !heldRequests.isEmpty(), SECOND);
        cluster.getNode(2).startNode();
        cluster.runUntil(catchUpBegan::get, 5 * SECOND);
        cluster.getNode(1).runAction(protocol -> protocol.handleMessage(0, heldRequests.getFirst()));
        cluster.runFor(10 * SECOND);

        assertEveryReplicaServes(KEYS);
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    /** An operator who has seen the loss in the status must be able to accept it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsReportingALostRangeAfterAMapChangeOrFurtherDamage(boolean changesMap) {
        IntStream.of(0, 1, 2).forEach(nodeId -> damageKeys(nodeId, 5, 15));
        discoverDamage(0, 1, 2);
        cluster.runUntil(this::isShardReportedLost, 10 * SECOND);

        if (changesMap) {
            cluster.changeMember(new Member(5, Member.Role.JOINING, 1, 0), 0);
        } else {
            IntStream.of(0, 1, 2).forEach(nodeId -> damageKeys(nodeId, 20 + nodeId, 21 + nodeId));
            discoverDamage(0, 1, 2);
        }

        for (int elapsedMillis = 0; elapsedMillis < 5000; elapsedMillis += 10) {
            cluster.runFor(10 * MILLISECOND);
            assertThat(isShardReportedLost())
                    .as("elapsedMillis=%d", elapsedMillis)
                    .isTrue();
        }
    }

    /** No copy shows whether the key was deleted, so only the operator can decide. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresKeysFromAnOutdatedRemovedNodeOnlyIfTheOperatorAllowsIt(boolean isDeleted) {
        cluster.getNode(2).killNode();
        cluster.getNode(2).declareDead();
        var changer = new TopologyChanger(cluster.getCluster(), cluster.testbed.faults());
        changer.submitChange(
                planner -> planner.replaceNode(2, SimulatedClient.ADDRESSES).markDead(2));
        cluster.runUntil(() -> changer.findPendingStep().isEmpty(), 120 * SECOND);
        Key key = KEYS.get(5);
        deleteAndPurge(isDeleted ? List.of(key) : List.of());
        Shard shard = cluster.getCluster().getMap().findShard(key.getLocator());
        int[] memberIds = shard.members().stream().mapToInt(Member::nodeId).toArray();
        IntStream.of(memberIds).mapToObj(cluster::getNode).forEach(SimulatedNode::compactTables);
        IntStream.of(memberIds).forEach(nodeId -> damageKeys(nodeId, 5, 6));
        discoverDamage(memberIds);
        cluster.getNode(2).startNode();
        cluster.runFor(5 * SECOND);

        assertThatThrownBy(() -> cluster.acceptLoss(shard.id(), 2)).hasMessageContaining("n2 is outdated");

        if (isDeleted) {
            cluster.acceptLoss(shard.id());
        } else {
            var result = new SimulatedOperator(cluster.getCluster())
                    .allowOutdatedSources()
                    .startMerge(shard.id(), List.of(cluster.getNode(2)), (_, _) -> true);
            cluster.runUntil(result::isDone, 90 * SECOND);
            assertThat(result.join().mayHaveLostWrites()).isTrue();
        }
        cluster.runFor(5 * SECOND);
        IntStream.of(memberIds).forEach(nodeId -> assertServes(nodeId, key));
    }

    private boolean isShardReportedLost() {
        return IntStream.of(0, 1)
                .mapToObj(nodeId ->
                        cluster.getNode(nodeId).getProtocol().getInspector().listShardConditions())
                .flatMap(List::stream)
                .anyMatch(condition -> condition.shardId() == 0 && condition.lost());
    }

    private void deleteAndPurge(List<Key> keys) {
        keys.forEach(cluster.openSession(1)::deleteValue);
        keys.forEach(versions::remove);
        cluster.runFor(20 * SECOND);
        cluster.testbed.awaitPurge();
    }

    private void damageKeys(int nodeId, int startIndex, int endIndex) {
        cluster.getNode(nodeId)
                .damageBlocks(
                        createRanges(startIndex, endIndex), cluster.getCluster().getTrueTimeMicros());
    }

    private void discoverDamage(int... nodeIds) {
        IntStream.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).discoverDamage());
    }

    private static LocatorRanges createRanges(int startIndex, int endIndex) {
        return LocatorRanges.between(
                KEYS.get(startIndex).getLocator(), KEYS.get(endIndex - 1).getLocator());
    }

    private void assertEveryReplicaServes(List<Key> keys) {
        IntStream.of(0, 1, 2).forEach(nodeId -> keys.forEach(key -> assertServes(nodeId, key)));
    }

    private void assertServes(int nodeId, Key key) {
        assertThat(cluster.sendGet(nodeId, key, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class,
                        value -> assertThat(value.version())
                                .as("%s at node %s", key, nodeId)
                                .isEqualTo(versions.get(key)));
    }

    private void assertRefuses(int nodeId, Key key) {
        assertThat(cluster.sendGet(nodeId, key, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
        assertThat(cluster.sendRequest(nodeId, new Request.Scan(0, new KeyRange(key, null), 10, Context.EMPTY, true)))
                .isInstanceOf(Reply.Failure.class);
    }
}
