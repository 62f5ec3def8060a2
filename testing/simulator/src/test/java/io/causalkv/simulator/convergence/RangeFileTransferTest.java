package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.RangeQuery;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies of shard 0, which nodes 0, 1 and 2 have, between stores that count as large. */
final class RangeFileTransferTest {
    private static final List<Key> KEYS = IntStream.range(0, 1200)
            .mapToObj(number -> Key.of("k", "p" + number))
            .filter(key -> ScriptedCluster.MAP.findShard(key.getLocator()).id() == 0)
            .sorted()
            .toList();
    private static final String INGESTED_FILES = "store.range_files_ingested";

    private final Map<Key, Version> versions = new HashMap<>();
    private final List<PeerMessage.RangeRequest> requests = new ArrayList<>();
    private final Set<Integer> fileSourceIds = new HashSet<>();
    private final Set<Key> sentKeys = new HashSet<>();
    private Predicate<PeerMessage> isDropped = _ -> false;
    private boolean dropsFrontierToReceiver;
    private int stalledSourceId = -1;
    private ScriptedCluster cluster;
    private long sentBytes;

    @Test
    void rebuildsFromFilesOfBothPeers() {
        startCluster(ScriptedCluster.MAP, 1000, 0);
        wipeNode(2);

        assertEveryReplicaServes();
        assertThat(fileSourceIds).containsExactlyInAnyOrder(0, 1);
        assertThat(cluster.getCount(INGESTED_FILES)).isGreaterThan(1);
    }

    @Test
    void sendsOnlyRowsBelowFeatureLevel5() {
        startCluster(
                ScriptedCluster.MAP.withProperties(
                        ScriptedCluster.MAP.getProperties().withFeatureLevel(4)),
                1000,
                0);
        wipeNode(2);

        assertEveryReplicaServes();
        assertThat(requests).isNotEmpty().allMatch(request -> request.query().equals(RangeQuery.ROWS));
    }

    @ParameterizedTest(name = "{0} of node {1}")
    @CsvSource({"KILL, 2", "POWER_LOSS, 2", "PAUSE, 2", "KILL, 0", "PAUSE, 1"})
    void resumesAfterTheRestoredPieces(NodeAction action, int nodeId) {
        startCluster(ScriptedCluster.MAP, 100, 0);
        // The fault must interrupt a piece. Otherwise the other source can finish without a further request.
        stalledSourceId = Math.min(nodeId, 1);
        wipeNode(2);
        cluster.runUntil(
                () -> KEYS.stream()
                                .filter(key -> cluster.getNode(2).findRow(key) != null)
                                .count()
                        > 10,
                30 * SECOND);
        Key restoredKey = cluster.getNode(2).getRows().iterator().next().key();
        cluster.runUntil(() -> getValue(2, restoredKey) instanceof Reply.Value, 30 * SECOND);
        assertThat(cluster.getNode(2).getRows()).hasSizeLessThan(KEYS.size());

        requests.clear();
        cluster.injectFault(action, 10 * SECOND, nodeId);
        stalledSourceId = -1;
        cluster.runFor(10 * SECOND);

        assertEveryReplicaServes();
        assertThat(requests)
                .isNotEmpty()
                .noneMatch(request -> request.missing().ranges().contains(restoredKey.getLocator()));
    }

    /** The source's rows are ahead of the receiver's own frontier, and a session that reads one must inherit its past. */
    @Test
    void logsTheSourcesFrontierBeforeItIngestsAFile() {
        startCluster(ScriptedCluster.MAP, 1000, 0);
        isDropped = message -> message instanceof PeerMessage.RangeRequest;
        wipeNode(2);
        cluster.runUntil(() -> !requests.isEmpty(), 10 * SECOND);
        dropsFrontierToReceiver = true;
        putValues(KEYS.subList(0, 20), 0);
        cluster.runFor(3 * SECOND);
        isDropped = _ -> false;

        SimulatedNode receiver = cluster.getNode(2);
        cluster.runUntil(
                () -> {
                    long frontierMicros = cluster.getDiagnostics(2).frontier().getTimestamp();
                    assertThat(receiver.getRows()).allMatch(row -> row.position() <= frontierMicros);
                    return receiver.getRows().size() == KEYS.size();
                },
                30 * SECOND);
        assertThat(cluster.getCount(INGESTED_FILES)).isPositive();
    }

    /** A replay of the map that dropped the shard clears its rows again, and no record has those of a file. */
    @Test
    void keepsIngestedRowsOfAShardThatWasDroppedBefore() {
        // The removal of more rows would start a checkpoint by itself.
        List<Key> keys = KEYS.subList(0, 20);
        cluster = ScriptedCluster.startWithLargeStores(ScriptedCluster.MAP, ProtocolConfig.DEFAULT, keys);
        putValues(keys, 0);
        cluster.runFor(8 * SECOND);
        SimulatedNode joiner = cluster.getNode(5);
        for (int round = 0; round < 5; round++) {
            cluster.changeMember(
                    new Member(
                            5,
                            Member.Role.JOINING,
                            cluster.getCluster().getMap().getEpoch() + 1,
                            0),
                    5);
            cluster.runUntil(() -> joiner.getRows().size() == keys.size() && joiner.hasRebuiltReplicas(), 20 * SECOND);
            joiner.cutPower();
            joiner.startNode();
            assertThat(joiner.getRows()).hasSameSizeAs(keys);
            cluster.runFor(3 * SECOND);

            ClusterMap map = cluster.getCluster().getMap();
            List<Shard> shards = List.of(
                    ScriptedCluster.MAP.getShards().getFirst(), map.getShards().getLast());
            installMap(map.createSuccessor(map.getSites(), map.getNodes(), map.getKeyspaces(), shards, map.getRings()));
            cluster.runUntil(() -> joiner.getRows().isEmpty(), 10 * SECOND);
        }
        assertThat(cluster.getCount(INGESTED_FILES)).isPositive();
    }

    @ParameterizedTest(name = "damagesLog={0}")
    @CsvSource({"true", "false"})
    void sendsOnlyTheRowsThatDifferToAnOldVolumeOrADamagedLog(boolean damagesLog) {
        startCluster(ScriptedCluster.MAP, 1000, 200);
        cluster.getNode(2).takeBackup();
        deleteAndPurge(KEYS.get(100));

        putValues(List.of(KEYS.get(300)), 200);

        if (damagesLog) {
            cluster.getNode(2).killNode();
            cluster.getNode(2).damageLog(50);
            cluster.getNode(2).startNode();
        } else {
            cluster.injectFault(NodeAction.OLD_DISK, MILLISECOND, 2);
        }
        cluster.runFor(SECOND);

        assertEveryReplicaServes();
        assertThat(requests).anyMatch(request -> !request.query().groupDigests().isEmpty());
        assertThat(sentKeys).hasSizeLessThan(KEYS.size() / 4);
    }

    /** A file does not say which of the receiver's rows the source lacks. */
    @Test
    void removesADeletedRowOfAnOldVolumeThatReceivesFiles() {
        cluster = ScriptedCluster.startWithLargeStores(
                ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1000, 4), KEYS);
        Key deletedKey = KEYS.get(100);
        putValues(List.of(deletedKey), 0);
        cluster.runFor(20 * SECOND);
        cluster.getNode(2).takeBackup();
        putValues(KEYS, 200);
        deleteAndPurge(deletedKey);

        cluster.injectFault(NodeAction.OLD_DISK, MILLISECOND, 2);
        cluster.runFor(SECOND);

        assertEveryReplicaServes();
        assertThat(cluster.getCount(INGESTED_FILES)).isPositive();
        assertThat(cluster.getCount("store.deleted_rows_removed")).isPositive();
    }

    @Test
    void requestsAgainAGroupThatHasChangedSinceItsDigestWasSent() {
        startCluster(ScriptedCluster.MAP, 1000, 0);
        Key removedKey = KEYS.get(200);
        isDropped = message -> {
            if (message instanceof PeerMessage.RangeRequest request
                    && !request.query().groupDigests().isEmpty()
                    && request.missing().ranges().contains(removedKey.getLocator())) {
                cluster.getNode(2).removeRow(removedKey);
            }
            return false;
        };
        cluster.getNode(2).killNode();
        cluster.getNode(2).damageLog(50);
        cluster.getNode(2).startNode();

        cluster.runUntil(() -> !requests.isEmpty() && cluster.getNode(2).hasRebuiltReplicas(), 30 * SECOND);
        assertThat(sentKeys).contains(removedKey);
        assertEveryReplicaServes();
    }

    @Test
    void followsTheCopyRateOfTheMap() {
        startCluster(withCopyRate(ScriptedCluster.MAP, 1), 32 << 10, 150_000);
        wipeNode(2);
        cluster.runUntil(() -> sentBytes > 1_000_000, 30 * SECOND);
        assertThat(measureBytesPerSecond(15)).isBetween(900_000L, 1_100_000L);

        ClusterMap map = cluster.getCluster().getMap();
        installMap(withCopyRate(
                map.createSuccessor(
                        map.getSites(), map.getNodes(), map.getKeyspaces(), map.getShards(), map.getRings()),
                3));
        cluster.runFor(SECOND);
        assertThat(measureBytesPerSecond(8)).isBetween(2_700_000L, 3_300_000L);
    }

    private void startCluster(ClusterMap map, int chunkBytes, int valueBytes) {
        cluster = ScriptedCluster.startWithLargeStores(map, ScriptedCluster.createConfig(SECOND, chunkBytes, 4), KEYS);
        putValues(KEYS, valueBytes);
        cluster.runFor(8 * SECOND);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                recordMessage(senderId, message.unwrapContent());
                boolean isFrontier = receiverId == 2 && message.unwrapContent() instanceof PeerMessage.FrontierMessage;
                boolean isStalled = senderId == stalledSourceId
                        && message.unwrapContent() instanceof PeerMessage.TransferChunk chunk
                        && chunk.data().fileBytes().length > 0;
                return isDropped.test(message.unwrapContent()) || isStalled || (isFrontier && dropsFrontierToReceiver)
                        ? null
                        : message;
            }
        });
    }

    private void recordMessage(int senderId, PeerMessage message) {
        if (message instanceof PeerMessage.RangeRequest request) {
            requests.add(request);
        } else if (message instanceof PeerMessage.TransferChunk chunk) {
            if (chunk.data().fileBytes().length > 0) {
                fileSourceIds.add(senderId);
            }
            chunk.getRows().forEach(row -> sentKeys.add(row.key()));
            sentBytes += chunk.data().getByteCount()
                    + chunk.getRows().stream().mapToLong(Row::getByteCount).sum();
        }
    }

    private void putValues(List<Key> keys, int valueBytes) {
        for (Key key : keys) {
            Request.Write request = cluster.createPut(key, valueBytes);
            assertThat(cluster.sendRequest(0, request)).isNotInstanceOf(Reply.Failure.class);
            versions.put(key, request.version());
        }
    }

    private void deleteAndPurge(Key key) {
        cluster.openSession(0).deleteValue(key);
        versions.remove(key);
        cluster.runUntil(
                () -> IntStream.of(0, 1, 2)
                        .allMatch(nodeId -> cluster.getNode(nodeId).findRow(key) == null),
                120 * SECOND);
    }

    private void wipeNode(int nodeId) {
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, nodeId);
        cluster.runFor(2 * MILLISECOND);
    }

    private void installMap(ClusterMap map) {
        cluster.getCluster().commitMap(map);
        cluster.getCluster().getNodes().forEach(node -> node.runAction(protocol -> protocol.installMap(map)));
    }

    private long measureBytesPerSecond(int seconds) {
        long startBytes = sentBytes;
        cluster.runFor(seconds * SECOND);
        return (sentBytes - startBytes) / seconds;
    }

    private static ClusterMap withCopyRate(ClusterMap map, int megabytesPerSecond) {
        ReplacementPolicy policy = ReplacementPolicy.DEFAULT;
        return map.withProperties(map.getProperties()
                .withReplacementPolicy(
                        new ReplacementPolicy(policy.timeoutSeconds(), policy.spareNodeIds(), megabytesPerSecond)));
    }

    private Reply getValue(int nodeId, Key key) {
        return cluster.sendGet(nodeId, key, Context.EMPTY, Request.ReadMode.LATEST);
    }

    private void assertEveryReplicaServes() {
        cluster.awaitConvergence();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            for (Key key : KEYS) {
                assertThat(getValue(nodeId, key))
                        .as("%s at node %d", key, nodeId)
                        .isInstanceOfSatisfying(
                                Reply.Value.class,
                                value -> assertThat(value.version()).isEqualTo(versions.get(key)));
            }
        }
    }
}
