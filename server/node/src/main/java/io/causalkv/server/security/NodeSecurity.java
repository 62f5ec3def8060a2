package io.causalkv.server.security;

import io.causalkv.client.token.TokenKey;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.config.WatchedFile;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The TLS contexts, users and token keys that all ports of a node share. Thread-safe, and only loading blocks. */
public final class NodeSecurity {
    private record Contexts(SslContext nativeServer, SslContext server, SslContext nodeClient) {}

    private final @Nullable SecurityFiles files;
    private final UserRegistry users = new UserRegistry();
    private volatile @Nullable Contexts contexts;
    private volatile List<TokenKey> tokenKeys = List.of();

    private NodeSecurity(@Nullable SecurityFiles files) {
        this.files = files;
    }

    /**
     * Loads the security directory of {@code config}, if it has one.
     *
     * @throws IllegalArgumentException if the node would be reachable from other machines with no security by accident
     */
    public static NodeSecurity loadSecurity(NodeConfig config) throws IOException {
        Path directory = config.security().directory();
        if (directory == null
                && !config.security().insecure()
                && !InetAddress.getByName(config.listenAddress()).isLoopbackAddress()) {
            throw new IllegalArgumentException(("listen_address=%s is not a loopback address: set security_directory"
                            + " (see 'causalkv security init'), or 'insecure: true' on a trusted network")
                    .formatted(config.listenAddress()));
        }
        var security = new NodeSecurity(directory == null ? null : new SecurityFiles(directory));
        security.reloadCertificates();
        security.reloadUsers();
        security.reloadTokenKeys();
        return security;
    }

    /** Returns whether every port requires TLS and authentication. */
    public boolean isEnabled() {
        return files != null;
    }

    /** Returns the files, for a service whose library loads certificates itself, or null if security is off. */
    public @Nullable SecurityFiles getFiles() {
        return files;
    }

    /** Returns the context for a port whose clients authenticate with a password, or null if security is off. */
    public @Nullable SslContext getServerContext() {
        Contexts current = contexts;
        return current == null ? null : current.server;
    }

    /**
     * Returns the context for connections to other nodes, or null if security is off. It presents the node's
     * certificate, so a native client that uses it with an empty user name has all rights.
     */
    public @Nullable SslContext getNodeClientContext() {
        Contexts current = contexts;
        return current == null ? null : current.nodeClient;
    }

    /** Returns the keys for exported tokens, which change on rotation; none if security is off. */
    public List<TokenKey> getTokenKeys() {
        return tokenKeys;
    }

    /**
     * Checks a password in about a microsecond. If security is off, accepts anything.
     *
     * @throws io.causalkv.core.InvalidInputException with the code UNAUTHENTICATED
     */
    public Principal authenticate(String userName, String password) {
        return isEnabled() ? users.authenticate(userName, password) : Principal.UNRESTRICTED;
    }

    /** Adds TLS, if it is enabled, to a connection that the native port accepted. */
    public void addServerTls(Channel channel) {
        Contexts current = contexts;
        if (current != null) {
            channel.pipeline().addLast(current.nativeServer.newHandler(channel.alloc()));
        }
    }

    /** Adds TLS, if it is enabled, to a connection to a peer. */
    public void addPeerTls(Channel channel) {
        SslContext context = getNodeClientContext();
        if (context != null) {
            channel.pipeline().addLast(context.newHandler(channel.alloc()));
        }
    }

    /** Returns whether the other side of an accepted connection may act as a node. */
    public boolean isNode(Channel channel) {
        if (!isEnabled()) {
            return true;
        }
        try {
            // The handshake has already failed for a certificate that the authority did not sign.
            return channel.pipeline()
                            .get(SslHandler.class)
                            .engine()
                            .getSession()
                            .getPeerCertificates()
                            .length
                    > 0;
        } catch (SSLPeerUnverifiedException noCertificate) {
            return false;
        }
    }

    /** Returns the files that may change while the node runs. */
    public List<WatchedFile> createWatchedFiles() {
        return files == null
                ? List.of()
                : List.of(
                        new WatchedFile(files.getUsersFile(), this::reloadUsers),
                        new WatchedFile(files.getTokenKeysFile(), this::reloadTokenKeys),
                        new WatchedFile(files.getCertificateFile(), this::reloadCertificates));
    }

    private void reloadUsers() {
        if (files != null) {
            users.replaceUsers(files.readUsers());
        }
    }

    private void reloadTokenKeys() throws IOException {
        if (files != null) {
            tokenKeys = files.readTokenKeys();
        }
    }

    /** Loads the certificates that new connections use. */
    private void reloadCertificates() throws IOException {
        if (files == null) {
            return;
        }
        File authority = files.getAuthorityFile().toFile();
        File certificate = files.getCertificateFile().toFile();
        File privateKey = files.getPrivateKeyFile().toFile();
        contexts = new Contexts(
                buildContext(SslContextBuilder.forServer(certificate, privateKey)
                        .trustManager(authority)
                        .clientAuth(ClientAuth.OPTIONAL)),
                buildContext(SslContextBuilder.forServer(certificate, privateKey)),
                // The authority signs only nodes, and a node's address may change, so host names are not checked.
                buildContext(SslContextBuilder.forClient()
                        .keyManager(certificate, privateKey)
                        .trustManager(authority)
                        .endpointIdentificationAlgorithm(null)));
    }

    private static SslContext buildContext(SslContextBuilder builder) throws SSLException {
        return builder.sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
    }
}
