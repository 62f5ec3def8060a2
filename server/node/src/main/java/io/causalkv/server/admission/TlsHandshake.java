package io.causalkv.server.admission;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs the TLS handshake of an accepted socket on a handshake thread, and then moves the socket to the node's loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
final class TlsHandshake extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private final SslContext sslContext;
    private final EventLoop handshakeLoop;
    private final EventLoop nodeLoop;
    private final Consumer<Channel> onAccepted;
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    /** The decrypted buffers and the events that arrive between the handshake and the move, in order. */
    private final ArrayDeque<Object> heldInput = new ArrayDeque<>();

    private boolean succeeded;

    TlsHandshake(
            Channel channel,
            SslContext sslContext,
            long timeoutMillis,
            EventLoop nodeLoop,
            Consumer<Channel> onAccepted) {
        this.channel = channel;
        this.sslContext = sslContext;
        this.nodeLoop = nodeLoop;
        this.onAccepted = onAccepted;
        handshakeLoop = channel.eventLoop();
        channel.config().setAutoRead(false);
        channel.closeFuture().addListener(_ -> end.complete(false));
        Future<?> timeout = handshakeLoop.schedule(this::abortHandshake, timeoutMillis, TimeUnit.MILLISECONDS);
        addEndListener(() -> timeout.cancel(false));
    }

    /** Runs {@code listener} once the socket is closed or its port has taken it. */
    void addEndListener(Runnable listener) {
        end.thenRun(listener);
    }

    void startHandshake() {
        SslHandler handler = sslContext.newHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addFirst(handler);
        channel.config().setAutoRead(true);
    }

    /** Closes the socket unless its handshake has succeeded. Thread-safe. */
    void abortHandshake() {
        handshakeLoop.execute(() -> {
            if (!succeeded) {
                channel.close();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (succeeded) {
            heldInput.add(message);
        } else {
            // A socket that still waits is read only because its client has closed it.
            ReferenceCountUtil.release(message);
            context.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (succeeded) {
            heldInput.add(event);
        } else if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
            succeeded = true;
            channel.config().setAutoRead(false);
            channel.deregister().addListener(_ -> registerWithNodeLoop(context));
        } else if (event instanceof ChannelInputShutdownEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reportedByTheSslContext) {
        context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        while (!heldInput.isEmpty()) {
            ReferenceCountUtil.release(heldInput.remove());
        }
    }

    private void registerWithNodeLoop(ChannelHandlerContext context) {
        if (channel.isOpen()) {
            // A listener that is added later may run only after the loop has polled the socket. If that is half-closed,
            // Netty has then removed it from epoll, and fails the next read. A failed registration closes the channel.
            nodeLoop.register(new DefaultChannelPromise(channel, nodeLoop).addListener(result -> {
                if (result.isSuccess() && channel.isOpen()) {
                    passToPort(context);
                }
            }));
        }
    }

    private void passToPort(ChannelHandlerContext context) {
        channel.config().setAutoRead(true);
        onAccepted.accept(channel);
        context.fireChannelActive();
        while (!heldInput.isEmpty()) {
            Object input = heldInput.remove();
            if (input instanceof ByteBuf) {
                context.fireChannelRead(input);
            } else {
                context.fireUserEventTriggered(input);
            }
        }
        context.fireChannelReadComplete();
        channel.pipeline().remove(this);
        end.complete(true);
    }
}
