package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Member.Role;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.simulator.host.MessageFilter;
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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The other hosts cannot tell this from a new cluster in which that host has never started. */
    @Test
    void replacesTheOnlyHostThatIsNotNewAndReportsItsShardAsLost() {
        List<SimulatedNode> nodes = List.copyOf(cluster.getCluster().getNodes());
        nodes.forEach(SimulatedNode::cutPower);
        // A frontier that is still in flight would prove to the new hosts that their shards have existed.
        cluster.runFor(5 * SECOND);
        for (SimulatedNode node : nodes) {
            if (node.getId() != departingId) {
                node.rebuildHost();
                node.startNode();
            }
        }
        cluster.runFor(10 * SECOND);

        changer.submitChange(planner -> planner.replaceNode(departingId, SimulatedClient.ADDRESSES)
                .markDead(departingId)
                .setForced(true));
        waitForRole(departingId, Role.DEAD);
        cluster.runFor(10 * SECOND);

        int shardId = cluster.getCluster().getShard(KEY).id();
        assertThat(cluster.getNode(originId).getProtocol().listShardConditions())
                .anyMatch(condition -> condition.shardId() == shardId && condition.lost() && !condition.readable());
    }

    @Test
    void keepsTheCopyOfANodeThatWasTakenForDead() {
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
        assertRemovedNodeKeepsRow(version);
    }

    @Test
    void keepsTheUnsettledWritesOfANodeThatReturnsAfterItWasRemovedAsDead() {
        Version version = cluster.openSession(departingId).putValue(KEY);
        assertThat(cluster.getNode(departingId).getRows()).isEmpty();
        replaceAsDead();
        waitForRole(departingId, null);
        cluster.runFor(5 * SECOND);

        cluster.getNode(departingId).startNode();

        assertRemovedNodeKeepsRow(version);
    }

    private void assertRemovedNodeKeepsRow(Version version) {
        SimulatedNode node = cluster.getNode(departingId);
        cluster.runFor(10 * SECOND);
        assertThat(node.getProtocol().getMap().findNode(departingId)).isNull();
        node.cutPower();
        node.startNode();
        cluster.runFor(5 * SECOND);
        assertThat(node.getRows()).anyMatch(row -> row.version().equals(version));
    }

    @Test
    void sealsADeadStreamBeforeItsSuccessorHasCopiedTheRows() {
        ScriptedCluster.KEYS.subList(0, 10).forEach(cluster.openSession(originId)::putValue);
        cluster.awaitConvergence();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                SettledRows settled = message instanceof PeerMessage.TransferChunk chunk ? chunk.settled() : null;
                return settled == null || settled.rows().isEmpty() ? message : null;
            }
        });
        replaceAsDead();
        cluster.runFor(10 * SECOND);

        assertThat(cluster.getNode(SUCCESSOR_ID).getRows()).isEmpty();
        assertThat(cluster.getDiagnostics(SUCCESSOR_ID).replicas()).isNotEmpty();
        assertThat(cluster.getCluster().getNodes())
                .filteredOn(SimulatedNode::isRunning)
                .flatMap(node -> node.getProtocol().getDiagnostics().replicas())
                .flatMap(replica -> replica.status().streams())
                .filteredOn(stream -> stream.origin() == departingId)
                .isNotEmpty()
                .allMatch(stream -> stream.decidedThrough() == Watermarks.SEALED);
        cluster.getCluster().setFilter(MessageFilter.NONE);
        completeChange();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 200 * MILLISECOND})
    void finishesMultiGetsAlthoughEveryRoundMeetsANewMap(long maxRequestDelayMicros) {
        List<Key> keys = ScriptedCluster.KEYS.subList(0, 20);
        ScriptedCluster.Session session = cluster.openSession(originId);
        keys.subList(0, 10).forEach(session::putValue);
        cluster.awaitConvergence();
        // The replicas are at different distances, so the replies of one round have different epochs.
        int[] nodeIds = IntStream.range(0, SUCCESSOR_ID).toArray();
        Scope clients = Scope.ofNodes(nodeIds).invertScope();
        cluster.injectFault(
                LinkAction.delayMessages(clients, Direction.INBOUND, maxRequestDelayMicros), 60 * SECOND, nodeIds);
        cluster.testbed.environment().events().scheduleRepeating(20 * MILLISECOND, () -> {
            ClusterMap map = cluster.getCluster().getMap().createSuccessor(MAP.getShards());
            cluster.getCluster().commitMap(map);
            cluster.getCluster().getNodes().forEach(node -> node.runAction(protocol -> protocol.installMap(map)));
        });

        for (int readCount = 0; readCount < 10; readCount++) {
            var results = new ArrayList<List<ReadResult>>();
            session.checked.getValues(
                    keys,
                    Callback.of(results::add, failure -> assertThat(failure).isNull()));
            cluster.runUntil(() -> !results.isEmpty(), 5 * SECOND);
        }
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
