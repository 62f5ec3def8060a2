package io.causalkv.client;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.token.TokenKey;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.TokenKeysCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The token keys that a secured cluster derives for the client's user, as an engine last fetched them. Thread-safe. */
final class ClusterTokenKeys implements Callback<byte[]> {
    /** Above the interval at which an engine in use fetches the keys. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final CompletableFuture<Optional<Failure>> firstOutcome = new CompletableFuture<>();
    private volatile List<TokenKey> keys = List.of();
    private volatile long fetchedNanos;

    /** Returns whether the keys must be fetched before their next use, because a rotation may have revoked them. */
    boolean isStale() {
        return System.nanoTime() - fetchedNanos > MAX_AGE_NANOS;
    }

    List<TokenKey> getKeys() {
        return keys;
    }

    /** Waits for the first fetch, and throws a {@link CausalKvException} unless it succeeds in time. */
    @SuppressWarnings("FutureReturnValueIgnored") // The stage cannot fail.
    void awaitKeys(long timeoutMicros) {
        var timeout = new Failure(
                ErrorCode.UNREACHABLE, "a seed supplied the cluster map, but no node in it supplied the token keys");
        var callback = new BlockingCallback<Optional<Failure>>();
        firstOutcome
                .completeOnTimeout(Optional.of(timeout), timeoutMicros, TimeUnit.MICROSECONDS)
                .thenAccept(callback::handleSuccess);
        Optional<Failure> failure = callback.awaitResult();
        if (failure.isPresent()) {
            throw new CausalKvException(failure.get());
        }
    }

    @Override
    public void handleSuccess(byte[] payload) {
        keys = TokenKeysCodec.decodeSecrets(payload).stream().map(TokenKey::new).toList();
        fetchedNanos = System.nanoTime();
        firstOutcome.complete(Optional.empty());
    }

    @Override
    public void handleFailure(Failure failure) {
        firstOutcome.complete(Optional.of(failure));
    }
}
