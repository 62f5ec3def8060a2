package io.causalkv.simulator.causality;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.simulator.host.SimulatedClient;
import io.causalkv.simulator.scenario.Fault.NodeAction;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sessions that share one client at site 5, which has no replica. The oracle checks every read. */
class ReadCacheTest {
    private static final Key MESSAGE = ScriptedCluster.getKeys(0).getFirst();
    private static final Key LISTING = ScriptedCluster.getKeys(1).getFirst();

    private final ScriptedCluster cluster = ScriptedCluster.startCluster();
    private final SimulatedClient client = new SimulatedClient(
            cluster.getCluster(), ScriptedCluster.MAP.getSites().get(5), EngineConfig.DEFAULT);
    private final ScriptedCluster.Session writer = cluster.openSession(3);

    @BeforeEach
    void cacheMessage() {
        writer.putValue(MESSAGE);
        countHits(MESSAGE, 32);
        assertThat(client.getEngine().wasServedFromCache()).isTrue();
    }

    @Test
    void readsItsOwnWriteAndDeleteOfACachedKey() {
        ScriptedCluster.Session session = cluster.openSession(client);
        for (int index = 0; index < 10; index++) {
            Version written = index % 2 == 0 ? session.putValue(MESSAGE) : session.deleteValue(MESSAGE);
            assertThat(session.getValue(MESSAGE).version()).isEqualTo(written);
        }
    }

    @Test
    void passesOnTheDependenciesOfACachedVersion() {
        cluster.cutLinks(40 * SECOND, 2, 0, 1);
        writer.putValue(MESSAGE);
        cluster.injectFault(NodeAction.POWER_LOSS, 40 * SECOND, 0, 1);
        Version listing = writer.putValue(LISTING);
        countHits(MESSAGE, 50);
        for (int index = 0; index < 30; index++) {
            cluster.openSession(client).getValue(MESSAGE);
            cluster.openSession(client).getValue(LISTING);
        }
        ScriptedCluster.Session session = cluster.openSession(client);

        assertThat(countHits(MESSAGE, 1)).isOne();
        assertThat(session.getValue(LISTING).version()).isEqualTo(listing);
        assertThat(client.getEngine().wasServedFromCache()).isTrue();
        assertThat(session.getRefusal(MESSAGE).code().isRetryable()).isTrue();
    }

    @Test
    void servesARecentSessionWhileAReplicaIsDown() {
        cluster.injectFault(NodeAction.POWER_LOSS, 60 * SECOND, 0, 2);
        countHits(MESSAGE, 30);
        ScriptedCluster.Session session = cluster.openSession(client);
        session.putValue(LISTING);
        countHits(MESSAGE, 30);
        session.getValue(LISTING);

        assertThat(session.getValue(MESSAGE).isFound()).isTrue();
        assertThat(client.getEngine().wasServedFromCache()).isTrue();
    }

    @Test
    void showsAWriteToUnrelatedSessionsWithoutAMiss() {
        Version written = writer.putValue(MESSAGE);

        assertThat(countHits(MESSAGE, 3)).isEqualTo(3);

        assertThat(cluster.openSession(client).getValue(MESSAGE).version()).isEqualTo(written);
    }

    @Test
    void repeatsACachedResultThatAnotherKeyOfAMultiGetInvalidates() {
        for (int index = 0; index < 20; index++) {
            Version message = writer.putValue(MESSAGE);
            Version listing = writer.putValue(LISTING);
            ScriptedCluster.Session session = cluster.openSession(client);
            List<ReadResult> results;
            do {
                results = session.getValues(List.of(MESSAGE, LISTING));
                cluster.runFor(MILLISECOND);
            } while (!listing.equals(results.getLast().version()));

            assertThat(results.getFirst().version()).isEqualTo(message);
        }
    }

    @Test
    void passesTheVersionOfAHitToTheSiteSession() {
        Version written = writer.putValue(MESSAGE);
        countHits(MESSAGE, 10);
        var state = SessionState.createStable(Context.EMPTY, 0);

        client.getEngine().getValue(state, MESSAGE, Callback.of(_ -> {}, _ -> {}));

        assertThat(state.getInherited().getTimestamp()).isGreaterThan(written.timestamp());
    }

    @Test
    void missesForASessionWithANewerMapWhichMayHaveAnotherOrigin() {
        long timestamp = cluster.getDiagnostics(5).frontier().getTimestamp() - SECOND;
        var hitEpochs = new ArrayList<Integer>();

        for (int epoch : List.of(0, 1)) {
            var state = new SessionState(cluster.stampContext(5, Context.of(epoch, timestamp)), 0);
            client.getEngine().getValue(state, MESSAGE, Callback.of(_ -> hitEpochs.add(epoch), _ -> {}));
        }

        assertThat(hitEpochs).containsExactly(0);
    }

    /** Reads {@code key} ten times a second, each time in a new session. */
    private int countHits(Key key, int readCount) {
        int hitCount = 0;
        for (int index = 0; index < readCount; index++) {
            cluster.runFor(100 * MILLISECOND);
            cluster.openSession(client).getValue(key);
            hitCount += client.getEngine().wasServedFromCache() ? 1 : 0;
        }
        return hitCount;
    }
}
