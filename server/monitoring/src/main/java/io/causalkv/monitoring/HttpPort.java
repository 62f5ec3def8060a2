package io.causalkv.monitoring;

import io.causalkv.client.transport.Sockets;
import io.causalkv.server.security.NodeSecurity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/** Accepts HTTP connections, with TLS if the node has security. Each carries one request and has a time limit. */
final class HttpPort extends ChannelInitializer<Channel> {
    private static final int CONNECTION_TIMEOUT_SECONDS = 15;

    private final NodeSecurity security;
    private final HttpRoutes routes;
    private final int maxConnectionCount;
    private final SequencedSet<Channel> connections = new LinkedHashSet<>();

    HttpPort(NodeSecurity security, HttpRoutes routes, int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
        this.security = security;
        this.routes = routes;
    }

    /** Listens until {@code loop} shuts down. */
    void bindPort(EventLoop loop, InetSocketAddress address) throws IOException {
        Sockets.bindSocket(Sockets.createServerBootstrap(loop).childHandler(this), address, "HTTP");
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows from the result of a close.
    protected void initChannel(Channel channel) {
        // Closing the new connection instead would let idle sockets fail the health probe.
        if (connections.size() >= maxConnectionCount) {
            connections.removeFirst().close();
        }
        connections.add(channel);
        channel.closeFuture().addListener(_ -> connections.remove(channel));
        ScheduledFuture<?> timeout =
                channel.eventLoop().schedule(() -> channel.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timeout.cancel(false));
        SslContext sslContext = security.getServerContext();
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
    private final class RequestHandler extends SimpleChannelInboundHandler<HttpObject> {
        private boolean requestReceived;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (message instanceof HttpRequest request && !requestReceived) {
                requestReceived = true;
                context.channel().config().setAutoRead(false);
                routes.handleRequest(request)
                        .thenAccept(
                                response -> context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable connectionError) {
            context.close();
        }
    }
}
