package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.client.model.Address;
import io.causalkv.client.model.ClientHealth;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which connections a client keeps, and how it finds the cluster again. */
class ConnectionTest extends EngineFixture {
    private static final Address SEED = new Address("seeds", 7400);

    @Test
    void rebindAndReturnKeepUsingAHealthyConnection() {
        cluster.siteIndependent = true;
        cluster.map = FakeCluster.createMap(0, 3);
        restartEngine(CONFIG);
        runGet().getResult();
        cluster.received.clear();

        cluster.nodes.get(0).mode = Mode.SILENT;
        cluster.runFor(2_000_000);
        assertThat(getBoundSite()).isEqualTo("s1");
        runGet().getResult();
        cluster.nodes.get(0).mode = Mode.UP;
        cluster.runFor(20_000_000);
        assertThat(getBoundSite()).isEqualTo("s0");
        runGet().getResult();

        assertThat(cluster.listReceivers(Request.Hello.class)).doesNotContain(3);
        assertThat(cluster.openConnections).containsExactlyInAnyOrder(0, 3);
    }

    @Test
    void takesTheClusterTimeOnlyFromTheSeedThatSuppliesTheMap() {
        long foreignMicros = cluster.getClusterTime() + 3_600_000_000L;
        cluster.nodes.get(3).interceptor = request -> request instanceof Request.Hello
                ? new Reply.NodeState(request.id(), 3, 99, 0, foreignMicros, true, cluster.liveNodes, false)
                : new Reply.Failure(request.id(), ErrorCode.OVERLOADED, "refused");
        cluster.nodes.forEach(node -> node.available = false);

        restartEngine(CONFIG.withSeeds(List.of(new Address("host", 4), new Address("host", 1))));

        assertThat(engine.getMap()).isNotNull();
        assertThat(engine.getClusterTimeMicros()).isBetween(FakeCluster.START_TIME_MICROS, cluster.getClusterTime());
    }

    @Test
    void idleClientKeepsOneConnectionAndPingsTwiceAMinute() {
        cluster.map = FakeCluster.createMap(0, 3);
        restartEngine(CONFIG);
        runGet().getResult();
        cluster.runFor(130_000_000);
        cluster.received.clear();

        cluster.runFor(60_000_000);

        assertThat(cluster.received).hasSize(2);
        assertThat(cluster.openConnections).containsExactly(0);
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "STOPPED"})
    void idleClientProbesOnlyItsOwnSiteThroughAnOutage(Mode mode) {
        cluster.runFor(130_000_000);
        cluster.received.clear();

        cluster.nodes.get(0).mode = mode;
        cluster.runFor(60_000_000);
        cluster.nodes.get(0).mode = Mode.UP;
        cluster.runFor(60_000_000);

        assertThat(cluster.openConnections).containsExactly(0);
        assertThat(cluster.received).hasSizeLessThan(6).allMatch(entry -> entry.nodeId() == 0);
        assertThat(cluster.connectionCount).isLessThan(5);
    }

    @Test
    void idleClientLeavesAFailedSiteAtItsNextOperation() {
        failBoundSiteWhileIdle();

        assertThat(runPut().latencyMicros).isLessThan(200_000);
        assertThat(runGet().getResult().isFound()).isTrue();
        cluster.runFor(200_000);

        assertThat(getBoundSite()).isEqualTo("s1");
    }

    @Test
    void idleClientLeavesAFailedSiteAtItsNextHealthCheck() {
        failBoundSiteWhileIdle();

        Outcome<ClientHealth> outcome = cluster.runOperation(engine::checkHealth);

        assertThat(outcome.getResult().ready()).isTrue();
        assertThat(getBoundSite()).isEqualTo("s1");
    }

    @Test
    void asksOnlyForTheChangedChunksOfANewMap() {
        cluster.map = FakeCluster.createMap(1, 3);

        cluster.runFor(2_000_000);

        assertThat(Objects.requireNonNull(engine.getMap()).getEpoch()).isEqualTo(1);
        assertThat(cluster.received)
                .extracting(FakeCluster.Received::request)
                .filteredOn(Request.FetchMap.class::isInstance)
                .singleElement()
                .isInstanceOfSatisfying(
                        Request.FetchMap.class,
                        fetch -> assertThat(fetch.knownChunkHashes()).isNotEmpty());
    }

    @Test
    void idleClientRebindsAsFastAsABusyOne() {
        cluster.runFor(130_000_000);
        cluster.nodes.get(0).mode = Mode.SILENT;

        assertThat(runGet().latencyMicros).isLessThan(100_000);
        cluster.runFor(700_000);

        assertThat(getBoundSite()).isEqualTo("s1");
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "STOPPED"})
    void clientsStayAtASiteWithTenAdjacentNodesOfFortyDown(Mode mode) {
        cluster.replaceNodes(IntStream.range(0, 43).toArray());
        List<ClientEngine> engines =
                Stream.generate(() -> cluster.startEngine(CONFIG)).limit(100).toList();

        IntStream.range(10, 20).forEach(nodeId -> cluster.nodes.get(nodeId).mode = mode);
        cluster.runFor(15_000_000);

        assertThat(engines).allMatch(started -> started.getCounters().getRebindCount() == 0);
        assertThat(cluster.openConnections).hasSize(engines.size() + 1);
    }

    @Test
    void recoversAfterTwoNodesHaveExchangedAddresses() {
        cluster.map = FakeCluster.createMap(0, 1);
        cluster.refuseRequests(2, ErrorCode.NOT_REPLICA);
        var correctResolver = cluster.resolver;
        cluster.resolver = address -> address.port() == 2 ? List.of(2) : correctResolver.apply(address);
        restartEngine(CONFIG);
        assertThat(runGet().getFailure().code().isRetryable()).isTrue();

        cluster.resolver = correctResolver;

        assertThat(runGet().getResult().isFound()).isFalse();
    }

    @Test
    void triesEveryAddressOfASeedName() {
        cluster.nodes.get(1).mode = Mode.SILENT;
        cluster.nodes.get(2).mode = Mode.STOPPED;
        resolveSeedTo(1, 2, 3);
        restartEngine(CONFIG.withSeeds(List.of(SEED)));

        Outcome<ReadResult> outcome = runGet();

        assertThat(outcome.getResult().isFound()).isFalse();
        assertThat(outcome.latencyMicros).isLessThan(300_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100_000_000})
    void asksTheSeedsAgainAfterEveryKnownNodeWasReplaced(long idleMicros) {
        resolveSeedTo(0);
        restartEngine(CONFIG.withSeeds(List.of(SEED)));
        runPut().getResult();
        cluster.runFor(idleMicros);

        IntStream.range(0, 4).forEach(nodeId -> cluster.nodes.get(nodeId).mode = Mode.STOPPED);
        cluster.replaceNodes(4, 5, 6);
        resolveSeedTo(5);
        cluster.runFor(idleMicros);

        assertThat(runGet().getResult().value()).isEqualTo(VALUE);
    }

    @Test
    void survivesSeedsThatRefuseItForAWhile() {
        resolveSeedTo(0);
        restartEngine(CONFIG.withSeeds(List.of(SEED)));
        cluster.nodes.forEach(node -> node.interceptor =
                request -> new Reply.Failure(request.id(), ErrorCode.UNAUTHENTICATED, "wrong password"));
        cluster.runFor(10_000_000);
        assertThat(checkHealth().detail()).contains("wrong password");

        cluster.nodes.forEach(node -> node.interceptor = request -> null);
        cluster.runFor(5_000_000);

        assertThat(runPut().getResult()).isNotNull();
    }

    @Test
    void healthCheckAsksTheClusterEvenIfTheClientIsIdle() {
        cluster.runFor(130_000_000);
        cluster.liveNodes = NodeSet.of(0, 1, 2);
        assertThat(checkHealth()).isEqualTo(new ClientHealth(true, "s0", 3, 4, "site s0 is available"));

        cluster.nodes.forEach(node -> node.mode = Mode.SILENT);
        assertThat(checkHealth().ready()).isFalse();

        cluster.nodes.forEach(node -> node.mode = Mode.UP);
        cluster.runFor(3_000_000);
        assertThat(checkHealth().ready()).isTrue();
    }

    private void resolveSeedTo(Integer... nodeIds) {
        cluster.resolver = address -> address.equals(SEED) ? List.of(nodeIds) : List.of(address.port() - 1);
    }

    private ClientHealth checkHealth() {
        Outcome<ClientHealth> outcome = cluster.runOperation(engine::checkHealth);
        assertThat(outcome.latencyMicros).isLessThan(1_000_000);
        return outcome.getResult();
    }

    private void failBoundSiteWhileIdle() {
        cluster.runFor(130_000_000);
        cluster.nodes.get(0).mode = Mode.SILENT;
        cluster.liveNodes = NodeSet.of(1, 2, 3);
        cluster.runFor(60_000_000);
    }
}
