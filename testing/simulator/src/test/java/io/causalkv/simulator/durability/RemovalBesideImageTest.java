package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 0 and 1 hold the only copies of a write, which the frontier has passed. Node 0 reboots, and node 1 is removed as dead. */
class RemovalBesideImageTest {
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void needsForceOnlyIfTheFrontierIsAboveTheDiskOfTheOtherHolder(boolean restoresImage, boolean restartsThirdMember) {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2))), ProtocolConfig.DEFAULT);
        Key key = ScriptedCluster.KEYS.getFirst();
        // A member that keeps running follows the frontier, and tells node 0 of it before that opens a gap.
        if (restartsThirdMember) {
            cluster.injectFault(Fault.NodeAction.KILL, 5 * SECOND + SECOND / 2, 2);
        } else {
            cluster.cutLinks(5 * SECOND + SECOND / 2, 2, 0, 1);
        }
        cluster.runFor(3 * SECOND);
        cluster.getNode(0).takeBackup();
        cluster.openSession(0).putValue(key);
        cluster.runFor(2 * SECOND);
        cluster.getNode(0).cutPower();
        cluster.getNode(1).cutPower();
        if (restoresImage) {
            cluster.getNode(0).restoreBackup();
        }
        cluster.runFor(restartsThirdMember ? SECOND / 2 : 5 * SECOND);
        cluster.getNode(0).startNode();
        cluster.runFor(10 * SECOND);

        assertThat(cluster.getDiagnostics(0).replicas())
                .allMatch(replica -> !replica.status().collecting());
        new TopologyChanger(cluster.getCluster(), cluster.testbed.faults())
                .submitChange(planner ->
                        planner.replaceNode(1, SimulatedClient.ADDRESSES).markDead(1));
        cluster.runUntil(
                () -> cluster.getCount("topology.forced") > 0
                        || !cluster.getCluster().getMap().findParticipantIds().contains(1),
                20 * SECOND);

        assertThat(cluster.getCount("topology.forced") > 0).isEqualTo(restoresImage);
    }
}
