package io.causalkv.server.net;

import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** A stream that passes each written chunk to a consumer at once, and receives nothing. */
public final class StubByteStream implements ByteStream {
    private final Consumer<ByteBuf> chunkConsumer;
    private final Runnable onClose;
    private long unsentBytes;
    private long sendIdleNanos = Long.MAX_VALUE;

    /** {@code chunkConsumer} takes ownership of each chunk. */
    public StubByteStream(Consumer<ByteBuf> chunkConsumer, Runnable onClose) {
        this.chunkConsumer = chunkConsumer;
        this.onClose = onClose;
    }

    @Override
    public void writeChunk(ByteBuf chunk) {
        chunkConsumer.accept(chunk);
    }

    @Override
    public long getUnsentBytes() {
        return unsentBytes;
    }

    @Override
    public long readSendIdleNanos() {
        return sendIdleNanos;
    }

    /** Makes the stream report a full socket, from which the kernel last sent data {@code idleNanos} ago. */
    public void setBlocked(long idleNanos) {
        unsentBytes = 1;
        sendIdleNanos = idleNanos;
    }

    @Override
    public void setListener(Listener listener) {}

    @Override
    public void setReading(boolean reading) {}

    @Override
    public void close() {
        onClose.run();
    }
}
