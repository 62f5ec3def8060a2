package io.causalkv.server;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.server.admin.Json;
import io.causalkv.server.peer.MessageCompressor;
import io.causalkv.storage.NodeStorage;
import io.causalkv.storage.io.NativeMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Runs the slow, independent parts of a process's start in parallel with the rest. See journal/restart-time.md. */
final class ProcessWarmUp {
    private static final long COMMIT_STEP_BYTES = 2 << 20;

    private static final long MIN_LEAD_BYTES = 64 << 20;
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Mapping(long start, long end) {}

    private ProcessWarmUp() {}

    static void startTasks() {
        for (Runnable task : List.<Runnable>of(
                ProcessWarmUp::commitHeap,
                NodeStorage::loadEngineLibrary,
                MessageCompressor::loadLibrary,
                EventLoops::createHandlerFactory,
                () -> Json.decode(Json.encode(new Mapping(0, 0)), Mapping.class))) {
            Thread.ofPlatform().name("warm-up").daemon().start(task);
        }
    }

    /**
     * Takes the page faults of the heap shortly before allocation would, because each can last milliseconds in a virtual
     * machine. Taking all at once would slow the start by seconds. Eden is the first 40% of the heap, so by the time that
     * it is full, the survivor spaces and the start of the old generation are committed too. The parallel collector has the same
     * spaces, with the two halves of the heap swapped.
     */
    private static void commitHeap() {
        Mapping heap = findHeap();
        Runtime runtime = Runtime.getRuntime();
        long stepCount = (heap.end - heap.start) / COMMIT_STEP_BYTES;
        long heapBytes = stepCount * COMMIT_STEP_BYTES;
        long edenOffset =
                JvmHeap.readCollectorName().equals(JvmHeap.PARALLEL_COLLECTOR) ? stepCount / 2 * COMMIT_STEP_BYTES : 0;
        long endOffset = Math.min(heapBytes, runtime.totalMemory() * 3 / 5);
        for (long offset = 0; offset + COMMIT_STEP_BYTES <= endOffset; offset += COMMIT_STEP_BYTES) {
            while (offset > MIN_LEAD_BYTES + (runtime.totalMemory() - runtime.freeMemory()) * 3 / 2) {
                LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
            }
            NativeMemory.commitPages(MemorySegment.ofAddress(heap.start + (edenOffset + offset) % heapBytes)
                    .reinterpret(COMMIT_STEP_BYTES));
        }
    }

    /** With compressed pointers the heap is the lowest writable mapping. Committing any other would do no harm. */
    private static Mapping findHeap() {
        try {
            return Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.contains(" rw-p "))
                    .map(line -> line.split("[- ]", 3))
                    .map(fields -> new Mapping(Long.parseLong(fields[0], 16), Long.parseLong(fields[1], 16)))
                    .min(Comparator.comparingLong(Mapping::start))
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
