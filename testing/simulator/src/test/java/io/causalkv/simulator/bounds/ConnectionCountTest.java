package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.MapGenerator;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.topology.TopologyReader;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The number of nodes that one node sends to does not grow with its shards. */
class ConnectionCountTest {
    private static final int RETURNING_NODE_ID = 0;

    @Test
    void returningNodeAsksTheSameWitnessesForAllItsShards() {
        ClusterMap map = MapGenerator.createProductionMap(TopologyReader.readDefault(), 6);
        ScriptedCluster cluster = ScriptedCluster.startCluster(map, ProtocolConfig.DEFAULT);
        int[] peerIds = map.getShards().stream()
                .filter(shard -> shard.findMember(RETURNING_NODE_ID) != null)
                .flatMap(shard -> shard.members().stream())
                .mapToInt(Member::nodeId)
                .filter(id -> id != RETURNING_NODE_ID)
                .distinct()
                .toArray();
        Set<Integer> witnessIds = new HashSet<>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (senderId == RETURNING_NODE_ID && message.unwrapContent() instanceof PeerMessage.ChangeListRequest) {
                    witnessIds.add(receiverId);
                }
                return message;
            }
        });

        cluster.injectFault(NodeAction.PAUSE, 4 * SECOND, RETURNING_NODE_ID);
        cluster.runFor(3 * SECOND);
        cluster.injectFault(NodeAction.PAUSE, 100 * SECOND, peerIds);
        cluster.runFor(4 * SECOND);

        // At each site there is one witness before its peer has left the frontier, and one afterwards.
        assertThat(witnessIds)
                .hasSizeBetween(map.getSites().size(), 2 * map.getSites().size());
    }
}
