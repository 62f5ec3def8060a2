package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;

/** Bounds the operations of one kind that are in progress. */
final class OperationQuota {
    static final Failure EXHAUSTED =
            new Failure(ErrorCode.OVERLOADED, "the client has its maximum number of operations in progress");

    private int availableCount;

    OperationQuota(int limit) {
        availableCount = limit;
    }

    boolean tryAcquire() {
        if (availableCount == 0) {
            return false;
        }
        availableCount--;
        return true;
    }

    void release() {
        availableCount++;
    }

    /** Returns a callback that calls {@link #release} before it passes the outcome to {@code callback}. */
    <T> Callback<T> releaseOnOutcome(Callback<T> callback) {
        return new Callback<>() {
            private boolean released;

            @Override
            public void handleSuccess(T result) {
                releaseOnce();
                callback.handleSuccess(result);
            }

            @Override
            public void handleFailure(Failure failure) {
                releaseOnce();
                callback.handleFailure(failure);
            }

            private void releaseOnce() {
                if (!released) {
                    released = true;
                    release();
                }
            }
        };
    }
}
