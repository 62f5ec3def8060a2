package io.causalkv.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.server.security.SecurityFiles;
import io.causalkv.server.security.SecurityStore;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A TLS echo port that has room for two handshakes. */
@SuppressWarnings("FutureReturnValueIgnored")
class ConnectionAcceptorTest {
    private static final int TIMEOUT_MILLIS = 60_000;

    private final EventLoop nodeLoop = EventLoops.createGroup("node", 1).next();
    private final ConnectionAcceptor acceptor = new ConnectionAcceptor(
            nodeLoop, true, new PendingHandshakes(2, new ConnectionQuota(1)), 2 * TIMEOUT_MILLIS);
    private SocketFactory tlsSockets;
    private int port;

    @BeforeEach
    void bindPort(@TempDir Path directory) throws IOException {
        SecurityFiles files =
                SecurityStore.create(directory, List.of(), Duration.ofDays(1)).getNodeFiles();
        SslContext clientContext = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(files.getAuthorityFile().toFile())
                .build();
        tlsSockets = ((JdkSslContext) clientContext).context().getSocketFactory();
        var echoPort = new EchoPort(SslContextBuilder.forServer(
                        files.getCertificateFile().toFile(),
                        files.getPrivateKeyFile().toFile())
                .build());
        Channel listener =
                acceptor.bindPort(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), "echo", echoPort);
        port = ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @AfterEach
    void stopThreads() {
        acceptor.close();
        nodeLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void completesHandshakeWhileTheNodeLoopIsBusyAndLosesNoInput() throws IOException {
        var release = new CompletableFuture<Boolean>();
        nodeLoop.execute(release::join);
        try (Socket client = connectSocket(tlsSockets)) {
            client.getOutputStream().write(1);
            release.complete(true);
            client.getOutputStream().write(2);

            assertThat(client.getInputStream().readNBytes(2)).containsExactly(1, 2);
        }
    }

    @Test
    void closesTheOldestIdleSocketForANewClient() throws IOException {
        try (Socket first = connectSocket(SocketFactory.getDefault());
                Socket second = connectSocket(SocketFactory.getDefault())) {
            // Several threads register sockets, so a client may overtake an idle socket and find room.
            for (int attempt = 0; isOpen(first) && isOpen(second); attempt++) {
                assertThat(attempt).isLessThan(100);
                try (Socket client = connectSocket(tlsSockets)) {
                    client.getOutputStream().write(1);
                    assertThat(client.getInputStream().read()).isOne();
                }
            }
        }
    }

    @Test
    void acceptsAllWaitingSocketsInOneIteration() throws Exception {
        int socketCount = 20;
        var acceptedCount = new AtomicInteger();
        var countAfterIteration = new CompletableFuture<Integer>();
        var countingPort = new ConnectionAcceptor.Port() {
            @Override
            public SslContext getSslContext() {
                return null;
            }

            @Override
            public void configureChannel(Channel channel) {}

            @Override
            public void acceptChannel(Channel channel) {
                acceptedCount.incrementAndGet();
                nodeLoop.execute(() -> countAfterIteration.complete(acceptedCount.get()));
            }
        };
        var pending = new PendingHandshakes(2, new ConnectionQuota(1));
        try (var plainAcceptor = new ConnectionAcceptor(nodeLoop, false, pending, TIMEOUT_MILLIS)) {
            Channel listener = plainAcceptor.bindPort(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), "plain", countingPort);
            port = ((InetSocketAddress) listener.localAddress()).getPort();

            nodeLoop.submit(() -> {
                        for (int count = 0; count < socketCount; count++) {
                            connectSocket(SocketFactory.getDefault()).close();
                        }
                        return null;
                    })
                    .get();

            assertThat(countAfterIteration.get(1, TimeUnit.MINUTES)).isEqualTo(socketCount);
        }
    }

    private Socket connectSocket(SocketFactory factory) throws IOException {
        Socket socket = factory.createSocket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        return socket;
    }

    private static boolean isOpen(Socket socket) throws IOException {
        socket.setSoTimeout(200);
        try {
            return socket.getInputStream().read() >= 0;
        } catch (SocketTimeoutException stillOpen) {
            return true;
        }
    }

    private record EchoPort(SslContext getSslContext) implements ConnectionAcceptor.Port {
        @Override
        public void configureChannel(Channel channel) {}

        @Override
        public void acceptChannel(Channel channel) {
            channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object message) {
                    context.writeAndFlush(message);
                }
            });
        }
    }
}
