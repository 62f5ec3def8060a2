package io.causalkv.simulator;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.ProtocolConfig;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A session writes and reads on one side of a partition, that side fails, and the session writes on the other. Node 2 is the last
 * replica of the dependency's shard, and lacks it. No disk is lost.
 */
class HiddenWriteTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(0, 1, 2), List.of(2, 3, 4)));
    private static final Key DEPENDENCY_KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key KEY = ScriptedCluster.getKeys(1).getFirst();
    private static final Key UNRELATED_KEY = ScriptedCluster.getKeys(1).getLast();
    private static final long OUTAGE_MICROS = 60 * SECOND;

    /** After 2 s the write is in the unsettled table, and after 6 s in the store. */
    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void showsWriteAndRefusesItsDependencyOnlyToItsReaders(int delaySeconds) {
        var cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        Version oldVersion = cluster.openSession(0).putValue(DEPENDENCY_KEY);
        Version version = openSessionOfFailedSide(cluster).putValue(KEY);
        cluster.runFor(delaySeconds * SECOND);
        assertThat(cluster.getNode(3).findRow(KEY) != null).isEqualTo(delaySeconds == 6);

        ScriptedCluster.Session reader = cluster.openSession(3);
        assertThat(reader.getValue(KEY).version()).isEqualTo(version);
        assertThat(reader.getRefusal(DEPENDENCY_KEY).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
        assertThat(reader.getValue(UNRELATED_KEY).isFound()).isFalse();
        assertThat(cluster.openSession(3).getValue(DEPENDENCY_KEY).version()).isEqualTo(oldVersion);

        cluster.runFor(OUTAGE_MICROS);
        cluster.awaitConvergence();
        assertThat(reader.getValue(DEPENDENCY_KEY).version()).isGreaterThan(oldVersion);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6})
    void passesTheDependencyToScansAndCachedReads(int delaySeconds) {
        var cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        Version version = openSessionOfFailedSide(cluster).putValue(KEY);
        cluster.runFor(delaySeconds * SECOND);

        var page = (Reply.Page)
                cluster.sendRequest(3, new Request.Scan(0, new KeyRange(KEY, null), 10, Context.EMPTY, false));
        var value = (Reply.Value)
                cluster.sendRequest(3, new Request.Get(0, KEY, Context.EMPTY, Request.ReadMode.LATEST, false, true));

        assertThat(page.items()).extracting(Reply.Item::version).containsExactly(version);
        assertRefusesDependency(cluster, page.context());
        assertThat(value.version()).isEqualTo(version);
        assertRefusesDependency(cluster, Objects.requireNonNull(value.inherited()));
    }

    @Test
    void passesTheDependencyThroughAReadersWriteAndARestart() {
        var cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
        openSessionOfFailedSide(cluster).putValue(KEY);
        cluster.runFor(6 * SECOND);
        ScriptedCluster.Session firstReader = cluster.openSession(3);
        firstReader.getValue(KEY);
        Version version = firstReader.putValue(UNRELATED_KEY);
        cluster.runFor(6 * SECOND);
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 2, 3, 4);
        cluster.runFor(8 * SECOND);

        ScriptedCluster.Session secondReader = cluster.openSession(4);
        assertThat(secondReader.getValue(UNRELATED_KEY).version()).isEqualTo(version);
        assertThat(secondReader.getRefusal(DEPENDENCY_KEY).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void keepsTheTombstoneWhileItsDependencyIsUnreachable() {
        var cluster = ScriptedCluster.startWithShortVersionAge(MAP, 3);
        cluster.openSession(3).putValue(KEY);
        openSessionOfFailedSide(cluster).deleteValue(KEY);
        cluster.runFor(40 * SECOND);

        ScriptedCluster.Session reader = cluster.openSession(3);
        assertThat(reader.getValue(KEY).isFound()).isFalse();
        assertThat(reader.getRefusal(DEPENDENCY_KEY).code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
    }

    @Test
    void acceptsMoreWritesThanTheUnsettledTableHolds() {
        var cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT.withMaxUnsettledBytes(64 << 10));
        ScriptedCluster.Session writer = openSessionOfFailedSide(cluster);

        for (int count = 0; count < 300; count++) {
            writer.putValue(KEY);
            cluster.runFor(50 * MILLISECOND);
        }
        cluster.runFor(5 * SECOND);

        assertThat(cluster.getDiagnostics(3).getUnsettledBytes()).isZero();
    }

    /** Returns a session at site 3 whose limits, and not its dots, cover its write of {@link #DEPENDENCY_KEY}. */
    private static ScriptedCluster.Session openSessionOfFailedSide(ScriptedCluster cluster) {
        cluster.runFor(SECOND);
        ScriptedCluster.Session session = cluster.openSession(0);
        cluster.injectFault(LinkAction.dropMessages(Scope.ofNodes(2, 3, 4), Direction.BOTH), 8 * SECOND, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        session.putValue(DEPENDENCY_KEY);
        cluster.runFor(3 * SECOND);
        session.getValue(DEPENDENCY_KEY);
        assertThat(session.checked.getState().getContext().getDots()).isEmpty();
        cluster.injectFault(NodeAction.KILL, OUTAGE_MICROS, 0, 1, 5);
        cluster.runFor(4 * SECOND);
        session.moveToSite(3);
        return session;
    }

    private static void assertRefusesDependency(ScriptedCluster cluster, Context context) {
        assertThat(cluster.sendGet(2, DEPENDENCY_KEY, context, Request.ReadMode.LATEST))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.REPLICA_BEHIND));
    }
}
