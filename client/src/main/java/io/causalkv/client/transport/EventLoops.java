package io.causalkv.client.transport;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;

/** Creates event loops and selects channel classes: epoll on Linux, NIO elsewhere. */
public final class EventLoops {
    private EventLoops() {}

    /** Returns a group of daemon threads. */
    public static EventLoopGroup createGroup(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName, true), createHandlerFactory());
    }

    /** Returns a group whose threads never sleep, so that no sender pays for waking them. Each needs its own core. */
    public static EventLoopGroup createPollingGroup(String threadName, int threadCount) {
        SelectStrategyFactory polling = () -> (selectNow, hasTasks) -> selectNow.get();
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName, true), createHandlerFactory(polling));
    }

    public static IoHandlerFactory createHandlerFactory() {
        return createHandlerFactory(DefaultSelectStrategyFactory.INSTANCE);
    }

    private static IoHandlerFactory createHandlerFactory(SelectStrategyFactory strategy) {
        return Epoll.isAvailable()
                ? EpollIoHandler.newFactory(0, strategy)
                : NioIoHandler.newFactory(SelectorProvider.provider(), strategy);
    }

    static Class<? extends SocketChannel> getChannelClass(EventLoop loop) {
        return isNio(loop) ? NioSocketChannel.class : EpollSocketChannel.class;
    }

    static Class<? extends ServerSocketChannel> getServerChannelClass(EventLoop loop) {
        return isNio(loop) ? NioServerSocketChannel.class : EpollServerSocketChannel.class;
    }

    static boolean isNio(EventLoop loop) {
        return ((IoEventLoop) loop).isIoType(NioIoHandler.class);
    }
}
