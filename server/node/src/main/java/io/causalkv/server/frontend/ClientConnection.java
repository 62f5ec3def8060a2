package io.causalkv.server.frontend;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.WireVersion;
import io.causalkv.server.admission.MemoryAccount;
import io.causalkv.server.admission.RequestScheduler;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.FrameOutput;
import io.causalkv.server.net.NodeLoop;
import io.causalkv.server.net.ReplySizes;
import io.causalkv.server.security.Principal;
import io.netty.buffer.ByteBuf;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The connection of a native client. Its memory is bounded: it takes no request while the client is slow to read
 * replies, stops reading while requests wait, and refuses large requests and replies for which there is no memory.
 */
final class ClientConnection
        implements ByteStream.Listener, Consumer<Reply>, RequestScheduler.RequestSource, MemoryAccount.Holder {
    private static final int TURN_REQUEST_COUNT = 128;
    private static final int PREFETCH_REQUEST_COUNT = 16;
    private static final int TURN_REPLY_BYTES = 256 << 10;
    private static final int MAX_WAITING_INPUT_BYTES = 4 << 20;
    /** The unsent output at which requests are no longer taken. */
    private static final int PAUSE_OUTPUT_BYTES = 8 << 20;
    /** The unsent output at which large replies to requests in flight are replaced by refusals. */
    private static final int MAX_OUTPUT_BYTES = 32 << 20;

    /** While the node batches, the values for a distant client share packets for this long. */
    private static final long DISTANT_DEFERRAL_MICROS = 3_000;

    /** The round trip from which a client is distant, so that the deferral adds little to its latency. */
    private static final long DISTANT_ROUND_TRIP_MICROS = 20_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final ClientFrontend frontend;
    private final NodeLoop loop;
    private final RequestScheduler scheduler;
    private final MemoryAccount memory;
    private final MemoryAccount.Charge charge;
    private final ByteStream stream;
    private final Principal principal;
    private final ServerMetrics metrics;
    private final RequestQueue requests = new RequestQueue();
    private final FrameOutput output;
    private final boolean distant;
    private final BiConsumer<ByteBuf, Reply> replyEncoder;
    private int requestsInFlight;
    private long turnReplyBytes;
    private boolean scheduled;
    private boolean reading = true;
    private boolean blockedByOutput;
    private boolean closed;
    private long lastUnblockNanos;

    // These three are values of RequestScheduler.readRunningTime.
    private long lastReceiveNanos;
    private long incompleteSinceNanos = NEVER;
    private long unsentSinceNanos = NEVER;

    ClientConnection(
            ClientFrontend frontend,
            ByteStream stream,
            Principal principal,
            WireVersion wireVersion,
            long roundTripMicros) {
        this.frontend = frontend;
        this.stream = stream;
        this.principal = principal;
        loop = frontend.loop();
        metrics = frontend.metrics();
        scheduler = frontend.admission().scheduler();
        memory = frontend.admission().memory();
        charge = memory.createCharge(this);
        output = new FrameOutput(loop, stream, DISTANT_DEFERRAL_MICROS);
        distant = roundTripMicros >= DISTANT_ROUND_TRIP_MICROS;
        replyEncoder = (buffer, reply) -> ReplyCodec.writeReply(buffer, reply, wireVersion);
    }

    @Override
    public void handleChunk(ByteBuf chunk) {
        if (closed) {
            chunk.release();
            return;
        }
        metrics.addCount(Counter.CLIENT_RECEIVED_BYTES, chunk.readableBytes());
        lastReceiveNanos = scheduler.readRunningTime();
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
    }

    /** Receives the reply to a request in flight. */
    @Override
    public void accept(Reply reply) {
        finishRequest(reply, ErrorCode.OVERLOADED);
    }

    /** {@code memoryErrorCode} replaces a large reply for which there is no memory. */
    private void finishRequest(Reply reply, ErrorCode memoryErrorCode) {
        requestsInFlight--;
        scheduler.finishRequest();
        if (exceedsMemory(reply)) {
            sendFailure(reply.id(), memoryErrorCode, "the node has no memory for the reply");
        } else {
            sendReply(reply);
        }
    }

    /** Handles a bounded number of requests, and schedules another turn if more are waiting. */
    @Override
    public void serveRequests() {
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
                } else if (count == TURN_REQUEST_COUNT
                        || turnReplyBytes >= TURN_REPLY_BYTES
                        || scheduler.isTurnOverdue(count)) {
                    scheduleTurn();
                    break;
                }
                long transferNanos =
                        incompleteSinceNanos == NEVER ? 0 : scheduler.readRunningTime() - incompleteSinceNanos;
                incompleteSinceNanos = NEVER;
                if (tryShedRequest()) {
                    continue; // The reply's bytes count toward the turn.
                }
                if (count++ % PREFETCH_REQUEST_COUNT == 0) {
                    frontend.rowPrefetcher().accept(requests.peekGetKeys(PREFETCH_REQUEST_COUNT));
                }
                serveRequest(transferNanos);
            }
        } catch (InvalidInputException e) {
            // The frame's length is past the limit, so the rest of the stream cannot be trusted.
            sendFailure(requests.peekRequestId(), e.getCode(), String.valueOf(e.getMessage()));
            close();
        }
        updateAccounting();
    }

    @Override
    public void closeIfStalled(long timeoutNanos) {
        resumeIfUnblocked();
        long nowNanos = scheduler.readRunningTime();
        if (unsentSinceNanos == NEVER && output.getUnsentBytes() > 0) {
            unsentSinceNanos = nowNanos;
        } else if (output.getUnsentBytes() == 0) {
            unsentSinceNanos = NEVER;
        } else if (nowNanos - unsentSinceNanos > timeoutNanos) {
            unsentSinceNanos = Math.max(unsentSinceNanos, nowNanos - stream.readSendIdleNanos());
        }
        boolean isFrameOverdue = nowNanos - incompleteSinceNanos > memory.getStallTimeoutNanos()
                || nowNanos - Math.max(incompleteSinceNanos, lastReceiveNanos) > timeoutNanos;
        if (isFrameOverdue || nowNanos - unsentSinceNanos > timeoutNanos) {
            metrics.addCount(Counter.STALLED_CONNECTIONS, 1);
            if (isFrameOverdue) {
                sendFailure(
                        requests.peekRequestId(),
                        ErrorCode.TIMEOUT,
                        String.format(
                                Locale.ROOT,
                                "the frame was still incomplete after %d ms",
                                (nowNanos - incompleteSinceNanos) / 1_000_000));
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
        String overloadCause = scheduler.findOverloadCause(requestsInFlight, getArrivalNanos());
        if (overloadCause == null || !requests.isDataRequest()) {
            return false;
        }
        sendFailure(requests.peekRequestId(), ErrorCode.OVERLOADED, overloadCause);
        requests.skipRequest();
        return true;
    }

    /** {@code transferNanos} is how long the next request has been incomplete. */
    private void serveRequest(long transferNanos) {
        long requestId = requests.peekRequestId();
        if (requests.isDataRequest()) {
            scheduler.countUser(principal);
        }
        Request request;
        try {
            request = requests.readRequest();
            principal.checkRequest(request);
        } catch (InvalidInputException e) {
            sendFailure(requestId, e.getCode(), String.valueOf(e.getMessage()));
            return;
        }
        if (transferNanos > 0 && request instanceof Request.Write write && write.deadlineMicros() != 0) {
            // The first byte already proves the client's time, so a slow link does not make a large write late.
            request = new Request.Write(
                    write.id(),
                    write.items(),
                    write.context(),
                    write.backdated(),
                    write.deadlineMicros() + transferNanos / 1000);
        }
        requestsInFlight++;
        // OVERLOADED would state that the request had no effect.
        boolean mayWrite = request instanceof Request.Transact transact
                && !transact.transaction().isReadOnly();
        Consumer<Reply> onReply = scheduler.startRequest(
                request, getArrivalNanos(), mayWrite ? reply -> finishRequest(reply, ErrorCode.WRITE_ABORTED) : this);
        frontend.handler().handleRequest(request, principal, onReply);
    }

    private long getArrivalNanos() {
        return Math.max(requests.getArrivalNanos(), lastUnblockNanos);
    }

    private void handleIncompleteRequest() {
        if (requests.getIncompleteBytes() > memory.getGuaranteedBytes() && memory.isExhausted()) {
            sendFailure(requests.peekRequestId(), ErrorCode.OVERLOADED, "the node has no memory for the request");
            requests.discardIncompleteRequest();
        }
        incompleteSinceNanos = requests.getIncompleteBytes() == 0
                ? NEVER
                : Math.min(incompleteSinceNanos, scheduler.readRunningTime());
    }

    private void sendFailure(long requestId, ErrorCode code, String message) {
        sendReply(new Reply.Failure(requestId, code, message));
    }

    private void sendReply(Reply reply) {
        if (reply instanceof Reply.Failure failure) {
            metrics.countRefusal(failure.code());
        }
        if (!closed) {
            int byteCount = distant && reply instanceof Reply.Value && loop.getPollIntervalNanos() > 0
                    ? output.writeDeferrableFrame(replyEncoder, reply)
                    : output.writeFrame(replyEncoder, reply);
            metrics.addCount(Counter.CLIENT_SENT_BYTES, byteCount);
            turnReplyBytes += byteCount;
            charge.addBytes(byteCount);
        }
    }

    private boolean isOutputFull() {
        return output.getUnsentBytes() >= (memory.isExhausted() ? memory.getGuaranteedBytes() : PAUSE_OUTPUT_BYTES);
    }

    private boolean exceedsMemory(Reply reply) {
        if (!memory.isExhausted() && output.getUnsentBytes() <= MAX_OUTPUT_BYTES) {
            return false;
        }
        long payloadBytes = ReplySizes.countPayloadBytes(reply);
        return payloadBytes > 0 && payloadBytes + output.getUnsentBytes() > 2L * memory.getGuaranteedBytes();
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
            scheduler.scheduleTurn(this);
        }
    }

    /** Charges the connection's buffers to the limit for all clients, and pauses or resumes reading. */
    private void updateAccounting() {
        charge.setBytes(closed ? 0 : requests.getMemoryBytes() + output.getUnsentBytes());
        int maxWaitingBytes = memory.isExhausted() ? memory.getGuaranteedBytes() : MAX_WAITING_INPUT_BYTES;
        if (!closed && reading != (requests.getWaitingBytes() < maxWaitingBytes)) {
            reading = !reading;
            stream.setReading(reading);
        }
    }

    private void close() {
        handleClose();
        output.closeStream();
    }
}
