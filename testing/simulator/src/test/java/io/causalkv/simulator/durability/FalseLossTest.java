package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.Testbed;
import io.causalkv.simulator.host.HostProfile;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Executions that lose no write, and must therefore need no operator. */
class FalseLossTest {
    @Test
    void createsTheShardsIfAFounderLearnsANewerMapBeforeItHasLoggedTheInitialOne() {
        ClusterMap map = ScriptedCluster.MAP;
        Testbed testbed = Testbed.startCluster(
                new Environment(1, Trace.NONE), map, ProtocolConfig.DEFAULT, HostProfile.DEFAULT, ScriptedCluster.KEYS);
        ClusterMap next = map.createSuccessor(
                map.getSites(), map.getNodes(), map.getKeyspaces(), map.getShards(), map.getRings());
        testbed.cluster().commitMap(next);
        SimulatedNode founder = testbed.cluster().getNode(0);
        founder.killNode();
        founder.rebuildHost();

        // The start and the map share the node's first log batch.
        founder.pauseNode();
        founder.startNode();
        founder.runAction(protocol -> protocol.installMap(next));
        founder.resumeNode();

        testbed.awaitRecovery();
        assertThat(testbed.environment().counters().getSum("event.copies_missing"))
                .isZero();
    }

    /** Only node 5 can expose the old disk of node 3, and returns after that node has joined shard 0. */
    @Test
    void keepsAReplicaThatANodeJoinedAfterItsRollback() {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
        SimulatedNode joiner = cluster.getNode(3);
        cluster.getNode(4).killNode();
        joiner.takeBackup();
        cluster.runFor(2 * SECOND);
        List.of(0, 3, 5).forEach(nodeId -> cluster.getNode(nodeId).killNode());
        joiner.restoreBackup();
        // No message of node 3 is in flight any more, and node 4 reports a frontier that keeps that node's stream
        // suspended.
        cluster.runFor(SECOND / 10);
        cluster.getNode(4).startNode();
        cluster.runFor(3 * SECOND);
        joiner.startNode();
        cluster.runFor(4 * SECOND);
        cluster.changeMember(new Member(3, Member.Role.JOINING, 1, 0), 3);
        cluster.runFor(3 * SECOND);
        cluster.changeMember(
                new Member(3, Member.Role.ACTIVE, 1, cluster.getCluster().getTrueTimeMicros() + SECOND), 3);
        cluster.runFor(3 * SECOND);
        assertThat(cluster.getCount("event.rollback_detected")).isZero();

        joiner.killNode();
        cluster.getNode(0).wipeDisk();
        List.of(0, 3, 5).forEach(nodeId -> cluster.getNode(nodeId).startNode());

        cluster.awaitConvergence();
        assertThat(cluster.getCount("event.rollback_detected")).isPositive();
        assertThat(cluster.getCount("event.copies_missing")).isZero();
    }
}
