package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import java.util.function.Consumer;

/**
 * Receives the outcome of an operation exactly once, on the engine's thread. It must not block or throw. If the JVM fails
 * within {@link #handleSuccess}, as for lack of memory, a call of {@link #handleFailure} follows.
 */
public interface Callback<T> {
    void handleSuccess(T result);

    void handleFailure(Failure failure);

    static <T> Callback<T> of(Consumer<? super T> onSuccess, Consumer<Failure> onFailure) {
        return new Callback<>() {
            @Override
            public void handleSuccess(T result) {
                onSuccess.accept(result);
            }

            @Override
            public void handleFailure(Failure failure) {
                onFailure.accept(failure);
            }
        };
    }
}
