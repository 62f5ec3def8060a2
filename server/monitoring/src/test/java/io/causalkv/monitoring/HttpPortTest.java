package io.causalkv.monitoring;

import static io.causalkv.monitoring.InProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.model.Address;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.context.Context;
import io.causalkv.server.admin.Json;
import io.causalkv.server.config.SecurityConfig;
import io.causalkv.server.security.Right;
import io.causalkv.server.security.SecurityStore;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A secure cluster with two nodes at each site, so that the status passes through both levels with certificates. */
@Tag("process")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpPortTest {
    private static SecurityStore secrets;
    private static InProcessCluster cluster;
    private static HttpClient client;
    private static String validAuthorization;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        secrets = SecurityStore.create(directory.resolve("security"), List.of(), Duration.ofDays(1));
        secrets.setUser("viewer", Map.of("carts", Right.READ));
        validAuthorization =
                formatBasic("viewer:" + secrets.readCredentials("viewer").password());
        cluster = new InProcessCluster(
                directory, 2, new SecurityConfig(secrets.getNodeFiles().directory(), false));
        var sslContext = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secrets.getNodeFiles().getAuthorityFile().toFile())
                .build();
        client = HttpClient.newBuilder().sslContext(sslContext.context()).build();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/", "/status.js", "/status.json", "/metrics"})
    void requiresTlsAndAPassword(String path) throws Exception {
        for (String authorization : List.of(
                "", "Basic !", "Bearer x", formatBasic(":"), formatBasic("viewer"), formatBasic("viewer:wrong"))) {
            assertThat(sendGet(path, authorization).statusCode())
                    .as(authorization)
                    .isEqualTo(401);
        }
        assertThatIOException().isThrownBy(() -> sendRequest(createRequest("http", path, validAuthorization)));
        assertThat(sendGet(path, validAuthorization).statusCode()).isEqualTo(200);
    }

    @Test
    void refusesOtherMethodsAndPaths() throws Exception {
        assertThat(sendRequest(createRequest("https", "/", validAuthorization).DELETE())
                        .statusCode())
                .isEqualTo(405);
        assertThat(sendGet("/metric-help.properties", validAuthorization).statusCode())
                .isEqualTo(404);
    }

    @Test
    void requiresTheAdminRightToExplainAKey() throws Exception {
        byte[] query = new ReplicaExplanation.Query(Key.of("carts", "1"), Context.EMPTY).toBytes();
        try (NodeConnection viewer = secrets.readCredentials("viewer")
                .openConnection(Address.of(cluster.getObserver()), Duration.ofSeconds(30))) {
            assertThat(viewer.runAdminCommand(ClusterStatus.COMMAND, new byte[0])
                            .join())
                    .isNotEmpty();
            assertThatThrownBy(viewer.runAdminCommand(ReplicaExplanation.COMMAND, query)::join)
                    .hasMessageContaining("lacks the admin right");
        }
    }

    @Test
    void refusesAStatusCommandWithAPayload() throws Exception {
        try (NodeConnection viewer = secrets.readCredentials("viewer")
                .openConnection(Address.of(cluster.getObserver()), Duration.ofSeconds(30))) {
            assertThatThrownBy(viewer.runAdminCommand(ClusterStatus.COMMAND, new byte[1])::join)
                    .hasMessageContaining("takes no payload");
        }
    }

    @Test
    void answersTheHealthProbeBesideMoreIdleSocketsThanItsLimit() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < 300) {
                sockets.add(new Socket(
                        InetAddress.getLoopbackAddress(), cluster.getObserver().httpPort()));
            }

            assertThat(sendGet("/health", "").statusCode()).isEqualTo(200);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void describesEveryMetric() throws Exception {
        String metrics = sendGet("/metrics", validAuthorization).body();

        assertThat(Pattern.compile("# TYPE (\\w+)").matcher(metrics).results().map(type -> type.group(1)))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(metrics).contains("# HELP " + name + " "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"prometheus-alerts.yaml", "grafana-dashboard.json"})
    void exportsEveryMetricThatAPackagedFileUses(String fileName) throws Exception {
        String rules = Files.readString(Path.of(System.getProperty("causalkv.home"), "packaging", fileName));
        List<String> names = Pattern.compile("causalkv_\\w+")
                .matcher(rules)
                .results()
                .map(MatchResult::group)
                .map(name -> name.replaceFirst("_seconds_(bucket|sum)$", "_seconds"))
                .toList();

        String metrics = sendGet("/metrics", validAuthorization).body();

        assertThat(names).isNotEmpty().allSatisfy(name -> assertThat(metrics).contains("# HELP " + name + " "));
        assertThat(metrics).contains("causalkv_cluster_nodes 8\n", "site=\"d\",index=\"1\"} 1\n");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void followsAnOutageUntilTheNodeIsIsolated() throws Exception {
        waitUntil("the probe succeeds", () -> sendGet("/ready", "").statusCode() == 200);
        waitUntil(
                "all sites have answered", () -> fetchStatus().sites().stream().allMatch(site -> site.load() != null));

        cluster.stopNode("a", 0);
        waitUntil("one node is missing, and its site answers", () -> {
            ClusterStatus status = fetchStatus();
            return status.servingNodeCount() == 7 && status.sites().getFirst().load() != null;
        });

        cluster.stopNode("a", 1);
        for (String site : List.of("b", "c")) {
            cluster.stopNode(site, 0);
            cluster.stopNode(site, 1);
        }
        waitUntil("the node is not ready", () -> sendGet("/ready", "").statusCode() == 503);
        waitUntil(
                "site d is isolated",
                () -> fetchStatus().sites().getLast().nodeCounts().equals(Map.of(NodeState.ISOLATED, 2)));
        assertThat(Files.readString(Path.of(System.getProperty("causalkv.home"), "packaging/prometheus-alerts.yaml")))
                .as("the alert for the refusals of an isolated node")
                .containsPattern("CausalKvKeysNotWritable\\s+expr: .*" + ErrorCode.ISOLATED);
        assertThat(sendGet("/health", "").statusCode()).isEqualTo(200);
    }

    private static ClusterStatus fetchStatus() throws Exception {
        return Json.decode(sendGet("/status.json", validAuthorization).body().getBytes(UTF_8), ClusterStatus.class);
    }

    private static HttpResponse<String> sendGet(String path, String authorization) throws Exception {
        return sendRequest(createRequest("https", path, authorization));
    }

    private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
        return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static HttpRequest.Builder createRequest(String scheme, String path, String authorization) {
        var request = HttpRequest.newBuilder(
                URI.create(scheme + "://127.0.0.1:" + cluster.getObserver().httpPort() + path));
        return authorization.isEmpty() ? request : request.header("Authorization", authorization);
    }

    private static String formatBasic(String credentials) {
        return "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
    }
}
