package io.causalkv.monitoring;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets any number of callers share at most one fetch per interval. Thread-safe. */
final class SharedFetch<T> {
    private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
    private static final long FAILURE_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final Duration TIMEOUT_AFTER_FAILURE = Duration.ofMillis(400);

    private @Nullable CompletableFuture<T> latest;
    private long startNanos;
    private boolean previousFailed;

    /** Returns the running or recent fetch, or starts one with {@code source}, whose result must always complete. */
    synchronized CompletableFuture<T> fetchValue(Supplier<CompletableFuture<T>> source) {
        long ageNanos = System.nanoTime() - startNanos;
        if (latest == null || (latest.isDone() && ageNanos >= INTERVAL_NANOS)) {
            previousFailed = latest != null && latest.isCompletedExceptionally() && ageNanos < FAILURE_MEMORY_NANOS;
            startNanos += ageNanos;
            latest = source.get();
        }
        return latest.copy();
    }

    /**
     * As {@link #fetchValue}, but gives {@code fallback} on failure or timeout, sooner if the last fetch failed too.
     */
    synchronized CompletableFuture<T> fetchValueOrElse(
            Supplier<CompletableFuture<T>> source, Duration timeout, T fallback) {
        CompletableFuture<T> value = fetchValue(source);
        return value.orTimeout((previousFailed ? TIMEOUT_AFTER_FAILURE : timeout).toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> fallback);
    }
}
