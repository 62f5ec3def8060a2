package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Address;
import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.Request.ReadMode;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted wrong clocks, and requests from the future or from another cluster. */
class ClockAndIdentityTest {
    private static final long YEAR_MICROS = 365 * 86_400 * SECOND;
    private static final long HOUR_MICROS = 3600 * SECOND;
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();

    /** Node 0 is a replica of the key, and node 5 has no replica and so no peer. */
    @ParameterizedTest
    @CsvSource({"0,false", "0,true", "5,false", "5,true"})
    void ignoresAClockThatIsAYearAhead(int nodeId, boolean restarts) {
        var cluster = ScriptedCluster.startCluster();
        cluster.injectFault(new Fault.ClockSkew(YEAR_MICROS), 60 * SECOND, nodeId);
        if (restarts) {
            cluster.injectFault(NodeAction.KILL, MILLISECOND, nodeId);
        }
        cluster.runFor(5 * SECOND);

        Version version = cluster.openSession(nodeId).putValue(KEY);

        long maxTimeMicros = cluster.getCluster().getTrueTimeMicros() + SECOND;
        assertThat(version.timestamp()).isLessThan(maxTimeMicros);
        assertThat(cluster.getCluster().getNodes())
                .allMatch(node -> cluster.getDiagnostics(node.getId()).timeMicros() < maxTimeMicros);
        cluster.awaitConvergence();
    }

    /** Nodes 0 and 1 are a majority among the replicas of the key, and the four nodes are one of the cluster. */
    @ParameterizedTest
    @CsvSource({"2,1", "4,1", "4,-1", "6,1", "6,-1"})
    void servesSessionsDuringAndAfterAnErrorOfManyClocks(int nodeCount, int errorHours) {
        var cluster = ScriptedCluster.startCluster();
        ScriptedCluster.Session session = cluster.openSession(2);
        cluster.injectFault(
                new Fault.ClockSkew(errorHours * HOUR_MICROS),
                20 * SECOND,
                IntStream.range(0, nodeCount).toArray());

        for (int step = 0; step < 20; step++) {
            cluster.runFor(2 * SECOND);
            assertServed(session);
        }
        cluster.injectFault(NodeAction.KILL, SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(8 * SECOND);
        cluster.injectFault(NodeAction.KILL, 10 * SECOND, 0);
        cluster.runFor(5 * SECOND);

        assertServed(session);
        assertThat(cluster.getFrontierLagMicros(2)).isBetween(0L, SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void takesTheRunningTimeWhenAllReplicasRestartWithWrongClocks(int errorHours) {
        var cluster = ScriptedCluster.startCluster();
        ScriptedCluster.Session session = cluster.openSession(3);
        assertServed(session);
        cluster.injectFault(new Fault.ClockSkew(errorHours * HOUR_MICROS), 100 * SECOND, 0, 1, 2);

        cluster.injectFault(NodeAction.POWER_LOSS, 40 * SECOND, 0, 1, 2);
        cluster.runFor(46 * SECOND);

        assertServed(session);
        assertThat(cluster.getFrontierLagMicros(3)).isBetween(0L, SECOND);
    }

    /** Nodes 0 and 1 are a quorum among the peers of node 0, but not in the cluster. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void keepsTheRunningTimeWhenTwoCutOffGroupsRestartWithWrongClocks(int errorHours) {
        var cluster = ScriptedCluster.startCluster();
        ScriptedCluster.Session session = cluster.openSession(3);
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(2, 3, 4, 5), Fault.Direction.BOTH), 15 * SECOND, 0, 1);
        cluster.injectFault(new Fault.ClockSkew(errorHours * HOUR_MICROS), 100 * SECOND, 0, 1);
        cluster.injectFault(NodeAction.POWER_LOSS, 2 * SECOND, 0, 1);
        cluster.runFor(14 * SECOND);

        for (int count = 0; count < 60; count++) {
            session.putValue(ScriptedCluster.getKeys(1).getFirst());
        }
        cluster.awaitConvergence();

        assertThat(cluster.getFrontierLagMicros(0)).isBetween(0L, SECOND);
        assertThat(cluster.getFrontierLagMicros(3)).isBetween(0L, SECOND);
    }

    @ParameterizedTest
    @CsvSource({"-600,0,3", "-600,3,0", "120,0,3", "120,3,0"})
    void servesASessionThatCrossesAPartitionAfterOneHalfHasRestartedWithWrongClocks(
            int errorSeconds, int firstId, int secondId) {
        var cluster = ScriptedCluster.startCluster(
                ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(3, 4, 5))), ProtocolConfig.DEFAULT);
        cluster.getCluster().getNodes().forEach(SimulatedNode::enableTimeRetention);
        cluster.runFor(SECOND);
        cluster.injectFault(
                Fault.LinkAction.dropMessages(Scope.ofNodes(3, 4, 5), Fault.Direction.BOTH)
                        .restrictToType(PeerMessage.class),
                60 * SECOND,
                0,
                1,
                2);
        cluster.injectFault(new Fault.ClockSkew(errorSeconds * SECOND), 60 * SECOND, 0, 1, 2);
        cluster.injectFault(NodeAction.KILL, 4 * SECOND, 0, 1, 2);
        cluster.runFor(15 * SECOND);
        ScriptedCluster.Session session = cluster.openSession(firstId);

        Version first = session.putValue(findKeyAt(cluster, firstId));
        Version second = session.putValue(findKeyAt(cluster, secondId));

        assertThat(second.timestamp() - first.timestamp()).isBetween(1L, SECOND);
    }

    private static Key findKeyAt(ScriptedCluster cluster, int nodeId) {
        return ScriptedCluster.KEYS.stream()
                .filter(key -> cluster.getCluster().getShard(key).findMember(nodeId) != null)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void acceptsOldTokensAfterAllNodesRestartAnHourBehind() {
        var cluster = ScriptedCluster.startCluster();
        ScriptedCluster.Session session = cluster.openSession(3);
        assertServed(session);
        cluster.injectFault(new Fault.ClockSkew(-HOUR_MICROS), 100 * SECOND, 0, 1, 2, 3, 4, 5);

        cluster.injectFault(NodeAction.POWER_LOSS, 10 * SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(16 * SECOND);

        assertServed(session);
        cluster.awaitConvergence();
    }

    @Test
    void refusesATokenOrVersionFromTheFutureAndKeepsTheKeyWritable() {
        var cluster = ScriptedCluster.startCluster();
        long futureMicros = cluster.getCluster().getTrueTimeMicros() + YEAR_MICROS;

        assertRefused(
                cluster.sendGet(0, KEY, Context.of(0, futureMicros), ReadMode.LATEST), ErrorCode.TOKEN_FROM_FUTURE);
        assertRefused(
                cluster.sendRequest(0, cluster.createWrite(KEY, false, new Version(futureMicros, 0))),
                ErrorCode.VERSION_AHEAD);

        Version version = cluster.openSession(0).putValue(KEY);
        cluster.awaitConvergence();
        assertThat(cluster.openSession(1).getValue(KEY).version()).isEqualTo(version);
        assertThat(cluster.getFrontierLagMicros(0)).isPositive();
    }

    @Test
    void assignsHigherPositionsAfterARestartWithTheClockSetBack() {
        var cluster = ScriptedCluster.startCluster();
        var before = (Reply.Done) cluster.sendRequest(0, cluster.createPut(KEY));
        cluster.injectFault(new Fault.ClockSkew(-600 * SECOND), 60 * SECOND, 0);
        cluster.injectFault(NodeAction.KILL, MILLISECOND, 0);
        cluster.runFor(MILLISECOND);
        cluster.testbed.awaitRecovery();

        Request.Write overwrite = cluster.createPut(KEY);
        var after = (Reply.Done) cluster.sendRequest(0, overwrite);

        assertThat(after.context().getMaxPosition())
                .isGreaterThan(before.context().getMaxPosition());
        cluster.awaitConvergence();
        assertThat(cluster.openSession(0).getValue(KEY).version()).isEqualTo(overwrite.version());
    }

    @Test
    void failsAtOnceWhenTheClientExpectsAnotherCluster() {
        var cluster = ScriptedCluster.startCluster();
        ClusterMap map = ScriptedCluster.MAP;
        var client = new SimulatedClient(
                cluster.getCluster(),
                map.getSites().getFirst(),
                EngineConfig.DEFAULT.withSeeds(List.of(Address.of(map.getNode(0)))));
        client.getEngine()
                .installMap(new ClusterMap(
                        map.getClusterId() + 1,
                        0,
                        map.getSites(),
                        map.getNodes(),
                        map.getKeyspaces(),
                        map.getShards(),
                        map.getRings()));
        var failures = new ArrayList<Failure>();

        client.getEngine().getValue(new SessionState(), KEY, Callback.of(_ -> {}, failures::add));

        cluster.runUntil(() -> !failures.isEmpty(), 500 * MILLISECOND);
        assertThat(failures.getFirst().code()).isEqualTo(ErrorCode.FOREIGN_CLUSTER);
    }

    private static void assertServed(ScriptedCluster.Session session) {
        Version version = session.putValue(KEY);
        assertThat(session.getValue(KEY).version()).isEqualTo(version);
    }

    private static void assertRefused(Reply reply, ErrorCode expectedCode) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
