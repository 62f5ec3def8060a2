package io.causalkv.simulator.bounds;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An exported token has under 1,024 characters, and depends on nothing beyond the frontier and its own writes. */
class TokenSizeTest {
    private static final TokenCodec CODEC = new TokenCodec(ScriptedCluster.MAP.getClusterId(), List.of());

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();

    @Test
    void multiGetOfRecentKeysSharesOneDotBudget() {
        ScriptedCluster.Session reader = cluster.openSession(1);
        ScriptedCluster.Session writer = cluster.openSession(1);
        // The frontier stands still until the stopped node is left out, so all of the writes stay above it.
        cluster.cutLinks(10 * SECOND, 5, 0, 1, 2, 3, 4);
        putBatch(writer, ScriptedCluster.KEYS);

        List<ReadResult> results = awaitResult(callback -> reader.checked.getValues(ScriptedCluster.KEYS, callback));

        assertThat(results).anyMatch(ReadResult::isFound);
        assertThat(CODEC.encodeBytes(reader.checked.getState())).hasSizeLessThan(512);
    }

    @Test
    void exportWaitsForTheFrontierToCoverManyWrites() {
        ScriptedCluster.Session writer = cluster.openSession(1);
        putBatch(writer, ScriptedCluster.KEYS);

        ScriptedCluster.Session resumed = resumeFromToken(writer);

        for (Key key : ScriptedCluster.KEYS) {
            assertThat(resumed.getValue(key).isFound()).isTrue();
        }
    }

    @Test
    void tokenWithManyUnreachableWritesRefusesOnlyTheirShard() {
        ScriptedCluster.Session writer = cluster.openSession(0);
        cluster.runFor(100 * MILLISECOND);
        cluster.cutLinks(60 * SECOND, 0, 1, 3, 4, 5);
        cluster.cutLinks(60 * SECOND, 2, 1, 3, 4, 5);
        putBatch(writer, ScriptedCluster.getKeys(0));
        putBatch(writer, ScriptedCluster.getKeys(0));
        cluster.injectFault(Fault.NodeAction.KILL, 60 * SECOND, 0, 2);

        ScriptedCluster.Session resumed = resumeFromToken(writer);

        assertThat(resumed.getRefusal(ScriptedCluster.getKeys(0).getFirst())
                        .code()
                        .isRetryable())
                .isTrue();
        Key otherKey = ScriptedCluster.getKeys(1).getFirst();
        assertThat(resumed.putValue(otherKey))
                .isEqualTo(resumed.getValue(otherKey).version());
    }

    /** Exports the token of {@code source} at site 3, and returns a new session there that has imported it. */
    private ScriptedCluster.Session resumeFromToken(ScriptedCluster.Session source) {
        SessionState state = source.checked.getState();
        assertThat(CODEC.encodeBytes(state)).hasSizeGreaterThan(1024);
        var client = new SimulatedClient(
                cluster.getCluster(), ScriptedCluster.MAP.getSites().get(3), EngineConfig.DEFAULT);

        String token =
                CODEC.encodeText(awaitResult(callback -> client.getEngine().compactSession(state, callback)));

        assertThat(token).hasSizeLessThan(1024);
        SessionState decoded = CODEC.decodeText(token, 0);
        Context frontier = cluster.getDiagnostics(1)
                .frontier()
                .uniteWith(cluster.getDiagnostics(3).frontier());
        assertThat(frontier.containsLimits(decoded.getContext())).isTrue();
        ScriptedCluster.Session resumed = cluster.openSession(3);
        resumed.checked.getState().mergeState(decoded);
        return resumed;
    }

    private void putBatch(ScriptedCluster.Session session, List<Key> keys) {
        awaitResult(callback -> session.checked.putBatch(keys, () -> callback.handleSuccess(keys)));
    }

    private <T> T awaitResult(Consumer<Callback<T>> operation) {
        var results = new ArrayList<T>();
        operation.accept(
                Callback.of(results::add, failure -> assertThat(failure).isNull()));
        cluster.runUntil(() -> !results.isEmpty(), 10 * SECOND);
        return results.getFirst();
    }
}
