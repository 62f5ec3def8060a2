package io.causalkv.client.transport;

import io.causalkv.core.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the messages of a connection into shared buffers, so that many cost one write. Only the connection's event
 * loop may call it. The caller bounds the output by {@link #getUnsentBytes()}.
 */
public abstract class OutputBatcher {
    private static final int MIN_BUFFER_BYTES = 2 << 10;
    /** Larger buffers would leave the processor's cache before the kernel copies them. */
    private static final int FULL_BUFFER_BYTES = 96 << 10;

    private @Nullable ByteBuf buffer;
    private int expectedBytes;
    private boolean flushScheduled;

    /** Arranges a call of {@link #flushBuffer} after the event loop has handled its current events. */
    protected abstract void scheduleFlush();

    /** Takes ownership of {@code chunk} and sends it. */
    protected abstract void writeChunk(ByteBuf chunk);

    /** Returns the size of the chunks that were written and that the socket has not accepted yet. */
    protected abstract long getUnsentChunkBytes();

    public final long getUnsentBytes() {
        return getUnsentChunkBytes() + getBufferedBytes();
    }

    protected final int getBufferedBytes() {
        return buffer == null ? 0 : buffer.writerIndex();
    }

    /** Sends {@code message}, and returns the size of its frame. */
    public final <T> int writeFrame(BiConsumer<ByteBuf, T> encoder, T message) {
        return Frames.writeFrame(getBuffer(), encoder, message);
    }

    /** Returns the buffer for the next unframed message. It is valid until the next call to this object. */
    public final ByteBuf getBuffer() {
        if (buffer != null && buffer.writerIndex() >= FULL_BUFFER_BYTES) {
            submitBuffer();
        }
        if (!flushScheduled) {
            flushScheduled = true;
            scheduleFlush();
        }
        if (buffer == null) {
            buffer = ByteBufAllocator.DEFAULT.ioBuffer(MIN_BUFFER_BYTES + expectedBytes * 5 / 4);
        }
        return buffer;
    }

    /** Writes the buffered messages now, for example before the connection is closed. */
    public final void flushBuffer() {
        flushScheduled = false;
        submitBuffer();
    }

    private void submitBuffer() {
        ByteBuf full = buffer;
        if (full != null) {
            buffer = null;
            // A decaying maximum, because growing a buffer copies it.
            expectedBytes = Math.min(Math.max(full.writerIndex(), expectedBytes * 7 / 8), FULL_BUFFER_BYTES);
            writeChunk(full);
        }
    }
}
