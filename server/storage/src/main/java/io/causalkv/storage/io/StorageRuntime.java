package io.causalkv.storage.io;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The background threads of one data directory. After the first failure of any task, no other task starts and no
 * callback runs, so nothing is reported as durable on a disk that has failed.
 *
 * <p>The task queues have no limit of their own: the contracts of the log and the store bound the operations in flight.
 */
public final class StorageRuntime implements AutoCloseable {
    /** A pool of background threads. */
    public interface Worker {
        void submitTask(IoTask task);
    }

    private final Disk disk;
    private final Executor loop;
    private final Consumer<Throwable> failureHandler;
    private final Metrics metrics = new Metrics();
    private final List<ExecutorService> executors = new ArrayList<>();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private volatile Runnable loopWaker = () -> {};
    private volatile Executor backgroundExecutor;

    public StorageRuntime(Disk disk, Executor loop, Consumer<Throwable> failureHandler) {
        this.disk = disk;
        this.loop = loop;
        backgroundExecutor = loop;
        this.failureHandler = failureHandler;
    }

    public Disk getDisk() {
        return disk;
    }

    public Metrics getMetrics() {
        return metrics;
    }

    /** Returns a pool that starts its threads on demand. With one thread, tasks run in the order of submission. */
    public Worker createWorker(String name, int threadCount) {
        var executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createThreadFactory(name),
                new ThreadPoolExecutor.DiscardPolicy());
        executors.add(executor);
        return task -> executor.execute(() -> runTask(task));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // runTask reports failures.
    public void schedulePeriodicTask(String name, Duration interval, IoTask task) {
        var executor = new ScheduledThreadPoolExecutor(1, createThreadFactory(name));
        executors.add(executor);
        executor.scheduleWithFixedDelay(() -> runTask(task), 0, interval.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Runs {@code callback} on the event loop, later. */
    public void postCallback(Runnable callback) {
        if (!stopped.get()) {
            loop.execute(() -> runTask(callback::run));
        }
    }

    /** As {@link #postCallback}, for a result that a client waits for. It then also wakes a loop that polls. */
    public void postUrgentCallback(Runnable callback) {
        postCallback(callback);
        loopWaker.run();
    }

    /** As {@link #postCallback}, for bulk work that client requests may precede. It may follow callbacks that are posted later. */
    public void postBackgroundCallback(Runnable callback) {
        if (!stopped.get()) {
            backgroundExecutor.execute(() -> runTask(callback::run));
        }
    }

    /** {@code executor} must run its tasks on the event loop. */
    public void setBackgroundExecutor(Executor executor) {
        backgroundExecutor = executor;
    }

    /** Any thread may run {@code waker}. */
    public void setLoopWaker(Runnable waker) {
        loopWaker = waker;
    }

    /** Waits for the tasks that have started, and discards the others. */
    @Override
    public void close() {
        stopped.set(true);
        disk.close();
        executors.forEach(ExecutorService::close);
    }

    /** Runs {@code task} on this thread, unless the runtime has stopped. Its failure stops the runtime. */
    public void runTask(IoTask task) {
        try {
            if (!stopped.get()) {
                task.run();
            }
        } catch (Throwable failure) {
            if (stopped.compareAndSet(false, true)) {
                disk.close();
                failureHandler.accept(failure);
            }
        }
    }

    private static ThreadFactory createThreadFactory(String name) {
        return Thread.ofPlatform().daemon().name(name + "-", 0).factory();
    }
}
