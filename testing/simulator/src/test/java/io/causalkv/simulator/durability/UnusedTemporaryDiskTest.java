package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.ShardCondition;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.ClusterObserver;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

/** Node 2 runs without its volume, but follows no stream. Its volume returns as node 0 is wiped, so only one disk is missing. */
class UnusedTemporaryDiskTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final ScriptedCluster.Session session = cluster.openSession(3);

    @Test
    void recoversWithoutAnOperatorIfTheTemporaryDiskHeardNoPeer() {
        Version version = session.putValue(KEY);

        runWithTemporaryDisk(Object.class);

        cluster.awaitConvergence();
        assertThat(session.getValue(KEY).version()).isEqualTo(version);
    }

    /** A known issue: journal/bugs/unused_temporary_disk_needs_operator.md. With its fix, this ends as the other test does. */
    @Test
    void isExpectedToFailToRecoverIfTheTemporaryDiskHeardItsPeers() {
        session.putValue(KEY);

        runWithTemporaryDisk(PeerMessage.TransferChunk.class);

        assertThatThrownBy(cluster::awaitConvergence).isInstanceOf(Violation.class);
        assertThat(cluster.getNode(2).getProtocol().listShardConditions()).allMatch(ShardCondition::lost);
    }

    private void runWithTemporaryDisk(Class<?> droppedMessageType) {
        cluster.awaitConvergence();
        SimulatedNode remounted = cluster.getNode(2);
        remounted.killNode();
        remounted.unmountVolume();
        var recorder = new AppendRecorder(remounted);
        cluster.getCluster().addObserver(recorder);
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.EVERYTHING, Fault.Direction.INBOUND)
                        .restrictToType(droppedMessageType),
                4 * SECOND,
                2);
        remounted.startNode();
        cluster.runFor(3 * SECOND);
        remounted.killNode();
        assertThat(recorder.appendCount).isZero();

        remounted.remountVolume();
        cluster.getNode(0).killNode();
        cluster.getNode(0).wipeDisk();
        cluster.runFor(2 * SECOND);
        remounted.startNode();
        cluster.getNode(0).startNode();
    }

    private static final class AppendRecorder implements ClusterObserver {
        private final SimulatedNode observedNode;
        private int appendCount;

        AppendRecorder(SimulatedNode observedNode) {
            this.observedNode = observedNode;
        }

        @Override
        public void handleRecordDurable(SimulatedNode node, LogRecord record) {
            appendCount += node.equals(observedNode) && record instanceof PeerMessage.Append ? 1 : 0;
        }
    }
}
