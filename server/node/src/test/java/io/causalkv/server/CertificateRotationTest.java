package io.causalkv.server;

import static io.causalkv.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.transport.Endpoint;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.Key;
import io.causalkv.server.config.SecurityConfig;
import io.causalkv.server.security.SecurityFiles;
import io.causalkv.server.security.SecurityStore;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the authorities, the certificate and its key while nodes run. */
@Tag("process")
class CertificateRotationTest {
    private static final Duration LIFETIME = Duration.ofDays(1);
    private static final String RELOAD_FAILED = "security_reload_failed{files=\"certificates\"}";

    private SecurityStore store;
    private SecurityFiles files;
    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        store = SecurityStore.create(directory.resolve("security"), List.of(), LIFETIME);
        files = store.getNodeFiles();
        cluster =
                new TestCluster(directory, config -> config.withSecurity(new SecurityConfig(files.directory(), false)));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void revokesOldCertificateOnOpenAndNewConnectionsWhileClientsContinue() throws Exception {
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.startNode(nodeId);
        }
        try (CausalKvClient client = cluster.createClientBuilder(0)
                .setTrustedCertificates(files.getAuthorityFile())
                .setCredentials("admin", store.readCredentials("admin").password())
                .connect()) {
            Session session = client.openSession();
            session.putText(Key.of("carts", "before"), "1");
            store.addAuthority();
            SslContext oldIdentity = readIdentity();
            store.renewCertificate(List.of(), LIFETIME);
            reloadFiles(0, 1, 2);
            try (NodeConnection open = connectToNode(oldIdentity);
                    NodeConnection renewed = connectToNode(readIdentity())) {
                open.fetchState().join();
                renewed.fetchState().join();

                store.removeOldAuthorities();

                waitUntil("the connection of the old certificate is closed", open::isClosed);
                assertThat(renewed.fetchState().join().nodeId()).isZero();
            }
            reloadFiles(0, 1, 2);
            assertThatThrownBy(() -> fetchState(oldIdentity)).hasMessageFindingMatch("certificate|UNAUTHENTICATED");

            // Every connection of the client and of the peers must now be made with the new files.
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                cluster.stopNode(nodeId);
                cluster.startNode(nodeId);
            }
            session.putText(Key.of("carts", "after"), "2");
            cluster.waitUntilConverged(2);
        }
    }

    @Test
    void removesAuthorityAlthoughTheCertificateFileIsInvalid() throws Exception {
        store.addAuthority();
        SslContext oldIdentity = readIdentity();
        store.renewCertificate(List.of(), LIFETIME);
        cluster.startNode(0);
        try (NodeConnection open = connectToNode(oldIdentity)) {
            open.fetchState().join();

            Files.writeString(files.getPrivateKeyFile(), "invalid");
            store.removeOldAuthorities();
            reloadFiles(0);

            waitUntil("the connection of the old certificate is closed", open::isClosed);
            assertThat(cluster.readMetric(0, RELOAD_FAILED)).isOne();
            assertThat(cluster.readMetric(0, "trusted_authorities")).isOne();
        }
    }

    @Test
    void keepsWorkingCertificateUntilTheFilesMatch() throws Exception {
        cluster.startNode(0);
        SslContext identity = readIdentity();
        long expiry = cluster.readMetric(0, "certificate_expiry_timestamp_seconds");
        assertThat(Instant.ofEpochSecond(expiry))
                .isBetween(Instant.now(), Instant.now().plus(LIFETIME));

        store.renewCertificate(List.of(), LIFETIME.negated());
        reloadFiles(0);
        assertThat(cluster.readMetric(0, RELOAD_FAILED)).isOne();
        fetchState(identity);

        store.renewCertificate(List.of(), LIFETIME.multipliedBy(2));
        reloadFiles(0);
        assertThat(cluster.readMetric(0, RELOAD_FAILED)).isZero();
        assertThat(cluster.readMetric(0, "certificate_expiry_timestamp_seconds"))
                .isGreaterThan(expiry);
    }

    @Test
    void refusesToStartWithKeyFromBeforeTheRenewal() throws IOException {
        String oldKey = Files.readString(files.getPrivateKeyFile());
        store.renewCertificate(List.of(), LIFETIME);
        Files.writeString(files.getPrivateKeyFile(), oldKey);

        assertThatThrownBy(() -> cluster.startNode(0))
                .hasMessageContainingAll("node-key.pem", "does not match the certificate");
    }

    @Test
    void refusesToStartWithExpiredCertificate() throws IOException {
        store.renewCertificate(List.of(), LIFETIME.negated());

        assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContainingAll("certificate", "node.pem", "expired");
    }

    @Test
    void refusesToStartWithCertificateOfUntrustedAuthority() throws IOException {
        String oldAuthority = Files.readString(files.getAuthorityFile());
        store.addAuthority();
        assertThatThrownBy(store::removeOldAuthorities).hasMessageContaining("renew-certificate");
        store.renewCertificate(List.of(), LIFETIME);
        Files.writeString(files.getAuthorityFile(), oldAuthority);

        assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContainingAll("no authority", "ca.pem", "certificate");
    }

    @Test
    void reportsExpiredCertificateToBothSides() throws Exception {
        cluster.startNode(0);
        store.renewCertificate(List.of(), LIFETIME.negated());

        assertThatThrownBy(() -> fetchState(readIdentity())).hasMessageContainingAll("certificate", "expired");
        waitUntil("the node counts the failure", () -> cluster.readMetric(0, "tls_failures_total") == 1);
    }

    private SslContext readIdentity() throws IOException {
        return SslContextBuilder.forClient()
                .keyManager(
                        files.getCertificateFile().toFile(),
                        files.getPrivateKeyFile().toFile())
                .trustManager(files.getAuthorityFile().toFile())
                // With TLS 1.3 a client sends data before it is accepted, so a reset can overtake the alert.
                .protocols("TLSv1.2")
                .build();
    }

    private void reloadFiles(int... nodeIds) {
        for (int nodeId : nodeIds) {
            cluster.getServer(nodeId).getSecurity().reloadChangedFiles();
        }
    }

    private NodeConnection connectToNode(SslContext identity) {
        return NodeConnection.openConnection(
                Endpoint.ofSeed(TestCluster.CLUSTER_ID, cluster.getAddress(0)), identity, "", "", TestCluster.TIMEOUT);
    }

    private void fetchState(SslContext identity) {
        try (NodeConnection connection = connectToNode(identity)) {
            connection.fetchState().join();
        }
    }
}
