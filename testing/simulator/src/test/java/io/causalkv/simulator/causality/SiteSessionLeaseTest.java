package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.protocol.site.SiteSession.Access;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.CheckedSession;
import io.causalkv.simulator.oracle.CheckedSiteSession;
import io.causalkv.simulator.oracle.OperationListener;
import io.causalkv.simulator.scenario.Fault.Direction;
import io.causalkv.simulator.scenario.Fault.LinkAction;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.scenario.Scope;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands without a token under wrong clocks and failed lease grantors, at site 5 with the nodes 5 and 11. */
class SiteSessionLeaseTest {
    private static final ClusterMap MAP = ScriptedCluster.createMap(List.of(List.of(1, 3, 4)), 2);
    private static final int SITE_ID = 5;
    private static final int WRITER_ID = 5;
    private static final int READER_ID = 11;
    private static final Key KEY = ScriptedCluster.KEYS.getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster(MAP, ProtocolConfig.DEFAULT);
    private final CheckedSiteSession session = new CheckedSiteSession(
            cluster.getCluster(), cluster.testbed.ledger(), OperationListener.NONE, cluster.testbed.faults(), SITE_ID);
    private final SimulatedClient client = new SimulatedClient(
            cluster.getCluster(), MAP.getSites().get(SITE_ID), EngineConfig.DEFAULT.withRebindEnabled(false));

    @BeforeEach
    void startHolders() {
        assertThat(putValue(WRITER_ID)).isEmpty();
        assertThat(putValue(READER_ID)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.9, 0.5})
    void refusesAReadAtADisconnectedNodeWhoseClockIsSlow(double clockRate) {
        writeWhileReaderIsDisconnected(clockRate);

        assertThat(getValue(READER_ID)).containsExactly(ErrorCode.ISOLATED);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 0})
    void readsTheLastWriteAtAMachineThatWasPaused(double pausedClockRate) {
        writeWhileReaderIsPaused(pausedClockRate);

        assertThat(getValue(READER_ID)).isEmpty();
    }

    /** Two sites have a failed node, and all replicas run. With a fix, both commands succeed. */
    @Test
    void isExpectedToFailToServeCommandsWhileMostLeaseGrantorsAreDown() {
        assertThat(LeaseGrantors.selectFor(MAP, SITE_ID).nodeIds()).isEqualTo(NodeSet.of(6, WRITER_ID, READER_ID));
        cluster.injectFault(NodeAction.KILL, 60 * SECOND, 6, READER_ID);
        cluster.runFor(10 * SECOND);

        ScriptedCluster.Session tokenSession = cluster.openSession(SITE_ID);
        assertThat(tokenSession.putValue(KEY))
                .isEqualTo(tokenSession.getValue(KEY).version());
        assertThat(getValue(WRITER_ID)).containsExactly(ErrorCode.ISOLATED);
        assertThat(putValue(WRITER_ID)).containsExactly(ErrorCode.ISOLATED);
    }

    /** The first write waits until the lease grantors count the reader's lease as expired. The frontier does not cover the second. */
    private void writeWhileReaderIsDisconnected(double readerClockRate) {
        cluster.getNode(READER_ID).getClock().setMonotonicRate(readerClockRate);
        cluster.injectFault(
                LinkAction.dropMessages(Scope.EVERYTHING, Direction.BOTH).restrictToType(PeerMessage.SiteSession.class),
                30 * SECOND,
                READER_ID);
        assertThat(putValue(WRITER_ID)).isEmpty();
        assertThat(putValue(WRITER_ID)).isEmpty();
    }

    private void writeWhileReaderIsPaused(double pausedClockRate) {
        SimulatedNode reader = cluster.getNode(READER_ID);
        reader.pauseNode();
        reader.getClock().setMonotonicRate(pausedClockRate);
        cluster.runFor(3 * SECOND);
        assertThat(putValue(WRITER_ID)).isEmpty();
        reader.getClock().setMonotonicRate(1);
        reader.resumeNode();
    }

    private List<ErrorCode> putValue(int nodeId) {
        return this.<Version>runCommand(
                nodeId, Access.WRITE, (checked, callback) -> checked.putValue(KEY, 0, callback));
    }

    private List<ErrorCode> getValue(int nodeId) {
        return this.<ReadResult>runCommand(nodeId, Access.READ, (checked, callback) -> checked.getValue(KEY, callback));
    }

    /** Returns the errors of the operation and of the site's session, which are none if the command succeeds. */
    private <T> List<ErrorCode> runCommand(
            int nodeId, Access access, BiConsumer<CheckedSession, Callback<T>> operation) {
        var errorCodes = new ArrayList<ErrorCode>();
        var isAnswered = new AtomicBoolean();
        BiConsumer<CheckedSession, Runnable> body =
                (checked, onDone) -> operation.accept(checked, Callback.of(_ -> onDone.run(), failure -> {
                    errorCodes.add(failure.code());
                    onDone.run();
                }));
        session.runCommand(
                cluster.getNode(nodeId),
                client,
                15 * SECOND,
                () -> new CheckedSiteSession.Operation(access, body),
                refusal -> {
                    if (refusal != null) {
                        errorCodes.add(refusal.code());
                    }
                    isAnswered.set(true);
                });
        cluster.runUntil(isAnswered::get, 20 * SECOND);
        return errorCodes;
    }
}
