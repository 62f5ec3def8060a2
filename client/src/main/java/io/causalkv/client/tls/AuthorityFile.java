package io.causalkv.client.tls;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** A client's PEM file of trusted authorities, which may change while the client runs. Thread-safe. */
public final class AuthorityFile {
    private static final Executor READER =
            Executors.newCachedThreadPool(new DefaultThreadFactory("causalkv-authorities", true));

    private final Path pemFile;
    private final TlsConnections connections;
    private Authorities authorities;
    private boolean invalid;
    private volatile SslContext sslContext;

    /**
     * Reads {@code pemFile}.
     *
     * @throws InvalidInputException if it holds no valid certificate
     */
    public AuthorityFile(Path pemFile) {
        this.pemFile = pemFile;
        try {
            authorities = Authorities.readFile(pemFile);
            // A connection reports its own failure to its requests.
            connections = new TlsConnections(authorities, cause -> {});
            sslContext = buildContext(authorities);
        } catch (IOException e) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST, "cannot read certificates from " + pemFile + ": " + e.getMessage());
        }
    }

    /** Returns the context for a new connection. It verifies host names. */
    public SslContext getSslContext() {
        return sslContext;
    }

    /** Reloads the file every second until {@code loop} shuts down. The file is read on another thread. */
    @SuppressWarnings("FutureReturnValueIgnored") // The last stage fails only when the loop has shut down.
    public void watchFile(EventLoop loop) {
        loop.schedule(
                () -> CompletableFuture.runAsync(this::reloadFile, READER).thenRun(() -> watchFile(loop)),
                1,
                TimeUnit.SECONDS);
    }

    /** If the file is invalid, the previous authorities stay in use. */
    private synchronized void reloadFile() {
        try {
            Authorities loaded = Authorities.readFile(pemFile);
            if (!loaded.equals(authorities)) {
                sslContext = buildContext(loaded);
                authorities = loaded;
                connections.replaceAuthorities(loaded);
            }
            invalid = false;
        } catch (IOException e) {
            if (!invalid) {
                System.getLogger(AuthorityFile.class.getName())
                        .log(Level.WARNING, "the previous authorities stay in use: {0}", e.getMessage());
            }
            invalid = true;
        }
    }

    private SslContext buildContext(Authorities trusted) throws SSLException {
        return connections.trackConnections(
                // BoringSSL would refuse a node whose key is P-521 or Ed25519.
                SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(trusted.certificates())
                        .build(),
                trusted);
    }
}
