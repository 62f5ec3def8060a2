package io.causalkv.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for a condition of another process. */
final class Polling {
    private static final long MAX_INTERVAL_MILLIS = 100;

    /** A check that may do I/O. */
    interface Condition {
        boolean isMet() throws IOException;
    }

    private Polling() {}

    /** Returns whether {@code condition} was met within {@code timeout}. */
    static boolean waitUntil(Condition condition, Duration timeout) throws IOException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (long intervalMillis = 1; !condition.isMet(); intervalMillis *= 2) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            intervalMillis = Math.min(intervalMillis, MAX_INTERVAL_MILLIS);
            try {
                Thread.sleep(intervalMillis);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for a node");
            }
        }
        return true;
    }
}
