package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.HostProfile;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that was removed as dead knows, across restarts and checkpoints, whether the rows that it kept are complete. */
class RetainedRowsTest {
    private static final int NODE_ID = 0;
    private static final long OUTAGE_MICROS = 1000 * SECOND;

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final SimulatedNode node = cluster.getNode(NODE_ID);

    @BeforeEach
    void writeKeys() {
        ScriptedCluster.getKeys(0).forEach(cluster.openSession(NODE_ID)::putValue);
        cluster.runFor(8 * SECOND);
    }

    @Test
    void reportsCompleteRowsWithoutDamage() {
        removeAsDead();

        assertMayLackRows(false);
    }

    @Test
    void reportsCompleteRowsAfterARepair() {
        damageStore();
        cluster.awaitConvergence();
        removeAsDead();

        assertMayLackRows(false);
    }

    @Test
    void reportsStoreDamageFromBeforeTheRemoval() {
        killPeers();
        damageStore();
        restartNode();
        removeAsDead();

        assertMayLackRows(true);
    }

    @Test
    void reportsStoreDamageFromAfterTheRemoval() {
        removeAsDead();
        damageStore();

        assertMayLackRows(true);
    }

    @Test
    void reportsLogDamageFromBeforeTheRemoval() {
        killPeers();
        damageLog();
        removeAsDead();

        assertMayLackRows(true);
    }

    @Test
    void reportsLogDamageFromAfterTheRemoval() {
        removeAsDead();
        damageLog();

        assertMayLackRows(true);
    }

    @Test
    void reportsAReplicaThatHasNotRecoveredFromAMissingVolume() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1);
        node.killNode();
        node.unmountVolume();
        node.startNode();
        cluster.runFor(10 * SECOND);
        assertThat(node.getRows()).isNotEmpty();
        removeAsDead();

        assertMayLackRows(true);
    }

    private void killPeers() {
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 1, 2, 3, 4, 5);
    }

    private void restartNode() {
        node.killNode();
        node.startNode();
        cluster.runFor(SECOND);
    }

    private void damageStore() {
        node.damageBlocks(LocatorRanges.FULL, cluster.getCluster().getTrueTimeMicros());
        node.discoverDamage();
        cluster.runFor(SECOND);
    }

    private void damageLog() {
        node.killNode();
        node.damageLog(record -> record instanceof PeerMessage.Append || record instanceof LogRecord.FrontierAdvanced);
        node.startNode();
        cluster.runFor(SECOND);
    }

    private void removeAsDead() {
        killPeers();
        ClusterMap current = node.getProtocol().getMap();
        List<Shard> shards = current.getShards().stream()
                .map(shard -> new Shard(
                        shard.id(),
                        shard.parentId(),
                        shard.rangeEpoch(),
                        shard.members().stream()
                                .filter(member -> member.nodeId() != NODE_ID)
                                .toList()))
                .toList();
        installMap(current.createSuccessor(shards)
                .withProperties(current.getProperties().withDeadNodeIds(NodeSet.of(NODE_ID))));
    }

    private void installMap(ClusterMap map) {
        node.runAction(protocol -> protocol.installMap(map));
        cluster.runFor(20_000);
        assertThat(node.getProtocol().getMap().getEpoch()).isEqualTo(map.getEpoch());
    }

    private void assertMayLackRows(boolean expected) {
        assertThat(node.getProtocol().getInspector().mayLackRetainedRows())
                .as("at first")
                .isEqualTo(expected);
        restartNode();
        assertThat(node.getProtocol().getInspector().mayLackRetainedRows())
                .as("after a restart")
                .isEqualTo(expected);
        // Each map is one log record, so these cause a checkpoint.
        for (int count = 0; count < 2 * HostProfile.DEFAULT.checkpointRecordCount(); count++) {
            ClusterMap current = node.getProtocol().getMap();
            installMap(current.createSuccessor(current.getShards()));
        }
        restartNode();
        assertThat(node.getProtocol().getInspector().mayLackRetainedRows())
                .as("after a checkpoint")
                .isEqualTo(expected);
    }
}
