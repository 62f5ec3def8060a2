package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.storage.io.StorageRuntime;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs engine reads on the reader threads. Waking a thread costs as much as a read, so the reads of one iteration of
 * the event loop travel in batches, in both directions.
 *
 * <p>Only a read in a batch holds rows, and the batches are bounded in number and in bytes. A backlog behind a slow
 * disk therefore takes no more heap than its keys.
 */
final class ReadScheduler {
    /** The reads of a batch run one after another, so this bounds the latency that batching adds. */
    private static final int MAX_BATCH_SIZE = 8;
    /** A batch ends with the read that takes its rows past this size. */
    private static final int MAX_BATCH_BYTES = 1 << 20;
    /** A reader finds its next batch without waiting for the event loop. */
    private static final int BATCHES_PER_READER = 2;

    /** A read of the engine, within one partition. */
    interface Read {
        Key getKey();

        /** Captures the unflushed state that the read must reflect. Runs on the event loop. */
        void prepareRead();

        /** Runs on a reader thread. */
        void readEngine() throws IOException;

        /** Returns the size of the rows that the read holds. */
        long getByteCount();

        /** Drops the rows of a read that will be prepared again. */
        void releaseRows();

        /**
         * Delivers the result on the event loop.
         *
         * @param current whether the buffer still holds every change that the engine's result may lack
         */
        void completeRead(boolean current);
    }

    /** An action that waits for the batches with a number below {@code batchLimit}. */
    private static final class Barrier {
        private final long batchLimit;
        private final Runnable action;
        private int remainingCount;

        Barrier(long batchLimit, int remainingCount, Runnable action) {
            this.batchLimit = batchLimit;
            this.remainingCount = remainingCount;
            this.action = action;
        }
    }

    private final StorageRuntime runtime;
    private final WriteBuffer buffer;
    private final StorageRuntime.Worker readers;
    private final int maxBatchCount;
    private final Deque<Read> pendingReads = new ArrayDeque<>();
    private final List<Read> deferredReads = new ArrayList<>();
    private long clearCount;
    private long dispatchedBatchCount;
    private int runningBatchCount;
    private boolean dispatchScheduled;
    private @Nullable Barrier barrier;

    ReadScheduler(StorageRuntime runtime, WriteBuffer buffer, int readerCount) {
        this.runtime = runtime;
        this.buffer = buffer;
        this.readers = runtime.createWorker("store-read", readerCount);
        this.maxBatchCount = BATCHES_PER_READER * readerCount;
    }

    void submitRead(Read read) {
        pendingReads.add(read);
        scheduleDispatch();
    }

    /** Makes the reads in flight start again, because they may return cleared rows. */
    void handleClearStarted() {
        clearCount++;
    }

    void handleClearFinished() {
        deferredReads.forEach(this::submitRead);
        deferredReads.clear();
    }

    /** Runs {@code action} once the reads now in flight have completed. It replaces an action that still waits. */
    void runAfterReads(Runnable action) {
        barrier = runningBatchCount == 0 ? null : new Barrier(dispatchedBatchCount, runningBatchCount, action);
        if (barrier == null) {
            action.run();
        }
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled && canDispatch()) {
            dispatchScheduled = true;
            runtime.postCallback(this::dispatchReads);
        }
    }

    private boolean canDispatch() {
        return !pendingReads.isEmpty() && runningBatchCount < maxBatchCount;
    }

    private void dispatchReads() {
        dispatchScheduled = false;
        while (canDispatch()) {
            List<Read> batch = prepareBatch();
            if (!batch.isEmpty()) {
                dispatchBatch(batch);
            }
        }
    }

    private List<Read> prepareBatch() {
        var batch = new ArrayList<Read>(MAX_BATCH_SIZE);
        long byteCount = 0;
        while (batch.size() < MAX_BATCH_SIZE && byteCount < MAX_BATCH_BYTES && !pendingReads.isEmpty()) {
            Read read = pendingReads.removeFirst();
            if (buffer.isClearPending(read.getKey())) {
                deferredReads.add(read);
            } else {
                read.prepareRead();
                byteCount += read.getByteCount();
                batch.add(read);
            }
        }
        return batch;
    }

    private void dispatchBatch(List<Read> batch) {
        long bufferVersion = buffer.getVersion();
        long expectedClearCount = clearCount;
        long batchNumber = dispatchedBatchCount++;
        runningBatchCount++;
        readers.submitTask(() -> {
            int readCount = executeReads(batch);
            runtime.postCallback(() -> {
                int completedCount = 0;
                while (completedCount < readCount && clearCount == expectedClearCount) {
                    batch.get(completedCount++).completeRead(buffer.getVersion() == bufferVersion);
                }
                for (Read read : batch.subList(completedCount, batch.size()).reversed()) {
                    read.releaseRows();
                    pendingReads.addFirst(read);
                }
                finishBatch(batchNumber);
                scheduleDispatch();
            });
        });
    }

    /** Returns how many of the first reads of {@code batch} were executed before their rows reached the limit. */
    private static int executeReads(List<Read> batch) throws IOException {
        int readCount = 0;
        for (long byteCount = 0; readCount < batch.size() && byteCount < MAX_BATCH_BYTES; readCount++) {
            batch.get(readCount).readEngine();
            byteCount += batch.get(readCount).getByteCount();
        }
        return readCount;
    }

    private void finishBatch(long batchNumber) {
        runningBatchCount--;
        Barrier waiting = barrier;
        if (waiting != null && batchNumber < waiting.batchLimit && --waiting.remainingCount == 0) {
            barrier = null;
            waiting.action.run();
        }
    }
}
