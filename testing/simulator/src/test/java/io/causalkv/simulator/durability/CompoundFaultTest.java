package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.PurgeHold;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.ClockSkew;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Fault.SlowDisk;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that hit while an earlier one is being repaired. Shard 0 is on the nodes 0, 1 and 2. */
@ParameterizedClass
@ValueSource(ints = {4, 5})
class CompoundFaultTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final long OUTAGE_MICROS = 20 * SECOND;

    private final ScriptedCluster cluster;

    CompoundFaultTest(int featureLevel) {
        cluster = ScriptedCluster.startWithShortVersionAge(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 2, 3, 4))), featureLevel);
    }

    @Test
    void showsHandedOffWriteAtOriginThatCatchesUpFromPeersWithoutItsGap() {
        Request.Write write = cluster.createPut(KEY);
        Context context = ((Reply.Done) cluster.sendRequest(0, write)).context();
        cluster.injectFault(NodeAction.POWER_LOSS, 2500 * MILLISECOND, 0);
        context = awaitHandoff(context);
        assertThat(context.hasCap(0)).isTrue();

        dropStreamOfNode0(OUTAGE_MICROS);
        dropMessages(PeerMessage.TransferRequest.class, 2 * SECOND, 0);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.getCount("event.gap_opened")).isPositive();
        assertThat(cluster.sendGet(0, KEY, context, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(write.version()));
    }

    /** Node 0 keeps its gap open, because it gets no status after it has requested a transfer. */
    @Test
    void showsHandedOffWriteAtOriginThatCatchesUpFromPeersThatHaveClosedItsGap() {
        cluster.preventResubmissions(2500 * MILLISECOND, 1, 2);
        Request.Write write = cluster.createPut(KEY);
        Context written = ((Reply.Done) cluster.sendRequest(0, write)).context();
        cluster.injectFault(NodeAction.POWER_LOSS, 2500 * MILLISECOND, 0);
        Context context = awaitHandoff(written);
        var deliveries = new ArrayList<Runnable>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (senderId == 0 && message instanceof PeerMessage.TransferRequest request && request.shardId() == 0) {
                    deliveries.add(() -> cluster.getNode(receiverId)
                            .runAction(protocol -> protocol.handleMessage(
                                    0,
                                    new PeerMessage.TransferRequest(
                                            0,
                                            0,
                                            request.transferId(),
                                            0,
                                            true,
                                            false,
                                            cluster.getDiagnostics(0)
                                                    .replicas()
                                                    .getFirst()
                                                    .status()
                                                    .streams()))));
                    return null;
                }
                if (message instanceof PeerMessage.TransferAcknowledge receipt
                        && receipt.nextSequence() == PeerMessage.TransferAcknowledge.UNKNOWN_TRANSFER) {
                    return null; // Node 0 would abandon the request that is held back.
                }
                return receiverId == 0 && message instanceof PeerMessage.Status && !deliveries.isEmpty()
                        ? null
                        : message;
            }
        });
        cluster.runUntil(
                () -> cluster.getNode(1).findRow(KEY) != null
                        && cluster.getNode(2).findRow(KEY) != null,
                OUTAGE_MICROS);

        deliveries.forEach(Runnable::run);
        cluster.runFor(200 * MILLISECOND);

        assertThat(cluster.sendGet(0, KEY, context, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(write.version()));
    }

    @Test
    void opensNoGapOnOldDiskThatOnlyTheLastStatusOfFailedMemberExposes() {
        cluster.cutLinks(SECOND, 0, 2, 3, 4);
        dropMessages(PeerMessage.TransferChunk.class, SECOND, 1);
        cluster.runFor(50 * MILLISECOND);
        cluster.getNode(0).takeBackup();
        Context written = ((Reply.Done) cluster.sendRequest(0, cluster.createPut(KEY))).context();
        cluster.runFor(300 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(6 * SECOND);

        // A frontier that had left node 2 out would have replaced the dot with these limits.
        Context coveringLimits = Context.of(0, written.getMaxPosition());
        for (int nodeId : List.of(0, 2)) {
            assertThat(cluster.sendGet(nodeId, KEY, coveringLimits, Request.ReadMode.LATEST))
                    .isInstanceOf(Reply.Failure.class);
        }
        cluster.runFor(OUTAGE_MICROS);
        cluster.awaitConvergence();
    }

    @Test
    void dropsUndecidedWriteOfDiskThatReturnsAfterItsStreamWasCollected() {
        dropStreamOfNode0(4 * SECOND);
        Request.Write write = cluster.createPut(KEY);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(write, _ -> {}));
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, 100 * MILLISECOND, 0);
        cluster.runFor(2 * SECOND);
        assertThat(cluster.getCount("event.gap_opened")).isPositive();
        cluster.getNode(0).killNode();
        cluster.getNode(0).unmountVolume();
        cluster.getNode(0).startNode();
        cluster.runFor(2 * SECOND);
        cluster.awaitConvergence();

        cluster.getNode(0).killNode();
        cluster.getNode(0).remountVolume();
        cluster.getNode(0).startNode();
        cluster.awaitConvergence();

        assertThat(cluster.getNode(0).findRow(KEY)).isNull();
    }

    @Test
    void keepsWritesOfDamagedLogAtMemberThatIsTakenForDead() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 2);
        Request.Write write = cluster.createPut(KEY);
        assertThat(cluster.sendRequest(0, write)).isInstanceOf(Reply.Done.class);
        dropMessages(PeerMessage.TransferChunk.class, OUTAGE_MICROS, 1);
        cluster.getNode(0).killNode();
        cluster.getNode(0).damageLog(0);
        cluster.getNode(0).startNode();

        markDead(0, 0);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.getNode(0).findRow(KEY)).extracting(Row::version).isEqualTo(write.version());
    }

    @Test
    void refusesShardWithTwoWipedMembersWhileTheyHaveAnOlderMap() {
        dropMessages(PeerMessage.MapUpdate.class, OUTAGE_MICROS, 2);
        cluster.changeMember(Member.createFounder(2), 2);
        wipeNodes(0, 1);
        cluster.runFor(2 * SECOND);

        assertThat(cluster.getDiagnostics(0).epoch())
                .isLessThan(cluster.getDiagnostics(2).epoch());
        assertThat(cluster.getNode(2)
                        .getProtocol()
                        .listShardConditions()
                        .getFirst()
                        .lost())
                .isTrue();
    }

    /** Node 0 relays the other streams to node 2. Each transfer of shard 1 brings a row. */
    @Test
    void repeatsLostTransferWhileLaterTransfersFromItsSourceBringRows() {
        Key otherKey = ScriptedCluster.getKeys(1).getFirst();
        cluster.openSession(0).putValue(otherKey);
        cluster.awaitConvergence();
        SettledRows rows = copyRows(0);
        cluster.cutLinks(OUTAGE_MICROS, 2, 1, 3, 4);
        cluster.runFor(2 * SECOND);
        cluster.getCluster().setFilter(new MessageFilter() {
            private long lostTransferId;

            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (receiverId != 2 || !(message instanceof PeerMessage.TransferChunk chunk)) {
                    return message;
                }
                if (chunk.shardId() == 0) {
                    lostTransferId = lostTransferId == 0 ? chunk.transferId() : lostTransferId;
                    return chunk.transferId() == lostTransferId ? null : chunk;
                }
                return replaceRows(chunk, rows);
            }
        });
        Context context = ((Reply.Done) cluster.sendRequest(1, cluster.createPut(KEY))).context();
        cluster.runFor(3500 * MILLISECOND);

        assertThat(cluster.sendGet(2, KEY, context, Request.ReadMode.LATEST)).isInstanceOf(Reply.Value.class);
    }

    @Test
    void keepsRequirementThatArrivesBeforeTheMapWithItsOrigin() {
        cluster.changeMember(new Member(5, Member.Role.JOINING, 1, 0), 1);
        cluster.runFor(2 * SECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.MapUpdate.class),
                8 * SECOND,
                0);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                OUTAGE_MICROS,
                0);
        cluster.changeMember(
                new Member(5, Member.Role.ACTIVE, 1, cluster.getCluster().getTrueTimeMicros() + SECOND), 1);
        cluster.runFor(3 * SECOND);
        Context context = ((Reply.Done) cluster.sendRequest(5, cluster.createPut(KEY))).context();
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 5);
        // The limits of a session that has taken the frontier from node 0.
        Context limits = Context.of(2, awaitHandoff(context).getTimestamp(), List.of(new Cap(1, NodeSet.of(5))));
        cluster.runUntil(() -> cluster.getDiagnostics(0).epoch() == 2, OUTAGE_MICROS);

        assertThat(cluster.sendGet(0, KEY, limits, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("has not received a write"));
    }

    @Test
    void countsNoDivergenceForRowsThatARepairRestoresDuringTheComparison() {
        ScriptedCluster.getKeys(0).forEach(cluster.openSession(1)::putValue);
        cluster.runFor(8 * SECOND);
        SettledRows rows = copyRows(1);
        cluster.injectFault(new SlowDisk(100 * MILLISECOND), 2 * SECOND, 1);
        cluster.getNode(1).damageBlocks(LocatorRanges.FULL, cluster.getCluster().getTrueTimeMicros());
        cluster.getNode(1).discoverDamage();

        cluster.runUntil(
                () -> {
                    long horizon =
                            cluster.getDiagnostics(1).replicas().getFirst().purgeHorizon();
                    cluster.getNode(1)
                            .runAction(protocol ->
                                    protocol.handleMessage(0, new PeerMessage.DigestReply(0, 0, horizon, rows)));
                    return cluster.getCount("event.ranges_restored") > 0;
                },
                OUTAGE_MICROS);
        cluster.runFor(SECOND);

        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    @Test
    void ignoresDigestReplyAboveTheSettledPosition() {
        Request.Write write = cluster.createPut(KEY);
        long position = write.version().timestamp() + 1;
        var row = new Row(KEY, write.version(), write.value(), position, List.of());
        var reply =
                new PeerMessage.DigestReply(0, 0, position, new SettledRows(Context.EMPTY, List.of(), List.of(row)));

        cluster.getNode(0).runAction(protocol -> protocol.handleMessage(1, reply));
        cluster.runFor(SECOND);

        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    /** No peer can expose the old disk of node 1, which lacks a write of the dropped node 0. */
    @Test
    void refusesShardOnOldDiskThatLacksTheStreamOfADroppedMember() {
        cluster.openSession(1).putValue(KEY);
        cluster.runFor(8 * SECOND);
        cluster.getNode(1).takeBackup();
        assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        ClusterMap next = dropNode0();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0, 2);
        cluster.runFor(SECOND);
        cluster.getNode(1).killNode();
        cluster.getNode(1).restoreBackup();
        cluster.getNode(1).startNode();

        cluster.getNode(1).runAction(protocol -> protocol.installMap(next));
        cluster.runFor(8 * SECOND);

        assertThat(cluster.sendGet(1, KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.message()).contains("is recovering shard 0"));
        cluster.runFor(OUTAGE_MICROS);
        cluster.awaitConvergence();
    }

    /** The entry can be the last copy of the write, if the rows of the other members are damaged. */
    @Test
    void keepsTheWriteOfADroppedMemberOnAnOldDiskThatWasDetectedBeforeTheMap() {
        assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        cluster.runUntil(() -> !cluster.getNode(1).listHeldEntries().isEmpty(), SECOND);
        cluster.getNode(1).takeBackup();
        cluster.runFor(8 * SECOND);
        ClusterMap next = dropNode0();
        for (Class<?> type : List.of(PeerMessage.MapUpdate.class, PeerMessage.TransferChunk.class)) {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND).restrictToType(type),
                    OUTAGE_MICROS,
                    1);
        }
        cluster.getNode(1).killNode();
        cluster.getNode(1).restoreBackup();
        cluster.getNode(1).startNode();
        cluster.runUntil(
                () -> !cluster.getDiagnostics(1).replicas().getFirst().status().initialized(), 5 * SECOND);
        assertThat(cluster.getNode(1).findRow(KEY)).isNull();

        cluster.getNode(1).runAction(protocol -> protocol.installMap(next));
        cluster.runFor(SECOND);

        assertThat(cluster.getNode(1).listHeldEntries())
                .anyMatch(held ->
                        held.entry() instanceof Entry.Write write && write.key().equals(KEY));
        cluster.runFor(OUTAGE_MICROS);
        cluster.awaitConvergence();
    }

    /** Node 0 gets no range, and each of its catch-ups gets a row that its watermarks already cover. */
    @Test
    void keepsWriteOfDamagedLogIfCatchUpSkipsItsRow() {
        assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        // Without a frontier, the write stays unsettled at node 0.
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                3 * SECOND,
                0);
        cluster.runFor(3 * SECOND);
        dropMessages(PeerMessage.RangeRequest.class, OUTAGE_MICROS, 0);
        cluster.getNode(0).killNode();
        cluster.getNode(0).damageLog(0);
        cluster.getNode(0).startNode();
        cluster.runFor(4 * SECOND);
        SettledRows rows = copyRows(1);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                return senderId == 1 && message instanceof PeerMessage.TransferChunk chunk
                        ? replaceRows(chunk, rows)
                        : message;
            }
        });

        dropMessages(PeerMessage.Append.class, SECOND, 1);
        cluster.runFor(2 * SECOND);

        assertThat(cluster.getNode(0).getProtocol().listUnsettled())
                .anyMatch(held -> held.entry().getLocator() == KEY.getLocator());
    }

    @Test
    void reportsDamagedRangeAsLostIfAllOtherMembersAreDead() {
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0, 2);
        markDead(0, 1);
        markDead(2, 1);
        cluster.getNode(1).damageBlocks(LocatorRanges.FULL, cluster.getCluster().getTrueTimeMicros());
        cluster.getNode(1).discoverDamage();
        cluster.runFor(2 * SECOND);

        assertThat(cluster.getDiagnostics(1).replicas().getFirst().lostRangeCount())
                .isPositive();
    }

    /** Only node 6, which has no replica and is no aggregator, keeps a cluster time. It is ahead of the wall clocks. */
    @Test
    void takesTheTimeFromNodeWithoutPeers() {
        var large = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2)), 2), ProtocolConfig.DEFAULT);
        large.injectFault(new ClockSkew(-SECOND), OUTAGE_MICROS, 0, 1, 2);
        large.injectFault(NodeAction.KILL, OUTAGE_MICROS, 3, 4, 5, 7, 8, 9, 10, 11);
        large.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                OUTAGE_MICROS,
                6);
        large.injectFault(NodeAction.KILL, SECOND, 0, 1, 2);
        large.runFor(5 * SECOND);

        assertThat(large.getDiagnostics(1).timeMicros()).isPositive();
    }

    /** Node 5 copies its watermarks from node 1, the only member that knows of the last write of node 0. */
    @Test
    void suppliesRowsToJoiningMemberThatHasCopiedTheWitnessOfAnOldDisk() {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 9 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        cluster.getNode(0).takeBackup();
        cluster.openSession(0).putValue(KEY);
        cluster.runFor(4 * SECOND);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(0, 2, 3, 4), Direction.BOTH), 8 * SECOND, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        dropMessages(PeerMessage.RangeRequest.class, 12 * SECOND, 5);
        cluster.changeMember(new Member(5, Member.Role.JOINING, 1, 0), 1);
        cluster.runFor(12 * SECOND);

        cluster.awaitConvergence();

        assertThat(cluster.getCount("event.gap_opened")).isPositive();
        assertThat(cluster.getNode(5).findRow(KEY)).isNotNull();
    }

    @Test
    void keepsUndecidedWriteWhoseNewerVersionIsInADamagedRange() {
        Request.Write older = cluster.createPut(KEY);
        cluster.runFor(MILLISECOND);
        assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        cluster.runFor(200 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 2);
        assertThat(cluster.sendRequest(0, older)).isInstanceOf(Reply.Done.class);
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 1);
        dropMessages(PeerMessage.RangeRequest.class, OUTAGE_MICROS, 1);
        cluster.getNode(1).damageBlocks(LocatorRanges.FULL, cluster.getCluster().getTrueTimeMicros());
        cluster.runUntil(cluster.getNode(1)::isRunning, OUTAGE_MICROS);
        cluster.getNode(1).discoverDamage();

        cluster.runUntil(() -> cluster.getCount("event.catch_up_finished") > 0, 5 * SECOND);

        assertThat(cluster.getNode(1).getProtocol().listUnsettled())
                .anyMatch(held -> held.entry() instanceof Entry.Write write
                        && write.version().equals(older.version()));
    }

    @Test
    void resubmitsUndecidedWriteSoonAfterASecondReplicaReturns() {
        var defaults = ScriptedCluster.startCluster();
        defaults.injectFault(NodeAction.PAUSE, 5200 * MILLISECOND, 2);
        defaults.runFor(3 * SECOND);
        Request.Write write = defaults.createPut(KEY);
        assertThat(defaults.sendRequest(0, write)).isInstanceOf(Reply.Done.class);
        defaults.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 0);
        defaults.runFor(3 * SECOND);

        assertThat(defaults.sendGet(1, KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(write.version()));
    }

    /** The hold keeps the purge horizon at 0, which would otherwise show that the shard has rows. */
    @Test
    void rebuildsRowsThatOnlyADroppedMemberWrote() {
        cluster.getNode(1)
                .runAction(
                        protocol -> protocol.getPurgeHolds().mergeHold(PurgeHold.createActive("import", "", 1, 1, 1)));
        assertThat(cluster.sendRequest(0, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        ClusterMap next = dropNode0();
        cluster.getNode(1).runAction(protocol -> protocol.installMap(next));
        cluster.runFor(2 * SECOND);

        wipeNodes(2);
        cluster.runFor(5 * SECOND);

        assertThat(cluster.getNode(2).findRow(KEY)).isNotNull();
    }

    /** The wrong clock makes node 4 learn of the loss before it has a cluster time. */
    @Test
    void refusesVersionsFromItsDowntimeAtReplicaThatReturnsToTwoWipedMembers() {
        Key key = ScriptedCluster.getKeys(1).getFirst();
        cluster.injectFault(NodeAction.KILL, 6 * SECOND, 4);
        cluster.injectFault(new ClockSkew(-5 * SECOND), OUTAGE_MICROS, 4);
        dropMessages(PeerMessage.class, 6500 * MILLISECOND, 4);
        cluster.runFor(3 * SECOND);
        assertThat(cluster.sendRequest(3, cluster.createPut(key))).isInstanceOf(Reply.Done.class);
        wipeNodes(0, 2);
        cluster.runFor(8 * SECOND);

        assertThat(cluster.sendGet(4, key, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOf(Reply.Failure.class);
    }

    @Test
    void countsNoDivergenceForKeyWithANewerUnsettledWrite() {
        cluster.openSession(1).putValue(KEY);
        cluster.runFor(8 * SECOND);
        long horizon = cluster.getDiagnostics(1).replicas().getFirst().purgeHorizon();
        var reply = new PeerMessage.DigestReply(0, 0, horizon, copyRows(1));
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 2);
        assertThat(cluster.sendRequest(1, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        cluster.runFor(20 * MILLISECOND);
        cluster.getNode(1).removeRow(KEY);

        cluster.getNode(1).runAction(protocol -> protocol.handleMessage(0, reply));
        cluster.runFor(SECOND);

        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }

    private void wipeNodes(int... nodeIds) {
        for (int nodeId : nodeIds) {
            cluster.getNode(nodeId).killNode();
            cluster.getNode(nodeId).wipeDisk();
            cluster.getNode(nodeId).startNode();
        }
    }

    /** Commits a map without node 0 in shard 0, and tells no node. */
    private ClusterMap dropNode0() {
        markDead(0, 1);
        cluster.runFor(10 * SECOND);
        ClusterMap map = cluster.getCluster().getMap();
        var shard = new Shard(0, Shard.NO_PARENT, 0, List.of(Member.createFounder(1), Member.createFounder(2)));
        ClusterMap next = map.createSuccessor(
                map.getSites(),
                map.getNodes(),
                map.getKeyspaces(),
                List.of(shard, map.getShards().get(1)),
                map.getRings());
        cluster.getCluster().commitMap(next);
        return next;
    }

    private SettledRows copyRows(int nodeId) {
        return new SettledRows(
                Context.EMPTY, List.of(), List.copyOf(cluster.getNode(nodeId).getRows()));
    }

    private static PeerMessage replaceRows(PeerMessage.TransferChunk chunk, SettledRows rows) {
        return new PeerMessage.TransferChunk(
                chunk.shardId(),
                chunk.rangeEpoch(),
                chunk.transferId(),
                chunk.sequence(),
                chunk.offer(),
                rows,
                chunk.entries(),
                chunk.omitted(),
                chunk.end());
    }

    private void markDead(int nodeId, int informedNodeId) {
        cluster.changeMember(
                new Member(
                        nodeId,
                        Member.Role.DEAD,
                        0,
                        Member.createFounder(nodeId).startPosition()),
                informedNodeId);
    }

    private Context awaitHandoff(Context context) {
        Context compacted = context;
        for (int round = 0; round < 25 && compacted.getDotCount() > 0; round++) {
            cluster.runFor(100 * MILLISECOND);
            compacted = ((Reply.Done) cluster.sendRequest(3, new Request.Compact(0, compacted))).context();
        }
        assertThat(compacted.getDots()).isEmpty();
        return compacted;
    }

    private void dropStreamOfNode0(long durationMicros) {
        dropMessages(PeerMessage.Append.class, durationMicros, 0);
        dropMessages(PeerMessage.TransferChunk.class, durationMicros, 0);
    }

    private void dropMessages(Class<?> type, long durationMicros, int senderId) {
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND).restrictToType(type),
                durationMicros,
                senderId);
    }
}
