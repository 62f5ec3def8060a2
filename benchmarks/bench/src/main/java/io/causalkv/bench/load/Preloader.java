package io.causalkv.bench.load;

import io.causalkv.bench.data.KeyspaceData;
import io.causalkv.bench.data.ValueCodec;
import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.server.admin.DumpEntry;
import java.io.IOException;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Writes keys as independent writes, each with a session of its own, and then waits until the frontier covers the last
 * one. Runs on a worker's thread.
 */
final class Preloader {
    private static final long PRELOAD_WRITE_ID = 0;
    private static final int MIN_WRITE_COST_BYTES = 2048;
    private static final int INITIAL_WINDOW_BYTES = 64 << 10;
    private static final long RETRY_DELAY_MICROS = 100_000;
    private static final long POLL_INTERVAL_MICROS = 50_000;
    private static final long STALL_TIMEOUT_NANOS = 120_000_000_000L;

    private final Worker worker;
    private final ClientEngine engine;
    private final PrimitiveIterator.OfInt keyIds;
    private final long maxWindowBytes;
    private final LongAdder loadedCount;
    private final CompletableFuture<Context> result = new CompletableFuture<>();
    /** Doubles with each round trip, so that nodes whose code is not yet compiled are not flooded. */
    private long windowBytes = INITIAL_WINDOW_BYTES;

    private long inFlightBytes;
    private long lastProgressNanos = System.nanoTime();
    private SessionState latestSession = new SessionState();
    private int latestKeyId;

    Preloader(
            Worker worker,
            ClientEngine engine,
            PrimitiveIterator.OfInt keyIds,
            long maxWindowBytes,
            LongAdder loadedCount) {
        this.worker = worker;
        this.engine = engine;
        this.keyIds = keyIds;
        this.maxWindowBytes = Math.max(INITIAL_WINDOW_BYTES, maxWindowBytes);
        this.loadedCount = loadedCount;
    }

    /** Returns a context with no explicit dot that covers all the writes. */
    CompletableFuture<Context> startPreload() {
        fillWindow();
        return result;
    }

    private void fillWindow() {
        while (inFlightBytes < windowBytes && keyIds.hasNext() && !result.isDone()) {
            int keyId = keyIds.nextInt();
            KeyspaceData data = worker.shared.plan.dataset().getKeyspaceOf(keyId);
            byte[] value = ValueCodec.createValue(data.getLoad().valueSize(), keyId, PRELOAD_WRITE_ID);
            inFlightBytes += computeCost(value);
            writeKey(new SessionState(), data.createKey(keyId), keyId, value);
        }
        if (inFlightBytes == 0) {
            awaitFrontier();
        }
    }

    /** A retry keeps {@code session}, so its version is newer than that of an indeterminate attempt. */
    private void writeKey(SessionState session, Key key, int keyId, byte[] value) {
        Callback<Version> callback = Callback.of(
                version -> {
                    worker.recorder.recordPreload(
                            keyId, version.timestamp(), version.id(), DumpEntry.computeChecksum(value));
                    loadedCount.increment();
                    lastProgressNanos = System.nanoTime();
                    if (session.getMaxTimestamp() > latestSession.getMaxTimestamp()) {
                        latestSession = session;
                        latestKeyId = keyId;
                    }
                    inFlightBytes -= computeCost(value);
                    windowBytes = Math.min(maxWindowBytes, windowBytes + computeCost(value));
                    fillWindow();
                },
                failure -> {
                    windowBytes = INITIAL_WINDOW_BYTES;
                    retryAfter(failure, key, () -> writeKey(session, key, keyId, value));
                });
        engine.putValue(session, key, value, callback);
    }

    /** Reads with the session of the highest position until a node replaces its dot by the frontier. */
    private void awaitFrontier() {
        if (latestSession.getContext().getDotCount() == 0) {
            result.complete(latestSession.getContext());
        } else if (isStalled()) {
            result.completeExceptionally(new IOException("the frontier does not reach the preloaded writes"));
        } else {
            Key key = worker.shared.plan.dataset().createKey(latestKeyId);
            engine.getValue(
                    latestSession,
                    key,
                    Callback.of(
                            value -> worker.scheduleTask(this::awaitFrontier, POLL_INTERVAL_MICROS),
                            failure -> retryAfter(failure, key, this::awaitFrontier)));
        }
    }

    private void retryAfter(Failure failure, Key key, Runnable retry) {
        if (failure.code().isRetryable() && !isStalled()) {
            worker.scheduleTask(retry, RETRY_DELAY_MICROS);
        } else {
            result.completeExceptionally(
                    new IOException("cannot preload %s: %s: %s".formatted(key, failure.code(), failure.message())));
        }
    }

    private boolean isStalled() {
        return System.nanoTime() - lastProgressNanos > STALL_TIMEOUT_NANOS;
    }

    private static int computeCost(byte[] value) {
        return Math.max(MIN_WRITE_COST_BYTES, value.length);
    }
}
