package io.causalkv.resp;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.causalkv.client.engine.ClientEngine;
import io.causalkv.server.admission.RequestScheduler;
import io.causalkv.server.net.SocketStream;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Queries the kernel about the socket of {@code channel}. Without epoll, an open socket counts as established and empty. */
record SocketInspector(RequestScheduler scheduler, Supplier<ClientEngine> engine, Channel channel)
        implements ClientPresence.Host {
    private static final long SIOCINQ = 0x541B;
    private static final long SIOCOUTQ = 0x5411;

    @SuppressWarnings("restricted")
    private static final MethodHandle IOCTL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                    Linker.Option.firstVariadicArg(2),
                    Linker.Option.critical(true));

    @Override
    public long readTimeNanos() {
        return scheduler.refreshTime();
    }

    @Override
    public long toClusterMicros(long timeNanos) {
        return engine.get().toClusterMicros(scheduler.toSystemNanos(timeNanos) / 1000);
    }

    @Override
    public long getPreviousPollNanos() {
        return scheduler.getPreviousPollNanos();
    }

    @Override
    public long readConnectionAgeNanos() {
        // A socket that has sent no data has been idle since its handshake.
        long idleNanos = SocketStream.readSendIdleNanos(channel);
        return idleNanos == Long.MAX_VALUE ? 0 : idleNanos + ClientPresence.KERNEL_TICK_NANOS;
    }

    @Override
    public long readRoundTripNanos() {
        return channel instanceof EpollSocketChannel socket && socket.isOpen()
                ? TimeUnit.MICROSECONDS.toNanos(socket.tcpInfo().rtt())
                : 0;
    }

    @Override
    public @Nullable SocketState readSocketState() {
        if (!channel.isOpen()) {
            return null;
        }
        if (!(channel instanceof EpollSocketChannel socket)) {
            return new SocketState(SocketState.TCP_ESTABLISHED, 0, 0, false);
        }
        EpollTcpInfo info = socket.tcpInfo();
        return new SocketState(
                info.state(),
                TimeUnit.MILLISECONDS.toNanos(info.lastDataRecv()),
                countQueuedBytes(socket, SIOCINQ, Integer.MAX_VALUE),
                info.unacked() > 0);
    }

    @Override
    public boolean hasQueuedOutput() {
        return channel instanceof EpollSocketChannel socket && countQueuedBytes(socket, SIOCOUTQ, 0) > 0;
    }

    /** Returns {@code countOnError} if the kernel refuses {@code request}. */
    private static int countQueuedBytes(EpollSocketChannel socket, long request, int countOnError) {
        var byteCount = new int[1];
        int descriptor = socket.fd().intValue();
        try {
            int status = (int) IOCTL.invokeExact(descriptor, request, MemorySegment.ofArray(byteCount));
            return status == 0 ? byteCount[0] : countOnError;
        } catch (Throwable e) {
            throw new IllegalStateException("ioctl failed for request=" + request + " descriptor=" + descriptor, e);
        }
    }
}
