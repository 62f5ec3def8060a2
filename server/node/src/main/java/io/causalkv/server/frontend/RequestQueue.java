package io.causalkv.server.frontend;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.server.net.FrameInput;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The received and still encoded requests of one connection, with their times of arrival. */
final class RequestQueue {
    private record Chunk(ByteBuf bytes, long arrivalNanos) {}

    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private final FrameInput input = new FrameInput();
    private long waitingBytes;
    private long arrivalNanos;

    void addChunk(ByteBuf chunk, long nowNanos) {
        waitingBytes += chunk.capacity();
        chunks.add(new Chunk(chunk, nowNanos));
    }

    /** Returns whether a whole request has arrived. Throws if its frame exceeds the limit. */
    boolean hasRequest() {
        while (!input.hasFrame(Limits.MAX_FRAME_BYTES)) {
            Chunk chunk = chunks.poll();
            if (chunk == null) {
                return false;
            }
            waitingBytes -= chunk.bytes.capacity();
            arrivalNanos = chunk.arrivalNanos;
            input.addChunk(chunk.bytes);
        }
        return true;
    }

    /** Decodes the next request, and consumes it even if it is malformed. */
    Request readRequest() {
        return input.readFrame(RequestCodec::readRequest);
    }

    /** Returns whether the next request is a {@link RequestCodec#isDataRequest data request}, without decoding it. */
    boolean isDataRequest() {
        ByteBuf bytes = input.peekInput();
        return bytes.getInt(bytes.readerIndex()) > 0
                && RequestCodec.isDataRequest(bytes.getByte(bytes.readerIndex() + Integer.BYTES));
    }

    /** Consumes the next request without decoding it. */
    void skipRequest() {
        input.readFrame(frame -> frame.skipBytes(frame.readableBytes()));
    }

    /** Returns the keys of the gets among the next {@code requestCount} requests, and consumes nothing. */
    List<Key> peekGetKeys(int requestCount) {
        var keys = new ArrayList<Key>(requestCount);
        // A duplicate would be a further class of buffer, for which the decoders' calls could not be inlined.
        ByteBuf bytes = input.peekInput();
        int startIndex = bytes.readerIndex();
        try {
            for (int count = 0; count < requestCount && Frames.hasFrame(bytes, Limits.MAX_FRAME_BYTES); count++) {
                int frameEnd = bytes.readInt() + bytes.readerIndex();
                Key key = RequestCodec.readKeyOfGet(bytes);
                if (key != null) {
                    keys.add(key);
                }
                bytes.readerIndex(frameEnd);
            }
        } catch (InvalidInputException | IndexOutOfBoundsException e) {
            // readRequest reports the malformed request in its turn.
        } finally {
            bytes.readerIndex(startIndex);
        }
        return keys;
    }

    /** Returns the id of the next request, or 0 if its frame is too short. */
    long peekRequestId() {
        ByteBuf bytes = input.peekInput();
        int idOffset = Integer.BYTES + 1;
        boolean hasId = bytes.readableBytes() >= idOffset + Long.BYTES
                && bytes.getUnsignedInt(bytes.readerIndex()) >= 1 + Long.BYTES;
        return hasId ? bytes.getLong(bytes.readerIndex() + idOffset) : 0;
    }

    void discardIncompleteRequest() {
        input.discardIncompleteFrame();
    }

    /** Returns when the last byte of the next request arrived. */
    long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Returns the memory of the chunks that {@link #hasRequest} has not reached. */
    long getWaitingBytes() {
        return waitingBytes;
    }

    /** Returns the received part of the next request, if {@link #hasRequest} is false. */
    int getIncompleteBytes() {
        return input.getByteCount();
    }

    long getMemoryBytes() {
        return waitingBytes + input.peekInput().capacity();
    }

    void clear() {
        chunks.forEach(chunk -> chunk.bytes.release());
        chunks.clear();
        waitingBytes = 0;
        input.clear();
    }
}
