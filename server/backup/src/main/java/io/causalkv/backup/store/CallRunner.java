package io.causalkv.backup.store;

import io.causalkv.backup.Futures;
import io.causalkv.backup.RetryDeadline;
import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;

/**
 * Runs the calls of one store, each on a thread of its own. Neither a write to a socket nor a call to a network file system has a
 * timeout, and the latter cannot be interrupted, so the caller abandons a call that makes no progress. Thread-safe.
 */
final class CallRunner {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** For how long a caller lets an interrupted call remove its temporary file. */
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(5);

    /** Bounds the threads that one hung store takes from the process. */
    private static final int MAX_ABANDONED_CALLS = 64;

    private static final Map<String, AtomicInteger> ABANDONED_COUNTS_BY_URL = new ConcurrentHashMap<>();

    /** A call that reports each step of its work. */
    interface ProgressingCall<T> {
        T call(Runnable onProgress) throws IOException;
    }

    private final ThreadFactory threads;
    private final Duration idleTimeout;
    private final Duration retryTimeout;
    private final AtomicInteger abandonedCount;
    private volatile boolean hasSucceeded;

    /**
     * @param idleTimeout a call fails after this long without progress
     * @param retryTimeout for how long after its first failure a call is repeated
     */
    CallRunner(String url, ThreadFactory threads, Duration idleTimeout, Duration retryTimeout) {
        this.threads = threads;
        this.idleTimeout = idleTimeout;
        this.retryTimeout = retryTimeout;
        abandonedCount = ABANDONED_COUNTS_BY_URL.computeIfAbsent(url, _ -> new AtomicInteger());
    }

    /** Repeats {@code attempt} unless the store refuses it, or its address has never worked. */
    <T> T repeatCall(StoreCall<T> attempt) throws IOException {
        var deadline = new RetryDeadline(retryTimeout);
        while (true) {
            try {
                T result = attempt.call();
                hasSucceeded = true;
                return result;
            } catch (IOException e) {
                deadline.recordFailure(System.nanoTime());
                if (e instanceof StoreRefusedException
                        || (!hasSucceeded && isAddressFailure(e))
                        || deadline.hasPassed(System.nanoTime())) {
                    throw e;
                }
                Futures.sleep(RETRY_DELAY);
            }
        }
    }

    /** Runs one attempt. {@code description} completes "cannot". */
    <T> T runCall(String description, ProgressingCall<T> call) throws IOException {
        if (abandonedCount.get() >= MAX_ABANDONED_CALLS) {
            throw new IOException("cannot " + description + ": " + MAX_ABANDONED_CALLS
                    + " earlier calls to the store have not returned");
        }
        var progressNanos = new AtomicLong(System.nanoTime());
        var result = new CompletableFuture<T>();
        Thread thread = threads.newThread(() ->
                completeCall(result, () -> call.call(() -> progressNanos.set(System.nanoTime()))));
        thread.start();
        try {
            for (Duration remaining = idleTimeout;
                    remaining.isPositive() && !thread.join(remaining);
                    remaining = idleTimeout.minusNanos(System.nanoTime() - progressNanos.get())) {
                // The call may have made progress meanwhile.
            }
            if (abandonCall(thread, result)) {
                throw new IOException("cannot " + description + ": no progress for " + idleTimeout.toSeconds() + " s");
            }
        } catch (InterruptedException _) {
            abandonCall(thread, result);
            try {
                thread.join(CLEANUP_TIMEOUT);
            } catch (InterruptedException _) {
                // The flag is set below.
            }
            throw Futures.createInterruption();
        }
        return Futures.waitForResult(result);
    }

    /** Returns false if the call has ended. */
    private boolean abandonCall(Thread thread, CompletableFuture<?> result) {
        if (!result.cancel(false)) {
            return false;
        }
        abandonedCount.incrementAndGet();
        thread.interrupt();
        return true;
    }

    private <T> void completeCall(CompletableFuture<T> result, StoreCall<T> call) {
        try {
            T value = call.call();
            if (!result.complete(value) && value instanceof Closeable unused) {
                unused.close();
            }
        } catch (IOException | RuntimeException | Error e) {
            result.completeExceptionally(e);
        }
        if (result.isCancelled()) {
            abandonedCount.decrementAndGet();
        }
    }

    private static boolean isAddressFailure(IOException failure) {
        return Stream.iterate((Throwable) failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof ConnectException
                        || cause instanceof UnknownHostException
                        || cause instanceof SSLHandshakeException);
    }
}
