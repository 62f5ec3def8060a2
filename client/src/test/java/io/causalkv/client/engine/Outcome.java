package io.causalkv.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Records the outcome of an operation, and checks that there is only one. */
final class Outcome<T> implements Callback<T> {
    long latencyMicros;
    private @Nullable T result;
    private @Nullable Failure failure;

    boolean isDone() {
        return result != null || failure != null;
    }

    boolean isSuccess() {
        return result != null;
    }

    T getResult() {
        assertThat(failure).isNull();
        return Objects.requireNonNull(result);
    }

    Failure getFailure() {
        assertThat(result).isNull();
        return Objects.requireNonNull(failure);
    }

    @Override
    public void handleSuccess(T value) {
        assertThat(isDone()).isFalse();
        result = value;
    }

    @Override
    public void handleFailure(Failure cause) {
        assertThat(isDone()).isFalse();
        failure = cause;
    }
}
