package io.causalkv.simulator;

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
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted wrong clocks, and requests from the future or from another cluster. */
class ClockAndIdentityTest {
    private static final long YEAR_MICROS = 365 * 86_400 * SECOND;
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

    private static void assertRefused(Reply reply, ErrorCode expectedCode) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}
