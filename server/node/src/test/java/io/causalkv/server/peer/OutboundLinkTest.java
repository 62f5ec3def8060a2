package io.causalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.transport.EventLoops;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.server.metrics.ServerMetrics;
import io.causalkv.server.net.NodeLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A test is one task of the loop, so the link cannot connect and all messages stay in its buffer. */
class OutboundLinkTest {
    private static final int BUFFER_BYTES = 1 << 20;

    private final NodeLoop loop = new NodeLoop("unused", EventLoops.createHandlerFactory());

    @AfterEach
    void stopLoop() {
        loop.stopLoop();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsNoReplyBehindLargeRepliesToForwardedReads(boolean isRelayed) throws Exception {
        UnaryOperator<PeerMessage> wrapMessage =
                message -> isRelayed ? new PeerMessage.RouteEnvelope(2, 1, 1, 0, message) : message;
        try (var peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            loop.submit(() -> checkReplies(createLink(peer.getLocalPort()), wrapMessage))
                    .get();
        }
    }

    @Test
    void isExpectedToFailToSendAReplyBehindLargeForwardedWrites() throws Exception {
        try (var peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            loop.submit(() -> checkReplyBehindWrites(createLink(peer.getLocalPort())))
                    .get();
        }
    }

    private static void checkReplyBehindWrites(OutboundLink link) {
        var write = new Request.Write(
                1, Key.of("carts", "ana"), new byte[BUFFER_BYTES / 8], new Version(1, 1), Context.EMPTY);
        for (int forwardId = 0; forwardId < 30; forwardId++) {
            link.sendMessage(new PeerMessage.ForwardedRequest(forwardId, write), false);
        }

        assertThat(link.sendMessage(new PeerMessage.ForwardedReply(30, new Reply.Done(2, Context.EMPTY)), false))
                .isFalse();
        link.close();
    }

    private static void checkReplies(OutboundLink link, UnaryOperator<PeerMessage> wrapMessage) {
        var value = new Reply.Value(1, Context.EMPTY, new Version(1, 1), new byte[BUFFER_BYTES / 8], Long.MAX_VALUE);
        for (int forwardId = 0; forwardId < 30; forwardId++) {
            assertThat(link.sendMessage(wrapMessage.apply(new PeerMessage.ForwardedReply(forwardId, value)), false))
                    .isTrue();
        }
        var acknowledgment = new PeerMessage.ForwardedReply(30, new Reply.Done(2, Context.EMPTY));

        assertThat(link.sendMessage(wrapMessage.apply(acknowledgment), false)).isTrue();
        assertThat(link.getUnsentBytes()).isBetween(BUFFER_BYTES / 2L, (long) BUFFER_BYTES);
        link.close();
    }

    private OutboundLink createLink(int port) {
        var hello =
                new PeerHello(1, 0, 1, 1, Lane.TRANSFER, 0, "localhost", 1000, SafetyBounds.of(ProtocolConfig.DEFAULT));
        return new OutboundLink(
                new PeerEnvironment(loop, null, new ServerMetrics(), BUFFER_BYTES, TimeUnit.SECONDS.toNanos(1)),
                () -> hello,
                InetSocketAddress.createUnresolved("127.0.0.1", port),
                () -> {},
                () -> false);
    }
}
