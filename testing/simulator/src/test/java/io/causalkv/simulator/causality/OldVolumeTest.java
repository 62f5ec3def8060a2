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
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts from an old copy of its data volume, with a current superblock. Shard 0 is on nodes 0, 1 and 2. */
class OldVolumeTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(0, 3, 4)));
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final long HOLDER_DOWN_MICROS = 60 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @Test
    void refusesAndRestoresLostWriteAfterClusterTimeIsReused() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.getNode(0).takeVolumeBackup();
        cluster.injectFault(NodeAction.POWER_LOSS, 8 * SECOND, 2, 3, 4);
        cluster.runFor(7 * SECOND);
        Version lost = writer.putValue(KEY);
        cluster.injectFault(new Fault.ClockSkew(-7 * SECOND), 30 * SECOND, 0, 2, 3, 4);
        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(15 * SECOND);

        assertRefused(writer.checked.getState().getContext(), 0, 2);
        cluster.runFor(HOLDER_DOWN_MICROS);
        cluster.awaitConvergence();
        assertThat(writer.getValue(KEY).version()).isEqualTo(lost);
    }

    @Test
    void refusesTokenOfLostPeriodAfterUnionWithNewerToken() {
        loseWriteAtCappedHolder();
        ScriptedCluster.Session reader = cluster.openSession(3);
        reader.putValue(OTHER_SHARD_KEY);
        cluster.runFor(SECOND);
        reader.getValue(OTHER_SHARD_KEY);

        reader.checked.importToken(writer.checked);

        assertRefused(reader.checked.getState().getContext(), 0, 2);
    }

    @Test
    void refusesTargetOfLostRequirementWhoseFrontierNoRunningNodeKnows() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        var cap = new Cap(cluster.getDiagnostics(2).frontier().getTimestamp(), NodeSet.of(1, 2));
        cluster.cutLinks(10 * SECOND, 2, 1);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.TransferChunk.class),
                10 * SECOND,
                2);
        var done = (Reply.Done) cluster.sendRequest(1, cluster.createPut(KEY));
        cluster.injectFault(
                LinkAction.dropMessages(Scope.ofNodes(1, 2, 3, 4), Direction.OUTBOUND), 500 * MILLISECOND, 0);
        cluster.getNode(0).takeVolumeBackup();
        var handoff = new PeerMessage.ForwardDependencies(done.context().getDots());
        cluster.getNode(0).runAction(protocol -> protocol.handleMessage(5, handoff));
        cluster.runFor(100 * MILLISECOND);
        // The token of a session whose dot a frontier at node 5 has replaced by the position of the requirement.
        Context token = Context.of(0, cluster.getCluster().getTrueTimeMicros(), List.of(cap));
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 5);
        cluster.injectFault(NodeAction.OLD_DISK, SECOND, 0);
        cluster.runFor(4 * SECOND);

        assertThat(cluster.getCount("protocol.requirements_logged")).isPositive();
        assertRefused(token, 2);
        cluster.runFor(10 * SECOND);
        cluster.awaitConvergence();
    }

    @Test
    void refusesWriteWhoseOriginIsWipedAndWhoseSecondCopyIsRolledBack() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.getNode(2).killNode();
        cluster.getNode(1).takeVolumeBackup();
        writer.putValue(KEY);
        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        cluster.getNode(0).wipeDisk();
        cluster.getNode(1).restoreBackup();
        List.of(0, 1, 2).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(15 * SECOND);

        assertRefused(writer.checked.getState().getContext(), 0, 1, 2);
    }

    @Test
    void refusesWriteWhoseOriginIsWipedAndWhoseSecondCopyIsADeclaredImage() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        cluster.getNode(2).killNode();
        cluster.getNode(1).takeBackup();
        writer.putValue(KEY);

        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        cluster.getNode(0).wipeDisk();
        cluster.getNode(1).restoreBackup();
        cluster.getNode(1).declareRestored();
        List.of(0, 1, 2).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(15 * SECOND);

        assertRefused(Context.EMPTY, 0, 1, 2);
    }

    @Test
    void rebuildsADeclaredImageOnceAndWithoutAnOperator() {
        Version expected = writer.putValue(KEY);
        SimulatedNode node = cluster.getNode(0);
        node.killNode();
        node.declareRestored();
        node.startNode();
        cluster.awaitConvergence();
        node.killNode();
        node.startNode();
        cluster.awaitConvergence();

        assertThat(cluster.getCount("event.rollback_detected")).isOne();
        assertThat(writer.getValue(KEY).version()).isEqualTo(expected);
    }

    @Test
    void acceptsWritesAfterPowerLossOfAllNodesWhileOneStaysDown() {
        writer.putValue(KEY);
        cluster.injectFault(NodeAction.POWER_LOSS, HOLDER_DOWN_MICROS, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 2, 3, 4, 5);
        cluster.runFor(6 * SECOND);

        Version expected = writer.putValue(KEY);

        assertThat(writer.getValue(KEY).version()).isEqualTo(expected);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();
    }

    @Test
    void detectsTheOriginalVolumeAfterAnOldCopyHasReplacedIt() {
        SimulatedNode node = cluster.getNode(0);
        node.takeVolumeBackup();
        cluster.runFor(30 * SECOND);
        node.killNode();
        node.unmountVolume();
        node.restoreBackup();
        node.startNode();
        cluster.awaitConvergence();
        writer.putValue(KEY);
        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1, 2, 3, 4, 5);

        node.killNode();
        node.remountVolume();
        node.startNode();
        cluster.runFor(SECOND);

        assertThat(cluster.getCount("event.rollback_detected")).isEqualTo(2);
        assertThat(cluster.getDiagnostics(0).replicas())
                .noneMatch(replica -> replica.status().initialized());
    }

    /** No peer has seen the frames with which the first copy is ahead of the counter. */
    @Test
    void refusesWriteThatADivergedCopyWithALongerLogLacks() {
        SimulatedNode node = cluster.getNode(0);
        writer.putValue(KEY);
        cluster.cutLinks(31 * SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(SECOND);
        node.takeBackup();
        cluster.runFor(29 * SECOND);
        node.killNode();
        node.unmountVolume();
        node.restoreBackup();
        cluster.getNode(2).killNode();
        cluster.runFor(2 * SECOND);
        node.startNode();
        cluster.runFor(5 * SECOND);
        writer.putValue(KEY);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();

        List.of(0, 1).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        node.remountVolume();
        cluster.getNode(1).wipeDisk();
        List.of(3, 4).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        List.of(0, 1, 2).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(15 * SECOND);

        assertRefused(writer.checked.getState().getContext(), 0, 1, 2);
        assertRefused(Context.EMPTY, 0, 1, 2);
        assertThat(cluster.getCount("event.rollback_detected")).isOne();
    }

    /** The node has no cluster time, and so nothing to log, but announces what it has replayed. */
    @Test
    void raisesACounterThatIsBehindTheLogAtTheStart() {
        SimulatedNode node = cluster.getNode(0);
        node.takeVolumeBackup();
        writer.putValue(KEY);
        cluster.getCluster().getNodes().forEach(SimulatedNode::killNode);
        cluster.runFor(SECOND);
        node.deleteBatchCounter();
        node.startNode();
        cluster.runFor(100 * MILLISECOND);
        node.killNode();

        node.restoreBackup();
        node.startNode();

        assertThat(cluster.getCount("event.rollback_detected")).isOne();
    }

    /** A release without the counter has run in between, or the counter's file has been unwritable or damaged. */
    @Test
    void detectsNoRollbackIfTheCounterIsBehindTheLog() {
        Version expected = writer.putValue(KEY);
        for (SimulatedNode node : cluster.getCluster().getNodes()) {
            node.killNode();
            node.deleteBatchCounter();
            node.startNode();
        }

        cluster.awaitConvergence();

        assertThat(writer.getValue(KEY).version()).isEqualTo(expected);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();
    }

    /** The disk then has no id, as after release 0.1.0. The node crashes {@code crashMillis} after its first start with a superblock. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 10, 1000})
    void detectsNoRollbackOfADiskThatHasRunWithoutASuperblock(int crashMillis) {
        SimulatedNode node = cluster.getNode(0);
        node.killNode();
        node.wipeDisk();
        node.makeHostReadOnly();
        node.startNode();
        cluster.awaitConvergence();

        node.killNode();
        node.replaceHost();
        node.startNode();
        cluster.runFor(crashMillis * MILLISECOND);
        node.killNode();
        node.startNode();

        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.rollback_detected")).isZero();
    }

    /** Makes a frontier replace the dot of a write that only node 1 keeps, while node 1 is capped. */
    private Version loseWriteAtCappedHolder() {
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        stopStreams(1, 12 * SECOND);
        cluster.injectFault(NodeAction.PAUSE, 2 * SECOND, 1);
        cluster.runFor(2500 * MILLISECOND);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 9 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);

        cluster.getNode(0).takeVolumeBackup();
        Version lost = writer.putValue(KEY);
        cluster.runFor(4 * SECOND);
        writer.getValue(KEY);
        assertThat(writer.checked.getState().getContext().getDots()).isEmpty();

        cluster.injectFault(NodeAction.KILL, HOLDER_DOWN_MICROS, 1, 5);
        cluster.injectFault(NodeAction.OLD_DISK, 2 * SECOND, 0);
        cluster.runFor(7 * SECOND);
        return lost;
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
