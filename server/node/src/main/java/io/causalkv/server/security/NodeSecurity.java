package io.causalkv.server.security;

import io.causalkv.client.tls.TlsConnections;
import io.causalkv.client.token.TokenKey;
import io.causalkv.server.config.NodeConfig;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The TLS contexts, users and token keys that all ports of a node share. Thread-safe, and only loading blocks. */
public final class NodeSecurity {
    private final UserRegistry users = new UserRegistry();
    private final @Nullable NodeTls tls;
    private final List<SecurityReloader> reloaders;
    private volatile List<TokenKey> tokenKeys = List.of();
    private volatile TokenIssuers tokenIssuers = TokenIssuers.NONE;
    private List<User> loadedUsers = List.of();

    private NodeSecurity() {
        tls = null;
        reloaders = List.of();
    }

    private NodeSecurity(SecurityFiles files, String host) throws IOException {
        tls = new NodeTls(files, host);
        loadUsers(files);
        loadTokenKeys(files);
        reloaders = List.of(
                new SecurityReloader("users", () -> loadUsers(files), files.getUsersFile()),
                new SecurityReloader("token_keys", () -> loadTokenKeys(files), files.getTokenKeysFile()),
                new SecurityReloader(
                        "certificates",
                        tls::reloadFiles,
                        files.getAuthorityFile(),
                        files.getCertificateFile(),
                        files.getPrivateKeyFile()));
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
        return directory == null
                ? new NodeSecurity()
                : new NodeSecurity(
                        new SecurityFiles(directory),
                        config.readInitialMap().getNode(config.nodeId()).host());
    }

    /** Returns whether every port requires TLS and authentication. */
    public boolean isEnabled() {
        return tls != null;
    }

    /**
     * Returns the material for a service that has its own TLS stack, or null if security is off. A rotation replaces
     * the instance, and the service must then close the connections that it made with the previous one.
     */
    public @Nullable TlsMaterial getTlsMaterial() {
        return tls == null ? null : tls.getContexts().material();
    }

    /** Returns the context for a port whose clients authenticate with a password, or null if security is off. */
    public @Nullable SslContext getServerContext() {
        return tls == null ? null : tls.getContexts().passwordServer();
    }

    /**
     * Returns the context for connections to other nodes, or null if security is off. It presents the node's
     * certificate, so a native client that uses it with an empty user name has all rights.
     */
    public @Nullable SslContext getNodeClientContext() {
        return tls == null ? null : tls.getContexts().nodeClient();
    }

    /** Returns the cluster's token keys, which change on rotation; none if security is off. */
    public List<TokenKey> getTokenKeys() {
        return tokenKeys;
    }

    public TokenIssuers getTokenIssuers() {
        return tokenIssuers;
    }

    /**
     * Checks a password in about a microsecond. If security is off, accepts anything.
     *
     * @throws io.causalkv.core.InvalidInputException with the code UNAUTHENTICATED
     */
    public Principal authenticate(String userName, String password) {
        return isEnabled() ? users.authenticate(userName, password) : Principal.UNRESTRICTED;
    }

    /** Returns the context for the native port, where nodes present a certificate, or null if security is off. */
    public @Nullable SslContext getNativeServerContext() {
        return tls == null ? null : tls.getContexts().nativeServer();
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
        // An untrusted certificate has failed the handshake or, if its authority was just removed, closed the channel.
        return channel.isOpen()
                && !TlsConnections.getPeerCertificates(channel.pipeline().get(SslHandler.class))
                        .isEmpty();
    }

    /** Loads the files that have changed. Invalid ones are logged, and the previous contents stay in use. Blocks. */
    public synchronized void reloadChangedFiles() {
        reloaders.forEach(SecurityReloader::reloadIfChanged);
    }

    public void exportMetrics(Map<String, Long> target) {
        reloaders.forEach(reloader -> reloader.exportMetrics(target));
        if (tls != null) {
            tls.exportMetrics(target);
        }
    }

    private void loadUsers(SecurityFiles files) {
        loadedUsers = files.readUsers();
        tokenIssuers = new TokenIssuers(tokenKeys, loadedUsers);
        users.replaceUsers(loadedUsers);
    }

    private void loadTokenKeys(SecurityFiles files) throws IOException {
        tokenKeys = files.readTokenKeys();
        tokenIssuers = new TokenIssuers(tokenKeys, loadedUsers);
    }
}
