package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Address;
import io.causalkv.client.model.ClientHealth;
import io.causalkv.client.model.Mutation;
import io.causalkv.core.Expiration;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Request;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An engine whose only samples of cluster time come from delayed replies. */
class FirstTimeSampleTest {
    private static final long REPLY_DELAY_MICROS = 1_500_000;

    /** An import's versions precede its start by 1 s, of which the client may use this much. */
    private static final long MAX_BACKDATING_MICROS = 500_000;

    private final FakeCluster cluster = new FakeCluster();
    private final SessionState session = new SessionState();

    @Test
    void datesAWriteWithinTheClockErrorAfterADelayedFirstReply() {
        ClientEngine engine = startEngineWithDelayedSeed();
        long callMicros = cluster.getClusterTime();

        Outcome<Version> outcome = runPut(engine);

        assertThat(outcome.getResult().timestamp())
                .isBetween(callMicros - MAX_BACKDATING_MICROS, cluster.getClusterTime());
        assertThat(outcome.latencyMicros)
                .as("the write waits only for the next sample")
                .isLessThan(400_000);
    }

    @Test
    void datesAWriteWithinTheClockErrorIfEveryReplyIsDelayed() {
        ClientEngine engine = startEngineWithDelayedNodes();
        long callMicros = cluster.getClusterTime();

        long timestamp = runPut(engine).getResult().timestamp();

        assertThat(timestamp).isBetween(callMicros - MAX_BACKDATING_MICROS, cluster.getClusterTime());
    }

    @Test
    void convertsAProxysContactTimeOnlyWithAnAccurateEstimate() {
        ClientEngine engine = startEngineWithDelayedNodes();
        long callMicros = cluster.getClusterTime();
        long contactMicros = cluster.getMonotonicMicros();
        session.setVersionTimeMapper(nowMicros -> engine.toClusterMicros(contactMicros));
        var outcome = new Outcome<Version>();

        engine.putValue(session, EngineFixture.KEY, EngineFixture.VALUE, outcome);
        cluster.runFor(REPLY_DELAY_MICROS);
        cluster.nodes.forEach(node -> node.extraDelayMicros = 0);
        cluster.runFor(2 * REPLY_DELAY_MICROS);

        assertThat(outcome.getResult().timestamp()).isBetween(callMicros - MAX_BACKDATING_MICROS, callMicros);
    }

    @Test
    void sendsAWriteWithAFixedTimeAtOnce() {
        ClientEngine engine = startEngineWithDelayedNodes();
        session.setVersionTimeMapper(new FixedWriteTime(cluster.getClusterTime()));

        assertThat(runPut(engine).latencyMicros).isLessThan(REPLY_DELAY_MICROS + 100_000);
    }

    @Test
    void countsATimeToLiveFromNoEarlierThanTheCall() {
        ClientEngine engine = startEngineWithDelayedSeed();
        long callMicros = cluster.getClusterTime();
        var mutation =
                new Mutation(EngineFixture.KEY, EngineFixture.VALUE, Expiration.ofTimeToLive(Duration.ofSeconds(10)));

        cluster.<Version>runOperation(callback -> engine.applyMutation(session, mutation, callback))
                .getResult();

        assertThat(cluster.listRequests(Request.Write.class))
                .allSatisfy(write ->
                        assertThat(write.items().get(0).expiry()).isGreaterThanOrEqualTo(callMicros + 10_000_000));
    }

    /** SESSION TIME returns the estimate after a health check. */
    @Test
    void reportsReadinessOnlyWithAnAccurateEstimate() {
        cluster.nodes.forEach(node -> node.extraDelayMicros = REPLY_DELAY_MICROS);
        ClientEngine engine = cluster.startEngine(EngineFixture.CONFIG.withRebindEnabled(false));
        cluster.nodes.forEach(node -> node.extraDelayMicros = 100_000);
        cluster.runFor(1_200_000);
        long callMicros = cluster.getClusterTime();

        Outcome<ClientHealth> outcome = cluster.runOperation(engine::checkHealth);

        assertThat(outcome.getResult().ready()).isTrue();
        assertThat(engine.getClusterTimeMicros()).isGreaterThanOrEqualTo(callMicros - MAX_BACKDATING_MICROS);
    }

    /** Returns 300 ms before the seed's reply arrives. */
    private ClientEngine startEngineWithDelayedSeed() {
        cluster.nodes.get(0).extraDelayMicros = REPLY_DELAY_MICROS;
        ClientEngine engine = cluster.startEngine(EngineFixture.CONFIG.withSeeds(List.of(new Address("host", 1))));
        cluster.nodes.get(0).extraDelayMicros = 0;
        cluster.runFor(1_000_000);
        return engine;
    }

    private ClientEngine startEngineWithDelayedNodes() {
        cluster.nodes.forEach(node -> node.extraDelayMicros = REPLY_DELAY_MICROS);
        ClientEngine engine = cluster.startEngine(EngineFixture.CONFIG.withRebindEnabled(false));
        cluster.runFor(3 * REPLY_DELAY_MICROS);
        return engine;
    }

    private Outcome<Version> runPut(ClientEngine engine) {
        return cluster.runOperation(
                callback -> engine.putValue(session, EngineFixture.KEY, EngineFixture.VALUE, callback));
    }
}
