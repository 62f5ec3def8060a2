package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.server.config.ServerLimits;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the policy against models of clients, in simulated time. */
class BatchingPolicyTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long ITERATION_NANOS = 30_000;

    private final BatchingPolicy policy = new BatchingPolicy(ServerLimits.DEFAULT);
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;
    private long thinkNanos = 100_000;
    private int requestsPerCall = 1;
    private int pollsPerCall;

    @ParameterizedTest
    @ValueSource(ints = {1_500, 6_000, 100_000})
    void batchesIndependentArrivals(int arrivalsPerSecond) {
        assertThat(measureBatchedFraction(arrivalsPerSecond, 0, 30)).isGreaterThan(0.95);
    }

    @Test
    void mostlyBatchesTheArrivalsOfAQuietNode() {
        assertThat(measureBatchedFraction(600, 0, 60)).isGreaterThan(0.8);
    }

    @Test
    void defersABatchThatIsNotUrgentOnlyUnderLoad() {
        assertThat(policy.getNextBatchNanos(false)).isEqualTo(policy.getNextBatchNanos(true));

        measureBatchedFraction(6_000, 0, 10);

        assertThat(policy.getNextBatchNanos(false)).isGreaterThan(policy.getNextBatchNanos(true));
    }

    @Test
    void doesNotBatchSparseArrivals() {
        assertThat(measureBatchedFraction(200, 0, 30)).isZero();
    }

    @Test
    void neverDelaysOneSynchronousClient() {
        assertThat(measureBatchedFraction(0, 1, 30)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 16, 64})
    void onlyProbesSeveralSynchronousClients(int clientCount) {
        assertThat(measureBatchedFraction(0, clientCount, 10)).isLessThan(0.01);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16})
    void stopsBatchingOnceOnlySynchronousClientsRemain(int clientCount) {
        measureBatchedFraction(6_000, 0, 10);
        measureBatchedFraction(0, clientCount, 3);

        assertThat(measureBatchedFraction(0, clientCount, 10)).isLessThan(0.01);
    }

    @Test
    void rarelyDelaysOneSynchronousWriterOfBatches() {
        thinkNanos = 4_000_000;
        requestsPerCall = 10;
        pollsPerCall = 1;

        assertThat(measureBatchedFraction(0, 1, 30)).isLessThan(0.05);
    }

    /** Returns the fraction of the time in which the policy batches. */
    private double measureBatchedFraction(int arrivalsPerSecond, int synchronousClientCount, int seconds) {
        var clientArrivals = new PriorityQueue<Long>();
        clientArrivals.add(Long.MAX_VALUE);
        random.longs(synchronousClientCount, nowNanos, nowNanos + thinkNanos).forEach(clientArrivals::add);
        long independentArrival = arrivalsPerSecond == 0 ? Long.MAX_VALUE : nowNanos;
        long batchedNanos = 0;
        for (long endNanos = nowNanos + seconds * SECOND_NANOS; nowNanos < endNanos; ) {
            while (independentArrival <= nowNanos) {
                policy.countArrivals(1);
                independentArrival += (long) (random.nextExponential() * 1e9 / arrivalsPerSecond);
            }
            while (clientArrivals.element() <= nowNanos) {
                policy.countArrivals(requestsPerCall);
                clientArrivals.remove();
                clientArrivals.add(nowNanos + thinkNanos + pollsPerCall * policy.getPollIntervalNanos());
            }
            policy.finishIteration(nowNanos);
            long nextNanos = Math.max(
                    nowNanos + Math.max(ITERATION_NANOS, policy.getPollIntervalNanos()),
                    Math.min(independentArrival, clientArrivals.element()));
            batchedNanos += policy.getPollIntervalNanos() > 0 ? nextNanos - nowNanos : 0;
            nowNanos = nextNanos;
        }
        return (double) batchedNanos / (seconds * SECOND_NANOS);
    }
}
