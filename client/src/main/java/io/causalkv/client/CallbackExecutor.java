package io.causalkv.client;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Completes the futures of asynchronous operations, so that no code of the application runs on an I/O thread. A dependent
 * stage may wait, by any means, for a completion that is queued behind it, so a monitor adds threads while stages block.
 */
final class CallbackExecutor implements Executor {
    private static final int MIN_THREAD_COUNT = 4;
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_ADDED_THREAD_COUNT = 32;

    /** Above this count, threads are added only while no completion starts at all. */
    private static final int SOFT_MAX_THREAD_COUNT = 256;

    private final int parallelism =
            Math.max(MIN_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final ThreadPoolExecutor pool = new ThreadPoolExecutor(
            parallelism,
            Integer.MAX_VALUE,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            this::createWorker,
            (completion, closedPool) -> completion.run());
    private final Thread monitor = createDaemon("causalkv-callback-monitor", this::monitorQueue);
    private volatile boolean stopping;

    CallbackExecutor() {
        monitor.start();
    }

    @Override
    public void execute(Runnable completion) {
        pool.execute(completion);
    }

    /** Lets the queued completions run. It waits for them only briefly, since a callback may block for ever. */
    void stopThreads() {
        stopping = true;
        LockSupport.unpark(monitor);
        try {
            if (!threads.contains(Thread.currentThread()) && pool.awaitTermination(1, TimeUnit.SECONDS)) {
                monitor.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("ReferenceEquality") // The same completion at the head shows that none has started.
    private void monitorQueue() {
        Runnable previousHead = null;
        while (!stopping || !pool.getQueue().isEmpty()) {
            Runnable head = pool.getQueue().peek();
            if (head != null && pool.getActiveCount() >= pool.getPoolSize()) {
                addThreads(computeMissingThreadCount(head == previousHead));
            }
            previousHead = head;
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        }
        pool.shutdown();
    }

    /** A thread that blocks in native code has the state RUNNABLE, so a stalled queue gets a thread in any case. */
    private int computeMissingThreadCount(boolean stalled) {
        int waitingCount = (int) threads.stream()
                .filter(thread -> thread.getState() != Thread.State.RUNNABLE)
                .count();
        if (stalled) {
            return Math.max(1, Math.min(waitingCount, MAX_ADDED_THREAD_COUNT));
        }
        return Math.min(parallelism + waitingCount, SOFT_MAX_THREAD_COUNT) - pool.getPoolSize();
    }

    /** The added threads end once they are idle. */
    private void addThreads(int count) {
        if (count <= 0) {
            return;
        }
        try {
            pool.setCorePoolSize(pool.getPoolSize() + count);
            pool.prestartCoreThread();
        } catch (OutOfMemoryError e) {
            // The process is at its limit of threads. The next check tries again.
        } finally {
            pool.setCorePoolSize(parallelism);
        }
    }

    private Thread createWorker(Runnable worker) {
        return createDaemon("causalkv-callback", () -> {
            threads.add(Thread.currentThread());
            try {
                worker.run();
            } finally {
                threads.remove(Thread.currentThread());
            }
        });
    }

    private static Thread createDaemon(String name, Runnable body) {
        var thread = new Thread(body, name);
        thread.setDaemon(true);
        return thread;
    }
}
