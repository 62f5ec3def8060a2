package io.causalkv.client;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Passes an outcome to the thread that waits for it. {@code CompletableFuture.join} is unfit for that: in a fork-join
 * pool it throws once the pool cannot replace the waiting thread, while the operation continues.
 */
final class BlockingCallback<T> implements Callback<T> {
    private final Semaphore completion = new Semaphore(0);
    private volatile @Nullable T result;
    private volatile @Nullable Failure failure;

    /** Waits, also if the thread is interrupted: only the outcome tells whether a write was saved. */
    T awaitResult() {
        completion.acquireUninterruptibly();
        Failure cause = failure;
        if (cause != null) {
            throw new CausalKvException(cause);
        }
        return Objects.requireNonNull(result);
    }

    @Override
    public void handleSuccess(T value) {
        result = value;
        completion.release();
    }

    @Override
    public void handleFailure(Failure cause) {
        failure = cause;
        completion.release();
    }
}
