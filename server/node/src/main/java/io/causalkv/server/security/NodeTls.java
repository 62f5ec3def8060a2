package io.causalkv.server.security;

import io.causalkv.client.tls.Authorities;
import io.causalkv.client.tls.TlsConnections;
import io.causalkv.client.tls.TlsErrors;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS contexts of a node's ports, which follow its certificate files. Thread-safe; one thread reloads. */
final class NodeTls {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);

    /** Anyone who reaches a port can fail a handshake, so failures are logged at a bounded rate. */
    private static final long FAILURE_LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * The contexts of one version of the files.
     *
     * @param nativeServer asks for a certificate, which nodes present and clients do not
     * @param passwordServer asks for no certificate. It uses the JDK's TLS, because BoringSSL's engine sends nothing after a client's half-close
     * @param nodeClient presents the node's certificate
     */
    record Contexts(TlsMaterial material, SslContext nativeServer, SslContext passwordServer, SslContext nodeClient) {}

    private final SecurityFiles files;
    private final String host;
    private final AtomicLong failureCount = new AtomicLong();
    private final TlsConnections connections;
    private volatile Contexts contexts;
    private volatile long nextFailureLogNanos = System.nanoTime();

    /** {@code host} is the node's in the cluster map, which clients and the control plane expect in its certificate. */
    NodeTls(SecurityFiles files, String host) throws IOException {
        this.files = files;
        this.host = host;
        TlsMaterial material = files.readTlsMaterial();
        connections = new TlsConnections(material.getAuthorities(), this::recordFailure);
        contexts = buildContexts(material);
    }

    Contexts getContexts() {
        return contexts;
    }

    /** Loads the certificate files, or throws if they do not work together. */
    void reloadFiles() throws IOException {
        try {
            installMaterial(files.readTlsMaterial());
        } catch (IOException e) {
            // An invalid certificate or key must not delay the removal of an authority.
            try {
                installMaterial(new TlsMaterial(
                        contexts.material.getIdentity(),
                        Authorities.readFile(files.getAuthorityFile()),
                        files,
                        Instant.now()));
            } catch (IOException authoritiesError) {
                e.addSuppressed(authoritiesError);
            }
            throw e;
        }
    }

    void exportMetrics(Map<String, Long> target) {
        target.put(
                "certificate_expiry_timestamp_seconds",
                contexts.material.getExpiry().getEpochSecond());
        target.put("trusted_authorities", (long)
                contexts.material.getAuthorities().certificates().size());
        target.put("tls_failures_total", failureCount.get());
    }

    private void installMaterial(TlsMaterial material) throws SSLException {
        TlsMaterial previous = contexts.material;
        if (material.getIdentity().equals(previous.getIdentity())
                && material.getAuthorities().equals(previous.getAuthorities())) {
            return;
        }
        if (previous.getIdentity().isSupportedByBoringSsl()
                && !material.getIdentity().isSupportedByBoringSsl()) {
            throw new SSLException("nodes that still have the previous key cannot verify a signature of the key in "
                    + files.getPrivateKeyFile() + "; use RSA, P-256 or P-384, or restart all nodes together");
        }
        Contexts built = buildContexts(material);
        connections.replaceAuthorities(material.getAuthorities());
        contexts = built;
        LOGGER.info(
                "event=certificates_loaded expiry={} authorities={}",
                material.getExpiry(),
                material.getAuthorities().certificates().size());
    }

    private Contexts buildContexts(TlsMaterial material) throws SSLException {
        CertifiedKey key = material.getIdentity();
        SslProvider provider = key.isSupportedByBoringSsl() ? SslProvider.OPENSSL : SslProvider.JDK;
        Authorities authorities = material.getAuthorities();
        try {
            SslContext nativeServer = buildContext(
                    SslContextBuilder.forServer(key.privateKey(), key.chain()).clientAuth(ClientAuth.OPTIONAL),
                    provider,
                    authorities);
            SslContext passwordServer = buildContext(
                    SslContextBuilder.forServer(key.privateKey(), key.chain()), SslProvider.JDK, authorities);
            // The authority signs only nodes, and a node's address may change, so host names are not checked.
            SslContext nodeClient = buildContext(
                    SslContextBuilder.forClient()
                            .keyManager(key.privateKey(), key.chain())
                            .endpointIdentificationAlgorithm(null),
                    provider,
                    authorities);
            TrialHandshake.completeHandshake(nodeClient, nativeServer, host);
            return new Contexts(
                    material,
                    connections.trackConnections(nativeServer, authorities),
                    connections.trackConnections(passwordServer, authorities),
                    connections.trackConnections(nodeClient, authorities));
        } catch (SSLException e) {
            throw new SSLException(
                    "the certificate in " + files.getCertificateFile() + " cannot complete a handshake for the host "
                            + host + ": " + e.getMessage(),
                    e);
        }
    }

    private static SslContext buildContext(SslContextBuilder builder, SslProvider provider, Authorities authorities)
            throws SSLException {
        return builder.trustManager(authorities.certificates())
                .sslProvider(provider)
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
    }

    private void recordFailure(Throwable error) {
        String cause = TlsErrors.describeError(error);
        if (cause == null) {
            return; // The socket closed or failed, as it does for every TCP health check.
        }
        long totalCount = failureCount.incrementAndGet();
        if (System.nanoTime() - nextFailureLogNanos >= 0) {
            nextFailureLogNanos = System.nanoTime() + FAILURE_LOG_INTERVAL_NANOS;
            LOGGER.warn("event=tls_failed total={} cause=\"{}\"", totalCount, cause.replaceAll("[\\p{Cntrl}\"]", "?"));
        }
    }
}
