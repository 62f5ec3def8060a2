package io.causalkv.storage.store;

import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.storage.engine.Engine;
import io.causalkv.storage.io.StorageRuntime;
import io.causalkv.storage.table.BatchReader;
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
 * <p>Point reads go to a few threads, which submit each batch to the disk at once. Scans, and the point reads that these
 * leave unexecuted, go to a pool whose threads call RocksDB and block.
 *
 * <p>Only a read in a batch holds rows, and the batches are bounded in number and in bytes. A backlog behind a slow
 * disk therefore takes no more heap than its keys.
 */
final class ReadScheduler {
    /** The blocking reads of a batch run one after another, so this bounds the latency that batching adds. */
    private static final int MAX_BLOCKING_BATCH_SIZE = 8;
    /** With two, one slow read does not delay the next batch. */
    private static final int ASYNC_READER_COUNT = 2;
    /** A batch ends with the read that takes its rows past this size. */
    private static final int MAX_BATCH_BYTES = 1 << 20;
    /** A reader finds its next batch without waiting for the event loop. */
    private static final int MIN_WAITING_BATCH_COUNT = 3;
    /** The last row of a blocking batch may have the largest value, which is copied once while it is decoded. */
    private static final int MAX_BLOCKING_BATCH_HEAP_BYTES = MAX_BATCH_BYTES + 2 * Limits.MAX_VALUE_BYTES;
    /** No client is charged for the rows of a batch, so the blocking batches together get this fraction of the heap. */
    private static final int HEAP_SHARE_DIVISOR = 6;

    /** A read of the engine. */
    interface Read {
        /** Returns a key of the only partition that it reads, or null if it reads many. */
        @Nullable
        Key getKey();

        /** Captures the unflushed state that the read must reflect. Runs on the event loop. */
        void prepareRead();

        /** Runs on a reader thread. */
        void readEngine() throws IOException;

        /** Returns whether the read has its result, which {@link #prepareRead} may already have found. */
        boolean isExecuted();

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

    /** Executes some or all reads of a batch, on a reader thread. */
    private interface BatchExecutor<R> {
        void executeReads(List<R> batch) throws IOException;
    }

    private final StorageRuntime runtime;
    private final Engine engine;
    private final WriteBuffer buffer;
    private final ReadQueue<PointRead> asyncReads;
    private final ReadQueue<Read> blockingReads;
    private final List<Read> deferredReads = new ArrayList<>();
    private long clearCount;
    private long dispatchedBatchCount;
    private boolean dispatchScheduled;
    private @Nullable Barrier barrier;

    ReadScheduler(StorageRuntime runtime, Engine engine, WriteBuffer buffer, int readerCount) {
        this.runtime = runtime;
        this.engine = engine;
        this.buffer = buffer;
        this.asyncReads = new ReadQueue<>(
                runtime.createWorker("store-aio", ASYNC_READER_COUNT),
                ASYNC_READER_COUNT + MIN_WAITING_BATCH_COUNT,
                BatchReader.MAX_BATCH_SIZE,
                this::executeAsyncReads);
        this.blockingReads = new ReadQueue<>(
                runtime.createWorker("store-read", readerCount),
                computeMaxBlockingBatchCount(readerCount, Runtime.getRuntime().maxMemory()),
                MAX_BLOCKING_BATCH_SIZE,
                ReadScheduler::executeBlockingReads);
    }

    /** Returns at least 2, so that one slow read does not delay all others. */
    static int computeMaxBlockingBatchCount(int readerCount, long heapBytes) {
        return Math.clamp(
                heapBytes / HEAP_SHARE_DIVISOR / MAX_BLOCKING_BATCH_HEAP_BYTES,
                2,
                readerCount + Math.max(readerCount, MIN_WAITING_BATCH_COUNT));
    }

    void submitRead(Read read) {
        blockingReads.pendingReads.add(read);
        scheduleDispatch();
    }

    void submitPointRead(PointRead read) {
        if (engine.canReadBatches()) {
            asyncReads.pendingReads.add(read);
            scheduleDispatch();
        } else {
            submitRead(read);
        }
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
        int runningBatchCount = asyncReads.runningBatchCount + blockingReads.runningBatchCount;
        barrier = runningBatchCount == 0 ? null : new Barrier(dispatchedBatchCount, runningBatchCount, action);
        if (barrier == null) {
            action.run();
        }
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled && (asyncReads.canDispatch() || blockingReads.canDispatch())) {
            dispatchScheduled = true;
            runtime.postCallback(() -> {
                dispatchScheduled = false;
                asyncReads.dispatchReads();
                blockingReads.dispatchReads();
            });
        }
    }

    /** The rows of a batch are small, because the engine leaves a large block to a blocking read. */
    private void executeAsyncReads(List<PointRead> batch) throws IOException {
        var remaining = new ArrayList<>(batch);
        remaining.removeIf(Read::isExecuted);
        engine.readPayloads(remaining);
    }

    private static void executeBlockingReads(List<Read> batch) throws IOException {
        long byteCount = 0;
        for (Read read : batch) {
            if (!read.isExecuted() && byteCount < MAX_BATCH_BYTES) {
                read.readEngine();
                byteCount += read.getByteCount();
            }
        }
    }

    private void completeReads(List<? extends Read> batch, long bufferVersion, long expectedClearCount) {
        for (Read read : batch) {
            if (read.isExecuted() && clearCount == expectedClearCount) {
                read.completeRead(buffer.getVersion() == bufferVersion);
            } else {
                read.releaseRows();
                blockingReads.pendingReads.add(read);
            }
        }
    }

    private void passBarrier(long batchNumber) {
        Barrier waiting = barrier;
        if (waiting != null && batchNumber < waiting.batchLimit && --waiting.remainingCount == 0) {
            barrier = null;
            waiting.action.run();
        }
    }

    /** The reads that wait for one pool of threads. */
    private final class ReadQueue<R extends Read> {
        private final Deque<R> pendingReads = new ArrayDeque<>();
        private final StorageRuntime.Worker readers;
        private final int maxBatchCount;
        private final int maxBatchSize;
        private final BatchExecutor<R> executor;
        private int runningBatchCount;

        ReadQueue(StorageRuntime.Worker readers, int maxBatchCount, int maxBatchSize, BatchExecutor<R> executor) {
            this.readers = readers;
            this.maxBatchCount = maxBatchCount;
            this.maxBatchSize = maxBatchSize;
            this.executor = executor;
        }

        boolean canDispatch() {
            return !pendingReads.isEmpty() && runningBatchCount < maxBatchCount;
        }

        void dispatchReads() {
            while (canDispatch()) {
                List<R> batch = prepareBatch();
                if (!batch.isEmpty()) {
                    dispatchBatch(batch);
                }
            }
        }

        private List<R> prepareBatch() {
            var batch = new ArrayList<R>();
            long byteCount = 0;
            while (batch.size() < maxBatchSize && byteCount < MAX_BATCH_BYTES && !pendingReads.isEmpty()) {
                R read = pendingReads.removeFirst();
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

        private void dispatchBatch(List<R> batch) {
            long bufferVersion = buffer.getVersion();
            long expectedClearCount = clearCount;
            long batchNumber = dispatchedBatchCount++;
            runningBatchCount++;
            readers.submitTask(() -> {
                executor.executeReads(batch);
                runtime.postUrgentCallback(() -> {
                    completeReads(batch, bufferVersion, expectedClearCount);
                    runningBatchCount--;
                    passBarrier(batchNumber);
                    scheduleDispatch();
                });
            });
        }
    }
}
