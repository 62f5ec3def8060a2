package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.topology.Topology;
import io.causalkv.topology.placement.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** New failure groups are promised once all nodes have their map. Until then the old ones hold. */
class FailureGroupRolloutTest {
    private static final ClusterMap MAP =
            Placement.createMap(Topology.fromMap(ScriptedCluster.MAP), 1, 1, SimulatedClient.ADDRESSES);
    private static final Key KEY = ScriptedCluster.KEYS.getFirst();

    @Test
    void acknowledgesUnderTheOldGroupsOnlyUntilTheMapArrives() {
        var cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        List<Member> members = cluster.getCluster().getShard(KEY).members();
        int originId = members.get(0).nodeId();
        int peerId = members.get(1).nodeId();
        int failedId = members.get(2).nodeId();
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, failedId);
        cluster.runFor(5 * SECOND);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND)
                        .restrictToType(PeerMessage.MapUpdate.class),
                7 * SECOND,
                originId,
                peerId);
        var changer = new TopologyChanger(cluster.getCluster(), cluster.testbed.faults());
        changer.withholdMapsFrom(originId, peerId);
        changer.submitChange(planner -> planner.setFailureGroup(
                "grid",
                List.of(MAP.getSiteOf(originId).name(), MAP.getSiteOf(peerId).name())));
        cluster.runUntil(() -> cluster.getCluster().getMap().getEpoch() > MAP.getEpoch(), 5 * SECOND);
        cluster.runFor(500 * MILLISECOND);

        assertThat(cluster.getCluster().getMap().getSiteOf(originId).failureGroups())
                .contains("grid");
        assertThat(cluster.getDiagnostics(originId).epoch()).isEqualTo(MAP.getEpoch());
        Request.Write put = cluster.createPut(KEY);
        assertThat(cluster.sendRequest(originId, put)).isInstanceOf(Reply.Done.class);

        cluster.runUntil(() -> cluster.getDiagnostics(originId).epoch() > MAP.getEpoch(), 10 * SECOND);
        assertThat(cluster.sendRequest(originId, cluster.createPut(KEY)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code())
                                .isIn(ErrorCode.NOT_ENOUGH_REPLICAS, ErrorCode.WRITE_ABORTED));
        for (int nodeId : List.of(originId, peerId)) {
            assertThat(cluster.getNode(nodeId).findRow(KEY).version()).isEqualTo(put.version());
        }
    }
}
