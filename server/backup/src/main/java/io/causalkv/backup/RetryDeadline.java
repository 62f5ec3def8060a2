package io.causalkv.backup;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A timeout that counts from the first failure since the last progress, so that slow or paced work does not use it up. */
public final class RetryDeadline {
    private final Duration timeout;
    private @Nullable Long failureNanos;

    public RetryDeadline(Duration timeout) {
        this.timeout = timeout;
    }

    public void recordProgress() {
        failureNanos = null;
    }

    public void recordFailure(long nowNanos) {
        failureNanos = failureNanos == null ? nowNanos : failureNanos;
    }

    public boolean hasPassed(long nowNanos) {
        return failureNanos != null && nowNanos - failureNanos >= timeout.toNanos();
    }
}
