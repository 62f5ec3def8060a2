package io.causalkv.backup.task;

import io.causalkv.backup.Futures;
import io.causalkv.backup.store.ObjectSink;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The replies of one task of a node. As an {@link ObjectSink}, it sends objects to the command. Thread-safe. */
final class RunningTask implements ObjectSink {
    private static final int CHUNK_BYTES = 2 << 20;
    private static final Duration MAX_POLL_TIME = Duration.ofMillis(500);

    private final BlockingQueue<TaskStatus.Reply> replies = new ArrayBlockingQueue<>(2);
    private final AtomicLong rowCount = new AtomicLong();
    private volatile long lastPollNanos = System.nanoTime();

    void addRows(long count) {
        rowCount.addAndGet(count);
    }

    Duration getIdleTime() {
        return Duration.ofNanos(System.nanoTime() - lastPollNanos);
    }

    /** Waits a short time for the end of the task, or for the bytes of an object. */
    TaskStatus.Reply pollReply() throws InterruptedException {
        lastPollNanos = System.nanoTime();
        TaskStatus.Reply reply = replies.poll(MAX_POLL_TIME.toMillis(), TimeUnit.MILLISECONDS);
        return reply != null ? reply : createReply(null, null, null, new byte[0]);
    }

    void finishTask(@Nullable TaskResult result, TaskStatus.@Nullable Failure failure) throws InterruptedException {
        replies.put(createReply(result, failure, null, new byte[0]));
    }

    @Override
    public void putObject(String name, byte[] contents) throws IOException {
        sendObject(name, new ByteArrayInputStream(contents));
    }

    @Override
    public void putFile(String name, Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            sendObject(name, input);
        }
    }

    /** The command discards the objects of a task that fails. */
    @Override
    public void deleteObject(String name) {}

    private void sendObject(String name, InputStream input) throws IOException {
        try {
            for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
                    chunk.length > 0;
                    chunk = input.readNBytes(CHUNK_BYTES)) {
                replies.put(createReply(null, null, name, chunk));
            }
        } catch (InterruptedException _) {
            throw Futures.createInterruption();
        }
    }

    private TaskStatus.Reply createReply(
            @Nullable TaskResult result, TaskStatus.@Nullable Failure failure, @Nullable String name, byte[] bytes) {
        return new TaskStatus.Reply(new TaskStatus(rowCount.get(), result, failure, name), bytes);
    }
}
