package io.causalkv.backup;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks in parallel. */
public final class ParallelTasks {
    private ParallelTasks() {}

    /**
     * Returns the results in order. The first failure interrupts the other tasks, and is thrown once they have ended.
     */
    static <T> List<T> runTasks(List<Callable<T>> tasks, int maxConcurrency) throws IOException {
        return runOnThreads(tasks, maxConcurrency, Thread.ofVirtual());
    }

    /** As {@link #runTasks}, for tasks with long native calls, which would occupy the carriers of virtual threads. */
    public static <T> List<T> runNativeTasks(List<Callable<T>> tasks, int maxConcurrency) throws IOException {
        return runOnThreads(
                tasks, maxConcurrency, Thread.ofPlatform().name("backup-worker").daemon());
    }

    private static <T> List<T> runOnThreads(List<Callable<T>> tasks, int maxConcurrency, Thread.Builder threads)
            throws IOException {
        try (ExecutorService executor = Executors.newFixedThreadPool(maxConcurrency, threads.factory())) {
            var completions = new ExecutorCompletionService<T>(executor);
            List<Future<T>> results = tasks.stream().map(completions::submit).toList();
            try {
                for (int count = 0; count < tasks.size(); count++) {
                    Futures.waitForResult(completions.take());
                }
                return results.stream().map(Future::resultNow).toList();
            } finally {
                executor.shutdownNow();
            }
        } catch (InterruptedException _) {
            throw Futures.createInterruption();
        }
    }
}
