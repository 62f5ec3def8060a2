package io.causalkv.client;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.ClientHealth;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.VersionedValue;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A connection pool to one cluster, shared by any number of {@link Session}s. Thread-safe; one per process is enough.
 *
 * <pre>{@code
 * try (CausalKvClient client = CausalKvClient.createBuilder().setSeeds("10.0.0.1:7400").setSite("eu1").connect()) {
 *     Session session = client.openSession();
 *     session.putText(Key.of("listings", "42"), "red bicycle");
 *     String token = session.exportToken();
 * }
 * }</pre>
 *
 * <p>The client sends each request to the nearest live replica, retries and hedges it within the timeout, and rebinds
 * to another site while its own is unavailable. No node keeps any state for a session.
 */
public final class CausalKvClient implements AutoCloseable {
    private final EventLoopGroup group;
    private final List<EngineThread> threads;
    private final CallbackExecutor callbacks;
    private final TokenCodec tokenCodec;
    private final @Nullable ClusterTokenKeys clusterKeys;
    private final AtomicInteger sessionCount = new AtomicInteger();

    CausalKvClient(
            EventLoopGroup group,
            List<EngineThread> threads,
            CallbackExecutor callbacks,
            TokenCodec tokenCodec,
            @Nullable ClusterTokenKeys clusterKeys) {
        this.callbacks = callbacks;
        this.group = group;
        this.threads = List.copyOf(threads);
        this.tokenCodec = tokenCodec;
        this.clusterKeys = clusterKeys;
    }

    public static ClientBuilder createBuilder() {
        return new ClientBuilder();
    }

    /** Returns a session with no past. This sends nothing, and a session needs no closing. */
    public Session openSession() {
        return new Session(new SessionTokens(selectThread(), tokenCodec, clusterKeys));
    }

    /**
     * Returns a session that continues from a token, which any client at any site of the cluster may have exported.
     *
     * @throws CausalKvException see {@link Session#importToken}
     */
    public Session resumeSession(String token) {
        Session session = openSession();
        session.importToken(token);
        return session;
    }

    /**
     * Writes {@code items} concurrently at their own versions, outside any session, and returns the failures by index.
     * This serves the commands {@code import} and {@code backup restore}: nodes refuse a version that exceeds the maximum
     * age unless one of those has registered it.
     *
     * @param readsFirst whether to skip items that are already saved, at the cost of a read for each
     */
    public CompletableFuture<Map<Integer, Failure>> importValuesAsync(List<VersionedValue> items, boolean readsFirst) {
        return importValuesAsync(items, readsFirst, Context.EMPTY);
    }

    /** As {@link #importValuesAsync(List, boolean)}, with {@code dependencies} as the context of each write. */
    public CompletableFuture<Map<Integer, Failure>> importValuesAsync(
            List<VersionedValue> items, boolean readsFirst, Context dependencies) {
        if (items.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return selectThread().submitTask((engine, callback) -> {
            var failures = new HashMap<Integer, Failure>();
            var pendingCount = new AtomicInteger(items.size());
            Runnable finishItem = () -> {
                if (pendingCount.decrementAndGet() == 0) {
                    callback.handleSuccess(failures);
                }
            };
            for (int index = 0; index < items.size(); index++) {
                int itemIndex = index;
                Callback<Version> itemCallback = Callback.of(version -> finishItem.run(), failure -> {
                    failures.put(itemIndex, failure);
                    finishItem.run();
                });
                if (readsFirst) {
                    engine.importValueIfMissing(items.get(index), dependencies, itemCallback);
                } else {
                    engine.importValue(items.get(index), dependencies, itemCallback);
                }
            }
        });
    }

    /** Returns the id of the cluster, which {@link ClientBuilder#setClusterId} takes. */
    public int getClusterId() {
        return tokenCodec.getClusterId();
    }

    /** Returns the name of the site that the client is bound to, which is not the preferred one during its outage. */
    public String getBoundSite() {
        return threads.get(0).getBoundSite();
    }

    /** Asks the bound site whether it is available, for a readiness probe. Returns within a second, and never throws. */
    public ClientHealth checkHealth() {
        try {
            return threads.get(0).runTask(ClientEngine::checkHealth);
        } catch (CausalKvException closedOrFull) {
            return ClientHealth.createFailed(
                    new Failure(closedOrFull.getCode(), String.valueOf(closedOrFull.getMessage())));
        }
    }

    /** Fails the operations in progress with {@code CLOSED}, and stops the client's threads. */
    @Override
    public void close() {
        stopThreads(group, threads, callbacks);
    }

    private EngineThread selectThread() {
        return threads.get(Math.floorMod(sessionCount.getAndIncrement(), threads.size()));
    }

    static void stopThreads(EventLoopGroup group, List<EngineThread> threads, CallbackExecutor callbacks) {
        threads.forEach(EngineThread::stopEngine);
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        callbacks.stopThreads();
    }
}
