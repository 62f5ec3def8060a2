package io.causalkv.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.engine.ConnectionListener;
import io.causalkv.client.model.Address;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferProgressTest {
    private static final long REQUEST_ID = 7;
    private static final long NANOS_PER_MILLI = 1_000_000;

    @ParameterizedTest
    @CsvSource({"5, false, 250", "5, true, 5", "900, false, 900", "900, true, 900", "9000, true, 2000"})
    void scalesTheIdleTimeoutWithTheDuration(long durationMillis, boolean isComplete, long expectedTimeoutMillis) {
        var progress = new TransferProgress();
        progress.recordProgress(REQUEST_ID - 1, 2, 2, -60_000 * NANOS_PER_MILLI);
        progress.recordProgress(REQUEST_ID, 1, 3, 0);
        progress.recordProgress(REQUEST_ID, isComplete ? 3 : 2, 3, durationMillis * NANOS_PER_MILLI);
        long endNanos = (durationMillis + expectedTimeoutMillis) * NANOS_PER_MILLI;

        assertThat(progress.isActive(REQUEST_ID, Long.MAX_VALUE, endNanos - 1)).isTrue();
        assertThat(progress.isActive(REQUEST_ID - 1, Long.MAX_VALUE, endNanos - 1))
                .isFalse();
        assertThat(progress.isActive(REQUEST_ID, Long.MAX_VALUE, endNanos)).isFalse();
    }

    @Test
    void ignoresATransferThatIsTooSlowForTheTimeout() {
        var progress = new TransferProgress();
        long nowNanos = 1000 * NANOS_PER_MILLI;
        progress.recordProgress(REQUEST_ID, 1, 4 << 20, 0);
        progress.recordProgress(REQUEST_ID, 1 << 20, 4 << 20, nowNanos);

        assertThat(progress.isActive(REQUEST_ID, 3_000_000, nowNanos)).isTrue();
        assertThat(progress.isActive(REQUEST_ID, 2_999_999, nowNanos)).isFalse();
    }

    @Test
    void tracksALargeRequest() {
        var nowNanos = new AtomicLong();
        var writer = new RequestWriter(RequestCodec::writeRequest, (request, refusal) -> {}, nowNanos::get);
        writer.startWriting(new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {} // The socket is full.
        }));

        writer.writeRequest(new Request.Write(
                REQUEST_ID, Key.of("photos", "1"), new byte[1 << 20], new Version(1, 1), Context.EMPTY));
        assertThat(writer.isSendingRequest(REQUEST_ID, Long.MAX_VALUE)).isTrue();

        nowNanos.set(250 * NANOS_PER_MILLI);
        assertThat(writer.isSendingRequest(REQUEST_ID, Long.MAX_VALUE)).isFalse();
    }

    /** The link needs 5.2 s at 800 kB/s, 4.9 s at 850 kB/s, 4.2 s at 1 MB/s and 2.1 s at 2 MB/s. */
    @ParameterizedTest
    @CsvSource({"800000, 5000, true", "850000, 5000, true", "1000000, 10000, false", "2000000, 5000, false"})
    void allowsAnEarlyHedgeOnlyIfTheRequestMayMissItsDeadline(
            long bytesPerSecond, long timeoutMillis, boolean isHedgeExpected) {
        int valueBytes = 4 << 20;
        int networkBufferBytes = 320 << 10;
        var nowNanos = new AtomicLong();
        var pendingWrites = new ArrayDeque<Map.Entry<Long, ChannelPromise>>();
        var channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            private long writtenBytes;

            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                writtenBytes += ((ByteBuf) message).readableBytes();
                ((ByteBuf) message).release();
                pendingWrites.add(Map.entry(writtenBytes, promise));
            }
        });
        var writer = new RequestWriter(RequestCodec::writeRequest, (request, refusal) -> {}, nowNanos::get);
        writer.startWriting(channel);
        writer.writeRequest(new Request.Write(
                REQUEST_ID, Key.of("photos", "1"), new byte[valueBytes], new Version(1, 1), Context.EMPTY));

        boolean isHedgeAllowed = false;
        for (long millis = 0; millis <= 2000; millis += 10) {
            nowNanos.set(millis * NANOS_PER_MILLI);
            long acceptedBytes = networkBufferBytes + bytesPerSecond * millis / 1000;
            channel.runPendingTasks();
            while (!pendingWrites.isEmpty() && pendingWrites.element().getKey() <= acceptedBytes) {
                pendingWrites.remove().getValue().setSuccess();
                channel.runPendingTasks();
            }
            isHedgeAllowed |= !writer.isSendingRequest(REQUEST_ID, (timeoutMillis - millis) * 1000);
        }

        assertThat(isHedgeAllowed).isEqualTo(isHedgeExpected);
    }

    @Test
    void tracksAPartialLargeReply() throws Exception {
        ByteBuf frame = Unpooled.buffer();
        Frames.writeFrame(frame, ReplyCodec::writeReply, new Reply.Done(REQUEST_ID, Context.EMPTY));
        frame.setInt(0, 1 << 20);
        var group = new MultiThreadIoEventLoopGroup(1, EventLoops.createHandlerFactory());
        EventLoop loop = group.next();
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var address = new Address(server.getInetAddress().getHostAddress(), server.getLocalPort());
            var connection = new NettyConnection(loop, address, null, new ConnectionListener() {
                @Override
                public void handleReply(Reply reply) {}

                @Override
                public void handleClose(String reason, boolean wasEstablished) {}
            });
            loop.execute(() -> connection.sendRequest(new Request.Ping(1)));
            try (Socket socket = server.accept()) {
                frame.readBytes(socket.getOutputStream(), frame.readableBytes());
                boolean isTransferring = false;
                for (int count = 0; count < 1000 && !isTransferring; count++) {
                    socket.getOutputStream().write(0);
                    Thread.sleep(10);
                    isTransferring = loop.submit(() -> connection.isTransferringFrame(REQUEST_ID, Long.MAX_VALUE))
                            .get();
                }

                assertThat(isTransferring).isTrue();
            }
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
