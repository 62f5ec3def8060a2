package io.causalkv.simulator;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Member.Role;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.TopologyChanger;
import io.causalkv.topology.Topology;
import io.causalkv.topology.placement.Placement;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Moves a replica of one key with the production planner and stepper, and times faults to its steps. */
class MoveTest {
    private static final ClusterMap MAP =
            Placement.createMap(Topology.fromMap(ScriptedCluster.MAP), 1, 1, SimulatedClient.ADDRESSES);
    private static final Key KEY = ScriptedCluster.KEYS.getFirst();
    private static final int SUCCESSOR_ID = MAP.getNodes().size();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final TopologyChanger changer = new TopologyChanger(cluster.getCluster(), cluster.testbed.faults());
    private final List<Member> founders = cluster.getCluster().getShard(KEY).members();
    private final int originId = founders.get(0).nodeId();
    private final int departingId = founders.get(1).nodeId();
    private final int thirdId = founders.get(2).nodeId();

    @Test
    void doesNotAcknowledgeAWriteThatOnlyALeavingMemberHasReceived() {
        changer.submitChange(planner -> planner.replaceNode(departingId, SimulatedClient.ADDRESSES));
        waitForRole(departingId, Role.LEAVING);
        int epoch = cluster.getCluster().getMap().getEpoch();
        cluster.runUntil(() -> cluster.getDiagnostics(originId).epoch() >= epoch, SECOND);
        // From here on the origin cannot know whether the map that drops the member is agreed.
        cluster.injectFault(NodeAction.POWER_LOSS, 3 * SECOND, thirdId, SUCCESSOR_ID);

        assertWriteFails(ErrorCode.WRITE_ABORTED);
        completeChange();
    }

    @Test
    void refusesWritesWithinANewGroupWhileTheMoveOutOfItWaits() {
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, thirdId);
        changer.submitChange(planner -> planner.setFailureGroup(
                "grid",
                List.of(
                        MAP.getSiteOf(originId).name(),
                        MAP.getSiteOf(departingId).name())));
        cluster.runFor(5 * SECOND);

        assertThat(changer.findPendingStep()).isPresent();
        assertWriteFails(ErrorCode.NOT_ENOUGH_REPLICAS);
        completeChange();
        cluster.openSession(originId).putValue(KEY);
    }

    @Test
    void keepsTheCopyOfANodeThatWasTakenForDeadUntilItsSuccessorHasOne() {
        Version version = cluster.openSession(departingId).putValue(KEY);
        replaceAsDead();
        cluster.runUntil(() -> cluster.getCluster().getMap().findNode(SUCCESSOR_ID) != null, SECOND);
        cluster.injectFault(NodeAction.KILL, 15 * SECOND, SUCCESSOR_ID);
        waitForRole(departingId, Role.DEAD);
        cluster.getNode(departingId).startNode();
        cluster.runFor(10 * SECOND);

        assertThat(cluster.getDiagnostics(departingId).replicas()).isEmpty();
        assertThat(cluster.getNode(departingId).getRows())
                .anyMatch(row -> row.version().equals(version));
        completeChange();
        cluster.runUntil(() -> cluster.getNode(departingId).getRows().isEmpty(), 5 * SECOND);
    }

    private void replaceAsDead() {
        cluster.getNode(departingId).cutPower();
        changer.submitChange(planner ->
                planner.replaceNode(departingId, SimulatedClient.ADDRESSES).markDead(departingId));
    }

    /** Runs until the agreed map gives {@code nodeId} that role in the shard of the key, or none for null. */
    private void waitForRole(int nodeId, @Nullable Role expectedRole) {
        cluster.runUntil(
                () -> {
                    Member member = cluster.getCluster().getShard(KEY).findMember(nodeId);
                    return (member == null ? null : member.role()) == expectedRole;
                },
                60 * SECOND);
    }

    private void assertWriteFails(ErrorCode expectedCode) {
        assertThat(cluster.sendRequest(originId, cluster.createPut(KEY)))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }

    private void completeChange() {
        cluster.testbed.awaitNoDefect(changer::findPendingStep, 60 * SECOND, Violation.Kind.NO_CONVERGENCE);
        cluster.awaitConvergence();
    }
}
