package io.causalkv.server.emulation;

import io.causalkv.server.net.NodeLoop;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delays one direction of a stream by a constant time, with one timer for all its chunks. */
final class DelayLine {
    /** Due times are rounded to multiples of this, so that the timers of all connections share wake-ups. */
    private static final long RESOLUTION_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A chunk, or the end of the stream if {@code chunk} is null. */
    private record Element(long dueNanos, @Nullable ByteBuf chunk) {}

    private final NodeLoop loop;
    private final long delayNanos;
    private final Consumer<ByteBuf> chunkConsumer;
    private final Runnable endAction;
    private final ArrayDeque<Element> elements = new ArrayDeque<>();
    private long queuedBytes;

    DelayLine(NodeLoop loop, long delayNanos, Consumer<ByteBuf> chunkConsumer, Runnable endAction) {
        this.loop = loop;
        this.delayNanos = delayNanos;
        this.chunkConsumer = chunkConsumer;
        this.endAction = endAction;
    }

    void addChunk(ByteBuf chunk) {
        queuedBytes += chunk.readableBytes();
        addElement(chunk);
    }

    void addEnd() {
        addElement(null);
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    private void addElement(@Nullable ByteBuf chunk) {
        if (delayNanos == 0) {
            deliverElement(chunk);
            return;
        }
        // A loop that polls adds half its interval on average, which a real link would not.
        long exactNanos = loop.getNanos() + delayNanos - loop.getPollIntervalNanos() / 2;
        long dueNanos = (exactNanos + RESOLUTION_NANOS / 2) / RESOLUTION_NANOS * RESOLUTION_NANOS;
        elements.add(new Element(dueNanos, chunk));
        if (elements.size() == 1) {
            scheduleDelivery();
        }
    }

    private void scheduleDelivery() {
        long remainingNanos = elements.element().dueNanos - loop.refreshTime();
        var _ = loop.schedule(this::deliverDueElements, remainingNanos, TimeUnit.NANOSECONDS);
    }

    private void deliverDueElements() {
        long nowNanos = loop.refreshTime();
        while (!elements.isEmpty() && elements.element().dueNanos <= nowNanos) {
            // Removed afterwards, so that a consumer that adds an element does not start a second timer.
            deliverElement(elements.element().chunk);
            elements.remove();
        }
        if (!elements.isEmpty()) {
            scheduleDelivery();
        }
    }

    private void deliverElement(@Nullable ByteBuf chunk) {
        if (chunk == null) {
            endAction.run();
        } else {
            queuedBytes -= chunk.readableBytes();
            chunkConsumer.accept(chunk);
        }
    }
}
