package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site that has rebooted beside a dead node is serving, but refuses writes without a token. */
@Tag("process")
class SiteReadinessTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Test
    void keepsPooledClientsBehindHaproxyAtTheBackupSiteUntilTheirSiteAcceptsWrites(@TempDir Path directory)
            throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions())) {
            NodeInfo home = TestClusters.listNodes(cluster, "a").getFirst();
            NodeInfo backup = TestClusters.listNodes(cluster, "b").getFirst();
            try (TestProgram proxy = startProxy(directory, formatServer(home), formatServer(backup));
                    var jedis = redis.clients.jedis.RedisClient.create("localhost", proxy.port())) {
                waitUntilReady(home);
                waitUntilReady(backup);
                Fault reboot = Fault.of(FaultAction.POWER_LOSS, "site:a");

                cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:c")));
                await().atMost(TIMEOUT)
                        .until(() -> Files.readString(Path.of(home.logFile())).contains("stream_fenced"));
                cluster.injectFaults(List.of(reboot));
                cluster.healFaults(List.of(reboot));

                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(
                                        fetchPath(backup, "/status.json").body())
                                .contains(
                                        "\"redis_session\":\"read_only\"",
                                        "Sites that refuse Redis writes without a token: a."));
                await().atMost(TIMEOUT).until(() -> fetchPath(home, "/ready").statusCode() == 200);
                assertThat(fetchPath(home, "/ready/redis").statusCode()).isEqualTo(503);
                await().atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> jedis.set("key", "first").equals("OK"));
                // Longer than HAProxy needs to return to a server whose probe succeeds.
                long deadlineNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
                for (int index = 0; System.nanoTime() - deadlineNanos < 0; index++) {
                    jedis.set("key", "value " + index);
                    assertThat(jedis.get("key")).isEqualTo("value " + index);
                }

                cluster.healAll();
                waitUntilReady(home);
            }
        }
    }

    @Test
    void servesAllConnectionsOfHaproxyAtTheBackupSite(@TempDir Path directory) throws Exception {
        var clients = new ArrayList<RawClient>();
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions())) {
            NodeInfo backup = TestClusters.listNodes(cluster, "b").getFirst();
            waitUntilReady(backup);
            try (TestProgram proxy = startProxy(directory, "", formatServer(backup))) {
                while (clients.size() < 90) {
                    clients.add(new RawClient(proxy.port()));

                    assertThat(clients.getLast().runCommand("PING")).isEqualTo("+PONG");
                }
            }
        } finally {
            for (RawClient client : clients) {
                client.close();
            }
        }
    }

    /** Starts the shipped configuration with two servers, and a fortieth of its connections. */
    private static TestProgram startProxy(Path directory, String localServer, String backupServer) throws Exception {
        String configuration = Pattern.compile("(?<=maxconn )[0-9]+")
                .matcher(Files.readString(Path.of("../../packaging/haproxy.cfg")))
                .replaceAll(limit -> Integer.toString(Integer.parseInt(limit.group()) / 40))
                .replaceAll("server na1-0 .*", localServer)
                .replaceAll("server na4-0 .*", backupServer)
                .replaceAll("server .*example.com.*", "");
        return TestProgram.startProgram(
                directory, port -> configuration.replaceAll("\\b6379\\b", Integer.toString(port)), "haproxy", "-f");
    }

    private static String formatServer(NodeInfo node) {
        return "  server " + node.site() + " 127.0.0.1:" + node.respPort() + " port " + node.httpPort();
    }

    private static void waitUntilReady(NodeInfo node) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> fetchPath(node, "/ready/redis").statusCode() == 200);
    }

    private static HttpResponse<String> fetchPath(NodeInfo node, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.httpPort() + path))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
