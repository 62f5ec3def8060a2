package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import org.junit.jupiter.api.Test;

/** A topology change commits maps in quick succession, most of which leave a given shard as it is. */
class CatchUpDuringChangeTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @Test
    void catchesUpAlthoughANewMapOvertakesEachRequest() {
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 2);
        cluster.runFor(2 * SECOND);
        Version version = cluster.openSession(0).putValue(KEY);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (message instanceof PeerMessage.TransferRequest && senderId == 2) {
                    cluster.testbed.environment().events().scheduleAfter(0, () -> installSuccessorMap(receiverId));
                }
                return message;
            }
        });

        cluster.runFor(5 * SECOND);

        assertThat(cluster.getCluster().getMap().getEpoch()).isPositive();
        assertThat(cluster.sendGet(2, KEY, Context.EMPTY, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Value.class, value -> assertThat(value.version()).isEqualTo(version));
    }

    private void installSuccessorMap(int nodeId) {
        ClusterMap map = cluster.getCluster().getMap();
        ClusterMap next = map.createSuccessor(
                map.getSites(), map.getNodes(), map.getKeyspaces(), map.getShards(), map.getRings());
        cluster.getCluster().commitMap(next);
        cluster.getNode(nodeId).runAction(protocol -> protocol.installMap(next));
    }
}
