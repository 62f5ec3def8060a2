package io.causalkv.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.ClientBuilder;
import io.causalkv.client.tls.Authorities;
import io.causalkv.core.Key;
import io.causalkv.server.config.SecurityConfig;
import io.causalkv.server.security.SecurityFiles;
import io.causalkv.server.security.SecurityStore;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys and certificates that other tools have made. Bouncy Castle writes RSA keys as PKCS #1, and EC keys as SEC 1. */
@Tag("process")
class ExternalCertificateTest {
    private static final String RELOAD_FAILED = "security_reload_failed{files=\"certificates\"}";
    private static final String HOST = "127.0.0.1";

    private Path authorityKeyFile;
    private SecurityStore store;
    private SecurityFiles files;
    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        store = SecurityStore.create(directory.resolve("security"), List.of(), Duration.ofDays(1));
        authorityKeyFile = directory.resolve("security/ca-key.pem");
        files = store.getNodeFiles();
        cluster =
                new TestCluster(directory, config -> config.withSecurity(new SecurityConfig(files.directory(), false)));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"RSA", "secp384r1", "secp521r1", "Ed25519"})
    void replicatesAWrite(String algorithm) throws Exception {
        issueCertificate(algorithm, HOST, KeyUsage.digitalSignature);
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.startNode(nodeId);
        }
        cluster.waitUntilAvailable();

        try (CausalKvClient client = createClientBuilder()
                .setTrustedCertificates(files.getAuthorityFile())
                .connect()) {
            client.openSession().putText(Key.of("carts", "alice"), "1");
        }

        cluster.waitUntilConverged(1);
    }

    @ParameterizedTest
    @CsvSource({
        "secp256r1, 192.0.2.1, 128, for the host 127.0.0.1",
        "secp256r1, 127.0.0.1, 2, cannot complete a handshake",
        "secp256k1, 127.0.0.1, 128, 'use RSA, P-256'"
    })
    void refusesAnUnusableCertificate(String algorithm, String host, int keyUsage, String expectedMessage)
            throws Exception {
        cluster.startNode(0);

        issueCertificate(algorithm, host, keyUsage);

        assertRotationIsRefused();
        assertThatThrownBy(() -> cluster.startNode(1)).hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesARotationToAKeyThatItsPeersCannotVerify() throws Exception {
        cluster.startNode(0);

        issueCertificate("Ed25519", HOST, KeyUsage.digitalSignature);

        assertRotationIsRefused();
    }

    @Test
    void checksTheHostWithAContextOfTheJdk() throws Exception {
        issueCertificate("secp256r1", HOST, KeyUsage.digitalSignature);
        cluster.startNode(0);
        cluster.startNode(1);
        cluster.startNode(2);
        var context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {files.readTlsMaterial().createTrustManager()}, null);

        createClientBuilder().setSslContext(context).connect().close();
        assertThatThrownBy(() -> createClientBuilder()
                        .setSeeds("localhost:" + cluster.getAddress(0).port())
                        .setTimeout(Duration.ofSeconds(2))
                        .setSslContext(context)
                        .connect())
                .hasMessageContaining("localhost");
    }

    private void assertRotationIsRefused() throws IOException {
        var security = cluster.getServer(0).getSecurity();
        var previous = security.getTlsMaterial();
        security.reloadChangedFiles();

        assertThat(cluster.readMetric(0, RELOAD_FAILED)).isOne();
        assertThat(security.getTlsMaterial()).isSameAs(previous);
    }

    private ClientBuilder createClientBuilder() throws IOException {
        return cluster.createClientBuilder(0)
                .setCredentials("admin", store.readCredentials("admin").password());
    }

    private void issueCertificate(String algorithm, String address, int keyUsage) throws Exception {
        boolean isCurve = algorithm.startsWith("secp");
        var generator = KeyPairGenerator.getInstance(isCurve ? "EC" : algorithm, new BouncyCastleProvider());
        if (isCurve) {
            generator.initialize(new ECGenParameterSpec(algorithm));
        }
        KeyPair keys = generator.generateKeyPair();
        var builder = new JcaX509v3CertificateBuilder(
                        Authorities.readCertificates(files.getAuthorityFile()).getFirst(),
                        BigInteger.TWO,
                        Date.from(Instant.now().minusSeconds(3600)),
                        Date.from(Instant.now().plusSeconds(3600)),
                        new X500Principal("CN=node"),
                        keys.getPublic())
                .addExtension(Extension.keyUsage, true, new KeyUsage(keyUsage))
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.iPAddress, address)));
        try (var parser = new PEMParser(Files.newBufferedReader(authorityKeyFile))) {
            var authorityKey = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parser.readObject());
            writePem(
                    files.getCertificateFile(),
                    builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKey)));
        }
        writePem(files.getPrivateKeyFile(), keys.getPrivate());
    }

    private static void writePem(Path file, Object object) throws IOException {
        try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(object);
        }
    }
}
