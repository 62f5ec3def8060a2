package io.causalkv.resp;

import io.causalkv.core.wire.Fields;
import io.causalkv.server.admission.RequestScheduler;
import io.causalkv.server.net.SocketStream;
import io.causalkv.server.security.Principal;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What the commands of one connection have set. */
final class ClientState {
    /** A value of Linux's {@code tcpi_state}. */
    private static final int TCP_ESTABLISHED = 1;

    private final RespServer server;
    private final long id;
    private final ClientPresence presence;
    private final ConnectionSession session;
    private @Nullable Principal principal;
    private byte @Nullable [] name;
    private int protocolVersion;
    private boolean inTransaction;
    private boolean quitting;

    /** Null once the connection counts as one of the node's clients. */
    private @Nullable BooleanSupplier admission;

    ClientState(RespServer server, Channel channel, long id) {
        this.server = server;
        this.id = id;
        admission = server.getSecurity().isEnabled() ? server.awaitAuthentication(channel) : null;
        RequestScheduler scheduler = server.getScheduler();
        presence = new ClientPresence(
                scheduler::readTime,
                scheduler::findRecentPause,
                scheduler::findBriefPause,
                () -> areRepliesAcknowledged(channel),
                () -> readSocketState(channel));
        if (scheduler.findRecentPause() != null || scheduler.findBriefPause() != null) {
            // A socket that has sent no data has been idle since its handshake.
            long idleNanos = SocketStream.readSendIdleNanos(channel);
            if (idleNanos != Long.MAX_VALUE) {
                presence.recordConnectionAge(idleNanos);
            }
        }
        session = new ConnectionSession(server);
        resetState();
    }

    /** A closed socket answers data with a reset. One that has unread data sends it as it closes. */
    private static boolean areRepliesAcknowledged(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket && socket.isOpen())) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.state() == TCP_ESTABLISHED && info.unacked() == 0;
    }

    private static ClientPresence.@Nullable SocketState readSocketState(Channel channel) {
        if (!channel.isOpen()) {
            return null;
        }
        if (!(channel instanceof EpollSocketChannel socket)) {
            return new ClientPresence.SocketState(true, 0);
        }
        EpollTcpInfo info = socket.tcpInfo();
        return new ClientPresence.SocketState(
                info.state() == TCP_ESTABLISHED, TimeUnit.MILLISECONDS.toNanos(info.lastDataRecv()));
    }

    /** Restores the state of a new connection. */
    void resetState() {
        session.joinSiteSession();
        principal = server.getSecurity().isEnabled() ? null : Principal.UNRESTRICTED;
        name = null;
        protocolVersion = 2;
        inTransaction = false;
    }

    RespServer getServer() {
        return server;
    }

    long getId() {
        return id;
    }

    ClientPresence getPresence() {
        return presence;
    }

    ConnectionSession getSession() {
        return session;
    }

    boolean isAuthenticated() {
        return principal != null;
    }

    Principal getPrincipal() {
        return Objects.requireNonNull(principal);
    }

    /** Throws, and ends the connection, if it is the first authentication and the node has its maximum of clients. */
    void setPrincipal(Principal principal) {
        if (admission != null && !admission.getAsBoolean()) {
            beginQuitting();
            throw Fields.createMalformed(RespServer.TOO_MANY_CLIENTS);
        }
        admission = null;
        this.principal = principal;
    }

    byte @Nullable [] getName() {
        return name;
    }

    void setName(byte @Nullable [] name) {
        this.name = name;
    }

    int getProtocolVersion() {
        return protocolVersion;
    }

    void setProtocolVersion(int protocolVersion) {
        this.protocolVersion = protocolVersion;
    }

    /** Returns whether the client has sent MULTI, and no EXEC or DISCARD since. It may not have read the refusal yet. */
    boolean isInTransaction() {
        return inTransaction;
    }

    void setInTransaction(boolean inTransaction) {
        this.inTransaction = inTransaction;
    }

    boolean isQuitting() {
        return quitting;
    }

    /** Makes the current command the connection's last. */
    void beginQuitting() {
        quitting = true;
    }
}
