package io.causalkv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.client.transport.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SocketStreamTest {
    private static final int SOCKET_COUNT = 50;
    private static final int INPUT_BYTES = 16 << 10;

    private final NodeLoop loop = new NodeLoop("loop", EventLoops.createHandlerFactory());
    private final CountDownLatch accepted = new CountDownLatch(SOCKET_COUNT);
    private final CountDownLatch closed = new CountDownLatch(SOCKET_COUNT);
    private int heldBytes;
    private int maxHeldBytes;

    @AfterEach
    void stopLoop() {
        loop.stopLoop();
    }

    @Test
    void holdsTheInputOfAtMostOnePausedSocketWhenAllCloseAtOnce() throws Exception {
        int port = bindPausedPort();
        var clients = new ArrayList<Socket>();
        for (int index = 0; index < SOCKET_COUNT; index++) {
            clients.add(new Socket(InetAddress.getLoopbackAddress(), port));
        }
        assertThat(accepted.await(1, TimeUnit.MINUTES)).isTrue();

        // On the loop's thread, so that its next poll finds all of the sockets closed.
        loop.callAndWait(() -> {
            for (Socket client : clients) {
                client.getOutputStream().write(new byte[INPUT_BYTES]);
                client.close();
            }
            return true;
        });

        assertThat(closed.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(maxHeldBytes).isLessThanOrEqualTo(INPUT_BYTES);
    }

    private int bindPausedPort() throws IOException {
        var bootstrap = Sockets.createServerBootstrap(loop).childHandler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                var stream = new SocketStream(loop, channel, new CountingListener());
                channel.pipeline().addLast(stream);
                stream.setReading(false);
                accepted.countDown();
            }
        });
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return ((InetSocketAddress)
                        Sockets.bindSocket(bootstrap, address, "test").localAddress())
                .getPort();
    }

    /** Counts its input in {@link #heldBytes} until its stream closes. */
    private final class CountingListener implements ByteStream.Listener {
        private int receivedBytes;

        @Override
        public void handleChunk(ByteBuf chunk) {
            receivedBytes += chunk.readableBytes();
            heldBytes += chunk.readableBytes();
            maxHeldBytes = Math.max(maxHeldBytes, heldBytes);
            chunk.release();
        }

        @Override
        public void handleClose() {
            heldBytes -= receivedBytes;
            closed.countDown();
        }
    }
}
