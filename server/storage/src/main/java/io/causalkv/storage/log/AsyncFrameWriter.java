package io.causalkv.storage.log;

import io.causalkv.protocol.message.Entry;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.storage.io.AioContext;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes one frame at a time without waiting for it, so that the event loop can log a small batch itself. Waking the
 * log's thread, which then sleeps for the write and again for the device's flush, costs several times as much.
 */
final class AsyncFrameWriter implements AutoCloseable {
    /** The state of the last submitted write. */
    enum Outcome {
        PENDING,
        DURABLE,
        /** The file system has no space. The frame must be written again. */
        OUT_OF_SPACE
    }

    /** Encoding a larger batch would delay the loop by more than the hand-off costs. */
    private static final int MAX_BATCH_BYTES = 128 << 10;

    /** A submission blocks while the file system or the device is congested. The loop then leaves them alone. */
    private static final long MAX_SUBMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The pause after a slow submission, as a multiple of its duration. It bounds the loop's share of such waits. */
    private static final int PAUSE_RATIO = 50;

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;

    private final AioContext context;
    private int descriptor = AioContext.NO_FILE;
    private int frameBytes;
    private long resumeNanos = System.nanoTime();

    private AsyncFrameWriter(AioContext context) {
        this.context = context;
    }

    static @Nullable AsyncFrameWriter tryCreateWriter() {
        AioContext context = AioContext.tryCreateContext(1);
        return context == null ? null : new AsyncFrameWriter(context);
    }

    /** Directs later writes to {@code segment}. Blocks. */
    void openSegment(Path segment) {
        closeSegment();
        descriptor = context.openForDurableWrites(segment);
    }

    /** Returns whether {@code records} are a small batch of the kinds that replication logs continually. */
    boolean acceptsBatch(List<LogRecord> records) {
        long byteCount = 0;
        for (LogRecord record : records) {
            if (record instanceof PeerMessage.Append append) {
                for (Entry entry : append.entries()) {
                    byteCount += entry.getByteCount();
                }
            } else if (!(record instanceof LogRecord.FrontierAdvanced)) {
                return false;
            }
        }
        return byteCount <= MAX_BATCH_BYTES && descriptor != AioContext.NO_FILE && System.nanoTime() - resumeNanos >= 0;
    }

    /** Starts to write {@code frame}, which must not change until the write ends. Returns false if nothing started. */
    boolean trySubmitFrame(ByteBuffer frame, long offset) {
        frameBytes = frame.remaining();
        context.setWrite(0, descriptor, offset, MemorySegment.ofBuffer(frame).address(), frameBytes);
        long startNanos = System.nanoTime();
        boolean submitted = context.submitRequests(1);
        long submitNanos = System.nanoTime() - startNanos;
        if (submitNanos > MAX_SUBMIT_NANOS) {
            resumeNanos = startNanos + submitNanos + Math.min(PAUSE_RATIO * submitNanos, MAX_PAUSE_NANOS);
        }
        return submitted;
    }

    Outcome pollOutcome() throws IOException {
        if (!context.awaitRequests(0)) {
            return Outcome.PENDING;
        }
        long result = context.getResult(0);
        if (result == frameBytes) {
            return Outcome.DURABLE;
        } else if (result >= 0 || result == -ENOSPC || result == -EDQUOT) {
            return Outcome.OUT_OF_SPACE;
        }
        throw new IOException("a write of " + frameBytes + " bytes to the log failed with errno=" + -result);
    }

    @Override
    public void close() {
        closeSegment();
        context.close();
    }

    private void closeSegment() {
        if (descriptor != AioContext.NO_FILE) {
            context.closeFile(descriptor);
        }
    }
}
