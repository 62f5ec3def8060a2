package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.ClientBuilder;
import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.Address;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.TokenKeysCodec;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.server.security.Right;
import io.causalkv.server.security.SecurityStore;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.RedisProtocol;

@Tag("process")
class RespSecurityTest {
    private static LocalCluster cluster;
    private static SecurityStore store;
    private static SSLSocketFactory socketFactory;
    private static int port;
    private static String password;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startTemporary(
                TestClusters.createOptions().setWanDelay(false).setSecure(true));
        port = TestClusters.getPort(cluster, "a");
        store = SecurityStore.open(cluster.getDirectory().resolve("security"));
        socketFactory = TestClusters.createSocketFactory(store);
        store.setUser("catalog", Map.of("listings", Right.WRITE));
        store.setUser("reports", Map.of("*", Right.READ, "reports", Right.WRITE));
        store.setUser("shop", Map.of("carts", Right.WRITE, "listings", Right.READ));
        password = store.readCredentials("shop").password();
        waitUntilAuthenticationSucceeds();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void servesNothingBeforeAuthentication() throws IOException {
        try (RawClient client = openClient()) {
            assertThat(client.runPipeline(List.of(
                            "GET carts/1",
                            "SET carts/1 x",
                            "SET carts/1 " + "x".repeat(100_000),
                            "SESSION EXPORT",
                            "SESSION RUN  2 GET carts/1",
                            "INFO",
                            "HELLO 3")))
                    .allMatch(reply -> reply.startsWith("-NOAUTH"));
            assertThat(client.runCommand("AUTH", "shop", "wrong")).startsWith("-WRONGPASS");
            assertThat(client.runCommand("HELLO", "3", "AUTH", "nobody", password))
                    .startsWith("-WRONGPASS");
            assertThat(client.runPipeline(List.of(
                            "AUTH shop " + password, "SET carts/1 " + "x".repeat(100_000), "RESET", "GET carts/1")))
                    .containsExactly("+OK", "+OK", "+RESET", "-NOAUTH Authentication required.");
        }
    }

    @Test
    void answersAClientThatHasSentCloseNotify() throws IOException {
        try (RawClient client = openClient("shop")) {
            client.sendText("SET carts/half-closed 1\r\nGET carts/half-closed\r\n");
            client.shutdownOutput();

            assertThat(client.readToEnd()).isEqualTo("+OK\r\n$1\r\n1\r\n");
        }
    }

    @Test
    void servesNothingWithoutTls() throws IOException {
        try (var client = new RawClient(port)) {
            assertThat(client.runCommand("AUTH", "shop", password)).isEqualTo("closed");
        }
    }

    @Test
    void appliesTheRightsOfEachKeyspaceToEveryKey() throws IOException {
        try (RawClient client = openClient()) {
            client.runCommand("AUTH", "shop", password);

            assertThat(client.runPipeline(List.of(
                            "SET listings/1 x",
                            "DEL listings/1",
                            "HDEL listings/1 f",
                            "MSET carts/2 x listings/1 x",
                            "GET orders/1",
                            "MGET carts/2 orders/1",
                            "EXISTS orders/1",
                            "HGETALL orders/1",
                            "HSCAN orders/1 0",
                            "HRANGE orders/1 - +",
                            "FEED CURSORS catalog NOW",
                            "SCAN 0 MATCH orders/*",
                            "GET plain")))
                    .allMatch(reply -> reply.startsWith("-NOPERM"));
            assertThat(client.runPipeline(
                            List.of("GET listings@d/1", "GET listings@d/2", "GET orders/1", "GET carts/2")))
                    .extracting(reply -> reply.split(" ", -1)[0])
                    .containsExactly("nil", "nil", "-NOPERM", "nil");
            assertThat(client.runPipeline(List.of("SESSION RUN  3 SET listings/1 x", "SESSION RUN  2 GET orders/1")))
                    .allMatch(reply -> reply.contains(", [-NOPERM"));
        }
    }

    @Test
    void signsTokensThatOtherNodesAccept() throws IOException {
        try (RawClient client = openClient();
                var other =
                        new RawClient(socketFactory.createSocket("localhost", TestClusters.getPort(cluster, "b")))) {
            String token = client.runPipeline(List.of("AUTH shop " + password, "SET carts@d/3 x", "SESSION EXPORT"))
                    .getLast();
            String unsigned = new TokenCodec(cluster.getMap().getClusterId(), List.of()).encodeText(new SessionState());

            assertThat(other.runPipeline(List.of("AUTH shop " + password, "SESSION IMPORT " + token, "GET carts@d/3")))
                    .containsExactly("+OK", "+OK", "x");
            assertThat(other.runCommand("SESSION", "IMPORT", unsigned)).startsWith("-TOKEN_INVALID");
        }
    }

    @Test
    void exchangesSignedTokensWithJavaClientThroughKeyRotations() throws IOException {
        String unsigned = new TokenCodec(cluster.getMap().getClusterId(), List.of()).encodeText(new SessionState());
        ClientBuilder builder = createBuilder("shop");
        try (RawClient redis = openClient();
                CausalKvClient client = builder.connect();
                CausalKvClient migrating =
                        builder.setUnsignedTokensAccepted(true).connect()) {
            redis.runCommand("AUTH", "shop", password);
            ThrowingRunnable exchangeTokens = () -> {
                client.checkHealth(); // An idle client fetches the keys less often.
                String token = client.resumeSession(redis.runCommand("SESSION", "EXPORT"))
                        .exportToken();
                assertThat(redis.runCommand("SESSION", "IMPORT", token)).isEqualTo("+OK");
                new TokenCodec(
                                cluster.getMap().getClusterId(),
                                List.of(store.getNodeFiles()
                                        .readTokenKeys()
                                        .getFirst()
                                        .deriveKey("shop")))
                        .decodeText(token, 0);
            };
            assertThatCode(exchangeTokens::run).doesNotThrowAnyException();
            assertThatThrownBy(() -> client.resumeSession(unsigned)).hasMessageContaining("not signed");
            assertThat(TokenCodec.inspectText(migrating.resumeSession(unsigned).exportToken())
                            .signed())
                    .isTrue();

            store.rotateTokenKeys(4);

            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(exchangeTokens);
        }
    }

    @Test
    void acceptsNoInventedDependencyFromAUserThatCannotWriteToTheImporter() throws IOException {
        String genuine;
        try (RawClient redis = openClient("reports")) {
            genuine = redis.runPipeline(List.of("SESSION RESET", "SET reports/1 x", "SESSION EXPORT"))
                    .getLast();
        }
        Context context = TokenCodec.inspectText(genuine).context();
        var invented = new SessionState(context.withEpoch(context.getEpoch() + 1), 0);
        String forged = new TokenCodec(cluster.getMap().getClusterId(), fetchTokenKeys("reports")).encodeText(invented);

        try (RawClient redis = openClient("shop");
                CausalKvClient client =
                        createBuilder("shop").setTimeout(Duration.ofSeconds(5)).connect()) {
            var imported = client.openSession().importTokenAsync(forged);
            assertThat(redis.runPipeline(List.of(
                            "SESSION RUN " + forged + " 3 SET carts/forged x",
                            "SESSION IMPORT " + forged,
                            "SET carts/forged x")))
                    .extracting(reply -> reply.split(" ", -1)[0])
                    .containsExactly("-REPLICA_BEHIND", "-REPLICA_BEHIND", "-TOKEN_INVALID");
            assertThatThrownBy(imported::join).hasMessageContaining("whose writes this user cannot read");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog", "reports", SecurityStore.ADMIN_USER})
    void continuesFromTheTokenOfAnotherUserOnBothPorts(String issuer) throws IOException {
        try (RawClient writer = openClient("catalog");
                RawClient relay = openClient(issuer);
                RawClient redis = openClient("shop");
                CausalKvClient client = createBuilder("shop").connect()) {
            String key = "listings@d/" + issuer;
            String written = writer.runPipeline(List.of("SESSION RESET", "SET " + key + " x", "SESSION EXPORT"))
                    .getLast();
            String token = relay.runPipeline(List.of("SESSION IMPORT " + written, "SESSION EXPORT"))
                    .getLast();
            var imported = client.openSession().importTokenAsync(token);
            List<String> replies =
                    redis.runPipeline(List.of("SESSION IMPORT " + token, "SESSION EXPORT", "GET " + key));

            assertThat(replies).startsWith("+OK").endsWith("x");
            assertThat(List.of(replies.get(1), imported.join().exportToken()))
                    .allSatisfy(exported -> assertThat(
                                    TokenCodec.inspectText(exported).context().getMaxPosition())
                            .isGreaterThanOrEqualTo(
                                    TokenCodec.inspectText(written).context().getMaxPosition()));
        }
    }

    @Test
    void acceptsTheClusterSignatureOfReleasedTokensAndGivesNoUserItsKeys() throws IOException {
        int clusterId = cluster.getMap().getClusterId();
        List<TokenKey> clusterKeys = store.getNodeFiles().readTokenKeys();
        String released = new TokenCodec(clusterId, clusterKeys).encodeText(new SessionState());
        String unknown = new TokenCodec(clusterId, List.of(new TokenKey(new byte[32]))).encodeText(new SessionState());

        try (RawClient redis = openClient("shop");
                CausalKvClient client = createBuilder("shop").connect()) {
            assertThat(redis.runCommand("SESSION", "IMPORT", released)).isEqualTo("+OK");
            assertThatCode(() -> client.resumeSession(released)).doesNotThrowAnyException();
            assertThat(redis.runCommand("SESSION", "IMPORT", unknown)).startsWith("-TOKEN_INVALID");
            assertThatThrownBy(() -> client.resumeSession(unknown)).hasMessageContaining("matches no key");
        }
        assertThat(Stream.of(
                                clusterKeys,
                                fetchTokenKeys("shop"),
                                fetchTokenKeys("reports"),
                                fetchTokenKeys(SecurityStore.ADMIN_USER))
                        .flatMap(List::stream)
                        .map(key -> HexFormat.of().formatHex(key.getSecret())))
                .doesNotHaveDuplicates();
    }

    @Test
    void logsNoPasswordKeyTokenOrValue() throws IOException {
        String token;
        try (RawClient client = openClient()) {
            token = client.runPipeline(List.of(
                            "AUTH shop private-password",
                            "AUTH shop " + password,
                            "SESSION IMPORT private-token",
                            "SESSION RESET",
                            "SET carts/private-key private-value",
                            "SET listings/private-key private-value",
                            "INCRBY carts/private-key private-value",
                            "SESSION RUN private-token 2 GET carts/private-key",
                            "SESSION EXPORT"))
                    .getLast();
            assertThat(client.runPipeline(List.of("SESSION IMPORT " + token, "GET carts/private-key")))
                    .containsExactly("+OK", "private-value");
        }

        for (NodeInfo node : cluster.listNodes()) {
            assertThat(Path.of(node.logFile())).content().isNotEmpty().doesNotContain("private-", password, token);
        }
    }

    @ParameterizedTest
    @EnumSource(RedisProtocol.class)
    @SuppressWarnings("deprecation") // The replacement needs a key store, and the cluster has a PEM file.
    void servesJedis(RedisProtocol protocol) {
        StockClients.verifyJedis(
                port,
                DefaultJedisClientConfig.builder()
                        .protocol(protocol)
                        .ssl(true)
                        .sslSocketFactory(socketFactory)
                        .user("shop")
                        .password(password)
                        .build());
    }

    @Test
    void servesLettuce() {
        SslOptions ssl = SslOptions.builder()
                .trustManager(store.getNodeFiles().getAuthorityFile().toFile())
                .build();
        StockClients.verifyLettuce(
                RedisURI.Builder.redis("localhost", port)
                        .withSsl(true)
                        .withAuthentication("shop", password)
                        .build(),
                ClientOptions.builder().sslOptions(ssl).build());
    }

    private static ClientBuilder createBuilder(String userName) throws IOException {
        return CausalKvClient.createBuilder()
                .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                .setTrustedCertificates(store.getNodeFiles().getAuthorityFile())
                .setCredentials(userName, store.readCredentials(userName).password())
                .setTimeout(Duration.ofMinutes(1));
    }

    private static List<TokenKey> fetchTokenKeys(String userName) throws IOException {
        Address address = Address.of(cluster.getMap().getNodes().getFirst());
        try (var admin =
                AdminClient.connect(store.readCredentials(userName).openConnection(address, Duration.ofMinutes(1)))) {
            return TokenKeysCodec.decodeSecrets(admin.executeCommand(TokenKeysCodec.COMMAND, new byte[0])).stream()
                    .map(TokenKey::new)
                    .toList();
        }
    }

    private static RawClient openClient(String userName) throws IOException {
        RawClient client = openClient();
        assertThat(client.runCommand(
                        "AUTH", userName, store.readCredentials(userName).password()))
                .isEqualTo("+OK");
        return client;
    }

    private static RawClient openClient() throws IOException {
        return new RawClient(socketFactory.createSocket("localhost", port));
    }

    /** Nodes reload the users file periodically. */
    private static void waitUntilAuthenticationSucceeds() throws Exception {
        for (NodeInfo node : cluster.listNodes()) {
            try (var client = new RawClient(socketFactory.createSocket("localhost", node.respPort()))) {
                // If the user never appears, the node closes the connection at its stall timeout.
                while (client.runCommand("AUTH", "shop", password).startsWith("-WRONGPASS")) {
                    Thread.sleep(50);
                }
            }
        }
    }

    @Test
    void listsOnlyTheKeyspacesThatTheUserMayRead() throws IOException {
        try (RawClient reports = openClient("reports");
                RawClient shop = openClient("shop")) {
            reports.runLine("SET reports/listed v");
            shop.runLine("SET carts/listed v");

            assertThat(reports.runLine("KEYS */listed")).contains("reports/listed", "carts/listed");
            assertThat(shop.runLine("KEYS */listed")).isEqualTo("[carts/listed]");
        }
    }

    @Test
    void refusesTheFeedCursorOfAnotherUser() throws IOException {
        try (RawClient reports = openClient("reports");
                RawClient shop = openClient("shop")) {
            String cursor = reports.runLine("FEED CURSORS catalog COPY").replaceAll("[\\[\\]]", "");

            assertThat(reports.runCommand("FEED", "READ", cursor)).startsWith("[");
            assertThat(shop.runCommand("FEED", "READ", cursor)).startsWith("-NOPERM");
        }
    }
}
