package io.causalkv.storage.store;

import io.causalkv.storage.engine.RangeExport;
import io.causalkv.storage.engine.RangeExporter;
import io.causalkv.storage.engine.VerifiedRangeFile;
import io.causalkv.storage.io.Disk;
import io.causalkv.storage.io.IoTask;
import io.causalkv.storage.io.StorageRuntime;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes and verifies range files on threads of their own. Futures complete on the event loop. An error fails only its future,
 * because these files are copies.
 */
final class RangeFiles {
    /** Each thread compresses about 120 MB of rows a second. Half of the cores are left to clients. */
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

    private interface FileTask<T> {
        T computeResult() throws IOException;
    }

    private final StorageRuntime runtime;
    private final Path scratchDirectory;
    private final StorageRuntime.Worker worker;
    private final AtomicLong pathCount = new AtomicLong();

    /** Deletes the files that an earlier run has left in {@code scratchDirectory}. */
    RangeFiles(StorageRuntime runtime, Path scratchDirectory) throws IOException {
        this.runtime = runtime;
        this.scratchDirectory = scratchDirectory;
        worker = runtime.createWorker("range-file", THREAD_COUNT);
        // The directory itself stays, because a start on a full volume could not create it again.
        try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(Files.createDirectories(scratchDirectory))) {
            for (Path leftover : leftovers) {
                Disk.deleteRecursively(leftover);
            }
        }
    }

    Path createScratchPath() {
        return scratchDirectory.resolve(pathCount.incrementAndGet() + ".range");
    }

    /** Thread-safe. Cancelling {@code result} ends the export. */
    void exportRows(RangeExporter exporter, Path file, long maxRowBytes, CompletableFuture<RangeExport> result) {
        submitTask(result, () -> Files.deleteIfExists(file), () -> {
            try {
                return exporter.writeFile(file, maxRowBytes, result::isCancelled);
            } catch (IOException e) {
                Files.deleteIfExists(file);
                throw e;
            }
        });
    }

    CompletableFuture<VerifiedRangeFile> verifyFile(Path file) {
        var result = new CompletableFuture<VerifiedRangeFile>();
        submitTask(result, () -> {}, () -> new VerifiedRangeFile(file));
        return result;
    }

    /** {@code cleanup} runs if the task succeeds after {@code result} was cancelled. */
    private <T> void submitTask(CompletableFuture<T> result, IoTask cleanup, FileTask<T> task) {
        worker.submitTask(() -> {
            try {
                T value = task.computeResult();
                runtime.postCallback(() -> {
                    if (!result.complete(value)) {
                        worker.submitTask(cleanup);
                    }
                });
            } catch (IOException e) {
                runtime.postCallback(() -> result.completeExceptionally(e));
            }
        });
    }
}
