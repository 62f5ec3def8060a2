package io.causalkv.backup.task;

import io.causalkv.backup.Futures;
import java.io.IOException;
import java.time.Duration;

/** Keeps one thread's work at or below a rate. Time in which it was slower earns no credit. */
final class Pacer {
    private final long maxUnitsPerSecond;
    private long dueNanos = System.nanoTime();

    /** 0 is no limit. */
    Pacer(long maxUnitsPerSecond) {
        this.maxUnitsPerSecond = maxUnitsPerSecond;
    }

    /** Call it after {@code unitCount} units of work. */
    void waitAfterWork(long unitCount) throws IOException {
        if (maxUnitsPerSecond > 0) {
            long nowNanos = System.nanoTime();
            long remainingNanos = Math.max(0, dueNanos + (long) (1e9 * unitCount / maxUnitsPerSecond) - nowNanos);
            dueNanos = nowNanos + remainingNanos;
            Futures.sleep(Duration.ofNanos(remainingNanos));
        }
    }
}
