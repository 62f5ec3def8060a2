package io.causalkv.client;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Completes the futures of asynchronous operations, so that no code of the application runs on an I/O thread. It is a
 * fork-join pool because that replaces a thread which waits in {@code CompletableFuture.join}.
 */
final class CallbackExecutor implements Executor {
    private static final int MIN_THREAD_COUNT = 4;

    private final ForkJoinPool pool = new ForkJoinPool(
            Math.max(MIN_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
            CallbackExecutor::createThread,
            null,
            true);

    @Override
    public void execute(Runnable completion) {
        try {
            pool.execute(completion);
        } catch (RejectedExecutionException closed) {
            completion.run();
        }
    }

    /** Lets the queued completions run. It waits for them only briefly, since a callback may block for ever. */
    void stopThreads() {
        pool.shutdown();
        try {
            if (ForkJoinTask.getPool() != pool) {
                pool.awaitTermination(1, TimeUnit.SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static ForkJoinWorkerThread createThread(ForkJoinPool pool) {
        ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
        thread.setName("causalkv-callback");
        return thread;
    }
}
