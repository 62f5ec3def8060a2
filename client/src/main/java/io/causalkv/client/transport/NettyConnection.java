package io.causalkv.client.transport;

import io.causalkv.client.engine.Connection;
import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.client.model.Address;
import io.causalkv.client.tls.TlsErrors;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Fields;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A TCP connection to one node, with a second socket for bulk requests that is open only while it is in use. */
final class NettyConnection implements Connection {
    private static final String NO_REPLY_REASON = "the node closed the connection without a reply; it may require TLS";

    /** The connect timeout for a host that has another address to try. */
    private static final int NEXT_ADDRESS_TIMEOUT_MILLIS = 1000;

    private static final long BULK_IDLE_CHECK_SECONDS = 30;

    private final EventLoop loop;
    private final Address address;
    private final @Nullable SslContext sslContext;
    private final ConnectionListener listener;
    private final Lane mainLane = new Lane();
    private @Nullable Lane bulkLane;
    private Request.@Nullable Hello hello;
    private boolean established;
    private boolean replyReceived;
    private boolean closed;

    NettyConnection(EventLoop loop, Address address, @Nullable SslContext sslContext, ConnectionListener listener) {
        this.loop = loop;
        this.address = address;
        this.sslContext = sslContext;
        this.listener = listener;
    }

    @Override
    public void sendRequest(Request request) {
        if (request instanceof Request.Hello first) {
            hello = first;
        }
        mainLane.writeRequest(request);
    }

    @Override
    public void sendBulkRequest(Request request) {
        if (bulkLane == null) {
            bulkLane = new Lane();
            bulkLane.writeRequest(Objects.requireNonNull(hello));
            scheduleIdleCheck(bulkLane);
        }
        bulkLane.writeRequest(request);
    }

    @Override
    public boolean tryWithdrawRequest(long id) {
        return mainLane.tryWithdrawRequest(id) || (bulkLane != null && bulkLane.tryWithdrawRequest(id));
    }

    @Override
    public void close() {
        closed = true;
        mainLane.closeChannel();
        if (bulkLane != null) {
            bulkLane.closeChannel();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The check cannot fail.
    private void scheduleIdleCheck(Lane lane) {
        long previousReplyCount = lane.replyCount;
        loop.schedule(
                () -> {
                    if (lane.requestCount == previousReplyCount) {
                        bulkLane = null;
                        lane.closeChannel();
                    } else if (!closed) {
                        scheduleIdleCheck(lane);
                    }
                },
                BULK_IDLE_CHECK_SECONDS,
                TimeUnit.SECONDS);
    }

    private void deliverReply(Reply reply) {
        try {
            listener.handleReply(reply);
        } catch (RuntimeException | Error e) {
            NettyHost.reportUncaught(e);
        }
    }

    private void failConnection(String reason) {
        if (!closed) {
            close();
            listener.handleClose(reason, established);
        }
    }

    private void failConnection(Throwable error) {
        Throwable cause = error instanceof DecoderException && error.getCause() != null ? error.getCause() : error;
        String message =
                Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
        failConnection(Objects.requireNonNullElse(TlsErrors.describeError(cause), message));
    }

    /** One socket. */
    @SuppressWarnings("FutureReturnValueIgnored") // Failures reach failConnection through listeners and the pipeline.
    private final class Lane extends FrameDecoder {
        private final RequestWriter writer =
                new RequestWriter(RequestCodec::writeRequest, this::refuseRequest, System::nanoTime);

        private @Nullable Channel channel;
        private boolean connectStarted;
        private long requestCount;
        private long replyCount;

        void writeRequest(Request request) {
            if (!connectStarted) {
                connectStarted = true;
                startConnect();
            }
            requestCount++;
            writer.writeRequest(request);
        }

        boolean tryWithdrawRequest(long id) {
            boolean withdrawn = writer.tryWithdrawRequest(id);
            requestCount -= withdrawn ? 1 : 0;
            return withdrawn;
        }

        /** Answers a request of which nothing was sent. Without its hello, the socket must send nothing else. */
        private void refuseRequest(Request request, Reply.Failure refusal) {
            requestCount--;
            loop.execute(() -> deliverReply(refusal));
            if (request instanceof Request.Hello) {
                closeChannel();
            }
        }

        void closeChannel() {
            if (channel != null) {
                channel.close();
            }
        }

        /** Continues in a task, so that even an immediate failure reaches the listener outside the engine's call. */
        private void startConnect() {
            HostResolver.SYSTEM
                    .resolveHost(address.host())
                    .whenCompleteAsync(
                            (resolved, error) -> {
                                if (error == null) {
                                    connectChannel(resolved);
                                } else {
                                    failConnection("cannot resolve host " + address.host());
                                }
                            },
                            loop);
        }

        private void connectChannel(List<InetAddress> resolved) {
            if (closed) {
                return;
            }
            Bootstrap bootstrap = Sockets.createBootstrap(loop)
                    .option(
                            ChannelOption.RECVBUF_ALLOCATOR,
                            new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 256 << 10))
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel created) {
                            channel = created;
                            if (sslContext != null) {
                                created.pipeline()
                                        .addLast(
                                                sslContext.newHandler(created.alloc(), address.host(), address.port()));
                            }
                            created.pipeline().addLast(Lane.this);
                        }
                    });
            if (resolved.size() > 1) {
                bootstrap.option(ChannelOption.CONNECT_TIMEOUT_MILLIS, NEXT_ADDRESS_TIMEOUT_MILLIS);
            }
            Sockets.connectSocket(
                    bootstrap,
                    new InetSocketAddress(resolved.get(listener.selectAddress(resolved.size())), address.port()),
                    () -> {},
                    NettyConnection.this::failConnection);
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            established = true;
            writer.startWriting(context.channel());
        }

        @Override
        protected boolean buffersLargeFramesOnHeap() {
            return true;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            listener.handleActivity();
            super.channelRead(context, message);
        }

        @Override
        protected void handleFrame(ByteBuf frame) {
            if (!closed) {
                Reply reply = Fields.decodeFully(frame, ReplyCodec::readReply);
                if (!replyReceived
                        && reply instanceof Reply.Failure refusal
                        && refusal.code() == ErrorCode.INVALID_REQUEST) {
                    // Release 0.1.0 fails to decode a later hello before it checks the hello's version.
                    reply = new Reply.Failure(
                            refusal.id(),
                            ErrorCode.UNSUPPORTED_VERSION,
                            "the node cannot decode this client's hello; upgrade the nodes before the clients");
                }
                replyReceived = true;
                replyCount++;
                deliverReply(reply);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!(event instanceof SslHandshakeCompletionEvent handshake)) {
                return;
            }
            if (handshake.cause() instanceof NotSslRecordException && !closed) {
                // A starting node refuses the hello without TLS.
                deliverReply(new Reply.Failure(0, ErrorCode.RECOVERING, "the node is starting, or does not use TLS"));
            }
            if (handshake.cause() instanceof SSLException) {
                failConnection(handshake.cause());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (this != mainLane && this != bulkLane) {
                return;
            }
            failConnection(mayRequireTls() ? NO_REPLY_REASON : "the node closed the connection");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // A node that closes the socket with a request still unread resets the connection.
            if (cause instanceof IOException && mayRequireTls()) {
                failConnection(NO_REPLY_REASON + " (" + cause.getMessage() + ")");
            } else {
                failConnection(cause);
            }
        }

        private boolean mayRequireTls() {
            return sslContext == null && !replyReceived;
        }
    }
}
