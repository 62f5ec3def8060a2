package io.causalkv.resp;

import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Failure;
import io.causalkv.client.transport.FrameWriter;
import io.causalkv.client.transport.StreamDecoder;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.server.security.Principal;
import io.causalkv.server.security.Right;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection, which is one session. Commands run in order, one at a time. Memory is bounded: reading stops
 * while many commands wait, and commands stop while the client is slow to read replies.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot fail in a way that matters.
final class RespConnection extends StreamDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(RespConnection.class);
    private static final int MAX_QUEUED_CALLS = 1024;
    private static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final int MAX_UNAUTHENTICATED_BYTES = 4 << 10;

    /** Generous, because many clients send a whole pipeline before they read any reply. */
    private static final int MAX_UNSENT_BYTES = 32 << 20;

    private final RespServer server;
    private final Channel channel;
    private final long id;
    private final FrameWriter output;
    private final RespWriter writer;
    private final RespParser parser = new RespParser(this::findRefusal);
    private final ArrayDeque<Call> queue = new ArrayDeque<>();
    private final ReadPipeline reads = new ReadPipeline(this, queue);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    private SessionState session = new SessionState();
    private @Nullable Principal principal;
    private byte @Nullable [] clientName;
    private boolean busy;
    private boolean running;
    private boolean closing;
    private boolean inputBroken;
    private boolean inputIncomplete;
    private boolean inRefusedTransaction;
    private long queuedBytes;
    private long currentCallBytes;
    private long accountedBytes;
    private int stalledCheckCount;

    RespConnection(RespServer server, Channel channel, long id) {
        this.server = server;
        this.channel = channel;
        this.id = id;
        output = new FrameWriter(channel, this::handleSent);
        writer = new RespWriter(output);
        resetConnection();
        channel.closeFuture().addListener(_ -> {
            closing = true;
            updateAccounting();
            closed.complete(null);
        });
    }

    long getId() {
        return id;
    }

    RespServer getServer() {
        return server;
    }

    ClientEngine getEngine() {
        return server.getEngine();
    }

    RespWriter getWriter() {
        return writer;
    }

    SessionState getSession() {
        return session;
    }

    void resetSession() {
        session = new SessionState();
    }

    void resetConnection() {
        resetSession();
        principal = server.getSecurity().isEnabled() ? null : Principal.UNRESTRICTED;
        clientName = null;
        writer.setProtocolVersion(2);
    }

    byte @Nullable [] getClientName() {
        return clientName;
    }

    void setClientName(byte @Nullable [] name) {
        clientName = name;
    }

    boolean isAuthenticated() {
        return principal != null;
    }

    void setPrincipal(Principal authenticated) {
        principal = authenticated;
    }

    void checkRight(Key key, Right right) {
        Objects.requireNonNull(principal).checkRight(key, right);
    }

    /** Returns whether a command has started and not finished. */
    boolean isBusy() {
        return busy;
    }

    /** Returns a callback that ends the current command. {@code replyWriter} may throw only before it writes. */
    <T> Callback<T> replyWith(BiConsumer<RespWriter, T> replyWriter) {
        return new Callback<>() {
            @Override
            public void handleSuccess(T result) {
                try {
                    replyWriter.accept(writer, result);
                } catch (RuntimeException e) {
                    reportException(e);
                }
                finishCall();
            }

            @Override
            public void handleFailure(Failure failure) {
                failCall(failure);
            }
        };
    }

    /** Returns a callback that runs the next step of the current command as a task, so steps never nest. */
    <T> Callback<T> continueWith(Consumer<T> step) {
        return Callback.of(
                result -> channel.eventLoop().execute(() -> {
                    try {
                        step.accept(result);
                    } catch (RuntimeException e) {
                        reportException(e);
                        finishCall();
                    }
                }),
                this::failCall);
    }

    /** Ends the current command with the reply that {@code replyWriter} writes. */
    void finishWith(Consumer<RespWriter> replyWriter) {
        replyWriter.accept(writer);
        finishCall();
    }

    /** Puts the current command back at the head of the queue. */
    void repeatCall(Call call) {
        queue.addFirst(call);
        queuedBytes += call.byteCount();
        finishCall();
    }

    /** Accounts for a command that has left the queue. */
    void releaseCall(Call call) {
        queuedBytes -= call.byteCount();
    }

    void checkReplyMemory(long byteCount) {
        if (!server.hasMemoryFor(byteCount)) {
            throw new InvalidInputException(ErrorCode.OVERLOADED, "the node has no memory for the reply");
        }
    }

    /** Charges memory to the current command until it ends. */
    void reserveMemory(long byteCount) {
        checkReplyMemory(byteCount);
        currentCallBytes += byteCount;
        updateAccounting();
    }

    CompletableFuture<Void> closeAfterCommand() {
        closing = true;
        runCalls();
        return closed;
    }

    /** Called periodically. Closes a connection that has held resources for {@code maxCheckCount} calls in a row. */
    void closeIfStalled(long maxCheckCount) {
        boolean holding = principal == null || output.getUnsentBytes() > 0 || (inputIncomplete && !busy);
        stalledCheckCount = holding ? stalledCheckCount + 1 : 0;
        if (stalledCheckCount > maxCheckCount) {
            channel.close();
        }
    }

    @Override
    protected boolean decodeMessage(ByteBuf input) {
        RespParser.Frame frame = null;
        try {
            frame = closing || inputBroken ? null : parser.parseFrame(input);
        } catch (InvalidInputException e) {
            inputBroken = true;
            queue.add(Call.createRefused("ERR Protocol error: " + e.getMessage()));
        }
        if (frame != null && (frame.refusal() != null || !frame.arguments().isEmpty())) {
            queue.add(Call.of(frame));
            queuedBytes += frame.byteCount();
        }
        inputIncomplete = frame == null || input.isReadable();
        // Before authentication, the outcome of one command determines the size limit of the next.
        if (frame == null || !input.isReadable() || principal == null || isQueueFull()) {
            runCalls();
        }
        return frame != null;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOGGER.error("event=resp_connection_failed remote={}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    private void runCalls() {
        if (running) {
            return;
        }
        running = true;
        while (!busy && !closing && !queue.isEmpty() && !isOutputFull()) {
            startCall(queue.remove());
        }
        if (!busy && (closing || (inputBroken && queue.isEmpty())) && output.getUnsentBytes() == 0) {
            channel.close();
        }
        running = false;
        updateAccounting();
        setReadingPaused(closing || inputBroken || isQueueFull());
    }

    private void startCall(Call call) {
        releaseCall(call);
        currentCallBytes = call.byteCount();
        busy = true;
        try {
            switch (selectCommand(call)) {
                case Command.Read read -> reads.startRead(call, read);
                case Command.Deferred deferred -> deferred.handler().accept(this, call.arguments());
                case Command.Immediate immediate -> {
                    immediate.handler().accept(this, call.arguments());
                    finishCall();
                }
            }
        } catch (RuntimeException e) {
            reportException(e);
            finishCall();
        }
    }

    /** Returns the call's command, or a refusal if the state of the connection does not allow it. */
    private Command selectCommand(Call call) {
        if (call.name().equals("POST") || call.name().equals("HOST:")) {
            // A web page can make a browser send HTTP to this port, with commands in the body.
            closing = true;
            return CommandTable.createRefusal("ERR this port serves the Redis protocol, not HTTP");
        }
        if (call.needsAuthentication()) {
            if (principal == null) {
                return CommandTable.createRefusal(RespErrors.NO_AUTHENTICATION);
            }
            principal.checkNotRevoked();
        }
        if (inRefusedTransaction) {
            inRefusedTransaction = !Set.of("EXEC", "DISCARD", "RESET", "QUIT").contains(call.name());
            if (inRefusedTransaction) {
                return CommandTable.createRefusal("ERR not run, because it follows MULTI, which is not supported");
            }
        }
        // A client that sent more without waiting for the refusal expects all of it to be atomic.
        inRefusedTransaction = call.name().equals("MULTI") && (!queue.isEmpty() || inputIncomplete);
        return call.command();
    }

    private void failCall(Failure failure) {
        writer.writeError(RespErrors.formatError(failure));
        finishCall();
    }

    private void finishCall() {
        busy = false;
        currentCallBytes = 0;
        runCalls();
    }

    private void reportException(RuntimeException exception) {
        if (exception instanceof InvalidInputException invalid) {
            writer.writeError(RespErrors.formatError(invalid.getCode(), String.valueOf(invalid.getMessage())));
        } else {
            LOGGER.error("event=resp_command_failed remote={}", channel.remoteAddress(), exception);
            channel.close();
        }
    }

    private @Nullable String findRefusal(long commandBytes, int argumentBytes) {
        if (principal == null && commandBytes > MAX_UNAUTHENTICATED_BYTES) {
            return RespErrors.NO_AUTHENTICATION;
        } else if (argumentBytes > Limits.MAX_VALUE_BYTES) {
            return RespErrors.formatError(
                    ErrorCode.VALUE_TOO_LARGE,
                    "argument has %d bytes; the limit is %d".formatted(argumentBytes, Limits.MAX_VALUE_BYTES));
        } else if (commandBytes > Limits.MAX_FRAME_BYTES) {
            return RespErrors.formatError(
                    ErrorCode.FRAME_TOO_LARGE, "command has more than %d bytes".formatted(Limits.MAX_FRAME_BYTES));
        }
        return server.hasMemoryFor(commandBytes)
                ? null
                : RespErrors.formatError(ErrorCode.OVERLOADED, "the node has no memory for the command");
    }

    private void handleSent() {
        stalledCheckCount = principal == null ? stalledCheckCount : 0;
        if (queue.isEmpty() && !closing && !inputBroken) {
            updateAccounting();
        } else {
            // A task, because the writer may be in the middle of a reply.
            channel.eventLoop().execute(this::runCalls);
        }
    }

    private boolean isQueueFull() {
        return queue.size() >= MAX_QUEUED_CALLS
                || (queuedBytes > RespServer.GUARANTEED_BYTES
                        && (queuedBytes >= MAX_QUEUED_BYTES || !server.hasMemoryFor(queuedBytes)));
    }

    private boolean isOutputFull() {
        long unsentBytes = output.getUnsentBytes();
        return unsentBytes > (principal == null ? RespServer.GUARANTEED_BYTES : MAX_UNSENT_BYTES)
                || !server.hasMemoryFor(unsentBytes);
    }

    private void updateAccounting() {
        long byteCount = channel.isOpen()
                ? queuedBytes + currentCallBytes + parser.getPendingBytes() + output.getUnsentBytes()
                : 0;
        server.addBufferedBytes(byteCount - accountedBytes);
        accountedBytes = byteCount;
    }
}
