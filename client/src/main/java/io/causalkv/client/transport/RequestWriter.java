package io.causalkv.client.transport;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of one socket in order, with a bounded amount of direct memory. An allocation for which the JVM lacks
 * that memory blocks the event loop for half a second, so requests wait on the heap until the socket accepts more bytes.
 */
final class RequestWriter {
    private static final int MAX_UNSENT_BYTES = 256 << 10;
    private static final int CHUNK_BYTES = 64 << 10;

    /** The engine's concurrency limit bounds the queue. */
    private final ArrayDeque<Request> queue = new ArrayDeque<>();

    private final BiConsumer<ByteBuf, Request> encoder;
    private final BiConsumer<Request, Reply.Failure> onRefusal;
    private @Nullable Channel channel;
    private @Nullable FrameWriter writer;

    /** The rest of a large frame, on the heap. */
    private @Nullable ByteBuf remainder;

    private boolean draining;

    /** Creates a writer that passes to {@code onRefusal} each request of which it sends nothing, for lack of memory. */
    RequestWriter(BiConsumer<ByteBuf, Request> encoder, BiConsumer<Request, Reply.Failure> onRefusal) {
        this.encoder = encoder;
        this.onRefusal = onRefusal;
    }

    void startWriting(Channel activeChannel) {
        channel = activeChannel;
        writer = new FrameWriter(activeChannel, this::drainQueue);
        drainQueue();
    }

    void writeRequest(Request request) {
        queue.add(request);
        drainQueue();
    }

    private void drainQueue() {
        if (draining || channel == null || writer == null) {
            return;
        }
        draining = true;
        try {
            while (channel.isActive() && writer.getUnsentBytes() < MAX_UNSENT_BYTES) {
                if (remainder != null) {
                    writeChunk(writer, remainder);
                } else if (queue.isEmpty()) {
                    break;
                } else {
                    encodeRequest(writer, queue.remove());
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
            return write.value() == null ? 0 : write.value().length;
        }
        return request instanceof Request.Admin admin ? admin.payload().length : 0;
    }
}
