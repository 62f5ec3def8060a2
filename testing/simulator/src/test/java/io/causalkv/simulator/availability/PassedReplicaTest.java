package io.causalkv.simulator.availability;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.oracle.LivenessChecker;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The nodes 2 and 3 return as their peers fail, and have no witness's list, so the frontier has passed all of their replicas. */
class PassedReplicaTest {
    private static final Key KEY = ScriptedCluster.KEYS.getFirst();
    private static final Key DEPENDENCY_KEY = ScriptedCluster.KEYS.getLast();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(
            ScriptedCluster.createMap(List.of(List.of(0, 1, 2, 3))), ProtocolConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(0);

    @BeforeEach
    void stopTwoReplicas() {
        writer.putValue(DEPENDENCY_KEY);
        cluster.awaitConvergence();
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.OUTBOUND)
                        .restrictToType(PeerMessage.ChangeList.class),
                60 * SECOND,
                0,
                1);
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 2, 3);
        cluster.runFor(4 * SECOND);
    }

    @Test
    void showsAWriteAboveACapAndRefusesItsDependency() {
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 8 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        writer.putValue(DEPENDENCY_KEY);
        cluster.runFor(3 * SECOND);
        writer.getValue(DEPENDENCY_KEY);
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        writer.moveToSite(3);

        Version version = writer.putValue(KEY);
        cluster.runFor(LivenessChecker.TRANSITION_MICROS);

        ScriptedCluster.Session reader = cluster.openSession(3);
        assertThat(reader.getValue(KEY).version()).isEqualTo(version);
        assertThat(reader.getRefusal(DEPENDENCY_KEY).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    @ParameterizedTest
    @EnumSource(Direction.class)
    void findsARelayIfTheLinkBetweenThemHasFailed(Direction direction) {
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 0, 1);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(3), direction), 60 * SECOND, 2);
        cluster.runFor(10 * SECOND);
        writer.moveToSite(2);

        Version version = writer.putValue(KEY);
        cluster.runFor(LivenessChecker.TRANSITION_MICROS);

        assertThat(cluster.openSession(3).getValue(KEY).version()).isEqualTo(version);
    }
}
