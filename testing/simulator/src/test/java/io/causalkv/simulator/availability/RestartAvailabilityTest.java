package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.oracle.LivenessChecker;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No node waits for an answer that a restart or a one-way link has made impossible. */
class RestartAvailabilityTest {
    @Test
    void reportsNoLastingReplicaShortageAfterAllNodesRestart() {
        ScriptedCluster cluster = ScriptedCluster.startCluster();
        cluster.injectFault(NodeAction.KILL, 3 * SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(2 * SECOND);
        cluster.runUntil(() -> cluster.getNode(0).isRunning(), 5 * SECOND);

        Reply reply = null;
        for (int attemptIndex = 0; attemptIndex < 500 && !(reply instanceof Reply.Done); attemptIndex++) {
            cluster.runFor(10 * MILLISECOND);
            reply = cluster.sendRequest(
                    0, cluster.createPut(ScriptedCluster.getKeys(0).getFirst()));
            if (reply instanceof Reply.Failure refusal && refusal.code() == ErrorCode.NOT_ENOUGH_REPLICAS) {
                assertThat(refusal.canWait())
                        .as("imminent flag of NOT_ENOUGH_REPLICAS at attemptIndex=%d", attemptIndex)
                        .isTrue();
            }
        }
        assertThat(reply).isInstanceOf(Reply.Done.class);
    }

    /**
     * A known issue: journal/bugs/refusals_outlast_restart.md. The writes in flight are 7.5 s of a link's rate. Without {@code restartsAllNodes}, only node 1 returns to node 0.
     * With a fix, no put is refused.
     */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void isExpectedToFailToAcceptWritesSoonAfterARestartWithABacklog(boolean restartsAllNodes) {
        ScriptedCluster cluster = ScriptedCluster.startCluster();
        List<Key> keys = ScriptedCluster.getKeys(0);
        cluster.getCluster().getNetwork().setBandwidth(256 << 10);
        for (Key key : keys.subList(0, 30)) {
            cluster.openSession(0).checked.putValue(key, 64 << 10, Callback.of(_ -> {}, _ -> {}));
            cluster.openSession(1).checked.putValue(key, 64 << 10, Callback.of(_ -> {}, _ -> {}));
        }
        cluster.runFor(300 * MILLISECOND);
        int[] nodeIds = restartsAllNodes ? new int[] {0, 1, 3, 4, 5} : new int[] {1};
        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, nodeIds);
        cluster.injectFault(NodeAction.POWER_LOSS, (restartsAllNodes ? 10 : 17) * SECOND, 2);

        cluster.runFor(10 * SECOND + 2 * LivenessChecker.TRANSITION_MICROS);

        var outcomes = new ArrayList<Object>();
        cluster.openSession(5).checked.putValue(keys.getLast(), 0, Callback.of(outcomes::add, outcomes::add));
        cluster.runUntil(() -> !outcomes.isEmpty(), 10 * SECOND);
        assertThat(outcomes.getFirst())
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.NOT_ENOUGH_REPLICAS));
        cluster.testbed.awaitRecovery(120 * SECOND);
        cluster.openSession(5).putValue(keys.getLast());
    }

    @Test
    void requestsTransferAgainAfterItsSourceRestarts() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(
                ScriptedCluster.MAP,
                ScriptedCluster.createConfig(ProtocolConfig.DEFAULT.maxVersionAgeMicros(), 100, 2));
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 2);
        ScriptedCluster.getKeys(0).subList(0, 20).forEach(cluster.openSession(0)::putValue);
        cluster.runUntil(
                () -> cluster.getNode(2).isRunning()
                        && cluster.getNode(2).getRows().size() > 0,
                10 * SECOND);

        cluster.injectFault(NodeAction.KILL, 3 * SECOND, 0, 1);
        cluster.runFor(3 * SECOND);
        assertThat(cluster.getNode(2).getRows()).hasSizeLessThan(20);

        cluster.runUntil(() -> cluster.getNode(2).getRows().size() == 20, 2500 * MILLISECOND);
    }

    @Test
    void frontierStaysWithinOwnStreamOfPassedReplica() {
        ScriptedCluster cluster = ScriptedCluster.startCluster();
        cluster.injectFault(NodeAction.KILL, 3 * SECOND, 0);
        for (Class<?> type : List.of(PeerMessage.TransferChunk.class, PeerMessage.ChangeList.class)) {
            cluster.injectFault(
                    LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND).restrictToType(type), 9 * SECOND, 0);
        }
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 1);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 2);
        cluster.runFor(3 * SECOND);
        long ownComplete = cluster.getDiagnostics(0)
                .replicas()
                .getFirst()
                .status()
                .streams()
                .getFirst()
                .decidedThrough();
        cluster.injectFault(NodeAction.KILL, 2 * SECOND, 0);
        cluster.runFor(2 * SECOND);
        assertThat(cluster.getDiagnostics(5).frontier().getLimit(0)).isLessThanOrEqualTo(ownComplete);
        cluster.runFor(3 * SECOND);

        assertThat(cluster.sendRequest(
                        0, cluster.createPut(ScriptedCluster.getKeys(0).getFirst())))
                .isInstanceOf(Reply.Done.class);
    }

    @Test
    void leavesASourceThatStopsReceivingDuringTheCatchUp() {
        ScriptedCluster cluster = ScriptedCluster.startCluster();
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 2);
        cluster.startWorkload(ScriptedCluster.getKeys(0), 2);
        var sourceId = new AtomicInteger(-1);
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public @Nullable PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (receiverId != 2 || !(message instanceof PeerMessage.TransferChunk)) {
                    return message;
                }
                return sourceId.compareAndSet(-1, senderId) || senderId != sourceId.get() ? message : null;
            }
        });
        cluster.runUntil(() -> sourceId.get() >= 0, 10 * SECOND);

        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND), 60 * SECOND, sourceId.get());

        cluster.runUntil(() -> cluster.getDiagnostics(2).liveNodes().contains(2), 2750 * MILLISECOND);
    }

    @Test
    void restartedNodesTakeTheTimeOfANodeThatCannotHearThem() {
        ScriptedCluster cluster = ScriptedCluster.startCluster();
        cluster.injectFault(LinkAction.dropMessages(Scope.EVERYTHING, Direction.INBOUND), 60 * SECOND, 1);
        cluster.injectFault(new Fault.ClockSkew(3600 * SECOND), 60 * SECOND, 0, 2, 3, 4, 5);
        cluster.injectFault(NodeAction.KILL, SECOND, 0, 2, 3, 4, 5);
        cluster.runFor(4 * SECOND);

        long timestamp = cluster.openSession(0)
                .putValue(ScriptedCluster.getKeys(0).getFirst())
                .timestamp();

        assertThat(cluster.getCluster().getTrueTimeMicros() - timestamp).isBetween(-SECOND, SECOND);
    }
}
