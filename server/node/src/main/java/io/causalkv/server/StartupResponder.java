package io.causalkv.server;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds the native port while the node opens its storage, and refuses each connection with RECOVERING. A client fails
 * requests at once while their replicas are down, and learns from this refusal that waiting is worthwhile again. The
 * refusal is sent without TLS, and nothing is read.
 */
final class StartupResponder implements Closeable {
    /** Closing a socket with unread input resets it, so the newest stay open until their clients have read the refusal. */
    private static final int MAX_OPEN_SOCKETS = 64;

    /** Bounds the processor time that reconnecting clients take from the start. */
    private static final long ACCEPT_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final int BACKLOG_SIZE = 1024;

    private final ServerSocket listener = new ServerSocket();
    private final ArrayDeque<Socket> openSockets = new ArrayDeque<>();
    private final CompletableFuture<Void> refusing;

    StartupResponder(InetSocketAddress address) throws IOException {
        try {
            listener.setReuseAddress(true);
            listener.bind(address, BACKLOG_SIZE);
        } catch (IOException reportedWhenTheNodeBindsThePort) {
            listener.close();
        }
        refusing = CompletableFuture.runAsync(
                this::refuseConnections,
                Thread.ofPlatform().name("causalkv-startup").daemon()::start);
    }

    /** Returns once the port is free. May be repeated. */
    @Override
    public void close() throws IOException {
        listener.close();
        refusing.join();
        while (!openSockets.isEmpty()) {
            openSockets.remove().close();
        }
    }

    private void refuseConnections() {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeFrame(
                frame, ReplyCodec::writeReply, new Reply.Failure(0, ErrorCode.RECOVERING, "the node is starting"));
        byte[] refusal = ByteBufUtil.getBytes(frame);
        while (!listener.isClosed()) {
            LockSupport.parkNanos(ACCEPT_INTERVAL_NANOS);
            try {
                if (openSockets.size() == MAX_OPEN_SOCKETS) {
                    openSockets.remove().close();
                }
                openSockets.add(listener.accept());
                openSockets.getLast().getOutputStream().write(refusal);
            } catch (IOException clientLeftOrListenerClosed) {
                // The loop's condition tells them apart.
            }
        }
    }
}
