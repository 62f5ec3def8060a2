package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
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

    @Test
    void refusesCommandsUnderAnOldFrontierAfterAHealthCheck() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions())) {
            NodeInfo backup = TestClusters.listNodes(cluster, "b").getFirst();
            waitUntilReady(backup);

            cluster.injectFaults(List.of(Fault.of(FaultAction.KILL, "site:a"), Fault.of(FaultAction.KILL, "site:c")));

            try (var client = new RawClient(backup.respPort())) {
                await().atMost(TIMEOUT)
                        .until(() -> client.runCommand("GET", "key").contains("balancer has moved"));
            }
        }
    }

    /** The put stands for one that failed at the client's last site, and reaches a replica after the move. */
    @Test
    void ordersTheTransactionOfAMovedClientAfterItsFailedWrite() throws Exception {
        try (LocalCluster cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions());
                NodeConnection origin = TestImports.createConnector(cluster.getMap())
                        .apply(cluster.getMap().getNodes().getFirst())) {
            NodeInfo backup = TestClusters.listNodes(cluster, "b").getFirst();
            waitUntilReady(backup);
            var version = new Version(origin.fetchState().get().timeMicros(), 1);
            Thread.sleep(Duration.ofSeconds(3));

            try (var client = new RawClient(backup.respPort())) {
                assertThat(client.runCommand("INCR", "carts/count")).isEqualTo(":1");
            }

            assertThat(origin.sendRequest(
                            id -> new Request.Write(
                                    id, Key.of("carts", "count"), new byte[] {'7'}, version, Context.EMPTY),
                            Reply.Done.class))
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("cannot be ordered");
        }
    }

    /** The sites are HTTP servers that reply with their names. */
    @Test
    void leavesThreeSecondsBetweenTwoSites(@TempDir Path directory) throws Exception {
        var isHomeReady = new AtomicBoolean(true);
        HttpServer home = startMockSite("home", isHomeReady);
        HttpServer backup = startMockSite("backup", new AtomicBoolean(true));
        try (TestProgram proxy = startProxy(directory, formatServer(home), formatServer(backup))) {
            await().atMost(TIMEOUT).until(() -> fetchSiteName(proxy).equals("home"));

            assertThat(measureMove(proxy, "home", "backup", () -> isHomeReady.set(false)))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
            assertThat(measureMove(proxy, "backup", "home", () -> isHomeReady.set(true)))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
        } finally {
            home.stop(0);
            backup.stop(0);
        }
    }

    /** Returns the time from the start of the last request that {@code oldName} answers to the first reply of {@code newName}. */
    private static Duration measureMove(TestProgram proxy, String oldName, String newName, Runnable cause) {
        var lastStartNanos = new AtomicLong(System.nanoTime());
        cause.run();
        await().atMost(TIMEOUT).until(() -> {
            long startNanos = System.nanoTime();
            String name = fetchSiteName(proxy);
            if (name.equals(oldName)) {
                lastStartNanos.set(startNanos);
            }
            return name.equals(newName);
        });
        return Duration.ofNanos(System.nanoTime() - lastStartNanos.get());
    }

    private static HttpServer startMockSite(String name, AtomicBoolean isReady) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.getResponseHeaders().add("site", name);
            exchange.sendResponseHeaders(isReady.get() ? 200 : 503, -1);
            exchange.close();
        });
        server.start();
        return server;
    }

    /** Returns an empty name if the proxy has closed the connection. */
    private static String fetchSiteName(TestProgram proxy) throws Exception {
        try {
            return fetchPath(proxy.port(), "/").headers().firstValue("site").orElseThrow();
        } catch (IOException _) {
            return "";
        }
    }

    private static String formatServer(HttpServer mock) {
        return "  server mock 127.0.0.1:" + mock.getAddress().getPort();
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
        return fetchPath(node.httpPort(), path);
    }

    private static HttpResponse<String> fetchPath(int port, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
