package io.causalkv.storage.log;

import io.causalkv.protocol.message.LogRecord;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Reads and decodes records on a thread of its own while the caller applies the earlier ones. At most three batches are in
 * memory, each of {@link #MIN_BATCH_BYTES} and one frame.
 */
final class RecordPipe {
    private static final int MIN_BATCH_BYTES = 1 << 20;

    /** Adds records to a pipe, and returns a result. */
    interface Producer<T> {
        T produceRecords(RecordPipe pipe) throws IOException;
    }

    private record Batch(List<LogRecord> records, boolean isLast) {}

    private final BlockingQueue<Batch> batches = new ArrayBlockingQueue<>(1);
    private List<LogRecord> pendingRecords = new ArrayList<>();
    private long pendingBytes;
    private volatile boolean isCancelled;

    private RecordPipe() {}

    /**
     * Passes the records of {@code producer} to {@code consumer}, in order and on this thread. An exception of either is thrown
     * here, after the producer has ended.
     */
    static <T> T transferRecords(Producer<T> producer, Consumer<LogRecord> consumer) throws IOException {
        var pipe = new RecordPipe();
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("log-replay").daemon().factory())) {
            Future<T> result = executor.submit(() -> pipe.runProducer(producer));
            pipe.consumeBatches(consumer);
            return result.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case Error cause -> throw cause;
                case null, default -> throw new IOException(e);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the replay of the log was interrupted");
        }
    }

    void addRecord(LogRecord record) {
        pendingRecords.add(record);
    }

    /** Ends a frame of {@code byteCount}, whose records have been added. Blocks while the consumer is behind. */
    void finishFrame(long byteCount) throws InterruptedIOException {
        pendingBytes += byteCount;
        if (pendingBytes >= MIN_BATCH_BYTES) {
            sendBatch(false);
        }
    }

    private <T> T runProducer(Producer<T> producer) throws IOException {
        try {
            return producer.produceRecords(this);
        } finally {
            sendBatch(true);
        }
    }

    private void sendBatch(boolean isLast) throws InterruptedIOException {
        try {
            if (isCancelled) {
                throw new InterruptedIOException("the consumer of the log's records has failed");
            }
            batches.put(new Batch(pendingRecords, isLast));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the replay of the log was interrupted");
        }
        pendingRecords = new ArrayList<>();
        pendingBytes = 0;
    }

    private void consumeBatches(Consumer<LogRecord> consumer) throws InterruptedException {
        try {
            Batch batch;
            do {
                batch = batches.take();
                batch.records.forEach(consumer);
            } while (!batch.isLast);
        } finally {
            // A producer that has missed the flag finds space for its batch.
            isCancelled = true;
            batches.clear();
        }
    }
}
