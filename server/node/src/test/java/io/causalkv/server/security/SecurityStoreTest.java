package io.causalkv.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.core.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityStoreTest {
    private SecurityStore store;

    @BeforeEach
    void createStore(@TempDir Path directory) throws IOException {
        store = SecurityStore.create(directory.resolve("security"), List.of("a.example.com"), Duration.ofDays(1));
    }

    @Test
    void keepsSecretsFromOtherUsersAndPasswordsFromNodes() throws IOException {
        String password = store.readCredentials("admin").password();
        try (Stream<Path> paths = Files.walk(store.directory())) {
            for (Path path : paths.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .endsWith("------");
                if (Files.isRegularFile(path)
                        && path.startsWith(store.getNodeFiles().directory())) {
                    assertThat(path).content().doesNotContain(password);
                }
            }
        }
        assertThat(store.readCredentials("admin").toString()).doesNotContain(password);
    }

    @Test
    void appliesAllConcurrentChanges() throws Exception {
        store.setUser("former", Map.of("*", Right.READ));
        List<String> newUsers =
                IntStream.range(0, 15).mapToObj(index -> "user" + index).toList();
        var start = new CyclicBarrier(newUsers.size() + 1);
        var changes = new ArrayList<Callable<Boolean>>();
        changes.add(() -> {
            start.await();
            store.removeUser("former");
            return true;
        });
        newUsers.forEach(user -> changes.add(() -> {
            start.await();
            store.setUser(user, Map.of("carts", Right.WRITE));
            return true;
        }));

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Boolean> change : executor.invokeAll(changes)) {
                change.get();
            }
        }

        assertThat(store.getNodeFiles().readUsers())
                .extracting(User::name)
                .containsAll(newUsers)
                .doesNotContain("former");
    }

    @Test
    void neverOverwritesExistingSecrets() {
        assertThatThrownBy(() -> SecurityStore.create(store.directory(), List.of(), Duration.ofDays(1)))
                .hasMessageContaining("already contains");
    }

    @Test
    void refusesUserNameThatIsPath() {
        assertThatThrownBy(() -> store.setUser("../ca-key", Map.of("*", Right.READ)))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void acceptsTokensInBothDirectionsDuringRotationUntilTheKeyIsRetired() throws IOException {
        TokenCodec beforeRotation = createTokenCodec();
        String oldToken = beforeRotation.encodeText(new SessionState());

        store.rotateTokenKeys(1);
        String newToken = createTokenCodec().encodeText(new SessionState());

        assertThat(newToken).isNotEqualTo(oldToken);
        assertThat(beforeRotation.decodeText(newToken, 0)).isNotNull();
        assertThat(createTokenCodec().decodeText(oldToken, 0)).isNotNull();
        store.rotateTokenKeys(1);
        assertThatThrownBy(() -> createTokenCodec().decodeText(oldToken, 0)).isInstanceOf(InvalidInputException.class);
    }

    @Test
    void keepsPreviousPasswordOnlyOnRequest() throws IOException {
        var registry = new UserRegistry();
        String first = store.readCredentials("admin").password();
        store.rotatePassword("admin", true);
        registry.replaceUsers(store.getNodeFiles().readUsers());
        Principal openConnection = registry.authenticate("admin", first);
        openConnection.checkClusterAdmin();

        store.rotatePassword("admin", false);
        registry.replaceUsers(store.getNodeFiles().readUsers());

        assertThatThrownBy(openConnection::checkClusterAdmin).hasMessageContaining("revoked");
        assertThatThrownBy(() -> registry.authenticate("admin", first)).hasMessage("wrong user or password");
        registry.authenticate("admin", store.readCredentials("admin").password())
                .checkClusterAdmin();
    }

    @Test
    void renewsCertificateWithNewKeyAndTheSameAuthority() throws Exception {
        X509Certificate before = readCertificate(store.getNodeFiles().getCertificateFile());

        store.renewCertificate(List.of("b.example.com", "10.0.0.1"), Duration.ofDays(2));

        X509Certificate renewed = readCertificate(store.getNodeFiles().getCertificateFile());
        renewed.verify(readCertificate(store.getNodeFiles().getAuthorityFile()).getPublicKey());
        assertThat(renewed.getPublicKey()).isNotEqualTo(before.getPublicKey());
        assertThat(renewed.getSubjectAlternativeNames().stream()
                        .map(name -> name.get(1).toString()))
                .contains("b.example.com", "10.0.0.1", "localhost")
                .doesNotContain("a.example.com");
    }

    private TokenCodec createTokenCodec() throws IOException {
        return new TokenCodec(1, store.getNodeFiles().readTokenKeys());
    }

    private static X509Certificate readCertificate(Path file) throws Exception {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        }
    }
}
