package io.causalkv.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks on virtual threads. */
final class ParallelTasks {
    private ParallelTasks() {}

    /**
     * Returns the results in order. The first failure interrupts the other tasks, and is thrown once they have ended.
     */
    static <T> List<T> runTasks(List<Callable<T>> tasks, int maxConcurrency) throws IOException {
        try (ExecutorService executor =
                Executors.newFixedThreadPool(maxConcurrency, Thread.ofVirtual().factory())) {
            var completions = new ExecutorCompletionService<T>(executor);
            List<Future<T>> results = tasks.stream().map(completions::submit).toList();
            try {
                for (int count = 0; count < tasks.size(); count++) {
                    completions.take().get();
                }
                return results.stream().map(Future::resultNow).toList();
            } finally {
                executor.shutdownNow();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(
                    String.format(Locale.ROOT, "interrupted while waiting for %d tasks", tasks.size()));
        }
    }
}
