package io.causalkv.server.emulation;

import io.causalkv.server.net.NodeLoop;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Passes the input of a stream on at a limited rate. */
final class InputThrottle {
    private static final int INTERVAL_MILLIS = 8;

    private final NodeLoop loop;
    private final Consumer<ByteBuf> chunkConsumer;
    private final Runnable backlogListener;
    private final ArrayDeque<ByteBuf> backlog = new ArrayDeque<>();

    /** 0 means no limit. */
    private long bytesPerInterval;

    private boolean releaseScheduled;

    /** {@code backlogListener} runs whenever {@link #hasBacklog} may have changed. */
    InputThrottle(NodeLoop loop, Consumer<ByteBuf> chunkConsumer, Runnable backlogListener) {
        this.loop = loop;
        this.chunkConsumer = chunkConsumer;
        this.backlogListener = backlogListener;
    }

    /** A {@code rateKbitPerSecond} of 0 removes the limit. */
    void setRate(int rateKbitPerSecond) {
        bytesPerInterval = (long) rateKbitPerSecond * INTERVAL_MILLIS / Byte.SIZE;
    }

    boolean hasBacklog() {
        return !backlog.isEmpty();
    }

    void addChunk(ByteBuf chunk) {
        if (bytesPerInterval == 0 && backlog.isEmpty()) {
            chunkConsumer.accept(chunk);
        } else {
            backlog.add(chunk);
            scheduleRelease();
        }
    }

    void discardBacklog() {
        backlog.forEach(ByteBuf::release);
        backlog.clear();
    }

    private void scheduleRelease() {
        backlogListener.run();
        if (!releaseScheduled && hasBacklog()) {
            releaseScheduled = true;
            var _ = loop.schedule(this::releaseChunks, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void releaseChunks() {
        releaseScheduled = false;
        long remainingBytes = bytesPerInterval == 0 ? Long.MAX_VALUE : bytesPerInterval;
        while (remainingBytes > 0 && hasBacklog()) {
            ByteBuf chunk = backlog.element().readableBytes() <= remainingBytes
                    ? backlog.remove()
                    : backlog.element().readBytes((int) remainingBytes);
            remainingBytes -= chunk.readableBytes();
            chunkConsumer.accept(chunk);
        }
        scheduleRelease();
    }
}
