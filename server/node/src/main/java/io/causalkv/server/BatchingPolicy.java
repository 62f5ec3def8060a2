package io.causalkv.server;

import io.causalkv.server.config.ServerLimits;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether the node handles each event at once, or polls its sockets and writes its log at fixed intervals. See
 * journal/cost-at-low-rates.md.
 *
 * <p>A wake-up, a socket write or an fsync costs more than several requests, so batching saves most of the CPU time.
 * It suits independent clients, whose requests arrive at the same rate whatever their latency. It would throttle clients
 * that send their next request when they get a reply. The rate alone does not tell the two apart, so the node
 * occasionally <em>probes</em>: it switches to the other mode for a few milliseconds, and sees whether the rate of
 * arrivals changes.
 */
final class BatchingPolicy {
    /** Heartbeats, acknowledgments and the log wake a node more often than its arrivals do, so polls save time from this rate on. */
    private static final double MIN_ARRIVALS_PER_SECOND = 350;

    /** The commit intervals after the last batch for which records that no client waits for may wait for an urgent one. */
    private static final int DEFERRAL_INTERVAL_COUNT = 4;

    private static final long MEASUREMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With fewer arrivals, the rate would often seem to fall by chance, so the measurement continues, for up to three times as long. */
    private static final int MIN_MEASURED_ARRIVAL_COUNT = 150;

    private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
    private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** The node batches if that keeps this fraction of the rate of arrivals. */
    private static final double MIN_RATE_RATIO = 0.75;

    private enum State {
        IMMEDIATE(false),
        PROBING_BATCHES(true),
        /** A probe has started the batching, which the next measurement must confirm. */
        UNCONFIRMED(true),
        BATCHING(true),
        PROBING_IMMEDIATE(false);

        final boolean batches;

        State(boolean batches) {
            this.batches = batches;
        }
    }

    private final long pollIntervalNanos;
    private final long commitIntervalNanos;
    private State state = State.IMMEDIATE;
    private long lastBatchNanos;
    private long probeIntervalNanos = MEASUREMENT_NANOS;
    private long nextProbeNanos;

    /** The arrivals per nanosecond in the last measurement, which precedes a probe. */
    private double measuredRate;

    private long periodStartNanos;
    private long periodArrivalCount;
    private long iterationArrivalCount;

    /** Whether an iteration of this period had several arrivals. Requests that come one at a time are never probed. */
    private boolean concurrent;

    BatchingPolicy(ServerLimits limits) {
        pollIntervalNanos = TimeUnit.MICROSECONDS.toNanos(limits.pollIntervalMicros());
        commitIntervalNanos = TimeUnit.MICROSECONDS.toNanos(limits.groupCommitMicros());
    }

    /** Counts client requests, or entries from a peer. */
    void countArrivals(int count) {
        iterationArrivalCount += count;
    }

    void finishIteration(long nowNanos) {
        periodArrivalCount += iterationArrivalCount;
        concurrent |= iterationArrivalCount > 1;
        iterationArrivalCount = 0;
        long periodNanos = nowNanos - periodStartNanos;
        boolean probing = state == State.PROBING_BATCHES || state == State.PROBING_IMMEDIATE;
        long measurementNanos =
                periodArrivalCount < MIN_MEASURED_ARRIVAL_COUNT ? 3 * MEASUREMENT_NANOS : MEASUREMENT_NANOS;
        if (periodNanos < (probing ? PROBE_NANOS : measurementNanos)) {
            return;
        }
        if (probing) {
            finishProbe(measuredRate * periodNanos, nowNanos);
        } else {
            finishMeasurement(periodNanos, nowNanos);
        }
        periodStartNanos = nowNanos;
        periodArrivalCount = 0;
        concurrent = false;
    }

    long getPollIntervalNanos() {
        return state.batches ? pollIntervalNanos : 0;
    }

    long getNextBatchNanos(boolean isUrgent) {
        return lastBatchNanos + (state.batches ? (isUrgent ? 1 : DEFERRAL_INTERVAL_COUNT) * commitIntervalNanos : 0);
    }

    void recordBatch(long nowNanos) {
        lastBatchNanos = nowNanos;
    }

    private void finishMeasurement(long periodNanos, long nowNanos) {
        boolean rateHasFallen = periodArrivalCount < measuredRate * periodNanos * MIN_RATE_RATIO;
        measuredRate = (double) periodArrivalCount / periodNanos;
        if (rateHasFallen && state == State.UNCONFIRMED) {
            // A probe is too short to see that it throttles a client whose requests take milliseconds.
            state = State.IMMEDIATE;
            probeIntervalNanos = MAX_PROBE_INTERVAL_NANOS;
            nextProbeNanos = nowNanos + RETRY_INTERVAL_NANOS;
            return;
        }
        if (rateHasFallen && state.batches) {
            nextProbeNanos = nowNanos;
        }
        if (!concurrent || measuredRate * 1e9 < MIN_ARRIVALS_PER_SECOND) {
            // Near the minimum, single measurements miss it by chance, which must not end the wait for a retry.
            nextProbeNanos = state.batches ? nowNanos : nextProbeNanos;
            state = State.IMMEDIATE;
        } else if (nowNanos >= nextProbeNanos) {
            state = state.batches ? State.PROBING_IMMEDIATE : State.PROBING_BATCHES;
        } else if (state == State.UNCONFIRMED) {
            state = State.BATCHING;
        }
    }

    /** {@code expectedCount} is the number of arrivals if the mode has no effect on them. */
    private void finishProbe(double expectedCount, long nowNanos) {
        boolean wasBatching = state == State.PROBING_IMMEDIATE;
        // A probe sees few arrivals, so ending the batching needs a margin of three standard deviations.
        boolean shouldBatch = wasBatching
                ? periodArrivalCount <= expectedCount / MIN_RATE_RATIO + 3 * Math.sqrt(expectedCount)
                : periodArrivalCount >= expectedCount * MIN_RATE_RATIO;
        // A change may be an error, so it is checked soon. Each confirmation doubles the interval.
        probeIntervalNanos = shouldBatch == wasBatching
                ? Math.min(2 * probeIntervalNanos, MAX_PROBE_INTERVAL_NANOS)
                : MEASUREMENT_NANOS;
        nextProbeNanos = nowNanos + probeIntervalNanos;
        if (shouldBatch) {
            state = wasBatching ? State.BATCHING : State.UNCONFIRMED;
        } else {
            state = State.IMMEDIATE;
        }
    }
}
