package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.engine.Callback;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.Testbed;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 returns from an outage, and is sent many bytes. */
final class LargeTransferTest {
    private static final int MIB = 1 << 20;
    private static final ClusterMap ONE_SHARD = ScriptedCluster.createMap(List.of(List.of(0, 1, 2)));

    private final ChunkRecorder recorder = new ChunkRecorder();
    private ScriptedCluster cluster;

    @Test
    void boundsTheUnconfirmedBytesOfAllTransfersOfASource() {
        // Node 0 is the only source for node 2 in all four shards.
        var map = ScriptedCluster.createMap(
                List.of(List.of(0, 1, 2), List.of(0, 1, 2), List.of(0, 1, 2), List.of(0, 1, 2)));
        startCluster(map, ProtocolConfig.DEFAULT.withMaxUnsettledBytes(32 * MIB));
        List<Key> keys = ScriptedCluster.KEYS.subList(0, 60);
        writeDuringOutage(keys, MIB);
        cluster.getNode(1).killNode();

        cluster.getNode(2).startNode();
        waitForRows(keys, 10 * SECOND);

        assertThat(recorder.maxUnconfirmedBytes).isBetween(2L * MIB, 10L * MIB);
    }

    @ParameterizedTest
    @CsvSource({"40000, 2", "200000, 8"})
    void widensTheWindowWithTheRoundTrip(int roundTripMicros, int expectedChunkCount) {
        int valueBytes = 64 << 10;
        startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2)), 1, roundTripMicros),
                ScriptedCluster.createConfig(30 * SECOND, valueBytes, 2));
        List<Key> keys = ScriptedCluster.KEYS.subList(0, 40);
        writeDuringOutage(keys, valueBytes);

        cluster.getNode(2).startNode();
        waitForRows(keys, 20 * SECOND);

        assertThat(recorder.maxUnconfirmedBytes / valueBytes).isEqualTo(expectedChunkCount);
    }

    @Test
    void requestsTheDeferredRowsOfItsShardsFromDifferentSources() {
        startCluster(
                ScriptedCluster.createMap(Collections.nCopies(4, List.of(0, 1, 2))),
                ScriptedCluster.createConfig(30 * SECOND, 1, 2));
        writeDuringOutage(ScriptedCluster.KEYS, 100);
        var sourceIds = new ArrayList<Integer>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.RangeRequest) {
                    sourceIds.add(receiverId);
                }
                return message;
            }
        });

        cluster.getNode(2).startNode();
        waitForRows(ScriptedCluster.KEYS, 10 * SECOND);

        assertThat(sourceIds).containsExactlyInAnyOrder(0, 0, 1, 1);
    }

    @Test
    void sendsEachValueOnceOverALinkThatTakesLongerForOneThanAnyTimeout() {
        startCluster(ONE_SHARD, ProtocolConfig.DEFAULT);
        List<Key> keys = ScriptedCluster.KEYS.subList(0, 6);
        writeDuringOutage(keys, 2 * MIB);
        cluster.getCluster().getNetwork().setBandwidth(MIB / 4);

        cluster.getNode(2).startNode();
        waitForRows(keys, 54 * SECOND);

        assertThat(recorder.sentRowCount).isEqualTo(keys.size());
    }

    /** A known issue, scaled down: journal/bugs/convergence_after_long_outage.md. The backlog is 40 s of the link's rate. */
    @Test
    void isExpectedToFailToConvergeInTimeIfTheBacklogExceedsTheLinkCapacity() {
        startCluster(ONE_SHARD, ProtocolConfig.DEFAULT);
        writeDuringOutage(ScriptedCluster.KEYS.subList(0, 40), MIB / 4);
        cluster.getCluster().getNetwork().setBandwidth(MIB / 4);

        cluster.getNode(2).startNode();

        assertThatThrownBy(() -> cluster.testbed.awaitConvergence(Testbed.CONVERGENCE_MICROS))
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getKind()).isEqualTo(Violation.Kind.NO_CONVERGENCE));
        cluster.testbed.awaitConvergence(20 * SECOND);
    }

    /**
     * A known issue, with links in place of the CPU: journal/bugs/convergence_under_saturation.md. The backlog is 20 s of one link's
     * rate, and nothing slows the writes that fill the links.
     */
    @Test
    void isExpectedToFailToConvergeInTimeWhileWritesSaturateTheReturningReplica() {
        startCluster(ONE_SHARD, ProtocolConfig.DEFAULT);
        List<Key> missedKeys = ScriptedCluster.KEYS.subList(0, 40);
        writeDuringOutage(missedKeys, MIB / 8);
        cluster.getCluster().getNetwork().setBandwidth(MIB / 4);

        cluster.getNode(2).startNode();
        for (long micros = 0; micros < Testbed.CONVERGENCE_MICROS; micros += 200 * MILLISECOND) {
            for (int siteId = 0; siteId < 2; siteId++) {
                cluster.openSession(siteId)
                        .checked
                        .putValue(ScriptedCluster.KEYS.get(40 + siteId), 44 << 10, Callback.of(_ -> {}, _ -> {}));
            }
            cluster.runFor(200 * MILLISECOND);
        }

        assertThat(cluster.getNode(2).getRows().size()).isLessThan(missedKeys.size());
        cluster.testbed.awaitConvergence(120 * SECOND);
    }

    @Test
    void resendsALostLastChunkThatIsLarge() {
        startCluster(ONE_SHARD, ProtocolConfig.DEFAULT);
        List<Key> keys = ScriptedCluster.KEYS.subList(0, 1);
        writeDuringOutage(keys, MIB);
        recorder.dropsChunks = true;
        cluster.getNode(2).startNode();
        cluster.runUntil(() -> recorder.sentRowCount == 1, 5 * SECOND);
        cluster.runFor(100 * MILLISECOND);

        recorder.dropsChunks = false;
        waitForRows(keys, SECOND);

        assertThat(recorder.sizesByTransferId).hasSize(1);
    }

    @Test
    void defersTheRowsOfFewPartitionsIfTheyAreLarge() {
        startCluster(ONE_SHARD, ProtocolConfig.DEFAULT);
        List<Key> keys = ScriptedCluster.KEYS.subList(0, 10);
        writeDuringOutage(keys, MIB);

        cluster.getNode(2).startNode();
        waitForRows(keys, 10 * SECOND);

        assertThat(cluster.getCount("event.rows_deferred")).isEqualTo(1);
    }

    /** With many shards, the stream's share of the memory for appends that wait is less than a round trip's. */
    @ParameterizedTest
    @ValueSource(ints = {1, 32})
    void outpacesWritesThatExceedTheConfiguredWindow(int shardCount) {
        // The window carries 2 rows in a round trip of 40 ms, and the writes are 4.
        ProtocolConfig config = ScriptedCluster.createConfig(30 * SECOND, 1, 2).withMaxUnsettledBytes(4 * MIB);
        List<Key> keys = new ArrayList<>();
        for (int index = 0; index < 1500; index++) {
            keys.add(Key.of("k", null, "log", "item" + index));
        }
        cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(Collections.nCopies(shardCount, List.of(0, 1, 2))), config, keys);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return message instanceof PeerMessage.TransferRequest request ? requestRowsFirst(request) : message;
            }
        });
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 2);

        ScriptedCluster.Session session = cluster.openSession(0);
        for (Key key : keys) {
            session.checked.putValue(key, 10_000, Callback.of(_ -> {}, _ -> {}));
            cluster.runFor(10 * MILLISECOND);
        }

        assertThat(cluster.getDiagnostics(2).replicas())
                .flatMap(replica -> replica.status().streams())
                .allSatisfy(stream -> assertThat(cluster.getCluster().getTrueTimeMicros() - stream.decidedThrough())
                        .isLessThan(200 * MILLISECOND));
        assertThat(cluster.getCount("event.catch_up_started")).isLessThan(10);
    }

    @Test
    void boundsTheEntriesThatAllCatchUpsOfAReceiverHold() {
        var map = ScriptedCluster.createMap(
                List.of(List.of(0, 1, 2), List.of(3, 4, 2), List.of(6, 7, 2), List.of(9, 10, 2)), 2);
        // With a failure timeout of 16 s, no write settles without node 2, which requests catch-ups after 4 s.
        cluster = ScriptedCluster.startCluster(
                map,
                new ProtocolConfig(
                        40_000, 16 * SECOND, 120 * SECOND, SECOND, 100_000, 4 * MIB, 16_384, 8, 32, MIB / 4, 16));
        var filter = new UnfinishedCatchUps();
        cluster.getCluster().setFilter(filter);
        var versions = new ArrayList<Version>();
        for (Shard shard : map.getShards()) {
            ScriptedCluster.Session session =
                    cluster.openSession(shard.members().getFirst().nodeId() % 6);
            ScriptedCluster.KEYS.stream()
                    .filter(key -> shard.equals(map.findShard(key.getLocator())))
                    .limit(14)
                    .forEach(key -> {
                        int expectedCount = versions.size() + 1;
                        session.checked.putValue(
                                key,
                                MIB / 4,
                                Callback.of(
                                        versions::add,
                                        failure -> assertThat(failure).isNull()));
                        cluster.runUntil(() -> versions.size() == expectedCount, 5 * SECOND);
                    });
        }

        cluster.runFor(6 * SECOND);

        assertThat(versions).hasSize(56);
        assertThat(filter.countConfirmedBytes()).isBetween(8L * MIB, 12L * MIB);
        cluster.getCluster().setFilter(recorder);
        cluster.runUntil(() -> cluster.getNode(2).getRows().size() == 56, 200 * SECOND);
    }

    /** Lets node 2 receive writes only in catch-ups that do not end. */
    private static final class UnfinishedCatchUps implements MessageFilter {
        private final Map<Integer, TreeMap<Integer, Long>> sizesByShardId = new HashMap<>();
        private final Map<Integer, Integer> confirmedCountsByShardId = new HashMap<>();

        @Override
        public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
            if (receiverId == 2 && message instanceof PeerMessage.TransferChunk chunk) {
                sizesByShardId
                        .computeIfAbsent(chunk.shardId(), _ -> new TreeMap<>())
                        .put(
                                chunk.sequence(),
                                chunk.entries().stream()
                                        .mapToLong(held -> held.entry().getByteCount())
                                        .sum());
                return chunk.end() == null ? message : null;
            }
            if (senderId == 2 && message instanceof PeerMessage.TransferAcknowledge acknowledge) {
                confirmedCountsByShardId.put(acknowledge.shardId(), acknowledge.nextSequence());
            }
            return receiverId == 2 && message instanceof PeerMessage.Append ? null : message;
        }

        long countConfirmedBytes() {
            return confirmedCountsByShardId.entrySet().stream()
                    .flatMap(count -> sizesByShardId.get(count.getKey()).headMap(count.getValue()).values().stream())
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }

    private static PeerMessage requestRowsFirst(PeerMessage.TransferRequest request) {
        return new PeerMessage.TransferRequest(
                request.shardId(),
                request.rangeEpoch(),
                request.transferId(),
                request.epoch(),
                request.initialized(),
                false,
                request.watermarks());
    }

    private void startCluster(ClusterMap map, ProtocolConfig config) {
        cluster = ScriptedCluster.startCluster(map, config);
        cluster.getCluster().setFilter(recorder);
    }

    private void writeDuringOutage(List<Key> keys, int valueBytes) {
        cluster.getNode(2).killNode();
        cluster.runFor(3 * SECOND);
        ScriptedCluster.Session session = cluster.openSession(0);
        for (Key key : keys) {
            var versions = new ArrayList<Version>();
            session.checked.putValue(
                    key,
                    valueBytes,
                    Callback.of(versions::add, failure -> assertThat(failure).isNull()));
            cluster.runUntil(() -> !versions.isEmpty(), 5 * SECOND);
        }
        cluster.runFor(3 * SECOND);
    }

    private void waitForRows(List<Key> keys, long timeoutMicros) {
        cluster.runUntil(() -> cluster.getNode(2).getRows().size() == keys.size(), timeoutMicros);
    }

    /** Follows the chunks for node 2 and their acknowledgments. */
    private static final class ChunkRecorder implements MessageFilter {
        private final Map<Long, TreeMap<Integer, Long>> sizesByTransferId = new HashMap<>();
        private long maxUnconfirmedBytes;
        private int sentRowCount;
        private boolean dropsChunks;

        @Override
        public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
            if (receiverId == 2 && message instanceof PeerMessage.TransferChunk chunk) {
                if (!chunk.getRows().isEmpty()) {
                    recordRows(chunk);
                }
                return dropsChunks ? null : message;
            }
            if (senderId == 2
                    && message instanceof PeerMessage.TransferAcknowledge acknowledge
                    && sizesByTransferId.containsKey(acknowledge.transferId())) {
                sizesByTransferId
                        .get(acknowledge.transferId())
                        .headMap(acknowledge.nextSequence())
                        .clear();
            }
            return message;
        }

        private void recordRows(PeerMessage.TransferChunk chunk) {
            sentRowCount += chunk.getRows().size();
            sizesByTransferId
                    .computeIfAbsent(chunk.transferId(), _ -> new TreeMap<>())
                    .put(
                            chunk.sequence(),
                            chunk.getRows().stream()
                                    .mapToLong(Row::getByteCount)
                                    .sum());
            maxUnconfirmedBytes = Math.max(
                    maxUnconfirmedBytes,
                    sizesByTransferId.values().stream()
                            .flatMap(sizes -> sizes.values().stream())
                            .mapToLong(Long::longValue)
                            .sum());
        }
    }
}
