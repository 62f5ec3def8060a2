package io.causalkv.simulator.durability;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causalkv.client.engine.CacheMode;
import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads after an operator has accepted the loss of the writer's newest version of {@code KEY}. */
@ParameterizedClass
@ValueSource(ints = {4, 5})
class AcceptedLossReadTest {
    private static final Key KEY = ScriptedCluster.getKeys(0).getFirst();
    private static final Key OTHER_SHARD_KEY = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster;
    private final SimulatedClient client;
    private final ScriptedCluster.Session writer;
    private Version olderVersion;

    AcceptedLossReadTest(int featureLevel) {
        ClusterMap map = ScriptedCluster.MAP;
        cluster = ScriptedCluster.startCluster(
                map.withProperties(map.getProperties().withFeatureLevel(featureLevel)), ProtocolConfig.DEFAULT);
        client = new SimulatedClient(
                cluster.getCluster(), map.getSites().get(5), EngineConfig.DEFAULT.withCacheMode(CacheMode.ALL_KEYS));
        writer = cluster.openSession(3);
    }

    @BeforeEach
    void acceptLossOfLatestWrite() {
        olderVersion = writer.putValue(KEY);
        cluster.awaitConvergence();
        cluster.injectFault(NodeAction.KILL, 5 * SECOND, 2);
        cluster.runFor(3 * SECOND);
        writer.putValue(KEY);
        cluster.runFor(SECOND);
        List<SimulatedNode> holders = List.of(cluster.getNode(0), cluster.getNode(1));
        holders.forEach(SimulatedNode::killNode);
        holders.forEach(SimulatedNode::wipeDisk);
        cluster.runFor(SECOND);
        holders.forEach(SimulatedNode::startNode);
        cluster.runFor(15 * SECOND);
        assertThat(writer.getRefusal(KEY).code()).isIn(ErrorCode.RECOVERING, ErrorCode.REPLICA_BEHIND);
        cluster.acceptLoss(0);
        cluster.runFor(5 * SECOND);
    }

    @Test
    void refusesTheWriterEveryKindOfReadButServesOtherShards() {
        assertThat(writer.putValue(OTHER_SHARD_KEY))
                .isEqualTo(writer.getValue(OTHER_SHARD_KEY).version());

        var range = new KeyRange(KEY, null);
        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(this.<List<ReadResult>>awaitErrorCode(
                        callback -> writer.checked.getValues(List.of(OTHER_SHARD_KEY, KEY), callback)))
                .isEqualTo(ErrorCode.DATA_LOST);
        assertThat(this.<ScanPage>awaitErrorCode(callback -> writer.checked.scanRange(range, 10, callback)))
                .isEqualTo(ErrorCode.DATA_LOST);
        assertThat(this.<List<ReadResult>>awaitErrorCode(callback -> writer.checked.readRange(range, 10, callback)))
                .isEqualTo(ErrorCode.DATA_LOST);
    }

    @Test
    void refusesTheWritersTransactionBeforeItRuns() {
        assumeTrue(FeatureLevels.hasLevel5(cluster.getCluster().getMap()));
        var failures = new ArrayList<Failure>();

        client.getEngine()
                .runTransaction(
                        writer.checked.getState(),
                        Transaction.of(new Step.Delete(KEY)),
                        Callback.of(outcome -> assertThat(outcome).isNull(), failures::add));
        cluster.runUntil(() -> !failures.isEmpty(), 20 * SECOND);
        cluster.runFor(2 * SECOND);

        assertThat(failures.getFirst().code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(failures.getFirst().isIndeterminate()).isFalse();
        assertThat(readVersion(new SessionState(), KEY)).isEqualTo(olderVersion);
        for (SessionState exempt : List.of(
                new SessionState(),
                SessionState.createStable(writer.checked.getState().getContext(), 0))) {
            assertThat(this.<TransactionOutcome>awaitErrorCode(callback ->
                            client.getEngine().runTransaction(exempt, Transaction.of(new Step.Read(KEY)), callback)))
                    .isNull();
        }
    }

    @Test
    void servesANewSessionThatReadsTheWritersWritesUntilItImportsItsToken() {
        Version later = writer.putValue(OTHER_SHARD_KEY);
        cluster.runFor(2 * SECOND);
        ScriptedCluster.Session reader = cluster.openSession(4);
        assertThat(reader.putValue(ScriptedCluster.getKeys(1).getLast())).isNotNull();
        // The oracle would object: the later write depends on the lost one.
        SessionState state = reader.checked.getState();
        assertThat(readVersion(state, OTHER_SHARD_KEY)).isEqualTo(later);
        assertThat(readVersion(state, KEY)).isEqualTo(olderVersion);

        reader.checked.importToken(writer.checked);

        assertThat(reader.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
    }

    @Test
    void servesTheWriterOnceTheKeyIsRewritten() {
        Version rewritten = cluster.openSession(4).putValue(KEY);
        cluster.runFor(2 * SECOND);

        assertThat(writer.getValue(KEY).version()).isEqualTo(rewritten);
    }

    @Test
    void refusesTheWriterACachedResultThatServesNewSessions() {
        ScriptedCluster.Session reader = cluster.openSession(client);
        writer.checked.moveToClient(client);
        writer.getValue(OTHER_SHARD_KEY);
        for (int index = 0; index < 20; index++) {
            assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
            cluster.runFor(50 * MILLISECOND);
            assertThat(reader.getValue(KEY).version()).isEqualTo(olderVersion);
        }

        assertThat(client.getEngine().wasServedFromCache()).isTrue();
    }

    @Test
    void servesTheSitesSessionWhateverItsPast() {
        SessionState state = SessionState.createStable(writer.checked.getState().getContext(), 0);

        assertThat(readVersion(state, KEY)).isEqualTo(olderVersion);
    }

    @Test
    void refusesTheWriterAfterEveryReplicaHasBeenRebuiltAndRestarted() {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.injectFault(NodeAction.WIPE, SECOND, nodeId);
            cluster.runFor(10 * SECOND);
        }
        cluster.injectFault(NodeAction.POWER_LOSS, SECOND, 0, 1, 2, 3, 4, 5);
        cluster.runFor(15 * SECOND);

        assertThat(writer.getRefusal(KEY).code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(cluster.openSession(4).getValue(KEY).version()).isEqualTo(olderVersion);
    }

    private Version readVersion(SessionState state, Key key) {
        var results = new ArrayList<ReadResult>();
        client.getEngine()
                .getValue(
                        state,
                        key,
                        Callback.of(results::add, failure -> assertThat(failure).isNull()));
        cluster.runUntil(() -> !results.isEmpty(), 20 * SECOND);
        return results.getFirst().version();
    }

    /** Returns null for a success. */
    private <T> ErrorCode awaitErrorCode(Consumer<Callback<T>> operation) {
        var codes = new ArrayList<ErrorCode>();
        operation.accept(Callback.of(_ -> codes.add(null), failure -> codes.add(failure.code())));
        cluster.runUntil(() -> !codes.isEmpty(), 20 * SECOND);
        return codes.getFirst();
    }
}
