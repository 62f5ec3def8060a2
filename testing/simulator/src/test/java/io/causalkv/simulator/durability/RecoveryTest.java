package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.message.PeerMessage.TransferChunk;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.oracle.WriteRecord;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.Workload;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.simulator.support.ScriptedCluster.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted losses and stalls of disks. */
class RecoveryTest {
    private static final List<Key> KEYS = ScriptedCluster.getKeys(0);
    private static final Key KEY = KEYS.getFirst();

    @ParameterizedTest
    @ValueSource(strings = {"WIPE", "OLD_DISK"})
    void reusesNoPositionAndLosesNoWriteAfterTheLossOfADisk(NodeAction action) {
        var cluster = ScriptedCluster.startCluster();
        cluster.getNode(0).takeBackup();
        Session session = cluster.openSession(0);
        KEYS.subList(0, 10).forEach(session::putValue);
        long usedPosition = session.checked.getState().getMaxTimestamp();
        cluster.injectFault(action, MILLISECOND, 0);
        cluster.runFor(MILLISECOND);

        Reply reply = cluster.sendRequest(0, cluster.createPut(KEY));
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code().isRetryable()).isTrue());
        session.putValue(KEY);
        cluster.awaitConvergence();

        assertThat(cluster.sendRequest(0, cluster.createPut(KEY)))
                .isInstanceOfSatisfying(
                        Reply.Done.class,
                        done -> assertThat(done.context().getMaxPosition()).isGreaterThan(usedPosition));
        assertThat(cluster.getNode(0).getRows()).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"WIPE", "OLD_DISK"})
    void neverReportsAnExistingKeyAsAbsentWhileRebuilding(NodeAction action) {
        var cluster = ScriptedCluster.startCluster();
        cluster.getNode(0).takeBackup();
        Version version = cluster.openSession(1).putValue(KEY);
        cluster.awaitConvergence();
        cluster.injectFault(action, MILLISECOND, 0);
        cluster.runFor(MILLISECOND);

        var replies = new ArrayList<Reply>();
        cluster.runUntil(
                () -> {
                    replies.add(cluster.sendGet(0, KEY, Context.EMPTY, ReadMode.LATEST));
                    return replies.getLast() instanceof Reply.Value;
                },
                10 * SECOND);

        assertThat(replies).hasSizeGreaterThan(1);
        assertThat(((Reply.Value) replies.getLast()).version()).isEqualTo(version);
    }

    @Test
    void detectsAnOldDiskDespiteStatusesThatWereSentToItsEarlierProcess() {
        var cluster = ScriptedCluster.startCluster();
        var oldStatuses = new HashMap<Integer, PeerMessage>();
        var repeatsOldStatuses = new AtomicBoolean();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (receiverId != 0 || !(message instanceof PeerMessage.Status)) {
                    return message;
                }
                PeerMessage oldStatus = oldStatuses.computeIfAbsent(senderId, _ -> message);
                return repeatsOldStatuses.get() ? oldStatus : message;
            }
        });
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        Version version = cluster.openSession(0).putValue(KEY);

        repeatsOldStatuses.set(true);
        cluster.injectFault(NodeAction.OLD_DISK, MILLISECOND, 0);
        cluster.runFor(SECOND);
        repeatsOldStatuses.set(false);
        cluster.awaitConvergence();

        assertThat(cluster.getCount("event.rollback_detected")).isEqualTo(1);
        assertThat(cluster.getNode(0).findRow(KEY)).extracting(Row::version).isEqualTo(version);
    }

    @Test
    void resumesAnInterruptedRebuildOverASlowLinkUnderLoad() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(30 * SECOND, 1, 2));
        KEYS.forEach(cluster.openSession(1)::putValue);
        cluster.awaitConvergence();
        List<TransferChunk> chunks = recordChunks(cluster, _ -> true);
        Workload workload = cluster.startWorkload(KEYS.subList(0, 3), 1);
        cluster.injectFault(
                LinkAction.delayMessages(Scope.ofNodes(1, 2), Direction.BOTH, 105 * MILLISECOND), 25 * SECOND, 0);
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 0);
        cluster.runFor(MILLISECOND);

        for (int rowCount : List.of(10, 30)) {
            cluster.runUntil(() -> cluster.getNode(0).getRows().size() >= rowCount, 10 * SECOND);
            cluster.cutLinks(2 * SECOND, 0, 1, 2);
        }
        cluster.runUntil(
                () -> cluster.getDiagnostics(0).replicas().getFirst().status().isWholeCopy(), 20 * SECOND);

        assertThat(countTransfersOf(chunks, KEYS.subList(3, KEYS.size()))).isEqualTo(1);
        cluster.runUntil(cluster.getNode(0)::hasRebuiltReplicas, 20 * SECOND);
        workload.stopUsers();
        cluster.runFor(25 * SECOND);
        cluster.awaitConvergence();
    }

    @Test
    void sendsFewMissedRowsWithoutACursorOfTheStore() {
        var cluster = ScriptedCluster.startCluster();
        KEYS.forEach(cluster.openSession(1)::putValue);
        cluster.awaitConvergence();
        long earlierCursorCount = cluster.getCount("store.change_cursors");
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 0);

        KEYS.subList(0, 20).forEach(cluster.openSession(1)::putValue);
        cluster.runFor(10 * SECOND);
        cluster.awaitConvergence();

        assertThat(cluster.getCount("store.change_cursors")).isEqualTo(earlierCursorCount);
    }

    @Test
    void repeatsNeitherTheRequestNorTheWindowWhileChunksAreOnlyDelayed() {
        var cluster = startClusterWithOneRowPerChunk();
        List<TransferChunk> chunks = recordChunks(cluster, _ -> true);
        cluster.injectFault(
                LinkAction.holdMessages(Scope.ofNodes(1, 2), Direction.INBOUND).restrictToType(TransferChunk.class),
                5 * SECOND,
                0);
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 0);

        cluster.runFor(5 * SECOND - MILLISECOND);

        assertThat(chunks.stream().map(TransferChunk::transferId).distinct()).hasSize(1);
        assertThat(chunks).hasSizeLessThan(16);
        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 20})
    void resumesATransferAfterTheLossOfOneChunk(int sequence) {
        var cluster = startClusterWithOneRowPerChunk();
        var dropped = new AtomicBoolean();
        List<TransferChunk> chunks = recordChunks(
                cluster,
                chunk -> chunk.sequence() != sequence || chunk.getRows().isEmpty() || dropped.getAndSet(true));
        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 0);
        cluster.runFor(MILLISECOND);

        cluster.runUntil(() -> cluster.getNode(0).getRows().size() == KEYS.size(), 4 * SECOND);

        assertThat(dropped).isTrue();
        assertThat(countTransfersOf(chunks, KEYS)).isEqualTo(1);
    }

    /** A rebuild has one transfer for the watermarks, which this does not count, and should have one for the rows. */
    private static long countTransfersOf(List<TransferChunk> chunks, List<Key> keys) {
        return chunks.stream()
                .filter(chunk -> chunk.getRows().stream().anyMatch(row -> keys.contains(row.key())))
                .map(TransferChunk::transferId)
                .distinct()
                .count();
    }

    private static ScriptedCluster startClusterWithOneRowPerChunk() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(30 * SECOND, 1, 16));
        KEYS.forEach(cluster.openSession(1)::putValue);
        cluster.awaitConvergence();
        return cluster;
    }

    /** Returns the list that receives each chunk that is sent to node 0. */
    private static List<TransferChunk> recordChunks(ScriptedCluster cluster, Predicate<TransferChunk> isDelivered) {
        var chunks = new ArrayList<TransferChunk>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (receiverId == 0 && message instanceof TransferChunk chunk) {
                    chunks.add(chunk);
                    return isDelivered.test(chunk) ? chunk : null;
                }
                return message;
            }
        });
        return chunks;
    }

    /** The delays step through the logging, replication, decision, settling and checkpointing of the writes. */
    static LongStream getCrashDelays() {
        return LongStream.concat(
                LongStream.range(0, 24).map(step -> step * 3 * MILLISECOND),
                LongStream.range(1, 12).map(step -> step * 300 * MILLISECOND));
    }

    @ParameterizedTest
    @MethodSource("getCrashDelays")
    void convergesAfterAllReplicasLosePowerAtAnyStepOfAWrite(long delayMicros) {
        var cluster = ScriptedCluster.startCluster();
        Session session = cluster.openSession(0);
        session.putValue(KEY);
        var writes = new ArrayList<WriteRecord>();
        KEYS.subList(0, 3).forEach(key -> writes.add(session.checked.putValue(key, 0, Callback.of(_ -> {}, _ -> {}))));
        cluster.runFor(delayMicros);

        cluster.injectFault(NodeAction.POWER_LOSS, 100 * MILLISECOND, 0, 1, 2);

        cluster.runUntil(
                () -> writes.stream().noneMatch(write -> write.getOutcome() == WriteRecord.Outcome.PENDING),
                10 * SECOND);
        cluster.runFor(100 * MILLISECOND);
        cluster.awaitConvergence();
        assertThat(session.getValue(KEY).isFound()).isTrue();
    }

    @Test
    void routesAroundANodeWhoseDiskStallsForTwoMinutes() {
        var cluster = ScriptedCluster.startCluster();
        Session writer = cluster.openSession(0);
        Session reader = cluster.openSession(2);
        cluster.injectFault(NodeAction.DISK_STALL, 120 * SECOND, 0);

        for (int step = 0; step < 11; step++) {
            Version version = writer.putValue(KEY);
            cluster.runUntil(() -> version.equals(reader.getValue(KEY).version()), 3 * SECOND);
            cluster.runFor(10 * SECOND);
            assertThat(cluster.getFrontierLagMicros(2)).isLessThan(SECOND);
        }

        assertThat(cluster.getDiagnostics(0).logStallMicros()).isGreaterThan(100 * SECOND);
        assertThat(cluster.getDiagnostics(2).liveNodes().contains(0)).isFalse();
        cluster.runFor(10 * SECOND);
        cluster.awaitConvergence();
    }

    @Test
    void repairsARowThatAStoreLostSilently() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1 << 16, 4));
        Version version = cluster.openSession(0).putValue(KEY);
        cluster.awaitConvergence();

        cluster.getNode(2).removeRow(KEY);

        cluster.runUntil(() -> cluster.getNode(2).findRow(KEY) != null, 60 * SECOND);
        assertThat(cluster.getNode(2).findRow(KEY)).extracting(Row::version).isEqualTo(version);
        assertThat(cluster.getCount("event.divergence_repaired")).isEqualTo(1);
    }
}
