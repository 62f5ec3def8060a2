package io.causalkv.client;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.EngineConfig;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Failure;
import io.causalkv.client.transport.NettyHost;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Site;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An engine on its event loop, and the bounded handoff of operations to it from other threads. */
final class EngineThread {
    private static final long TIME_UNKNOWN = Long.MIN_VALUE;
    private static final long STATUS_INTERVAL_MILLIS = 100;

    /** Starts an operation. */
    interface Task<T> {
        void startTask(ClientEngine engine, Callback<T> callback);
    }

    private final EventLoop loop;
    private final Executor callbackExecutor;
    private final NettyHost host;
    private final ClientEngine engine;
    private final Semaphore handoffPermits;
    private volatile long clusterTimeOffsetMicros = TIME_UNKNOWN;
    private volatile String boundSite = "";
    private volatile boolean hasLevel5;

    @SuppressWarnings("FutureReturnValueIgnored") // The periodic task ends with the loop.
    EngineThread(
            EventLoop loop,
            Supplier<@Nullable SslContext> sslContexts,
            EngineConfig config,
            Executor callbackExecutor) {
        this.loop = loop;
        this.callbackExecutor = callbackExecutor;
        host = new NettyHost(loop, null) {
            @Override
            protected @Nullable SslContext getSslContext() {
                return sslContexts.get();
            }
        };
        handoffPermits = new Semaphore(config.maxOperations());
        engine = loop.submit(() -> host.startEngine(config))
                .syncUninterruptibly()
                .getNow();
        loop.scheduleWithFixedDelay(
                this::publishStatus, STATUS_INTERVAL_MILLIS, STATUS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    ClusterMap awaitMap() {
        ClusterMap map = runTask(ClientEngine::awaitMap);
        loop.submit(this::publishStatus).syncUninterruptibly();
        return map;
    }

    void watchTokenKeys(Callback<byte[]> listener) {
        loop.execute(() -> engine.watchTokenKeys(listener));
    }

    boolean hasLevel5() {
        return hasLevel5;
    }

    String getBoundSite() {
        return boundSite;
    }

    /** Returns the cluster's time, or 0 if it is unknown. */
    long getClusterTimeMicros() {
        long offset = clusterTimeOffsetMicros;
        return offset == TIME_UNKNOWN ? 0 : host.getMonotonicMicros() + offset;
    }

    /** Returns a future for the application, which completes on the callback executor. */
    <T> CompletableFuture<T> submitTask(Task<T> task) {
        var future = new CompletableFuture<T>();
        Failure refusal = handOffTask(
                task,
                Callback.of(
                        result -> callbackExecutor.execute(() -> future.complete(result)),
                        failure -> callbackExecutor.execute(
                                () -> future.completeExceptionally(new CausalKvException(failure)))));
        return refusal == null ? future : CompletableFuture.failedFuture(new CausalKvException(refusal));
    }

    /** Returns the result of {@code task}, or throws its failure as a {@link CausalKvException}. */
    <T> T runTask(Task<T> task) {
        var callback = new BlockingCallback<T>();
        Failure refusal = handOffTask(task, callback);
        if (refusal != null) {
            throw new CausalKvException(refusal);
        }
        return callback.awaitResult();
    }

    /** Returns null if the event loop will start {@code task}, and otherwise why it will not. */
    private <T> @Nullable Failure handOffTask(Task<T> task, Callback<T> callback) {
        if (!handoffPermits.tryAcquire()) {
            return new Failure(ErrorCode.OVERLOADED, "the queue of the client's I/O thread is full");
        }
        try {
            loop.execute(() -> {
                handoffPermits.release();
                task.startTask(engine, callback);
            });
            return null;
        } catch (RejectedExecutionException e) {
            handoffPermits.release();
            return new Failure(ErrorCode.CLOSED, "the client is closed");
        }
    }

    synchronized void stopEngine() {
        if (!loop.isShuttingDown()) {
            loop.execute(engine::close);
        }
    }

    private void publishStatus() {
        long clusterTimeMicros = engine.getClusterTimeMicros();
        if (clusterTimeMicros != 0) {
            clusterTimeOffsetMicros = clusterTimeMicros - host.getMonotonicMicros();
        }
        ClusterMap map = engine.getMap();
        hasLevel5 = map != null && FeatureLevels.hasLevel5(map);
        Site site = engine.getBoundSite();
        boundSite = site == null ? "" : site.name();
    }
}
