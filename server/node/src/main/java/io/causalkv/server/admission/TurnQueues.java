package io.causalkv.server.admission;

import io.causalkv.server.admission.RequestScheduler.RequestSource;
import io.causalkv.server.admission.RequestScheduler.TurnClass;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** A FIFO queue for each {@link TurnClass}. Those that have turns share the time equally, by start-time fair queuing. */
final class TurnQueues {
    /** A turn that seems longer has included a pause of the process, for which its class must not wait. */
    private static final long MAX_CHARGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final class TurnQueue {
        final ArrayDeque<RequestSource> sources = new ArrayDeque<>();

        /** The virtual time at which its next turn starts. */
        long startNanos;
    }

    private final TurnQueue[] queues =
            Stream.of(TurnClass.values()).map(_ -> new TurnQueue()).toArray(TurnQueue[]::new);

    /** The virtual time at which the last turn started. A queue saves no time while it is empty. */
    private long virtualNanos;

    private int turnCount;

    @SuppressWarnings("EnumOrdinal")
    void addTurn(TurnClass turnClass, RequestSource source) {
        TurnQueue queue = queues[turnClass.ordinal()];
        queue.startNanos = Math.max(queue.startNanos, virtualNanos);
        queue.sources.add(source);
        turnCount++;
    }

    boolean isEmpty() {
        return turnCount == 0;
    }

    /** Runs one turn, which lasts from {@code nowNanos} until the time of {@code clock} after it. */
    void runNextTurn(long nowNanos, LongSupplier clock) {
        TurnQueue next = null;
        for (TurnQueue queue : queues) {
            if (!queue.sources.isEmpty() && (next == null || queue.startNanos < next.startNanos)) {
                next = queue;
            }
        }
        virtualNanos = Objects.requireNonNull(next).startNanos;
        turnCount--;
        next.sources.remove().serveRequests();
        next.startNanos += Math.min(clock.getAsLong() - nowNanos, MAX_CHARGE_NANOS);
    }
}
