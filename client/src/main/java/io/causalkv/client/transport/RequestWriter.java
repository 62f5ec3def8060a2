package io.causalkv.client.transport;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of one socket, with a bounded amount of direct memory. An allocation for which the JVM lacks
 * that memory blocks the event loop for half a second, so requests wait on the heap until the socket accepts more bytes.
 */
final class RequestWriter {
    private static final int MAX_UNSENT_BYTES = 256 << 10;
    private static final int CHUNK_BYTES = 64 << 10;

    /** Large writes that have waited this long let newer ones pass. Otherwise a slow link would deliver each too late. */
    private static final long MAX_ORDERED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record QueuedRequest(Request request, long queuedNanos) {}

    /** By request id. The engine withdraws the requests of an operation that ends. A repeated id replaces its request. */
    private final Map<Long, QueuedRequest> queue = new LinkedHashMap<>();

    private final LongSupplier clock;

    private final BiConsumer<ByteBuf, Request> encoder;
    private final BiConsumer<Request, Reply.Failure> onRefusal;
    private @Nullable Channel channel;
    private @Nullable FrameWriter writer;

    /** The rest of a large frame, on the heap. */
    private @Nullable ByteBuf remainder;

    private boolean draining;

    /** Creates a writer that passes to {@code onRefusal} each request of which it sends nothing, for lack of memory. */
    RequestWriter(
            BiConsumer<ByteBuf, Request> encoder, BiConsumer<Request, Reply.Failure> onRefusal, LongSupplier clock) {
        this.clock = clock;
        this.encoder = encoder;
        this.onRefusal = onRefusal;
    }

    void startWriting(Channel activeChannel) {
        channel = activeChannel;
        writer = new FrameWriter(activeChannel, () -> drainQueue(null));
        drainQueue(null);
    }

    void writeRequest(Request request) {
        if (!draining && queue.isEmpty() && remainder == null && canWrite()) {
            drainQueue(request);
        } else {
            queue.put(request.id(), new QueuedRequest(request, clock.getAsLong()));
            drainQueue(null);
        }
    }

    boolean tryWithdrawRequest(long id) {
        return !queue.isEmpty() && queue.remove(id) != null;
    }

    private boolean canWrite() {
        return channel != null && writer != null && channel.isActive() && writer.getUnsentBytes() < MAX_UNSENT_BYTES;
    }

    private Request removeNextRequest() {
        QueuedRequest next = queue.values().iterator().next();
        if (isLargeWrite(next.request()) && clock.getAsLong() - next.queuedNanos() > MAX_ORDERED_WAIT_NANOS) {
            for (QueuedRequest queued : queue.values()) {
                next = isLargeWrite(queued.request()) ? queued : next;
            }
        }
        queue.remove(next.request().id());
        return next.request();
    }

    private static boolean isLargeWrite(Request request) {
        return (request instanceof Request.Write || request instanceof Request.Transact)
                && getPayloadSize(request) >= CHUNK_BYTES;
    }

    /** Writes {@code first}, if there is one, and then as much as the socket accepts. */
    private void drainQueue(@Nullable Request first) {
        if (draining || channel == null || writer == null) {
            return;
        }
        draining = true;
        try {
            if (first != null) {
                encodeRequest(writer, first);
            }
            while (canWrite()) {
                if (remainder != null) {
                    writeChunk(writer, remainder);
                } else if (queue.isEmpty()) {
                    break;
                } else {
                    encodeRequest(writer, removeNextRequest());
                }
            }
        } catch (OutOfMemoryError e) {
            // Nothing can follow a partial frame.
            channel.pipeline().fireExceptionCaught(e);
        } finally {
            draining = false;
        }
    }

    private void encodeRequest(FrameWriter target, Request request) {
        try {
            if (getPayloadSize(request) < CHUNK_BYTES) {
                target.writeFrame(encoder, request);
            } else {
                ByteBuf frame = Unpooled.buffer(); // An unpooled heap buffer needs no release.
                Frames.writeFrame(frame, encoder, request);
                writeChunk(target, frame);
            }
        } catch (OutOfMemoryError e) {
            onRefusal.accept(
                    request,
                    new Reply.Failure(
                            request.id(),
                            ErrorCode.OVERLOADED,
                            "the client has no memory for the request: " + e.getMessage()));
        }
    }

    private void writeChunk(FrameWriter target, ByteBuf frame) {
        target.getBuffer().writeBytes(frame, Math.min(frame.readableBytes(), CHUNK_BYTES));
        remainder = frame.isReadable() ? frame : null;
    }

    private static int getPayloadSize(Request request) {
        if (request instanceof Request.Write write) {
            return write.countItemBytes();
        }
        if (request instanceof Request.Transact transact) {
            return (int) transact.transaction().countBytes();
        }
        return request instanceof Request.Admin admin ? admin.payload().length : 0;
    }
}
