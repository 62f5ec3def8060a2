package io.causalkv.server;

import static io.causalkv.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.protocol.host.Lane;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.admin.AdminException;
import io.causalkv.server.config.NodeConfig;
import io.causalkv.server.config.SecurityConfig;
import io.causalkv.server.peer.PeerHello;
import io.causalkv.server.security.ClientCredentials;
import io.causalkv.server.security.NodeSecurity;
import io.causalkv.server.security.Right;
import io.causalkv.server.security.SecurityFiles;
import io.causalkv.server.security.SecurityStore;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The native port, which serves both clients and peers, with security on. */
@Tag("process")
class SecureClusterTest {
    private static final Key CART = Key.of("carts", "alice");
    private static final Key LISTING = Key.of("listings", "lamp");
    private static final Key ORDER = Key.of("orders", "1");

    @TempDir
    static Path directory;

    private static SecurityStore store;
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        store = SecurityStore.create(directory.resolve("security"), List.of(), Duration.ofDays(1));
        store.setUser("shop", Map.of("carts", Right.WRITE, "listings", Right.READ));
        store.setUser("cart-operator", Map.of("*", Right.READ, "carts", Right.ADMIN));
        store.setUser("monitor", Map.of());
        store.setUser("former", Map.of("*", Right.WRITE));
        var security = new SecurityConfig(store.getNodeFiles().directory(), false);
        cluster = TestCluster.startCluster(directory, config -> config.withSecurity(security));
        try (CausalKvClient client = connectClient("admin")) {
            client.openSession().putText(CART, "cart");
            client.openSession().putText(LISTING, "listing");
        }
        cluster.waitUntilConverged(2);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void grantsOnlyTheRightsOfTheUser() throws Exception {
        try (CausalKvClient client = connectClient("shop");
                AdminClient admin = connectAdmin(store.readCredentials("shop"))) {
            Session session = client.openSession();
            session.putText(CART, "changed");
            assertThat(session.getText(LISTING)).contains("listing");

            expectError(ErrorCode.FORBIDDEN, () -> session.putText(LISTING, "changed"));
            expectError(ErrorCode.FORBIDDEN, () -> session.deleteValue(LISTING));
            expectError(ErrorCode.FORBIDDEN, () -> session.getValue(ORDER));
            expectError(ErrorCode.FORBIDDEN, () -> session.getValues(List.of(CART, ORDER)));
            expectError(ErrorCode.FORBIDDEN, () -> session.scanRange(new KeyRange(ORDER, null), 10));
            expectError(ErrorCode.FORBIDDEN, admin::fetchStatus);
            expectError(ErrorCode.FORBIDDEN, admin::fetchDigests);
            expectError(ErrorCode.FORBIDDEN, () -> admin.dumpEntries(_ -> {}));
            expectError(ErrorCode.FORBIDDEN, () -> admin.fetchEntries(List.of(CART)));
            expectError(ErrorCode.FORBIDDEN, () -> admin.executeCommand("unknown", new byte[0]));
        }
    }

    @Test
    void importsNoTokenWithKeysThatItCannotRefresh() throws Exception {
        CausalKvClient disconnected = connectClient("shop");
        Session session = disconnected.openSession();
        String token = session.exportToken();
        disconnected.close();

        Thread.sleep(Duration.ofMillis(4100)); // Longer than the maximum age of the keys.

        expectError(ErrorCode.CLOSED, () -> disconnected.resumeSession(token));
        assertThat(session.exportToken()).isEqualTo(token);
        assertThat(session.exportTokenAsync().join()).isEqualTo(token);
    }

    @Test
    void refusesCompactionToUserWithNoRight() throws Exception {
        try (NodeConnection connection =
                store.readCredentials("monitor").openConnection(cluster.getAddress(0), TestCluster.TIMEOUT)) {
            assertThatThrownBy(
                            connection.sendRequest(id -> new Request.Compact(id, Context.EMPTY), Reply.Done.class)
                                    ::join)
                    .hasMessageContaining(ErrorCode.FORBIDDEN.name());
        }
    }

    @Test
    void limitsAdminOfOneKeyspaceToIt() throws Exception {
        try (AdminClient admin = connectAdmin(store.readCredentials("cart-operator"))) {
            assertThat(admin.fetchEntries(List.of(CART))).hasSize(1);

            expectError(ErrorCode.FORBIDDEN, () -> admin.fetchEntries(List.of(CART, LISTING)));
            expectError(ErrorCode.FORBIDDEN, () -> admin.dumpEntries(_ -> {}));
        }
    }

    @Test
    void executesNothingAfterHelloWithWrongCredentials() throws Exception {
        String adminPassword = store.readCredentials("admin").password();
        for (List<String> login : List.of(
                List.of("", ""), List.of("admin", ""), List.of("admin", "wrong"), List.of("shop", adminPassword))) {
            try (RawConnection connection = connectWithTls(null)) {
                var frames = new ByteArrayOutputStream();
                for (Request request : List.of(
                        new Request.Hello(0, RequestCodec.WIRE_VERSION, 0, "", login.get(0), login.get(1)),
                        new Request.Get(1, CART, Context.EMPTY, Request.ReadMode.LATEST, true),
                        createWrite(),
                        new Request.Admin(3, "status", new byte[0]))) {
                    frames.write(RawConnection.encodeFrame(RequestCodec::writeRequest, request));
                }
                connection.sendBytes(frames.toByteArray());

                connection.expectFailure(0, ErrorCode.UNAUTHENTICATED);
                assertThat(connection.waitUntilClosed()).isZero();
            }
        }
        cluster.waitUntilConverged(2);
    }

    @Test
    void forwardsOnlyTheRequestsThatTheUserMaySend() throws Exception {
        String password = store.readCredentials("shop").password();
        var hello = new Request.Hello(0, RequestCodec.WIRE_VERSION, 0, "", "shop", password, 1, false, true);
        try (RawConnection connection = connectWithTls(null)) {
            assertThat(connection.exchangeMessages(hello)).hasFieldOrPropertyWithValue("nodeId", 1);

            assertThat(connection.exchangeMessages(
                            new Request.Get(1, LISTING, Context.EMPTY, Request.ReadMode.LATEST, true)))
                    .isInstanceOfSatisfying(
                            Reply.Value.class,
                            reply -> assertThat(reply.value()).asString().isEqualTo("listing"));
            connection.sendRequest(new Request.Get(2, ORDER, Context.EMPTY, Request.ReadMode.LATEST, true));
            connection.expectFailure(2, ErrorCode.FORBIDDEN);
        }
    }

    @Test
    void refusesClientAndPeerWithoutTls() throws Exception {
        assertThatThrownBy(() -> connectAdmin(ClientCredentials.NONE))
                .hasMessageStartingWith(ErrorCode.UNREACHABLE.name())
                .hasMessageContaining("may require TLS");
        try (var connection = RawConnection.connect(cluster.getAddress(0))) {
            connection.sendFrame(PeerHello::writeHello, createPeerHello());
            assertThat(connection.waitUntilClosed()).as("at most a TLS alert").isLessThan(8);
        }
    }

    @Test
    void sendsNoPasswordWithoutTls() {
        List<ThrowingCallable> attempts = List.of(
                () -> cluster.createClientBuilder(0)
                        .setCredentials("admin", "secret")
                        .connect(),
                () -> NodeConnection.openConnection(
                        Endpoint.ofSeed(TestCluster.CLUSTER_ID, cluster.getAddress(0)),
                        null,
                        "admin",
                        "secret",
                        TestCluster.TIMEOUT),
                () -> connectAdmin(new ClientCredentials(null, "admin", "secret")));

        attempts.forEach(attempt -> assertThatThrownBy(attempt)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("cleartext", "--ca"));
    }

    @Test
    void acceptsPeerOnlyWithCertificateOfTheCluster() throws Exception {
        try (RawConnection connection = connectWithTls(store.getNodeFiles())) {
            connection.sendFrame(PeerHello::writeHello, createPeerHello());
            assertThat(connection.readReply()).isInstanceOf(Reply.Done.class);
        }
        try (RawConnection connection = connectWithTls(null)) {
            connection.sendFrame(PeerHello::writeHello, createPeerHello());
            connection.expectFailure(0, ErrorCode.UNAUTHENTICATED);
        }
    }

    @Test
    void refusesCertificateOfAnotherCluster() throws Exception {
        SecurityFiles foreign = SecurityStore.create(directory.resolve("foreign"), List.of(), Duration.ofDays(1))
                .getNodeFiles();
        var presentsForeign = SslContextBuilder.forClient()
                .keyManager(
                        foreign.getCertificateFile().toFile(),
                        foreign.getPrivateKeyFile().toFile())
                .trustManager(store.getNodeFiles().getAuthorityFile().toFile())
                .build();
        var trustsForeign = SslContextBuilder.forClient()
                .trustManager(foreign.getAuthorityFile().toFile())
                .build();

        assertThatThrownBy(() -> connectAdmin(new ClientCredentials(presentsForeign, "", "")))
                .isInstanceOf(AdminException.class);
        expectError(ErrorCode.UNREACHABLE, () -> connectAdmin(new ClientCredentials(trustsForeign, "admin", "")));
    }

    @Test
    void loadsRotatedSecretsWhileRunning() throws Exception {
        NodeSecurity security = cluster.getServer(0).getSecurity();
        store.setUser("rotated", Map.of("*", Right.READ));
        ClientCredentials previous = store.readCredentials("rotated");
        waitUntil("the node knows the user", () -> isAccepted(previous));
        int keyCount = security.getTokenKeys().size();
        Instant expiry = fetchCertificateExpiry();

        store.rotatePassword("rotated", false);
        store.rotateTokenKeys(4);
        store.renewCertificate(List.of(), Duration.ofDays(30));

        waitUntil("the new password works", () -> isAccepted(store.readCredentials("rotated")));
        assertThat(isAccepted(previous)).isFalse();
        waitUntil(
                "the node has the new token key", () -> security.getTokenKeys().size() == keyCount + 1);
        waitUntil(
                "the node presents the new certificate",
                () -> fetchCertificateExpiry().isAfter(expiry));
    }

    @Test
    void keepsItsSecretsIfTheirFilesBecomeInvalid(@TempDir Path otherDirectory) throws Exception {
        SecurityStore other = SecurityStore.create(otherDirectory.resolve("security"), List.of(), Duration.ofDays(1));
        SecurityFiles files = other.getNodeFiles();
        NodeSecurity security = NodeSecurity.loadSecurity(
                cluster.createConfig(0).withSecurity(new SecurityConfig(files.directory(), false)));
        String password = other.readCredentials("admin").password();
        var tokenKeys = security.getTokenKeys();
        var context = security.getServerContext();

        for (Path file : List.of(files.getUsersFile(), files.getTokenKeysFile(), files.getCertificateFile())) {
            Files.writeString(file, "[invalid");
        }
        security.reloadChangedFiles();

        assertThat(security.authenticate("admin", password)).isNotNull();
        assertThat(security.getTokenKeys()).isSameAs(tokenKeys);
        assertThat(security.getServerContext()).isSameAs(context);
    }

    @Test
    void revokesOpenConnectionsOfRemovedUser() throws Exception {
        ClientCredentials credentials = store.readCredentials("former");
        try (AdminClient open = connectAdmin(credentials)) {
            store.removeUser("former");

            waitUntil("the connection loses its rights", () -> {
                try {
                    open.fetchMap();
                    return false;
                } catch (AdminException e) {
                    return e.getCode() == ErrorCode.UNAUTHENTICATED;
                }
            });
            expectError(ErrorCode.UNAUTHENTICATED, () -> connectAdmin(credentials));
        }
    }

    @Test
    void refusesPublicAddressWithoutSecurityOrInsecureFlag() {
        NodeConfig config =
                cluster.createConfig(0).withSecurity(SecurityConfig.DEFAULT).withListenAddress("0.0.0.0");

        assertThatThrownBy(() -> NodeServer.start(config, List.of()))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("security_directory", "insecure");
    }

    private static void expectError(ErrorCode code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfAny(CausalKvException.class, AdminException.class)
                .hasMessageStartingWith(code.name());
    }

    private static Request createWrite() {
        return new Request.Write(
                2, ORDER, new byte[1], new Version(System.currentTimeMillis() * 1000, 1), Context.EMPTY);
    }

    private static PeerHello createPeerHello() {
        return new PeerHello(TestCluster.CLUSTER_ID, 50, 0, 1, Lane.REPLICATION, 0, "127.0.0.1", 1, TestCluster.BOUNDS);
    }

    private static CausalKvClient connectClient(String user) throws IOException {
        ClientCredentials credentials = store.readCredentials(user);
        return cluster.createClientBuilder(0)
                .setSslContext(credentials.sslContext())
                .setCredentials(user, credentials.password())
                .connect();
    }

    private static AdminClient connectAdmin(ClientCredentials credentials) throws IOException {
        return AdminClient.connect(credentials.openConnection(cluster.getAddress(0), TestCluster.TIMEOUT));
    }

    private static boolean isAccepted(ClientCredentials credentials) throws IOException {
        try {
            connectAdmin(credentials).close();
            return true;
        } catch (AdminException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
            return false;
        }
    }

    private static Instant fetchCertificateExpiry() throws IOException {
        try (SSLSocket socket = openTlsSocket(null)) {
            return ((X509Certificate) socket.getSession().getPeerCertificates()[0])
                    .getNotAfter()
                    .toInstant();
        }
    }

    private static RawConnection connectWithTls(SecurityFiles identity) throws IOException {
        return RawConnection.wrapSocket(openTlsSocket(identity));
    }

    /** Connects with the certificate of {@code identity}, or with none if it is null. */
    private static SSLSocket openTlsSocket(SecurityFiles identity) throws IOException {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(store.getNodeFiles().getAuthorityFile().toFile());
        if (identity != null) {
            builder.keyManager(
                    identity.getCertificateFile().toFile(),
                    identity.getPrivateKeyFile().toFile());
        }
        return (SSLSocket) ((JdkSslContext) builder.build())
                .context()
                .getSocketFactory()
                .createSocket(
                        cluster.getAddress(0).host(), cluster.getAddress(0).port());
    }
}
