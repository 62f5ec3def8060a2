package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.LivenessChecker;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All nodes lose power before the frontier has passed a committed write and its dependency, and the nodes 1 and 2 stay down. */
class SoleSurvivorVisibilityTest {
    @Test
    void showsTheWriteIfAnotherShardHasTwoRunningReplicas() {
        assertThat(isVisibleAfterRestart(List.of(1, 4, 5))).isTrue();
    }

    @Test
    void showsTheWriteIfNoRunningNodeHasARunningPeer() {
        assertThat(isVisibleAfterRestart(List.of(1, 2, 5))).isTrue();
    }

    private static boolean isVisibleAfterRestart(List<Integer> otherReplicaIds) {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(
                        List.of(List.of(0, 1, 2), List.of(1, 2, 3), List.of(1, 2, 4), otherReplicaIds)),
                ProtocolConfig.DEFAULT);
        Key key = findKey(cluster, 0);
        ScriptedCluster.Session writer = cluster.openSession(0);
        writer.putValue(key);
        cluster.awaitConvergence();
        writer.putValue(findKey(cluster, 1));
        Version version = writer.putValue(key);
        cluster.runFor(20 * MILLISECOND);
        cluster.getCluster().getNodes().forEach(SimulatedNode::cutPower);
        List.of(0, 3, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());
        cluster.runFor(LivenessChecker.TRANSITION_MICROS);

        return version.equals(cluster.openSession(0).getValue(key).version());
    }

    private static Key findKey(ScriptedCluster cluster, int shardId) {
        return ScriptedCluster.KEYS.stream()
                .filter(key -> cluster.getCluster().getShard(key).id() == shardId)
                .findFirst()
                .orElseThrow();
    }
}
