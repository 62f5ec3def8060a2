package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.FakeCluster.Mode;
import io.causalkv.client.model.Address;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RoutingTest extends EngineFixture {
    @Test
    void usesOnlyTheNearestReplicaWhileItIsWell() {
        Version version = runPut().getResult();
        ReadResult result = runGet().getResult();

        assertThat(result.version()).isEqualTo(version);
        assertThat(result.value()).isEqualTo(VALUE);
        assertThat(cluster.connectionCount).isEqualTo(1);
        assertThat(cluster.listRequests(Request.Get.class).get(0).context().getDotCount())
                .isEqualTo(1);
    }

    @Test
    void prefersItsOwnSiteAmongEquallyNearReplicas() {
        cluster.map = FakeCluster.createMapWithSpacing(0, 0, 0, 1, 2);
        restartEngine(CONFIG.withSite("s2"));

        runGet().getResult();

        assertThat(cluster.listReceivers(Request.Get.class)).containsExactly(2);
    }

    /** The sites are 60 ms apart, so every write is later than the map implies. */
    @Test
    void keepsReadingLocallyAmongWritesIfTheMapStatesNoRoundTrips() {
        cluster.map = FakeCluster.createMapWithSpacing(0, 0, 0, 1, 2);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            FakeCluster.FakeNode node = cluster.nodes.get(nodeId);
            long roundTripMicros = nodeId == 0 ? 0 : 60_000;
            node.interceptor = request -> {
                node.extraDelayMicros = roundTripMicros + (request instanceof Request.Write ? 60_000 : 0);
                return null;
            };
        }
        restartEngine(CONFIG);

        for (int index = 0; index < 200; index++) {
            for (int count = 0; count < 10; count++) {
                engine.putValue(new SessionState(), KEY, VALUE, new Outcome<>());
            }
            cluster.runFor(10_000);
            runGet().getResult();
        }

        assertThat(cluster.listReceivers(Request.Get.class))
                .as("the reads before the other round trips are measured")
                .filteredOn(nodeId -> nodeId != 0)
                .hasSizeLessThan(5);
    }

    @Test
    void skipsReplicasThatAreNotLive() {
        cluster.liveNodes = NodeSet.of(0, 1, 3);
        restartEngine(CONFIG.withSite("s3"));

        runGet().getResult();

        assertThat(cluster.listReceivers(Request.Get.class)).containsExactly(1);
    }

    @Test
    void readsFromAReplicaThatIsNotLiveIfNoOtherAnswers() {
        cluster.liveNodes = NodeSet.of(3);
        cluster.nodes.get(1).mode = Mode.STOPPED;
        cluster.nodes.get(2).mode = Mode.STOPPED;
        restartEngine(CONFIG.withSite("s3"));

        runGet().getResult();

        assertThat(cluster.listReceivers(Request.Get.class)).containsExactly(0);
    }

    @Test
    void setsLastResortOnlyAfterEveryReplicaIsBehind() {
        cluster.nodes.forEach(node ->
                node.interceptor = request -> request instanceof Request.Get get && !get.lastResort()
                        ? new Reply.Failure(get.id(), ErrorCode.REPLICA_BEHIND, "behind")
                        : null);

        runGet().getResult();

        assertThat(cluster.listReceivers(Request.Get.class)).containsExactly(0, 1, 2, 0);
        assertThat(cluster.listRequests(Request.Get.class))
                .extracting(Request.Get::lastResort)
                .containsExactly(false, false, false, true);
    }

    @Test
    void reportsARefusedReadAsAFailureAtTheDeadline() {
        refuseEverywhere(ErrorCode.REPLICA_BEHIND);

        Outcome<ReadResult> outcome = runGet();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.REPLICA_BEHIND);
        assertThat(outcome.latencyMicros).isBetween(5_000_000L, 5_020_000L);
        assertThat(cluster.listRequests(Request.Get.class)).hasSizeLessThan(70);
    }

    @Test
    void hedgesAReadOfASilentNodeAndThenAvoidsTheNode() {
        cluster.nodes.get(0).mode = Mode.SILENT;

        Outcome<ReadResult> hedged = runGet();
        Outcome<ReadResult> diverted = runGet();

        assertThat(hedged.getResult().isFound()).isFalse();
        assertThat(hedged.latencyMicros).isLessThan(80_000);
        assertThat(diverted.latencyMicros).isLessThan(45_000);
        assertThat(engine.getCounters().getHedgeCount()).isEqualTo(1);
    }

    @Test
    void followsANewMap() {
        cluster.map = FakeCluster.createMap(1, 3);
        IntStream.range(0, 3).forEach(nodeId -> cluster.refuseRequests(nodeId, ErrorCode.NOT_REPLICA));

        runGet().getResult();

        assertThat(cluster.listReceivers(Request.Get.class)).endsWith(3);
    }

    @Test
    void followsAMapThatRemovesAReplicaWhileAnotherIsSheddingTheRequest() {
        cluster.refuseRequests(0, ErrorCode.OVERLOADED);
        ClusterMap moved = FakeCluster.createMap(0, 0, 3);
        List<Node> nodes = List.of(moved.getNode(0), moved.getNode(3));

        Outcome<ReadResult> outcome = cluster.runOperation(callback -> {
            engine.getValue(session, KEY, callback);
            cluster.map = moved.createSuccessor(
                    moved.getSites(), nodes, moved.getKeyspaces(), moved.getShards(), moved.getRings());
            engine.installMap(cluster.map);
        });

        outcome.getResult();
        assertThat(cluster.listReceivers(Request.Get.class)).endsWith(3);
    }

    @Test
    void doesNotRetryAPermanentRefusal() {
        refuseEverywhere(ErrorCode.FORBIDDEN);

        assertThat(runGet().getFailure().code()).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(cluster.listRequests(Request.Get.class)).hasSize(1);
    }

    @Test
    void refusesAnUnknownHomeWithoutSending() {
        Outcome<ReadResult> outcome = cluster.runOperation(
                callback -> engine.getValue(session, Key.of("carts", "mars", "alice", ""), callback));

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.UNKNOWN_HOME);
        assertThat(outcome.latencyMicros).isLessThanOrEqualTo(ClientEngine.TICK_MICROS);
        assertThat(cluster.listRequests(Request.Get.class)).isEmpty();
    }

    @Test
    void hedgesOneInTwentyReadsOfANodeThatIsOftenBusy() {
        for (int index = 0; index < 800; index++) {
            cluster.nodes.get(0).serviceMicros = index % 2 == 0 ? 35_000 : 0;
            runGet().getResult();
        }

        assertThat(engine.getCounters().getHedgeCount()).isBetween(1L, 5L + 800 / 20);
    }

    @Test
    void leavesANodeThatAnswersOnlyPingsAfterTheHedgesAreUsedUp() {
        cluster.nodes.get(0).interceptor =
                request -> request instanceof Request.Get ? new Reply.Done(-1, Context.EMPTY) : null;

        for (int index = 0; index < 20; index++) {
            Outcome<ReadResult> outcome = runGet();

            assertThat(outcome.getResult().isFound()).isFalse();
            assertThat(outcome.latencyMicros).isLessThan(700_000);
        }
    }

    @Test
    void takesTheMapAndSiteFromTheFirstSeedThatAnswers() {
        cluster.nodes.get(0).mode = Mode.SILENT;
        restartEngine(EngineConfig.DEFAULT.withSeeds(List.of(new Address("host", 1), new Address("host", 3))));

        runPut().getResult();

        assertThat(getBoundSite()).isEqualTo("s2");
    }

    @Test
    void reportsASeedsPermanentRefusalOnlyIfNoOtherSuppliesTheMap() {
        EngineConfig config = CONFIG.withSeeds(List.of(new Address("host", 4), new Address("host", 1)));
        cluster.nodes.get(3).interceptor =
                request -> new Reply.Failure(request.id(), ErrorCode.UNAUTHENTICATED, "unknown user");
        restartEngine(config);
        assertThat(runPut().getResult()).isEqualTo(runGet().getResult().version());

        cluster.nodes.get(0).mode = Mode.STOPPED;
        restartEngine(config);
        assertThat(runGet().getFailure().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void namesEachSeedThatFailed() {
        cluster.nodes.get(0).mode = Mode.STOPPED;
        restartEngine(CONFIG.withSeeds(List.of(new Address("host", 1))));

        Outcome<ClusterMap> outcome = cluster.runOperation(engine::awaitMap);

        assertThat(outcome.getFailure().message()).contains("host:1 (connection refused)");
        assertThat(outcome.latencyMicros).isLessThan(50_000);
    }

    @Test
    void reportsRefusedCredentialsBeforeTheDeadline() {
        cluster.nodes.forEach(node -> node.interceptor =
                request -> new Reply.Failure(request.id(), ErrorCode.UNAUTHENTICATED, "wrong password"));
        restartEngine(CONFIG);

        Outcome<Version> outcome = runPut();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(outcome.getFailure().isIndeterminate()).isFalse();
        assertThat(outcome.latencyMicros).isLessThan(500_000);
    }

    @Test
    void namesTheSitesIfTheConfiguredOneIsUnknown() {
        restartEngine(CONFIG.withSite("mars"));

        assertThat(runGet().getFailure().message()).contains("mars", "[s0, s1, s2, s3]");
    }
}
