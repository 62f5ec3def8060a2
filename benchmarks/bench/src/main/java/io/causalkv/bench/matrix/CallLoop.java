package io.causalkv.bench.matrix;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.model.CausalKvException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Repeats one operation for some time, each time with a new session, and records the outcomes. Used once. */
final class CallLoop {
    private static final int SIGNIFICANT_DIGITS = 2;

    final Histogram latencyNanos = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    final LongAdder failureCount = new LongAdder();
    final LongAdder wrongAnswerCount = new LongAdder();

    private final CausalKvClient client;
    private final Supplier<MatrixOperation.Call> calls;
    private final Pacing pacing;

    /**
     * How calls are made.
     *
     * @param intervalNanos the time between the calls of an open loop, or 0 for a closed loop
     */
    record Pacing(boolean blocking, int maxInFlight, long intervalNanos) {
        static final Pacing BLOCKING = new Pacing(true, 1, 0);
    }

    CallLoop(CausalKvClient client, Supplier<MatrixOperation.Call> calls, Pacing pacing) {
        this.client = client;
        this.calls = calls;
        this.pacing = pacing;
    }

    /** Starts calls for {@code duration}, and returns when all have completed. */
    void runCalls(Duration duration) throws InterruptedException {
        var permits = new Semaphore(pacing.maxInFlight);
        long scheduledNanos = System.nanoTime();
        long endNanos = scheduledNanos + duration.toNanos();
        for (; System.nanoTime() < endNanos; scheduledNanos += pacing.intervalNanos) {
            MatrixOperation.Call call = calls.get();
            while (System.nanoTime() < scheduledNanos) {
                LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            }
            permits.acquire();
            long startNanos = pacing.intervalNanos == 0 ? System.nanoTime() : scheduledNanos;
            var _ = startCall(call).whenComplete((correct, failure) -> {
                if (failure != null) {
                    failureCount.increment();
                } else if (correct) {
                    latencyNanos.recordValue(System.nanoTime() - startNanos);
                } else {
                    wrongAnswerCount.increment();
                }
                permits.release();
            });
        }
        permits.acquire(pacing.maxInFlight);
    }

    private CompletableFuture<Boolean> startCall(MatrixOperation.Call call) {
        try {
            return call.startCall(client.openSession(), pacing.blocking);
        } catch (CausalKvException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
