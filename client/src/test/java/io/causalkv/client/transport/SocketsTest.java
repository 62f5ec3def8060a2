package io.causalkv.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketsTest {
    @Test
    void reportsThatAListenAddressIsUnresolved() throws Exception {
        EventLoopGroup group = EventLoops.createGroup("sockets-test", 1);
        try {
            ServerBootstrap bootstrap = new ServerBootstrap()
                    .group(group)
                    .channel(EventLoops.getServerChannelClass(group.next()))
                    .childHandler(new ChannelInboundHandlerAdapter());
            var address = InetSocketAddress.createUnresolved("localhost", 0);

            assertThatThrownBy(() -> Sockets.bindSocket(bootstrap, address, "clients"))
                    .isInstanceOf(IOException.class)
                    .hasMessage("cannot listen on localhost:0 for clients: the address cannot be resolved");
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void reportsFailureToCreateSocketOnTheEventLoop() throws Exception {
        EventLoopGroup group = EventLoops.createGroup("sockets-test", 1);
        try {
            EventLoop loop = group.next();
            ChannelFactory<Channel> exhaustedFactory = () -> {
                throw new ChannelException("Too many open files");
            };
            Bootstrap bootstrap = new Bootstrap()
                    .group(loop)
                    .channelFactory(exhaustedFactory)
                    .handler(new ChannelInboundHandlerAdapter());
            var outcome = new CompletableFuture<String>();

            loop.execute(() -> Sockets.connectSocket(
                    bootstrap,
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    () -> outcome.complete("connected"),
                    cause -> outcome.complete(cause.getMessage() + ", inEventLoop=" + loop.inEventLoop())));

            assertThat(outcome.get(1, TimeUnit.MINUTES)).isEqualTo("Too many open files, inEventLoop=true");
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
