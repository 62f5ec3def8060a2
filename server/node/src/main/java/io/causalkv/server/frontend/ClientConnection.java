package io.causalkv.server.frontend;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.FrameOutput;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.security.Principal;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/**
 * The connection of a native client. Its memory is bounded: it takes no request while the client is slow to read
 * replies, stops reading while requests wait, and refuses large requests and replies for which there is no memory.
 */
final class ClientConnection implements ByteStream.Listener, Consumer<Reply> {
    private static final int TURN_REQUEST_COUNT = 128;
    private static final int PREFETCH_REQUEST_COUNT = 16;
    private static final int TURN_REPLY_BYTES = 256 << 10;
    private static final int MAX_WAITING_INPUT_BYTES = 4 << 20;
    /** The unsent output at which requests are no longer taken. */
    private static final int PAUSE_OUTPUT_BYTES = 8 << 20;
    /** The unsent output at which large replies to requests in flight are replaced by refusals. */
    private static final int MAX_OUTPUT_BYTES = 32 << 20;
    /** Input and output up to this size are allowed even when the memory for all clients is exhausted. */
    private static final int GUARANTEED_BYTES = 32 << 10;

    private static final long NEVER = Long.MAX_VALUE;

    private final ClientFrontend frontend;
    private final NodeLoop loop;
    private final ByteStream stream;
    private final Principal principal;
    private final ServerMetrics metrics;
    private final RequestQueue requests = new RequestQueue();
    private final FrameOutput output;
    private int requestsInFlight;
    private long turnReplyBytes;
    private long accountedBytes;
    private boolean scheduled;
    private boolean reading = true;
    private boolean blockedByOutput;
    private boolean closed;
    private long lastUnblockNanos;
    private long incompleteSinceNanos = NEVER;
    private long unsentSinceNanos = NEVER;

    ClientConnection(
            ClientFrontend frontend, NodeLoop loop, ByteStream stream, Principal principal, ServerMetrics metrics) {
        this.frontend = frontend;
        this.loop = loop;
        this.stream = stream;
        this.principal = principal;
        this.metrics = metrics;
        output = new FrameOutput(loop, stream);
    }

    @Override
    public void handleChunk(ByteBuf chunk) {
        if (closed) {
            chunk.release();
            return;
        }
        metrics.addCount(Counter.CLIENT_RECEIVED_BYTES, chunk.readableBytes());
        requests.addChunk(chunk, loop.getNanos());
        updateAccounting();
        scheduleTurn();
    }

    @Override
    public void handleSent() {
        unsentSinceNanos = NEVER;
        updateAccounting();
        resumeIfUnblocked();
    }

    @Override
    public void handleClose() {
        closed = true;
        requests.clear();
        updateAccounting();
        frontend.removeConnection(this);
    }

    /** Receives the reply to a request in flight. */
    @Override
    public void accept(Reply reply) {
        requestsInFlight--;
        frontend.finishRequest();
        if (exceedsMemory(reply)) {
            sendFailure(reply.id(), ErrorCode.OVERLOADED, "the node has no memory for the reply");
        } else {
            sendReply(reply);
        }
    }

    /** Handles a bounded number of requests, and schedules another turn if more are waiting. */
    void serveRequests() {
        scheduled = false;
        turnReplyBytes = 0;
        try {
            for (int count = 0; !closed; ) {
                blockedByOutput = isOutputFull();
                if (blockedByOutput) {
                    incompleteSinceNanos = NEVER;
                    break;
                } else if (!requests.hasRequest()) {
                    handleIncompleteRequest();
                    break;
                } else if (count == TURN_REQUEST_COUNT || turnReplyBytes >= TURN_REPLY_BYTES) {
                    scheduleTurn();
                    break;
                }
                incompleteSinceNanos = NEVER;
                if (tryShedRequest()) {
                    continue; // The reply's bytes count toward the turn.
                }
                if (count++ % PREFETCH_REQUEST_COUNT == 0) {
                    frontend.prefetchRows(requests.peekGetKeys(PREFETCH_REQUEST_COUNT));
                }
                serveRequest();
            }
        } catch (InvalidInputException e) {
            // The frame's length is past the limit, so the rest of the stream cannot be trusted.
            sendFailure(requests.peekRequestId(), e.getCode(), String.valueOf(e.getMessage()));
            close();
        }
        updateAccounting();
    }

    void closeIfStalled(long timeoutNanos) {
        resumeIfUnblocked();
        long nowNanos = loop.getNanos();
        if (unsentSinceNanos == NEVER && output.getUnsentBytes() > 0) {
            unsentSinceNanos = nowNanos;
        } else if (output.getUnsentBytes() == 0) {
            unsentSinceNanos = NEVER;
        }
        if (nowNanos - Math.min(incompleteSinceNanos, unsentSinceNanos) > timeoutNanos) {
            metrics.addCount(Counter.STALLED_CONNECTIONS, 1);
            if (incompleteSinceNanos < unsentSinceNanos) {
                sendFailure(
                        requests.peekRequestId(),
                        ErrorCode.TIMEOUT,
                        "the frame was still incomplete after %d ms".formatted(timeoutNanos / 1_000_000));
            }
            close();
        }
    }

    /**
     * Refuses the next request, without the cost of decoding it, if the node is overloaded. Other requests than those
     * for data are exempt: the node must not look dead or be out of an operator's reach. Admin commands have their own
     * limit.
     */
    private boolean tryShedRequest() {
        String overloadCause = frontend.findOverloadCause(requestsInFlight, getArrivalNanos());
        if (overloadCause == null || !requests.isDataRequest()) {
            return false;
        }
        sendFailure(requests.peekRequestId(), ErrorCode.OVERLOADED, overloadCause);
        requests.skipRequest();
        return true;
    }

    private void serveRequest() {
        long requestId = requests.peekRequestId();
        Request request;
        try {
            request = requests.readRequest();
            principal.checkRequest(request);
        } catch (InvalidInputException e) {
            sendFailure(requestId, e.getCode(), String.valueOf(e.getMessage()));
            return;
        }
        requestsInFlight++;
        frontend.startRequest(request, principal, getArrivalNanos(), this);
    }

    private long getArrivalNanos() {
        return Math.max(requests.getArrivalNanos(), lastUnblockNanos);
    }

    private void handleIncompleteRequest() {
        if (requests.getByteCount() > GUARANTEED_BYTES && frontend.isMemoryExhausted()) {
            sendFailure(requests.peekRequestId(), ErrorCode.OVERLOADED, "the node has no memory for the request");
            requests.discardIncompleteRequest();
        }
        incompleteSinceNanos = requests.getByteCount() == 0 ? NEVER : Math.min(incompleteSinceNanos, loop.getNanos());
    }

    private void sendFailure(long requestId, ErrorCode code, String message) {
        sendReply(new Reply.Failure(requestId, code, message));
    }

    private void sendReply(Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            metrics.countRefusal(failure.code());
        }
        if (!closed) {
            int byteCount = output.writeFrame(ReplyCodec::writeReply, reply);
            metrics.addCount(Counter.CLIENT_SENT_BYTES, byteCount);
            turnReplyBytes += byteCount;
            accountedBytes += byteCount;
            frontend.addBufferedBytes(byteCount);
        }
    }

    private boolean isOutputFull() {
        return output.getUnsentBytes() >= (frontend.isMemoryExhausted() ? GUARANTEED_BYTES : PAUSE_OUTPUT_BYTES);
    }

    /** Only the reply to a read may be replaced, because a refusal states that the request had no effect. */
    private boolean exceedsMemory(Reply reply) {
        if (!frontend.isMemoryExhausted() && output.getUnsentBytes() <= MAX_OUTPUT_BYTES) {
            return false;
        }
        long payloadBytes = getPayloadBytes(reply);
        return payloadBytes > 0 && payloadBytes + output.getUnsentBytes() > 2 * GUARANTEED_BYTES;
    }

    private void resumeIfUnblocked() {
        if (blockedByOutput && !isOutputFull()) {
            blockedByOutput = false;
            lastUnblockNanos = loop.getNanos();
            scheduleTurn();
        }
    }

    private void scheduleTurn() {
        if (!scheduled && !blockedByOutput && !closed) {
            scheduled = true;
            frontend.scheduleConnection(this);
        }
    }

    /** Charges the connection's buffers to the limit for all clients, and pauses or resumes reading. */
    private void updateAccounting() {
        long byteCount = closed ? 0 : requests.getByteCount() + output.getUnsentBytes();
        frontend.addBufferedBytes(byteCount - accountedBytes);
        accountedBytes = byteCount;
        int maxWaitingBytes = frontend.isMemoryExhausted() ? GUARANTEED_BYTES : MAX_WAITING_INPUT_BYTES;
        if (!closed && reading != (requests.getWaitingBytes() < maxWaitingBytes)) {
            reading = !reading;
            stream.setReading(reading);
        }
    }

    private void close() {
        handleClose();
        output.closeStream();
    }

    /** Returns the size of the values in the reply to a read, and 0 for other replies. */
    private static long getPayloadBytes(Reply reply) {
        if (reply instanceof Reply.Value value) {
            return value.value() == null ? 0 : value.value().length;
        }
        long byteCount = 0;
        if (reply instanceof Reply.Page page) {
            for (Reply.Item item : page.items()) {
                byteCount += item.sortKey().length + item.value().length;
            }
        }
        return byteCount;
    }
}
