package io.causalkv.server.emulation;

import io.causalkv.server.emulation.EmulationRules.Endpoint;
import io.causalkv.server.net.ByteStream;
import io.causalkv.server.net.NodeLoop;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection that crosses an emulated WAN link.
 *
 * <p>While the link is dropped, data is discarded and the other side sees no reset. A stream that lost data cannot
 * continue, so it is closed when the link heals.
 */
final class EmulatedStream implements ByteStream, ByteStream.Listener {
    private final ByteStream socket;
    private final Endpoint remote;
    private final boolean client;
    private final InputThrottle throttle;
    private final DelayLine inbound;
    private final DelayLine outbound;
    private @Nullable Listener listener;
    private boolean droppingInput;
    private boolean droppingOutput;
    private boolean inputLost;
    private boolean outputLost;
    private boolean closed;
    private boolean reading = true;

    /** The output to a peer is only acknowledgments, which belong to the link from the peer and are not delayed. */
    EmulatedStream(NodeLoop loop, ByteStream socket, Endpoint remote, boolean client, long delayNanos) {
        this.socket = socket;
        this.remote = remote;
        this.client = client;
        inbound = new DelayLine(loop, delayNanos, this::deliverChunk, this::deliverClose);
        outbound = new DelayLine(loop, client ? delayNanos : 0, socket::writeChunk, socket::close);
        throttle = new InputThrottle(loop, inbound::addChunk, this::updateReading);
    }

    void applyRules(EmulationRules rules, Endpoint local) {
        throttle.setRate(client ? 0 : rules.findRateKbitPerSecond(remote, local));
        droppingInput = rules.dropsTraffic(remote, local);
        droppingOutput = client ? rules.dropsTraffic(local, remote) : droppingInput;
        if ((inputLost && !droppingInput) || (outputLost && !droppingOutput)) {
            socket.close();
        }
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void writeChunk(ByteBuf chunk) {
        outputLost |= droppingOutput;
        if (outputLost) {
            chunk.release();
        } else {
            outbound.addChunk(chunk);
        }
    }

    @Override
    public long getUnsentBytes() {
        return socket.getUnsentBytes() + outbound.getQueuedBytes();
    }

    @Override
    public long readSendIdleNanos() {
        return socket.readSendIdleNanos();
    }

    @Override
    public void setReading(boolean isReading) {
        reading = isReading;
        updateReading();
    }

    @Override
    public void close() {
        outputLost |= droppingOutput;
        if (!outputLost) {
            outbound.addEnd();
        }
    }

    @Override
    public void handleChunk(ByteBuf chunk) {
        inputLost |= droppingInput;
        if (inputLost) {
            chunk.release();
        } else {
            throttle.addChunk(chunk);
        }
    }

    @Override
    public void handleSent() {
        if (listener != null) {
            listener.handleSent();
        }
    }

    @Override
    public void handleClose() {
        closed = true;
        throttle.discardBacklog();
        inbound.addEnd();
    }

    /** A backlog pauses the socket, so that the queue grows at the sender, as on a real link. */
    private void updateReading() {
        socket.setReading(reading && !throttle.hasBacklog());
    }

    private void deliverChunk(ByteBuf chunk) {
        if (listener == null) {
            chunk.release();
        } else {
            listener.handleChunk(chunk);
        }
    }

    private void deliverClose() {
        Listener last = listener;
        listener = null;
        if (last != null) {
            last.handleClose();
        }
    }
}
