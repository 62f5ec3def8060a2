package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.Entry;
import io.causalkv.protocol.model.Row;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.simulator.support.ScriptedCluster;
import io.causalkv.topology.Topology;
import io.causalkv.topology.placement.Placement;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node whose log has lost a map keeps its rows and writes, and recovers with no operator. */
final class LogSalvageTest {
    private static final ClusterMap MAP =
            Placement.createMap(Topology.fromMap(ScriptedCluster.MAP), 1, 1, SimulatedClient.ADDRESSES);
    private static final Key KEY = ScriptedCluster.KEYS.getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final TopologyChanger changer = new TopologyChanger(cluster.getCluster(), cluster.testbed.faults());
    private final SimulatedNode node = cluster.getCluster().getReplicas(KEY).getFirst();

    @Test
    void keepsAnUnsettledWriteAcrossRestartsWhenTheCheckpointHasLostItsMap() {
        Version version = cluster.openSession(node.getId()).putValue(KEY);
        int[] peerIds = cluster.getCluster().getReplicas(KEY).stream()
                .skip(1)
                .mapToInt(SimulatedNode::getId)
                .toArray();
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, peerIds);
        restartWithout(node, PeerMessage.MapUpdate.class::isInstance);
        assertKeepsAcrossRestarts(node, version);
        cluster.awaitConvergence();
        assertThat(node.findRow(KEY).version()).isEqualTo(version);
    }

    @Test
    void keepsTheWritesOfAShardThatOnlyALostMapHadAssigned() {
        List<SimulatedNode> founders = cluster.getCluster().getReplicas(KEY);
        changeReplicaCount(4);
        SimulatedNode joined = cluster.getCluster().getReplicas(KEY).stream()
                .filter(replica -> !founders.contains(replica))
                .findFirst()
                .orElseThrow();
        Version version = cluster.openSession(joined.getId()).putValue(KEY);
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH), 10 * SECOND, joined.getId());
        restartWithout(joined, PeerMessage.MapUpdate.class::isInstance);
        assertKeepsAcrossRestarts(joined, version);
        cluster.awaitConvergence();
        assertThat(joined.findRow(KEY).version()).isEqualTo(version);
    }

    /** Its initial map has the first membership, which the current map seems to end. */
    @Test
    void keepsTheRowsOfAShardThatTheNodeHasLeftAndJoinedAgain() {
        ScriptedCluster.KEYS.forEach(cluster.openSession(0)::putValue);
        for (List<String> siteNames : List.of(List.of("site0", "site1", "site2"), List.of("site3", "site4", "site5"))) {
            changer.submitChange(planner -> planner.setFailureGroup("grid", siteNames));
            completeChange();
        }
        Key key = ScriptedCluster.KEYS.stream()
                .filter(candidate -> !listRejoinedNodes(candidate).isEmpty())
                .findFirst()
                .orElseThrow();
        SimulatedNode rejoined = listRejoinedNodes(key).getFirst();
        cluster.runFor(5 * SECOND);
        restartWithout(rejoined, _ -> true);
        waitUntilRebuiltWithRow(rejoined, key);
        cluster.awaitConvergence();
        assertThat(cluster.testbed.convergence().findDroppedCopy()).isEmpty();
    }

    @Test
    void keepsTheRowsOfANewNodeThatReceivesFrontiersBeforeTheCurrentMap() {
        Version version = cluster.openSession(node.getId()).putValue(KEY);
        changer.submitChange(planner -> planner.replaceNode(node.getId(), SimulatedClient.ADDRESSES));
        completeChange();
        cluster.runFor(5 * SECOND);
        SimulatedNode successor = cluster.getNode(MAP.getNodes().size());
        restartWithout(successor, _ -> true);
        successor.runAction(protocol -> protocol.raiseFrontier(Context.of(0, version.timestamp())));
        waitUntilRebuiltWithRow(successor, KEY);
    }

    /** The first repair has skipped the rows that the node had, of which the second damage may remove some. */
    @Test
    void recoversAgainWhenRecordsFromBeforeTheFirstRecoveryAreDamaged() {
        cluster.runFor(4 * SECOND);
        node.killNode();
        node.damageLog(0);
        node.startNode();
        cluster.runUntil(
                () -> cluster.getDiagnostics(node.getId()).replicas().stream()
                        .allMatch(replica -> replica.status().isWholeCopy()),
                5 * SECOND);
        restartWithout(node, LogRecord.ReplicaRestored.class::isInstance);
        assertThat(cluster.getDiagnostics(node.getId()).replicas())
                .isNotEmpty()
                .noneMatch(replica -> replica.status().hasAllRows());
        cluster.awaitConvergence();
    }

    /** A second recovery would count as a lost disk, although the node had reported that a peer may lose one again. */
    @Test
    void doesNotRecoverAgainAfterItHasReopenedItsStreams() {
        // A flush waits for the stall twice, and so outlasts the rest of the recovery.
        cluster.injectFault(NodeAction.DISK_STALL, 10 * SECOND, node.getId());
        node.killNode();
        node.damageLog(0);
        node.startNode();
        cluster.runUntil(node::hasRebuiltReplicas, 60 * SECOND);
        node.killNode();
        node.startNode();
        assertThat(cluster.getDiagnostics(node.getId()).replicas())
                .isNotEmpty()
                .allMatch(replica -> replica.status().isWholeCopy());
    }

    private void waitUntilRebuiltWithRow(SimulatedNode damaged, Key key) {
        cluster.runUntil(
                () -> {
                    assertThat(damaged.findRow(key)).isNotNull();
                    return damaged.hasRebuiltReplicas();
                },
                30 * SECOND);
    }

    private List<SimulatedNode> listRejoinedNodes(Key key) {
        return cluster.getCluster().getShard(key).members().stream()
                .filter(member -> member.joinEpoch() > 0
                        && MAP.findShard(key.getLocator()).findMember(member.nodeId()) != null)
                .map(member -> cluster.getNode(member.nodeId()))
                .toList();
    }

    private static void restartWithout(SimulatedNode damaged, Predicate<LogRecord> isLost) {
        damaged.killNode();
        damaged.damageLog(isLost);
        damaged.startNode();
    }

    /** Takes 10 s, with checkpoints between the restarts. */
    private void assertKeepsAcrossRestarts(SimulatedNode damaged, Version version) {
        for (int round = 0; round < 2; round++) {
            cluster.runFor(4 * SECOND);
            cluster.injectFault(NodeAction.KILL, MILLISECOND, damaged.getId());
            cluster.runFor(500 * MILLISECOND);
            Stream<Version> unsettledVersions =
                    damaged.listHeldEntries().stream().map(held -> ((Entry.Write) held.entry()).version());
            assertThat(Stream.concat(
                            unsettledVersions, damaged.getRows().stream().map(Row::version)))
                    .contains(version);
            cluster.runFor(500 * MILLISECOND);
        }
    }

    private void changeReplicaCount(int replicaCount) {
        changer.submitChange(planner -> planner.setKeyspace(new Keyspace("", replicaCount, List.of())));
        completeChange();
    }

    private void completeChange() {
        cluster.testbed.awaitNoDefect(changer::findPendingStep, 180 * SECOND, Violation.Kind.NO_CONVERGENCE);
        cluster.awaitConvergence();
    }
}
