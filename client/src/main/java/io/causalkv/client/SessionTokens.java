package io.causalkv.client;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.engine.TokenBudget;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.InvalidInputException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Exports and imports the tokens of one engine's sessions, on the caller's thread unless a node must be asked.
 *
 * @param clusterKeys the keys of {@code codec} if they come from the cluster, which then verifies other users' tokens
 */
record SessionTokens(
        EngineThread thread, TokenCodec codec, @Nullable ClusterTokenKeys clusterKeys) {
    /** After this time an export uses the keys that it has: without a token, the session would lose its causal past. */
    private static final long EXPORT_KEY_WAIT_MICROS = 1_000_000;

    String exportToken(SessionState state) {
        long startNanos = System.nanoTime();
        SessionState snapshot = TokenBudget.findFittingSnapshot(state);
        return encodeToken(snapshot != null ? snapshot : thread.runTask(createCompaction(state)), startNanos);
    }

    /** Returns a short token, or else one of any length: it is the only record of the request's operations. */
    String exportCookieToken(SessionState state) {
        long startNanos = System.nanoTime();
        SessionState exported = state.copyState();
        if (!TokenBudget.fitsCookie(exported.getContext())) {
            try {
                exported = thread.runTask((engine, callback) -> engine.compactForCookie(state, callback));
            } catch (CausalKvException uncompacted) {
                exported = state.copyState();
            }
        }
        return encodeToken(exported, startNanos);
    }

    private String encodeToken(SessionState exported, long startNanos) {
        if (hasStaleKeys()) {
            try {
                thread.runTask(createExportRefresh(startNanos));
            } catch (CausalKvException unreachable) {
                // See EXPORT_KEY_WAIT_MICROS.
            }
        }
        return codec.encodeText(exported);
    }

    CompletableFuture<String> exportTokenAsync(SessionState state) {
        long startNanos = System.nanoTime();
        SessionState snapshot = TokenBudget.findFittingSnapshot(state);
        CompletableFuture<SessionState> compacted = snapshot != null
                ? CompletableFuture.completedFuture(snapshot)
                : thread.submitTask(createCompaction(state));
        return compacted.thenCompose(exported -> hasStaleKeys()
                ? thread.submitTask(createExportRefresh(startNanos))
                        .handle((refreshed, error) -> codec.encodeText(exported))
                : CompletableFuture.completedFuture(codec.encodeText(exported)));
    }

    /** Merges {@code token} into {@code state} and returns null, or returns a task that does so and reports {@code result}. */
    <T> EngineThread.@Nullable Task<T> beginImport(String token, SessionState state, T result) {
        byte[] bytes;
        SessionState imported;
        boolean staleKeys = hasStaleKeys();
        try {
            bytes = TokenCodec.decodeBase64(token);
            imported = decodeLocally(bytes);
        } catch (InvalidInputException e) {
            throw new CausalKvException(new Failure(e.getCode(), String.valueOf(e.getMessage())));
        }
        if (imported != null && !staleKeys && !TokenCodec.isAheadOfTime(imported, thread.getClusterTimeMicros())) {
            state.mergeState(imported);
            return null;
        }
        return (engine, callback) -> {
            Callback<SessionState> merger = Callback.of(
                    decoded -> {
                        state.mergeState(decoded);
                        callback.handleSuccess(result);
                    },
                    callback::handleFailure);
            if (hasStaleKeys()) {
                engine.refreshTokenKeys(
                        Long.MAX_VALUE,
                        Callback.of(refreshed -> verifyToken(engine, bytes, merger), merger::handleFailure));
            } else {
                verifyToken(engine, bytes, merger);
            }
        };
    }

    /** Returns null for a token that only a node can verify. The token's time is not checked. */
    private @Nullable SessionState decodeLocally(byte[] token) {
        return clusterKeys == null ? codec.decodeBytes(token, 0) : codec.tryDecodeBytes(token, 0);
    }

    private void verifyToken(ClientEngine engine, byte[] token, Callback<SessionState> callback) {
        if (decodeLocally(token) != null) {
            checkTime(engine, token, callback);
        } else {
            engine.exchangeToken(
                    token, Callback.of(exchanged -> checkTime(engine, exchanged, callback), callback::handleFailure));
        }
    }

    private void checkTime(ClientEngine engine, byte[] token, Callback<SessionState> callback) {
        engine.importToken(timeMicros -> codec.decodeBytes(token, timeMicros), callback);
    }

    private boolean hasStaleKeys() {
        return clusterKeys != null && clusterKeys.isStale();
    }

    private static EngineThread.Task<SessionState> createCompaction(SessionState state) {
        return (engine, callback) -> engine.compactSession(state, callback);
    }

    private static EngineThread.Task<Boolean> createExportRefresh(long startNanos) {
        long waitMicros = EXPORT_KEY_WAIT_MICROS - TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
        return (engine, callback) -> engine.refreshTokenKeys(waitMicros, callback);
    }
}
