package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node reboots, or an image of its volume and superblock is restored without a reboot. Shard 0 is on nodes 0, 1 and 2. */
class MachineImageTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4)));
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long OUTAGE_MICROS = 40 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    /** A crash of the process after the restore must not hide the rollback. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAndRestoresLostWriteAfterClusterTimeIsReused(boolean crashesAgain) {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, 22 * SECOND, 2, 3, 4);
        cluster.runFor(SECOND);
        cluster.getNode(0).takeBackupWithoutReboot();
        cluster.runFor(19 * SECOND);
        Version lost = writer.putValue(KEY);
        cluster.injectFault(new Fault.ClockSkew(-20 * SECOND), 200 * SECOND, 0, 2, 3, 4);
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(6 * SECOND);
        if (crashesAgain) {
            cluster.injectFault(NodeAction.KILL, SECOND, 0);
        }
        cluster.runFor(24 * SECOND);

        assertRefused(writer.checked.getState().getContext(), 0, 2);

        cluster.runFor(20 * SECOND);
        cluster.awaitConvergence();
        assertThat(writer.getValue(KEY).version()).isEqualTo(lost);
    }

    @Test
    void refusesTokenOfLostPeriodAfterUnionWithNewerToken() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        stopStreams(1, 12 * SECOND);
        cluster.injectFault(NodeAction.PAUSE, 2 * SECOND, 1);
        cluster.runFor(2500 * MILLISECOND);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 9 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        cluster.getNode(0).takeBackupWithoutReboot();
        writeSettledValue();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(7 * SECOND);

        assertRefused(uniteWithCurrentFrontier(), 0, 2);
    }

    /** The image has a fence of node 1, which returned in the lost period and coordinated the write. */
    @Test
    void refusesMergedTokenOfAWriteThatTheImageHasAcknowledged() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.injectFault(NodeAction.KILL, 7 * SECOND, 1);
        cluster.runFor(6 * SECOND);
        cluster.getNode(0).takeBackupWithoutReboot();
        cluster.injectFault(NodeAction.KILL, 12 * SECOND, 2, 3, 4);
        stopStreams(0, 12 * SECOND);
        cluster.runFor(7 * SECOND);
        writer.moveToSite(1);
        writeSettledValue();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(12 * SECOND);

        assertRefused(uniteWithCurrentFrontier(), 0, 2);
    }

    /** After a downtime of 5 s the peers have fenced node 0. */
    @ParameterizedTest
    @CsvSource({"false,1", "true,1", "true,5"})
    void refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows(boolean reboots, int downSeconds) {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        var cap = new Cap(cluster.getDiagnostics(2).frontier().getTimestamp(), NodeSet.of(1, 2));
        if (downSeconds == 1) {
            cluster.cutLinks(10 * SECOND, 2, 1);
        } else {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.ofNodes(1), Direction.INBOUND)
                            .restrictToType(PeerMessage.Append.class),
                    10 * SECOND,
                    2);
        }
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                10 * SECOND,
                2);
        var done = (Reply.Done) cluster.sendRequest(1, cluster.createPut(KEY));
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1, 2, 3, 4), Direction.OUTBOUND), 500 * MILLISECOND, 0);
        if (reboots) {
            cluster.getNode(0).takeBackup();
        } else {
            cluster.getNode(0).takeBackupWithoutReboot();
        }
        var handoff = new PeerMessage.ForwardDependencies(done.context().getDots());
        cluster.getNode(0).runAction(protocol -> protocol.handleMessage(5, handoff));
        cluster.runFor(100 * MILLISECOND);
        // The token of a session whose dot a frontier at node 5 has replaced by the position of the requirement.
        Context token = Context.of(0, cluster.getCluster().getTrueTimeMicros(), List.of(cap));
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 5);
        cluster.injectFault(NodeAction.OLD_DISK, downSeconds * SECOND, 0);
        cluster.runFor((downSeconds + 3) * SECOND);

        assertRefused(token, 2);
        cluster.runFor(10 * SECOND);
        cluster.awaitConvergence();
    }

    @Test
    void reportsALossIfOneHolderIsWipedAndTheOtherIsRestoredWithoutAReboot() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.getNode(2).killNode();
        cluster.getNode(0).takeBackupWithoutReboot();
        writer.putValue(KEY);
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        cluster.getNode(0).restoreBackupWithoutReboot();
        cluster.getNode(1).wipeDisk();
        List.of(0, 1, 2).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(15 * SECOND);

        assertRefused(writer.checked.getState().getContext(), 0, 1, 2);
    }

    /** Inside a gap, neither holder could show that it has all that the other had in its damaged range. */
    @Test
    void repairsDisjointDamageAtBothHoldersOfTheWritesThatAnImageLacks() {
        List<Key> keys = ScriptedCluster.getKeys(0).subList(0, 2);
        List<Version> expected = damageBothHolders(keys, cluster.getNode(0)::takeBackupWithoutReboot);

        assertThat(cluster.getCount("event.ranges_damaged")).isEqualTo(2);
        assertThat(cluster.getCount("event.ranges_lost")).isZero();
        cluster.awaitConvergence();
        assertThat(writer.getValues(keys))
                .extracting(result -> result.version())
                .isEqualTo(expected);
    }

    /** A known issue: journal/bugs/gap_stays_open_with_damaged_witnesses.md. With its fix, this ends as the other test does. */
    @Test
    void isExpectedToFailToRepairDisjointDamageAtBothHoldersAfterARebootFromAnImage() {
        damageBothHolders(ScriptedCluster.getKeys(0).subList(0, 2), cluster.getNode(0)::takeBackup);

        assertThat(cluster.getCount("event.ranges_lost")).isPositive();
        assertRefused(writer.checked.getState().getContext(), 0, 1, 2);
    }

    @Test
    void resumesAllStreamsAfterAPowerLossWithUndecidedWritesAtEveryMember() {
        List<Request.Write> writes = IntStream.range(0, 3)
                .mapToObj(index -> cluster.createWrite(
                        ScriptedCluster.getKeys(0).get(index),
                        false,
                        new Version(cluster.getCluster().getTrueTimeMicros(), index)))
                .toList();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            Request.Write write = writes.get(nodeId);
            cluster.getNode(nodeId).runAction(protocol -> protocol.handleRequest(write, _ -> {}));
        }
        cluster.runFor(15 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(5 * SECOND);

        for (Request.Write write : writes) {
            assertThat(writer.getValue(write.key()).version()).isEqualTo(write.version());
        }
        writer.putValue(KEY);
        cluster.awaitConvergence();
    }

    @ParameterizedTest
    @EnumSource(names = {"POWER_LOSS", "DISK_FULL"})
    void acceptsWritesInAllShardsAfterRebootsBesideAFailedNode(NodeAction fault) {
        cluster.injectFault(fault, OUTAGE_MICROS, 1);
        for (int nodeId : List.of(0, 2, 3, 4)) {
            cluster.injectFault(NodeAction.POWER_LOSS, SECOND, nodeId);
            cluster.runFor(5 * SECOND);
        }

        for (Key key : List.of(KEY, OTHER_SHARD_KEY)) {
            Version expected = writer.putValue(key);
            assertThat(writer.getValue(key).version()).isEqualTo(expected);
        }
    }

    /** The origin has not logged its decision, so only its resumed stream can commit the write. */
    @Test
    void showsAcknowledgedWritesAfterAPowerLossFromWhichOneNodeDoesNotReturn() {
        Request.Write write = cluster.createPut(KEY);
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(write, _ -> {}));
        cluster.runFor(15 * MILLISECOND);
        cluster.injectFault(NodeAction.DISK_STALL, SECOND, 0);
        cluster.runFor(100 * MILLISECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, OUTAGE_MICROS, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 2, 3, 4, 5);
        cluster.runFor(10 * SECOND);

        assertThat(cluster.openSession(2).getValue(KEY).version()).isEqualTo(write.version());
    }

    /** Writes {@code keys} after the image of node 0, and damages one at each other replica. Returns their versions. */
    private List<Version> damageBothHolders(List<Key> keys, Runnable takeImage) {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(3, 4), Direction.BOTH), 9 * SECOND, 0, 1, 2, 5);
        cluster.runFor(4 * SECOND);
        takeImage.run();
        List<Version> expected = keys.stream().map(writer::putValue).toList();
        cluster.runFor(4 * SECOND);
        for (int index = 0; index < keys.size(); index++) {
            long locator = keys.get(index).getLocator();
            cluster.getNode(1 + index)
                    .damageBlocks(
                            LocatorRanges.between(locator, locator),
                            cluster.getCluster().getTrueTimeMicros());
        }
        cluster.injectFault(NodeAction.PAUSE, 12 * SECOND, 1, 2, 5);
        List.of(1, 2).forEach(nodeId -> cluster.getNode(nodeId).discoverDamage());
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(20 * SECOND);
        return expected;
    }

    /** Makes a frontier replace the dot of the new value in the token of {@link #writer}. */
    private void writeSettledValue() {
        writer.putValue(KEY);
        cluster.runFor(4 * SECOND);
        writer.getValue(KEY);
        assertThat(writer.checked.getState().getContext().getDots()).isEmpty();
    }

    private Context uniteWithCurrentFrontier() {
        return writer.checked
                .getState()
                .getContext()
                .uniteWith(cluster.getDiagnostics(3).frontier());
    }

    private void stopStreams(int nodeId, long durationMicros) {
        for (Class<?> type : List.of(PeerMessage.Append.class, PeerMessage.TransferChunk.class)) {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                            .restrictToType(type),
                    durationMicros,
                    nodeId);
        }
    }

    private void assertRefused(Context token, int... nodeIds) {
        for (int nodeId : nodeIds) {
            assertThat(cluster.sendGet(nodeId, KEY, token, Request.ReadMode.LATEST))
                    .as("the reply of nodeId=%d", nodeId)
                    .isInstanceOf(Reply.Failure.class);
        }
    }
}
