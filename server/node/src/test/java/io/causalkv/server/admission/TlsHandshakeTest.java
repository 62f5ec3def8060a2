package io.causalkv.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.client.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TlsHandshakeTest {
    private static final int TIMEOUT_SECONDS = 30;

    @Test
    void passesOnASocketThatIsHalfClosedWhileTheHandshakeThreadIsDescheduled() throws Exception {
        EventLoopGroup handshakeGroup = EventLoops.createGroup("handshake", 1);
        EventLoopGroup nodeGroup = EventLoops.createGroup("node", 1);
        SslContext unusedContext = SslContextBuilder.forClient().build();
        var accepted = new CompletableFuture<Channel>();
        var passed = new CompletableFuture<Boolean>();
        try (var client = new Socket()) {
            ServerBootstrap bootstrap = Sockets.createServerBootstrap(handshakeGroup)
                    .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                    .childHandler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            accepted.complete(channel);
                        }
                    });
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            client.connect(Sockets.bindSocket(bootstrap, address, "test").localAddress());
            Channel channel = accepted.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            EventLoop nodeLoop = createHalfClosingLoop(nodeGroup.next(), client);

            channel.eventLoop().execute(() -> {
                var handshake = new TlsHandshake(channel, unusedContext, TIMEOUT_SECONDS * 1000, nodeLoop, _ -> {});
                handshake.addEndListener(() -> passed.complete(channel.isOpen()));
                channel.pipeline().addLast(handshake).fireUserEventTriggered(SslHandshakeCompletionEvent.SUCCESS);
            });

            assertThat(passed.get(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
            channel.writeAndFlush(channel.alloc().buffer().writeByte('+')).sync();
            assertThat(client.getInputStream().read()).isEqualTo('+');
        } finally {
            handshakeGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
            nodeGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    /** Returns a view of {@code loop} whose {@code register} returns only once it has read the FIN of {@code client}. */
    private static EventLoop createHalfClosingLoop(EventLoop loop, Socket client) {
        return (EventLoop) Proxy.newProxyInstance(
                EventLoop.class.getClassLoader(), new Class<?>[] {EventLoop.class}, (_, method, arguments) -> {
                    Object result = method.invoke(loop, arguments);
                    if (method.getName().equals("register")) {
                        client.shutdownOutput();
                        var channel = (DuplexChannel) ((ChannelFuture) result).channel();
                        while (!loop.submit(channel::isInputShutdown).get()) {
                            Thread.sleep(1);
                        }
                    }
                    return result;
                });
    }
}
