package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OverloadTest extends EngineFixture {
    /** Three replicas that serve 2,000 requests a second each. */
    private static final int CAPACITY_PER_SECOND = 6000;

    private int successCount;
    private long maxLatencyMicros;

    @Test
    void keepsGoodputAtThreeTimesCapacityAndRecovers() {
        cluster.nodes.forEach(node -> node.serviceMicros = 500);
        offerReads(3 * CAPACITY_PER_SECOND, 3);

        successCount = 0;
        offerReads(3 * CAPACITY_PER_SECOND, 10);
        assertThat(successCount).isGreaterThan(10 * CAPACITY_PER_SECOND * 9 / 10);

        offerReads(1000, 3);
        cluster.runFor(1000);
        successCount = 0;
        maxLatencyMicros = 0;
        offerReads(1000, 1);
        assertThat(successCount).isEqualTo(1000);
        assertThat(maxLatencyMicros).isLessThan(5000);
        assertThat(engine.getCounters().getRebindCount()).isZero();
    }

    @Test
    void shortensItsQueuesWhileOverloadLasts() {
        for (FakeCluster.FakeNode node : cluster.nodes) {
            node.serviceMicros = 500;
            node.maxQueueMicros = 100_000;
        }
        offerReads(3 * CAPACITY_PER_SECOND, 6);

        successCount = 0;
        maxLatencyMicros = 0;
        offerReads(3 * CAPACITY_PER_SECOND, 5);

        assertThat(successCount).isGreaterThan(5 * CAPACITY_PER_SECOND * 9 / 10);
        assertThat(maxLatencyMicros).isLessThan(1_000_000);
    }

    @Test
    void refusesNothingDuringTheOverloadAfterANodeReturns() {
        returnNodeToSlowReplicas();

        offerReads(2 * CAPACITY_PER_SECOND, 3);
        cluster.nodes.forEach(node -> node.serviceMicros = 100);
        offerReads(2 * CAPACITY_PER_SECOND, 3);
        cluster.runFor(1_000_000);

        assertThat(successCount).isEqualTo(12 * CAPACITY_PER_SECOND);
    }

    @Test
    void boundsTheRateOfTimersWhateverTheBacklog() {
        returnNodeToSlowReplicas();
        offerReads(60_000, 1);
        long initialCount = engine.getCounters().timerCount;

        cluster.runFor(2_000_000);

        assertThat(engine.getCounters().timerCount - initialCount).isLessThan(2 * 125_000);
        cluster.nodes.forEach(node -> node.serviceMicros = 10);
        cluster.runFor(2_000_000);
        assertThat(successCount).isEqualTo(60_000);
    }

    @Test
    void shortensItsQueuesIfOverloadLastsWhileANodeKeepsReturning() {
        returnNodeToSlowReplicas();
        offerReads(3 * CAPACITY_PER_SECOND, 9);
        cluster.liveNodes = NodeSet.of(0, 1, 2);
        offerReads(3 * CAPACITY_PER_SECOND, 3);
        cluster.liveNodes = NodeSet.of(0, 1, 2, 3);
        offerReads(3 * CAPACITY_PER_SECOND, 2);

        successCount = 0;
        maxLatencyMicros = 0;
        offerReads(3 * CAPACITY_PER_SECOND, 5);

        assertThat(successCount).isGreaterThan(5 * CAPACITY_PER_SECOND * 9 / 10);
        assertThat(maxLatencyMicros).isLessThan(1_000_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"OFF", "HOT_KEYS"})
    void refusesNothingWhenAllReplicasShedBriefly(CacheMode cacheMode) {
        restartEngine(CONFIG.withCacheMode(cacheMode));
        refuseEverywhere(ErrorCode.OVERLOADED);
        IntStream.range(0, 3000).forEach(index -> startRead());
        cluster.runFor(200_000);
        cluster.nodes.forEach(node -> node.interceptor = request -> null);

        offerReads(20_000, 2);
        cluster.runFor(1_000_000);

        assertThat(successCount).isEqualTo(43_000);
    }

    /** The brief overload leaves the links congested, with the lowest concurrency limit and no measured rate. */
    @Test
    void servesALargeMultiGetOfAnIdleClientAfterABriefOverload() {
        refuseEverywhere(ErrorCode.OVERLOADED);
        startRead();
        cluster.runFor(200_000);
        cluster.nodes.forEach(node -> node.interceptor = request -> null);
        List<Key> keys = IntStream.range(0, 2000)
                .mapToObj(index -> Key.of("carts", "user" + index))
                .toList();

        Outcome<List<ReadResult>> outcome = cluster.runOperation(callback -> engine.getValues(session, keys, callback));

        assertThat(outcome.getResult()).hasSize(2000);
    }

    @Test
    void refusesNothingWhileNodesAreSlowButNotSaturated() {
        // Connects to all replicas first, so that their measured round trips do not include the delay.
        refuseEverywhere(ErrorCode.RECOVERING);
        startRead();
        cluster.runFor(500_000);
        cluster.nodes.forEach(node -> node.interceptor = request -> null);
        offerReads(5000, 1);
        cluster.nodes.forEach(node -> node.extraDelayMicros = 300_000);

        offerReads(5000, 10);
        cluster.runFor(1_000_000);

        assertThat(successCount).isEqualTo(55_001);
    }

    @Test
    void refusesNothingWhileOnlyTheNearestReplicaIsSaturated() {
        FakeCluster.FakeNode nearest = cluster.nodes.get(0);
        nearest.serviceMicros = 10_000;
        nearest.maxQueueMicros = 100_000;
        cluster.nodes.get(1).extraDelayMicros = 200_000;
        cluster.nodes.get(2).extraDelayMicros = 200_000;

        offerReads(2000, 10);
        cluster.runFor(5_000_000);

        assertThat(successCount).isEqualTo(20_000);
    }

    @Test
    void refusesNothingWhileOnlyTheNearestReplicaShedsAllRequests() {
        cluster.refuseRequests(0, ErrorCode.OVERLOADED);

        offerReads(5000, 10);
        cluster.runFor(5_000_000);

        assertThat(successCount).isEqualTo(50_000);
    }

    @Test
    void keepsWritesWaitingWhileTheirSecondReplicaShedsDuringItsStart() {
        cluster.refuseRequests(0, ErrorCode.NOT_ENOUGH_REPLICAS);
        cluster.refuseRequests(1, ErrorCode.OVERLOADED);
        cluster.nodes.get(1).available = false;
        cluster.nodes.get(2).mode = FakeCluster.Mode.STOPPED;
        var failures = new ArrayList<Failure>();

        for (int millisecond = 0; millisecond < 2000; millisecond++) {
            engine.putValue(new SessionState(), KEY, new byte[1], Callback.of(version -> {}, failures::add));
            cluster.runFor(1000);
        }

        assertThat(failures).isEmpty();
    }

    @Test
    void sendsNoExcessToAReplicaThatIsCatchingUp() {
        cluster.nodes.get(0).serviceMicros = 1000;
        cluster.refuseRequests(1, ErrorCode.REPLICA_BEHIND);
        cluster.nodes.get(1).available = false;
        cluster.nodes.get(2).mode = FakeCluster.Mode.STOPPED;
        cluster.liveNodes = NodeSet.of(0, 3);
        cluster.runFor(500_000);

        offerReads(3000, 6);

        assertThat(cluster.listReceivers(Request.Get.class)).containsOnly(0);
    }

    @Test
    void servesABurstAboveTheConcurrencyLimit() {
        cluster.nodes.forEach(node -> node.serviceMicros = 10);

        IntStream.range(0, 50_000).forEach(index -> startRead());
        cluster.runFor(1_000_000);

        assertThat(successCount).isEqualTo(50_000);
    }

    @Test
    void refusesAtOnceAboveTheOperationLimit() {
        restartEngine(CONFIG.withMaxOperations(2));
        startRead();
        startRead();

        Outcome<Version> outcome = runPut();

        assertThat(outcome.getFailure().code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(outcome.getFailure().isIndeterminate()).isFalse();
        assertThat(outcome.latencyMicros).isZero();
    }

    @Test
    void countsEachMultiGetAndBatchAsOneOperation() {
        restartEngine(CONFIG.withMaxOperations(2));
        List<Key> keys = IntStream.range(0, 10)
                .mapToObj(index -> Key.of("carts", "user" + index))
                .toList();
        for (int round = 0; round < 2; round++) {
            var read = new Outcome<List<ReadResult>>();
            var batch = new Outcome<List<WriteOutcome>>();
            var excess = new Outcome<List<ReadResult>>();

            engine.getValues(session, keys, read);
            engine.writeBatch(
                    session, keys.stream().map(key -> new Mutation(key, VALUE)).toList(), batch);
            engine.getValues(session, keys, excess);
            cluster.runFor(1_000_000);

            assertThat(read.getResult()).hasSize(10);
            assertThat(batch.getResult()).extracting(WriteOutcome::failure).containsOnlyNulls();
            assertThat(excess.getFailure().code()).isEqualTo(ErrorCode.OVERLOADED);
        }
    }

    @Test
    void limitsRetriesWhenNodesShedLoad() {
        refuseEverywhere(ErrorCode.OVERLOADED);

        offerReads(10_000, 5);

        assertThat(engine.getCounters().getAttemptCount()).isBetween(50_000L, 65_000L);
    }

    private void returnNodeToSlowReplicas() {
        cluster.liveNodes = NodeSet.of(0, 1, 2);
        offerReads(1000, 2);
        cluster.liveNodes = NodeSet.of(0, 1, 2, 3);
        offerReads(1000, 1);
        cluster.runFor(100_000);
        successCount = 0;
        for (FakeCluster.FakeNode node : cluster.nodes) {
            node.serviceMicros = 500;
            node.maxQueueMicros = 100_000;
        }
    }

    private void offerReads(int ratePerSecond, int seconds) {
        for (int millisecond = 0; millisecond < 1000 * seconds; millisecond++) {
            IntStream.range(0, ratePerSecond / 1000).forEach(index -> startRead());
            cluster.runFor(1000);
        }
    }

    private void startRead() {
        long startMicros = cluster.getMonotonicMicros();
        engine.getValue(
                new SessionState(),
                KEY,
                Callback.of(
                        result -> {
                            successCount++;
                            maxLatencyMicros = Math.max(maxLatencyMicros, cluster.getMonotonicMicros() - startMicros);
                        },
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED)));
    }
}
