package io.causalkv.server.security;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/** A TLS handshake in memory, which finds what no check of a certificate's fields foresees. */
final class TrialHandshake {
    private TrialHandshake() {}

    /** Throws unless {@code clientContext} and {@code serverContext} accept each other, the latter as {@code host}. */
    static void completeHandshake(SslContext clientContext, SslContext serverContext, String host) throws SSLException {
        var client = new EmbeddedChannel();
        var server = new EmbeddedChannel();
        try {
            SSLEngine engine = clientContext.newEngine(client.alloc(), host, 0);
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            engine.setSSLParameters(parameters);
            SslHandler serverHandler = serverContext.newHandler(server.alloc());
            server.pipeline().addLast(serverHandler);
            client.pipeline().addLast(new SslHandler(engine));
            while (!client.outboundMessages().isEmpty()) {
                forwardOutput(client, server);
                forwardOutput(server, client);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new SSLException(
                        "the handshake has stopped",
                        serverHandler.handshakeFuture().cause());
            }
        } catch (DecoderException e) {
            throw new SSLException(describeRootCause(e), e);
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void forwardOutput(EmbeddedChannel source, EmbeddedChannel destination) {
        for (Object output = source.readOutbound(); output != null; output = source.readOutbound()) {
            destination.writeInbound(output);
        }
    }

    private static String describeRootCause(Throwable error) {
        Throwable cause = error.getCause();
        return cause == null
                ? Objects.requireNonNullElse(error.getMessage(), error.toString())
                : describeRootCause(cause);
    }
}
