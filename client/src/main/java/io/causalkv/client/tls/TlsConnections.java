package io.causalkv.client.tls;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * The open connections whose other side has presented a certificate. TLS checks a certificate only in the handshake,
 * so this class closes a connection when the authority that signed the certificate is removed. Thread-safe.
 */
public final class TlsConnections {
    private record Handshake(List<X509Certificate> chain, Instant time, Authorities authorities) {}

    private final Map<Channel, Handshake> handshakes = new ConcurrentHashMap<>();
    private final Consumer<Throwable> onFailure;
    private volatile Authorities authorities;

    /** {@code onFailure} receives the cause of each failed handshake, and of each connection that this class closes. */
    public TlsConnections(Authorities authorities, Consumer<Throwable> onFailure) {
        this.authorities = authorities;
        this.onFailure = onFailure;
    }

    /** Returns the certificates that the other side has presented in the completed handshake, possibly none. */
    public static List<X509Certificate> getPeerCertificates(SslHandler handler) {
        try {
            return Stream.of(handler.engine().getSession().getPeerCertificates())
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (SSLPeerUnverifiedException noCertificate) {
            return List.of();
        }
    }

    /** Returns a context that registers its connections here. {@code context} must trust exactly {@code trusted}. */
    public SslContext trackConnections(SslContext context, Authorities trusted) {
        return new DelegatingSslContext(context) {
            @Override
            protected void initEngine(SSLEngine engine) {}

            @Override
            protected void initHandler(SslHandler handler) {
                handler.handshakeFuture().addListener(result -> {
                    if (result.isSuccess()) {
                        addConnection(handler.handshakeFuture().getNow(), getPeerCertificates(handler), trusted);
                    } else if (isServer() || !(result.cause() instanceof NotSslRecordException)) {
                        // A reply without TLS is no failure: every starting node sends one.
                        onFailure.accept(result.cause());
                    }
                });
            }
        };
    }

    /** Closes the connections whose certificates {@code trusted} does not cover, also those still in a handshake. */
    public void replaceAuthorities(Authorities trusted) {
        authorities = trusted;
        handshakes.forEach(this::closeIfUntrusted);
    }

    private void addConnection(Channel channel, List<X509Certificate> chain, Authorities trusted) {
        if (!chain.isEmpty()) {
            var handshake = new Handshake(chain, Instant.now(), trusted);
            handshakes.put(channel, handshake);
            channel.closeFuture().addListener(result -> handshakes.remove(channel));
            closeIfUntrusted(channel, handshake);
        }
    }

    /** Checks at the time of the handshake, so that neither an expiry nor a clock error ends a working connection. */
    @SuppressWarnings("FutureReturnValueIgnored") // The channel's handlers notice the close.
    private void closeIfUntrusted(Channel channel, Handshake handshake) {
        Authorities current = authorities;
        if (current.equals(handshake.authorities) || current.findIssuer(handshake.chain, handshake.time) != null) {
            return;
        }
        ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
        if (tlsContext != null) {
            // Bypasses the TLS handler, which would go on reading until the other side has taken its close_notify.
            tlsContext.close();
            onFailure.accept(new SSLPeerUnverifiedException(
                    "closed the connection with " + channel.remoteAddress() + ", whose certificate's authority '"
                            + handshake.chain.get(0).getIssuerX500Principal() + "' is no longer trusted"));
        }
    }
}
