package io.causalkv.storage.engine;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The period in which compaction leaves the disk to a catch-up, whose rows would otherwise be rewritten several times while others still wait.
 * It lasts while requests continue, but no longer than replicas have to converge. See journal/cold-main-job.md.
 */
final class CompactionDeferral {
    private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Requests that are further apart belong to different periods. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final AtomicBoolean requested = new AtomicBoolean();
    private boolean hasPeriod;
    private long startNanos;
    private long lastRequestNanos;

    /** Thread-safe. */
    void recordRequest() {
        requested.set(true);
    }

    /** One thread calls it periodically. */
    boolean isActive(long nowNanos) {
        hasPeriod &= nowNanos - lastRequestNanos < MAX_PAUSE_NANOS;
        if (requested.getAndSet(false)) {
            startNanos = hasPeriod ? startNanos : nowNanos;
            lastRequestNanos = nowNanos;
            hasPeriod = true;
        }
        return hasPeriod && nowNanos - startNanos < MAX_DURATION_NANOS;
    }
}
