package io.causalkv.server.peer;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.FrameInput;
import io.causalkv.server.net.FrameOutput;
import io.netty.buffer.ByteBuf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives one lane of one peer, and acknowledges input periodically so that the peer can detect a dead connection. */
final class InboundConnection implements ByteStream.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

    /** The id of an acknowledgment that reports a message which is slow to arrive. Others have the id 0. */
    static final long SLOW_MESSAGE_ID = 1;

    /** A message is slow once it has been arriving for this fraction of the silence timeout. */
    private static final int SLOW_MESSAGE_DIVISOR = 8;

    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    private static final int ACKNOWLEDGMENTS_PER_TIMEOUT = 4;

    private final PeerEnvironment environment;
    private final PeerTransport transport;
    private final PeerHello hello;
    private final FrameInput input = new FrameInput();
    private final FrameOutput output;
    private final MessageDecompressor decompressor = new MessageDecompressor();
    private boolean accepted;
    private boolean closed;
    private long lastInputNanos;
    private long lastAcknowledgmentNanos;
    private long messageStartNanos;
    private long slowUntilNanos = Long.MIN_VALUE;

    InboundConnection(PeerEnvironment environment, PeerTransport transport, PeerHello hello, ByteStream stream) {
        this.environment = environment;
        this.transport = transport;
        this.hello = hello;
        output = new FrameOutput(environment.loop(), stream);
    }

    PeerHello getHello() {
        return hello;
    }

    boolean isClosed() {
        return closed;
    }

    boolean hasRecentInput() {
        return environment.loop().getNanos() - lastInputNanos <= environment.silenceTimeoutNanos();
    }

    /** Returns whether a message is incomplete, and has grown within the interval of acknowledgments. */
    boolean isReceivingMessage() {
        return input.getByteCount() > 0
                && environment.loop().getNanos() - lastInputNanos
                        <= environment.silenceTimeoutNanos() / ACKNOWLEDGMENTS_PER_TIMEOUT;
    }

    boolean hasSlowMessage() {
        return !closed && environment.loop().getNanos() < slowUntilNanos;
    }

    @Override
    public void handleChunk(ByteBuf chunk) {
        if (closed) {
            chunk.release();
            return;
        }
        lastInputNanos = environment.loop().getNanos();
        environment.metrics().addCount(Counter.PEER_RECEIVED_BYTES, chunk.readableBytes());
        messageStartNanos = input.getByteCount() == 0 ? lastInputNanos : messageStartNanos;
        input.addChunk(chunk);
        try {
            while (input.hasFrame(MAX_MESSAGE_BYTES)) {
                messageStartNanos = lastInputNanos;
                if (accepted) {
                    transport.deliverMessage(hello.senderId(), input.readFrame(decompressor::readMessage));
                } else {
                    // The hello takes effect only now, once it has passed an emulated link.
                    input.readFrame(PeerHello::readHello);
                    accepted = true;
                    transport.registerConnection(this);
                    sendAcknowledgment(0);
                }
            }
            reportSlowMessage();
        } catch (InvalidInputException e) {
            LOGGER.warn("event=peer_message_malformed peer={} cause=\"{}\"", hello.senderId(), e.getMessage());
            close();
        }
    }

    @Override
    public void handleClose() {
        closed = true;
        input.clear();
        decompressor.close();
    }

    void handleTick() {
        long nowNanos = environment.loop().getNanos();
        if (nowNanos - lastInputNanos > 2 * OutboundLink.IDLE_TIMEOUT_NANOS) {
            close();
        } else if (lastInputNanos > lastAcknowledgmentNanos
                && nowNanos - lastAcknowledgmentNanos > environment.silenceTimeoutNanos() / ACKNOWLEDGMENTS_PER_TIMEOUT
                && output.getUnsentBytes() == 0) {
            sendAcknowledgment(0);
        }
    }

    void close() {
        handleClose();
        output.closeStream();
    }

    private void reportSlowMessage() {
        long slowNanos = environment.silenceTimeoutNanos() / SLOW_MESSAGE_DIVISOR;
        if (accepted && lastInputNanos - messageStartNanos > slowNanos) {
            boolean isFirstReport = !hasSlowMessage();
            slowUntilNanos = lastInputNanos + environment.silenceTimeoutNanos() / 2;
            if (isFirstReport || lastInputNanos - lastAcknowledgmentNanos > slowNanos) {
                sendAcknowledgment(SLOW_MESSAGE_ID);
            }
        }
    }

    private void sendAcknowledgment(long id) {
        lastAcknowledgmentNanos = environment.loop().getNanos();
        output.writeFrame(ReplyCodec::writeReply, new Reply.Done(id, Context.EMPTY));
    }
}
