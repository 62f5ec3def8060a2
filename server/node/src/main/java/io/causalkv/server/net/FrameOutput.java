package io.causalkv.server.net;

import io.causalkv.client.transport.OutputBatcher;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Batches the output of a stream, and flushes it at the end of the loop's iteration. A large value is sent over several
 * iterations, because the kernel's copy of it would delay the requests of all other connections by milliseconds.
 */
public final class FrameOutput extends OutputBatcher {
    /** Above the size of a batch of small values. */
    private static final int LARGE_CHUNK_BYTES = 768 << 10;

    private static final int MIN_SLICE_BYTES = 256 << 10;
    /** An iteration sends this fraction of a longer backlog, so that slicing does not limit the throughput. */
    private static final int SLICES_PER_BACKLOG = 4;

    private final NodeLoop loop;
    private final ByteStream stream;
    private final long deferralNanos;
    /** A large chunk, and those that follow it. */
    private final ArrayDeque<ByteBuf> backlog = new ArrayDeque<>(0);

    private long backlogBytes;
    private long lastWriteNanos;
    /** The size of the deferrable frames in the buffer. */
    private int deferrableBytes;

    public FrameOutput(NodeLoop loop, ByteStream stream) {
        this(loop, stream, 0);
    }

    /** Deferrable frames leave at most every {@code deferralMicros}, unless they can share the packet of another frame. */
    public FrameOutput(NodeLoop loop, ByteStream stream, long deferralMicros) {
        deferralNanos = TimeUnit.MICROSECONDS.toNanos(deferralMicros);
        this.loop = loop;
        this.stream = stream;
    }

    /** As {@link #writeFrame}, for a message that may wait for others. */
    public <T> int writeDeferrableFrame(BiConsumer<ByteBuf, T> encoder, T message) {
        int byteCount = writeFrame(encoder, message);
        deferrableBytes += byteCount;
        return byteCount;
    }

    /** Returns when the buffered frames must be written. */
    long getDueNanos() {
        return getBufferedBytes() > deferrableBytes ? 0 : lastWriteNanos + deferralNanos;
    }

    /** Writes the buffered frames, and closes the stream. */
    public void closeStream() {
        flushBuffer();
        sendBacklog(backlogBytes);
        stream.close();
    }

    /** Sends one iteration's part of the backlog, and returns whether more remains. */
    boolean sendSlice() {
        sendBacklog(Math.max(MIN_SLICE_BYTES, backlogBytes / SLICES_PER_BACKLOG));
        return !backlog.isEmpty();
    }

    @Override
    protected void scheduleFlush() {
        loop.scheduleFlush(this);
    }

    @Override
    protected void writeChunk(ByteBuf chunk) {
        lastWriteNanos = loop.getNanos();
        deferrableBytes = 0;
        if (backlog.isEmpty() && chunk.readableBytes() < LARGE_CHUNK_BYTES) {
            stream.writeChunk(chunk);
            return;
        }
        if (backlog.isEmpty()) {
            loop.scheduleSlices(this);
        }
        backlog.add(chunk);
        backlogBytes += chunk.readableBytes();
    }

    @Override
    protected long getUnsentChunkBytes() {
        return stream.getUnsentBytes() + backlogBytes;
    }

    private void sendBacklog(long maxBytes) {
        for (long remainingBytes = maxBytes; remainingBytes > 0 && !backlog.isEmpty(); ) {
            // A short rest is not worth another iteration.
            ByteBuf slice = backlog.getFirst().readableBytes() < remainingBytes + MIN_SLICE_BYTES / 2
                    ? backlog.removeFirst()
                    : backlog.getFirst().readRetainedSlice((int) remainingBytes);
            remainingBytes -= slice.readableBytes();
            backlogBytes -= slice.readableBytes();
            stream.writeChunk(slice);
        }
    }
}
