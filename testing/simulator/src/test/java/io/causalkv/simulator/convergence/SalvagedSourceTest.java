package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 2 catches up from node 1, which has kept its rows through a damaged log, and so has not merged them again. */
class SalvagedSourceTest {
    private static final List<Key> KEYS = ScriptedCluster.getKeys(0);
    private static final Key KEY = KEYS.getLast();

    private final ScriptedCluster cluster =
            ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(30 * SECOND, 1, 2));

    /** The node that gets no transfer from node 0. */
    private int blockedNodeId = 1;

    @Test
    void suppliesRowThatPrecedesItsListOfChangedPartitions() {
        ScriptedCluster.Session writer = cluster.openSession(0);
        writer.putValue(KEY);
        cluster.awaitConvergence();
        cluster.getNode(2).killNode();
        Version expected = writer.putValue(KEY);
        cluster.runFor(10 * SECOND);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                boolean isBlocked = senderId == 0 && receiverId == blockedNodeId;
                return isBlocked && message.unwrapContent() instanceof PeerMessage.TransferChunk ? null : message;
            }
        });
        SimulatedNode source = cluster.getNode(1);
        source.killNode();
        source.damageLog(0);
        source.startNode();
        cluster.runFor(3 * SECOND);
        // Node 1 starts its list when node 0 leaves the frontier.
        cluster.injectFault(NodeAction.PAUSE, 3 * SECOND, 0);
        cluster.runFor(4 * SECOND);
        blockedNodeId = 2;
        cluster.runFor(10 * SECOND);
        KEYS.subList(0, 5).forEach(writer::putValue);
        cluster.runFor(3 * SECOND);

        cluster.getNode(2).startNode();
        cluster.runUntil(() -> readKey() instanceof Reply.Value, 30 * SECOND);

        assertThat(((Reply.Value) readKey()).version()).isEqualTo(expected);
    }

    private Reply readKey() {
        return cluster.sendGet(2, KEY, cluster.getDiagnostics(0).frontier(), Request.ReadMode.LATEST);
    }
}
