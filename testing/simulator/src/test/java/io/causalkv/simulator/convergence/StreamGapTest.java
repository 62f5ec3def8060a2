package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Appends that a follower cannot accept on arrival. */
class StreamGapTest {
    @Test
    void needsNoTransferWhenMembersInstallASplitAtDifferentTimes() {
        var cluster = ScriptedCluster.startCluster();
        var workload = cluster.startWorkload(ScriptedCluster.getKeys(0), 50);
        cluster.runFor(SECOND);
        var transferRequests = new ArrayList<PeerMessage>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.TransferRequest) {
                    transferRequests.add(message);
                }
                return message;
            }
        });

        ClusterMap split = ScriptedCluster.splitFirstShard(ScriptedCluster.MAP);
        cluster.getCluster().commitMap(split);
        cluster.getNode(0).runAction(protocol -> protocol.installMap(split));
        cluster.runFor(2 * SECOND);

        assertThat(cluster.getDiagnostics(2).replicas()).hasSize(2);
        assertThat(transferRequests).isEmpty();
        workload.stopUsers();
        cluster.awaitConvergence();
    }

    /** The origin continues its stream without the write, which must therefore not appear at one replica later. */
    @Test
    void discardsTheBacklogOfAnOriginThatHasLostItsDisk() {
        Key key = ScriptedCluster.getKeys(0).getFirst();
        var cluster = ScriptedCluster.startCluster();
        var filter = new GapFilter();
        cluster.getCluster().setFilter(filter);
        filter.appendsDroppedAtId = 1;
        cluster.runFor(100 * MILLISECOND);
        filter.appendsDroppedAtId = GapFilter.NO_NODE;
        cluster.runFor(100 * MILLISECOND);
        filter.appendsDroppedAtId = 2;
        cluster.getNode(0).runAction(protocol -> protocol.handleRequest(cluster.createPut(key), _ -> {}));
        cluster.runFor(100 * MILLISECOND);

        cluster.injectFault(NodeAction.WIPE, MILLISECOND, 0);
        cluster.runFor(100 * MILLISECOND);
        int droppedBefore = filter.droppedCount;
        cluster.runUntil(() -> filter.droppedCount > droppedBefore, 10 * SECOND);
        filter.sourceId = 2;
        cluster.runFor(5 * SECOND);
        cluster.getCluster().setFilter(MessageFilter.NONE);

        cluster.runFor(3 * SECOND);
        assertThat(cluster.getNode(1).findRow(key)).isNull();
        cluster.awaitConvergence();
    }

    /** Drops the appends of node 0 to one node, and lets node 1 request transfers only from {@link #sourceId}. */
    private static final class GapFilter implements MessageFilter {
        static final int NO_NODE = -1;

        int appendsDroppedAtId = NO_NODE;
        int sourceId = NO_NODE;
        int droppedCount;

        @Override
        public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
            if (message instanceof PeerMessage.Append && senderId == 0 && receiverId == appendsDroppedAtId) {
                droppedCount++;
                return null;
            }
            boolean isBlocked = senderId == 1 ? receiverId != sourceId : senderId == 2 && sourceId != NO_NODE;
            return message instanceof PeerMessage.TransferRequest && isBlocked ? null : message;
        }
    }
}
