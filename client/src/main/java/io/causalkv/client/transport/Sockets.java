package io.causalkv.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.function.Consumer;

/** Opens TCP sockets on an event loop. */
public final class Sockets {
    /** Closes the sockets of a lost machine within minutes. It exceeds a client's idle timeout, so live ones get no probe. */
    private static final int KEEPALIVE_IDLE_SECONDS = 150;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

    private Sockets() {}

    public static Bootstrap createBootstrap(EventLoop loop) {
        return new Bootstrap()
                .group(loop)
                .channel(EventLoops.getChannelClass(loop))
                .option(ChannelOption.TCP_NODELAY, true);
    }

    /**
     * Starts to connect. Call it on the bootstrap's loop, where one of the callbacks runs, possibly within the call.
     */
    public static void connectSocket(
            Bootstrap bootstrap, InetSocketAddress address, Runnable onConnected, Consumer<Throwable> onFailure) {
        ChannelFuture connected = bootstrap.connect(address);
        // If no socket can be created, as at the limit of open files, Netty runs listeners on a global thread.
        if (connected.cause() != null) {
            onFailure.accept(connected.cause());
            return;
        }
        connected.addListener(result -> {
            if (result.isSuccess()) {
                onConnected.run();
            } else {
                onFailure.accept(result.cause());
            }
        });
    }

    public static ServerBootstrap createServerBootstrap(EventLoopGroup loops) {
        EventLoop loop = loops.next();
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(loops)
                .channel(EventLoops.getServerChannelClass(loop))
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true);
        return EventLoops.isNio(loop)
                ? bootstrap
                : bootstrap
                        .childOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS)
                        .childOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    }

    /** Returns the listening channel. Blocks. {@code protocolName} appears in the message of a failure. */
    public static Channel bindSocket(ServerBootstrap bootstrap, InetSocketAddress address, String protocolName)
            throws IOException {
        ChannelFuture bound = bootstrap.bind(address).awaitUninterruptibly();
        Throwable cause = bound.cause();
        if (cause != null) {
            throw new IOException(
                    String.format(
                            Locale.ROOT,
                            "cannot listen on %s:%d for %s: %s",
                            address.getHostString(),
                            address.getPort(),
                            protocolName,
                            address.isUnresolved() ? "the address cannot be resolved" : cause.getMessage()),
                    cause);
        }
        return bound.channel();
    }
}
