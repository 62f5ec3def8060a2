package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.TokenBudget;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Cap;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Node 0 returns with an old disk while node 1, the only peer that has heard from it since the disk was copied, is down.
 * Node 2 is the third replica of shard 0. Nodes 3 and 4 complete the quorum that lets node 0 start.
 */
class RestartGapTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4)));
    private static final Key KEY = ScriptedCluster.getKeys(0).get(0);
    private static final Key UNCHANGED_KEY = ScriptedCluster.getKeys(0).get(1);
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long HOLDER_DOWN_MICROS = 60 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @Test
    void refusesLostWriteAtOriginAndThirdReplica() {
        loseLastWrite();
        assertRefusedAtSurvivors(writer);
    }

    @Test
    void refusesLostWriteWhoseOnlyCopyIsDamagedUntilTheLossIsAccepted() {
        loseLastWrite(() -> {
            cluster.runFor(30 * MILLISECOND);
            cluster.cutLinks(20 * SECOND, 1, 0, 2, 3, 4, 5);
            // The write settles at node 1, so that only its store has it.
            cluster.getNode(1)
                    .runAction(protocol -> protocol.raiseFrontier(
                            Context.of(0, writer.checked.getState().getMaxTimestamp())));
        });
        cluster.runFor(10 * SECOND);
        cluster.getNode(1)
                .damageBlocks(
                        LocatorRanges.between(KEY.getLocator(), KEY.getLocator()),
                        cluster.getCluster().getTrueTimeMicros());
        cluster.getNode(1).discoverDamage();
        cluster.runFor(20 * SECOND);

        Context context = writer.checked.getState().getContext();
        for (int nodeId : List.of(0, 1, 2)) {
            assertThat(cluster.sendGet(nodeId, KEY, context, Request.ReadMode.LATEST))
                    .isInstanceOf(Reply.Failure.class);
            assertThat(cluster.sendGet(nodeId, UNCHANGED_KEY, context, Request.ReadMode.LATEST))
                    .isInstanceOf(Reply.Value.class);
        }
        assertThat(cluster.getDiagnostics(1).replicas().getFirst().lostRangeCount())
                .isEqualTo(1);

        cluster.acceptLoss(0);
        cluster.runFor(10 * SECOND);
        for (int nodeId : List.of(0, 1, 2)) {
            assertThat(cluster.sendGet(nodeId, KEY, context, Request.ReadMode.LATEST))
                    .isInstanceOf(Reply.Value.class);
        }
    }

    @Test
    void servesOtherKeysAndKeepsLostDotThroughCompaction() {
        loseLastWrite();
        writer.putValue(OTHER_SHARD_KEY);
        cluster.runFor(4 * SECOND);
        assertThat(writer.getValue(UNCHANGED_KEY).isFound()).isTrue();
        writer.putValue(UNCHANGED_KEY);
        assertThat(writer.checked.getState().getContext().hasCap(0)).isFalse();
        assertRefusedAtSurvivors(writer);
    }

    @Test
    void keepsLostDotInUnionWithNewerToken() {
        loseLastWrite();
        ScriptedCluster.Session reader = openSessionPastGap();
        reader.checked.importToken(writer.checked);
        assertRefusedAtSurvivors(reader);
    }

    @Test
    void keepsLostDotInOversizedToken() {
        loseLastWrite();
        ScriptedCluster.Session reader = openSessionPastGap();
        writer.putValue(OTHER_SHARD_KEY);
        cluster.runFor(4 * SECOND);
        writer.getValue(OTHER_SHARD_KEY);
        var written = new AtomicBoolean();
        writer.checked.putBatch(
                ScriptedCluster.KEYS.stream().filter(key -> !key.equals(KEY)).toList(), () -> written.set(true));
        cluster.runUntil(written::get, 10 * SECOND);
        assertThat(TokenBudget.fitsToken(writer.checked.getState().getContext()))
                .isFalse();
        reader.checked.importToken(writer.checked);
        cluster.runFor(SECOND);
        assertRefusedAtSurvivors(reader);
    }

    @Test
    void passesLostDotToReadersOfDependentWrite() {
        loseLastWrite();
        ScriptedCluster.Session reader = openSessionPastGap();
        Version dependent = writer.putValue(OTHER_SHARD_KEY);
        cluster.runFor(4 * SECOND);
        assertThat(reader.getValue(OTHER_SHARD_KEY).version()).isEqualTo(dependent);
        assertRefusedAtSurvivors(reader);
    }

    @Test
    void keepsGapThroughRestartOfAllSurvivors() {
        loseLastWrite();
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 2, 3, 4, 5);
        cluster.runFor(6 * SECOND);
        writer.putValue(OTHER_SHARD_KEY);
        assertRefusedAtSurvivors(writer);
    }

    @Test
    void restoresLostWriteWhenItsHolderReturns() {
        Version lost = loseLastWrite();
        assertThat(cluster.sendRequest(0, cluster.createPut(UNCHANGED_KEY))).isInstanceOf(Reply.Done.class);
        assertRestoredAfterOutage(lost);
    }

    @Test
    void refusesAndRestoresWriteThatSettledOnOtherSideOfPartition() {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2), Direction.OUTBOUND), 9 * SECOND, 1);
        Version lost = loseSettledWrite();
        assertRefusedAtSurvivors(writer);
        assertRestoredAfterOutage(lost);
    }

    @Test
    void refusesSettledWriteDespiteDelayedHeartbeatsOfItsHolder() {
        cluster.injectFault(LinkAction.holdMessages(Scope.ofNodes(2), Direction.OUTBOUND), 20 * SECOND, 1);
        loseSettledWrite();
        cluster.runFor(10 * SECOND);
        assertRefusedAtSurvivors(writer);
    }

    @Test
    void refusesAndRestoresSettledWriteWhoseHolderWasCapped() {
        Version lost = loseWriteAtCappedHolder();

        assertRefusedAtSurvivors(writer);
        assertRestoredAfterOutage(lost);
    }

    @Test
    void keepsRefusingAfterLimitsHavePassedTheGap() {
        loseWriteAtCappedHolder();
        ScriptedCluster.Session reader = openSessionPastGap();

        writer.getValue(OTHER_SHARD_KEY);
        Version dependent = writer.putValue(OTHER_SHARD_KEY);
        cluster.runFor(4 * SECOND);

        assertRefusedAtSurvivors(writer);
        assertThat(reader.getValue(OTHER_SHARD_KEY).version()).isEqualTo(dependent);
        assertRefusedAtSurvivors(reader);
    }

    @Test
    void refusesMergedTokenWhoseFrontierNoRunningNodeKnows() {
        Version lost = loseWriteAtCappedHolder();
        ScriptedCluster.Session reader = openSessionPastGap();

        reader.checked.importToken(writer.checked);

        assertRefusedAtSurvivors(reader);
        reader.putValue(OTHER_SHARD_KEY);
        ScriptedCluster.Session follower = cluster.openSession(3);
        cluster.runFor(4 * SECOND);
        follower.getValue(OTHER_SHARD_KEY);
        assertRefusedAtSurvivors(follower);
        assertRestoredAfterOutage(lost);
        assertThat(reader.getValue(KEY).version()).isEqualTo(lost);
    }

    @Test
    void servesMergedTokensFromBeforeDuringAndAfterTheRebootOfAnIntactDisk() {
        Version expected = writer.putValue(KEY);
        cluster.runFor(SECOND);
        writer.getValue(KEY);
        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, 8 * SECOND, 0);
        cluster.runFor(4 * SECOND);
        ScriptedCluster.Session during = cluster.openSession(3);
        during.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        during.getValue(OTHER_SHARD_KEY);
        cluster.runFor(8 * SECOND);
        ScriptedCluster.Session reader = openSessionPastGap();

        reader.checked.importToken(writer.checked);
        reader.checked.importToken(during.checked);

        assertThat(reader.checked.getState().getContext().getProvenance().operands())
                .hasSize(2);
        assertThat(reader.getValue(KEY).version()).isEqualTo(expected);
        assertThat(reader.checked.getState().getContext().getProvenance().operands())
                .isEmpty();
    }

    @Test
    void refusesMergedTokenOnceANodeWithTheOldFrontierHasReturned() {
        loseWriteAtCappedHolder();
        cluster.getNode(5).startNode();
        cluster.runFor(4 * SECOND);
        ScriptedCluster.Session reader = openSessionPastGap();

        reader.checked.importToken(writer.checked);

        assertRefusedAtSurvivors(reader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTokenOfLostPeriodAtClientWithHotKey(boolean isHotKeyInOtherShard) {
        loseWriteAtCappedHolder();
        openSessionPastGap();
        Key hotKey = isHotKeyInOtherShard ? OTHER_SHARD_KEY : KEY;
        var client = new SimulatedClient(
                cluster.getCluster(),
                cluster.getCluster().getMap().getSites().get(isHotKeyInOtherShard ? 2 : 3),
                EngineConfig.DEFAULT);
        writer.checked.moveToClient(client);
        long refusalCount = cluster.getCount("reply.recovering") + cluster.getCount("reply.replica_behind");
        for (int readCount = 0; readCount < 60; readCount++) {
            assertThat(cluster.openSession(client).getValue(hotKey).isFound()).isTrue();
        }
        assertThat(cluster.getCount("reply.recovering") + cluster.getCount("reply.replica_behind"))
                .as("the refusals, which a client would retry")
                .isEqualTo(refusalCount);

        if (isHotKeyInOtherShard) {
            writer.getValue(hotKey);
        }

        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    /** Both peers answer {@code delayMillis} after a pause of 7 s, so the rollback is detected as a catch-up starts. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80})
    void keepsUndecidedWriteOfImageWhoseRollbackIsDetectedLate(int delayMillis) {
        var single = ScriptedCluster.startCluster();
        single.openSession(0).putValue(KEY);
        single.runFor(SECOND);
        single.injectFault(NodeAction.KILL, 8 * SECOND, 1, 2);
        Request.Write undecided = single.createPut(KEY);
        single.getNode(0).runAction(protocol -> protocol.handleRequest(undecided, _ -> {}));
        single.runFor(15 * MILLISECOND);
        single.injectFault(NodeAction.KILL, SECOND, 0);
        single.runFor(6 * SECOND);
        single.getNode(0).takeBackup();
        single.runFor(3 * SECOND);
        single.awaitConvergence();
        ScriptedCluster.Session reader = single.openSession(0);
        assertThat(reader.getValue(KEY).version()).isEqualTo(undecided.version());

        single.injectFault(NodeAction.PAUSE, 7 * SECOND + delayMillis * MILLISECOND, 1, 2);
        single.injectFault(NodeAction.OLD_DISK, 100 * MILLISECOND, 0);
        single.runFor(7 * SECOND);
        for (int readCount = 0; readCount < 100; readCount++) {
            single.runFor(20 * MILLISECOND);
            reader.getValue(KEY);
        }

        assertThat(single.getCount("event.divergence_repaired")).isZero();
        assertThat(single.getCount("event.rollback_detected")).isOne();
        assertThat(reader.getValue(KEY).version()).isEqualTo(undecided.version());
    }

    /** Node 1 has the lost write undecided or settled, and is killed or only paused while the others use its time again. */
    @ParameterizedTest
    @CsvSource({"KILL,0", "KILL,1000", "PAUSE,0", "PAUSE,1000"})
    void regainsWriteAboveTheGapOfAnImageAfterClusterTimeIsReused(NodeAction holderFault, int settleMillis) {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 22 * SECOND, 2, 3, 4);
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.runFor(19 * SECOND);
        Version lost = writer.putValue(KEY);
        cluster.runFor(settleMillis * MILLISECOND);
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 200 * SECOND, 0, 2, 3, 4);
        cluster.injectFault(NodeAction.KILL, 30 * SECOND, 5);
        cluster.injectFault(holderFault, 12 * SECOND, 1);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(11 * SECOND);
        Version reused = cluster.openSession(0).putValue(UNCHANGED_KEY);
        assertThat(lost.isNewerThan(reused)).isTrue();

        cluster.runFor(20 * SECOND);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            assertThat(cluster.getNode(nodeId).findRow(KEY))
                    .extracting(Row::version)
                    .isEqualTo(lost);
            assertThat(cluster.getNode(nodeId).findRow(UNCHANGED_KEY))
                    .extracting(Row::version)
                    .isEqualTo(reused);
        }
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
        cluster.awaitConvergence();
    }

    /** Only node 1 sees the first gap of node 0, whose second gap then contains it. */
    @Test
    void resetsNoReplicaForTheGapOfARunThatTheOriginHasLost() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackup();
        cluster.injectFault(NodeAction.POWER_LOSS, 9 * SECOND, 2, 3, 4);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 5);
        cluster.runFor(8 * SECOND);
        assertThat(cluster.getCount("event.gap_opened")).isPositive();
        cluster.injectFault(NodeAction.PAUSE, 12 * SECOND, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(20 * SECOND);

        cluster.awaitConvergence();

        assertThat(cluster.getCount("event.rollback_detected")).isZero();
    }

    @Test
    void refusesSettledWriteInsideFenceThatAnOldDiskContinues() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.KILL, 7 * SECOND, 1);
        cluster.runFor(6 * SECOND);
        cluster.getNode(0).takeBackup();
        cluster.injectFault(NodeAction.KILL, 12 * SECOND, 2, 3, 4);
        stopStreams(0, 12 * SECOND);
        cluster.runFor(7 * SECOND);

        writer.moveToSite(1);
        writer.putValue(KEY);
        cluster.runFor(4 * SECOND);
        writer.getValue(KEY);
        assertThat(writer.checked.getState().getContext().getDots()).isEmpty();
        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(12 * SECOND);

        assertThat(cluster.getDiagnostics(0).frontier().hasCap(1)).isFalse();
        assertRefusedAtSurvivors(writer);
    }

    @Test
    void passesPositionOfLostRequirementOnlyOnceAllMembersHaveItsTarget() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        Cap cap = new Cap(cluster.getDiagnostics(2).frontier().getTimestamp(), NodeSet.of(1, 2));
        cluster.cutLinks(10 * SECOND, 2, 1);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                10 * SECOND,
                2);
        assertThat(cluster.sendRequest(1, cluster.createPut(KEY))).isInstanceOf(Reply.Done.class);
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(500 * MILLISECOND);

        // With an old disk, node 0 can have handed the write off below this limit.
        Context frontier = Context.of(0, cluster.getCluster().getTrueTimeMicros(), List.of(cap));
        cluster.getNode(1).runAction(protocol -> protocol.raiseFrontier(frontier));
        cluster.runFor(3 * SECOND);

        assertThat(cluster.sendGet(2, KEY, frontier, Request.ReadMode.LATEST)).isInstanceOf(Reply.Failure.class);
        cluster.runFor(10 * SECOND);
        cluster.awaitConvergence();
    }

    @Test
    void servesReaderOfRowFromTheDowntimeOfAnIntactDisk() {
        Version expected = writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1);
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, 0);
        cluster.openSession(3).putValue(OTHER_SHARD_KEY);
        cluster.runFor(8 * SECOND);
        ScriptedCluster.Session reader = cluster.openSession(3);

        reader.getValue(OTHER_SHARD_KEY);

        assertThat(cluster.getCount("event.gap_opened")).isOne();
        assertThat(reader.getValue(KEY).version()).isEqualTo(expected);
        assertThat(reader.checked.getState().getContext().getDots()).isEmpty();
        assertThat(reader.checked.getState().getContext().hasCap(0)).isFalse();
    }

    @Test
    void showsNamedWriteAboveFrontierAfterGapCloses() {
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH)
                        .restrictToType(PeerMessage.FrontierMessage.class),
                10 * SECOND,
                0,
                1,
                2);
        var done = (Reply.Done) cluster.sendRequest(0, cluster.createPut(KEY));
        cluster.injectFault(NodeAction.DISK_FULL, 500 * MILLISECOND, 1, 2);
        Request.Write undecided = cluster.createPut(KEY);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(undecided, _ -> {}));
        cluster.runFor(15 * MILLISECOND);
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(4 * SECOND);
        var first = (Reply.Value) cluster.sendGet(1, KEY, done.context(), Request.ReadMode.LATEST);
        var second = (Reply.Value) cluster.sendGet(2, KEY, first.context(), Request.ReadMode.SNAPSHOT_REPEAT);
        assertThat(second.version()).isEqualTo(first.version()).isEqualTo(undecided.version());
    }

    @Test
    void keepsStreamSuspendedBelowFrontierOfPeer() {
        writer.putValue(KEY);
        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1);
        cluster.injectFault(NodeAction.KILL, SECOND, 0);
        cluster.runFor(500 * MILLISECOND);
        Context evidence = Context.of(0, cluster.getCluster().getTrueTimeMicros());
        cluster.getNode(3).runAction(protocol -> protocol.raiseFrontier(evidence));
        cluster.runFor(10 * SECOND);
        assertThat(cluster.getCount("event.gap_opened")).isZero();
        cluster.runFor(HOLDER_DOWN_MICROS);
        cluster.awaitConvergence();
    }

    /** Makes {@link #writer} overwrite {@link #KEY} with a version that only node 1 keeps, and returns that version. */
    private Version loseLastWrite() {
        return loseLastWrite(() -> cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1));
    }

    private Version loseLastWrite(Runnable holderFault) {
        writer.putValue(KEY);
        writer.putValue(UNCHANGED_KEY);
        cluster.runFor(SECOND);
        cluster.cutLinks(200 * MILLISECOND, 0, 2, 3, 4);
        cluster.runFor(10 * MILLISECOND);
        cluster.getNode(0).takeBackup();
        Version lost = writer.putValue(KEY);
        holderFault.run();
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(5 * SECOND);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();
        assertThat(cluster.getDiagnostics(0).available()).isTrue();
        return lost;
    }

    /** As {@link #loseLastWrite}, but on one side of a partition, whose frontier replaces the dot. The caller cuts the link from node 1 to node 2. */
    private Version loseSettledWrite() {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 9 * SECOND, 0, 5);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2), Direction.INBOUND), 9 * SECOND, 1);
        cluster.cutDirectLinks(9 * SECOND, 1, 3, 4);
        cluster.runFor(4 * SECOND);
        cluster.getNode(0).takeBackup();
        Version lost = writer.putValue(KEY);
        cluster.runFor(4 * SECOND);
        writer.getValue(KEY);
        assertThat(writer.checked.getState().getContext().getDots()).isEmpty();
        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(7 * SECOND);
        openSessionPastGap();
        writer.getValue(OTHER_SHARD_KEY);
        return lost;
    }

    /** As {@link #loseSettledWrite}, but the token's limit for node 1 is below the survivors' watermarks. */
    private Version loseWriteAtCappedHolder() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        stopStreams(1, 12 * SECOND);
        cluster.injectFault(NodeAction.PAUSE, 2 * SECOND, 1);
        cluster.runFor(2500 * MILLISECOND);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 9 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);

        cluster.getNode(0).takeBackup();
        Version lost = writer.putValue(KEY);
        cluster.runFor(4 * SECOND);
        writer.getValue(KEY);
        assertThat(writer.checked.getState().getContext().getDots()).isEmpty();

        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(7 * SECOND);
        assertThat(cluster.getCount("event.gap_opened")).isPositive();
        return lost;
    }

    /** Causes a cap on {@code nodeId}, which goes on acknowledging writes. */
    private void stopStreams(int nodeId, long durationMicros) {
        for (Class<?> type : List.of(PeerMessage.Append.class, PeerMessage.TransferChunk.class)) {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                            .restrictToType(type),
                    durationMicros,
                    nodeId);
        }
    }

    private ScriptedCluster.Session openSessionPastGap() {
        ScriptedCluster.Session session = cluster.openSession(3);
        session.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        session.getValue(OTHER_SHARD_KEY);
        assertThat(session.checked.getState().getContext().hasCap(0)).isFalse();
        return session;
    }

    private void assertRefusedAtSurvivors(ScriptedCluster.Session session) {
        for (int nodeId : List.of(0, 2)) {
            Reply reply =
                    cluster.sendGet(nodeId, KEY, session.checked.getState().getContext(), Request.ReadMode.LATEST);
            assertThat(reply)
                    .isInstanceOfSatisfying(
                            Reply.Failure.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REPLICA_BEHIND));
        }
    }

    private void assertRestoredAfterOutage(Version lost) {
        cluster.runUntil(() -> cluster.getNode(1).isRunning(), HOLDER_DOWN_MICROS);
        cluster.runFor(4 * SECOND);
        for (int nodeId : List.of(0, 1, 2)) {
            Reply reply = cluster.sendGet(nodeId, KEY, writer.checked.getState().getContext(), Request.ReadMode.LATEST);
            assertThat(reply).isInstanceOfSatisfying(Reply.Value.class, value -> {
                assertThat(value.version()).isEqualTo(lost);
                assertThat(value.context().getDots()).isEmpty();
            });
        }
        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.divergence_repaired")).isZero();
    }
}
