package io.causalkv.server.peer;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Reply;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.server.net.ReplySizes;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lane to one peer. It connects when there is a message, and drops messages while it backs off. */
final class OutboundLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutboundLink.class);
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /**
     * A silent peer never completes a handshake, and encoding a full buffer for each attempt took a sixth of a busy loop.
     * A peer that returns needs a transfer in any case.
     */
    private static final long MAX_HELD_BYTES_AFTER_FAILURE = 512 << 10;

    /** The 1,024 pending requests of a gateway then take at most a quarter of the default buffer. */
    private static final int MAX_SMALL_REPLY_BYTES = 8 << 10;

    static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final PeerEnvironment environment;
    private final Supplier<PeerHello> helloSupplier;
    private final InetSocketAddress address;
    private final Runnable onPeerStarting;
    private final BooleanSupplier mayCompress;
    private final String description;
    private @Nullable OutboundConnection connection;
    /** Selects among the IP addresses of the host. Each failed attempt increments it. */
    private int addressIndex;

    private long backoffNanos;
    private long nextAttemptNanos;
    private long lastUseNanos;
    private boolean failing;
    private boolean refusalLogged;

    OutboundLink(
            PeerEnvironment environment,
            Supplier<PeerHello> helloSupplier,
            InetSocketAddress address,
            Runnable onPeerStarting,
            BooleanSupplier mayCompress) {
        this.mayCompress = mayCompress;
        this.onPeerStarting = onPeerStarting;
        this.environment = environment;
        this.helloSupplier = helloSupplier;
        this.address = address;
        PeerHello hello = helloSupplier.get();
        description = "peer=" + hello.receiverId() + " lane=" + hello.lane() + " address="
                + NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
    }

    /** Returns false if the message was dropped. */
    boolean sendMessage(PeerMessage message, boolean deferrable) {
        lastUseNanos = environment.loop().getNanos();
        removeClosedConnection();
        if (connection == null) {
            if (lastUseNanos < nextAttemptNanos) {
                return false;
            }
            long maxHeldBytes =
                    Math.min(environment.bufferBytes(), failing ? MAX_HELD_BYTES_AFTER_FAILURE : Long.MAX_VALUE);
            connection = new OutboundConnection(
                    environment, helloSupplier.get(), address, addressIndex, maxHeldBytes, mayCompress);
        }
        boolean isHalfFull = connection.getUnsentBytes() >= environment.bufferBytes() / 2;
        return connection.sendMessage(isHalfFull ? shedLargeReadReply(message) : message, deferrable);
    }

    /**
     * Replaces a large reply to a forwarded read by a refusal, also at a relay. A full buffer would drop the replies to writes too, which
     * makes them indeterminate.
     */
    private static PeerMessage shedLargeReadReply(PeerMessage message) {
        if (!(message.unwrapContent() instanceof PeerMessage.ForwardedReply(long forwardId, Reply reply))
                || reply instanceof Reply.Transacted
                || ReplySizes.countPayloadBytes(reply) <= MAX_SMALL_REPLY_BYTES) {
            return message;
        }
        var refusal = new PeerMessage.ForwardedReply(
                forwardId,
                new Reply.Failure(
                        reply.id(),
                        ErrorCode.OVERLOADED,
                        "the route to the gateway has no buffer space for the reply"));
        return message instanceof PeerMessage.RouteEnvelope route
                ? new PeerMessage.RouteEnvelope(
                        route.sourceId(), route.destinationId(), route.incarnation(), route.echoedNonce(), refusal)
                : refusal;
    }

    void handleTick() {
        if (connection != null) {
            connection.checkTimeout();
            if (failing && connection.isEstablished()) {
                failing = false;
                LOGGER.info("event=peer_connected {}", description);
            }
            removeClosedConnection();
        }
    }

    /** Lets the next message start an attempt, because the peer is known to be up. */
    void cancelBackoff() {
        removeClosedConnection();
        nextAttemptNanos = 0;
    }

    InetSocketAddress getAddress() {
        return address;
    }

    boolean isIdle() {
        return environment.loop().getNanos() - lastUseNanos > IDLE_TIMEOUT_NANOS;
    }

    boolean hasSlowMessage() {
        return connection != null && connection.hasSlowMessage();
    }

    long getUnsentBytes() {
        return connection == null ? 0 : connection.getUnsentBytes();
    }

    void close() {
        if (connection != null) {
            connection.close("the link is no longer used");
            connection = null;
        }
    }

    private void removeClosedConnection() {
        if (connection == null || connection.getCloseCause() == null) {
            return;
        }
        // A refusal needs an operator, so it is logged even if the link has already failed for another cause.
        if (!failing || (connection.getRefusalCode() != null && !refusalLogged)) {
            failing = true;
            refusalLogged = connection.getRefusalCode() != null;
            LOGGER.warn("event=peer_disconnected {} cause=\"{}\"", description, connection.getCloseCause());
        }
        if (connection.getRefusalCode() == ErrorCode.RECOVERING) {
            onPeerStarting.run();
        }
        addressIndex += connection.isEstablished() ? 0 : 1;
        backoffNanos =
                connection.isEstablished() ? 0 : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        nextAttemptNanos = environment.loop().getNanos()
                + ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos + 1);
        connection = null;
    }
}
