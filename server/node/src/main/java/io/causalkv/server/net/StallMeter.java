package io.causalkv.server.net;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Measures the time for which a loop was late: in a paused process, a garbage collection or a long task, or without a core. */
public final class StallMeter {
    private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Stall(long startNanos, long endNanos) {}

    private final ArrayDeque<Stall> recentStalls = new ArrayDeque<>();
    private long totalNanos;

    /** Records an iteration that was due at {@code dueNanos} and has ended at {@code endNanos}. */
    void recordIteration(long dueNanos, long endNanos) {
        if (endNanos - dueNanos >= MIN_STALL_NANOS) {
            totalNanos += endNanos - dueNanos;
            recentStalls.removeIf(stall -> stall.endNanos < endNanos - WINDOW_NANOS);
            recentStalls.add(new Stall(dueNanos, endNanos));
        }
    }

    public long getTotalNanos() {
        return totalNanos;
    }

    /** Returns the stalled share of the five seconds before {@code nowNanos}, from 0 to 1. */
    public double computeRecentShare(long nowNanos) {
        long windowStartNanos = nowNanos - WINDOW_NANOS;
        return recentStalls.stream()
                        .mapToLong(stall -> Math.max(0, stall.endNanos - Math.max(stall.startNanos, windowStartNanos)))
                        .sum()
                / (double) WINDOW_NANOS;
    }
}
