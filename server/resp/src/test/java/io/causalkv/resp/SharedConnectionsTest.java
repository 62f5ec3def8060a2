package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.lettuce.core.RedisURI;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients with their default settings, which spread one thread's commands over connections and nodes of a site. */
@Tag("process")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharedConnectionsTest {
    private static final int THREAD_COUNT = 16;
    private static final long MAX_PAUSE_NANOS = 10_000_000;

    private static LocalCluster cluster;
    private static List<Integer> ports;

    /** Writes a value, waits for the reply, and returns what it then reads. */
    private interface WriteThenRead {
        String writeAndRead(String key, String value) throws IOException;
    }

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.startTemporary(
                TestClusters.createThreeSiteOptions().setNodesPerSite(2));
        ports = TestClusters.listNodes(cluster, "a").stream()
                .map(NodeInfo::respPort)
                .toList();
        // The first commands of a cold node can take longer than the 2 s for which Jedis waits.
        for (int port : ports) {
            assertThat(runOnce(port, "SET first 1")).isEqualTo("+OK");
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void readsItsWritesThroughThePoolOfJedis() throws Exception {
        try (var jedis = redis.clients.jedis.RedisClient.create("localhost", ports.getFirst())) {
            verifyReadsOwnWrites((key, value) -> {
                jedis.set(key, value);
                // Without a pause, the pool would give each thread the connection that it has just returned.
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_PAUSE_NANOS));
                return jedis.get(key);
            });
        }
    }

    @Test
    void readsItsWritesOnTheSharedConnectionOfLettuce() throws Exception {
        try (var lettuce = io.lettuce.core.RedisClient.create()) {
            var first = lettuce.connect(RedisURI.create("localhost", ports.getFirst()))
                    .sync();
            var second = lettuce.connect(RedisURI.create("localhost", ports.getLast()))
                    .sync();
            verifyReadsOwnWrites((key, value) -> {
                first.set(key, value);
                return second.get(key);
            });
        }
    }

    @Test
    void readsItsWritesAtAnotherSiteWithSessionRunOnSharedConnections() throws Exception {
        try (var lettuce = io.lettuce.core.RedisClient.create()) {
            var near = lettuce.connect(RedisURI.create("localhost", ports.getFirst()))
                    .sync();
            var far = lettuce.connect(RedisURI.create("localhost", TestClusters.getPort(cluster, "c")))
                    .sync();
            verifyReadsOwnWrites((key, value) -> {
                List<Object> written =
                        StockClients.runInSession(near, "", "3", "SET", key, "old", "3", "SET", key, value);
                List<Object> read = StockClients.runInSession(far, (String) written.getFirst(), "2", "GET", key);
                return (String) ((List<?>) read.getLast()).getFirst();
            });
        }
    }

    @Test
    void readsItsWritesOnNewConnectionsBehindHaproxy(@TempDir Path directory) throws Exception {
        try (TestProgram proxy = TestProgram.startProgram(
                directory, SharedConnectionsTest::createHaproxyConfiguration, "haproxy", "-f")) {
            verifyReadsOwnWrites((key, value) -> {
                // A write that depends on a recent one is hidden from other sessions until the frontier passes.
                assertThat(runOnce(proxy.port(), "SET " + key + " old", "SET " + key + " " + value))
                        .isEqualTo("+OK");
                return runOnce(proxy.port(), "GET " + key);
            });
        }
    }

    @Test
    void exportsTheWritesOfOtherConnections() throws IOException {
        runOnce(ports.getFirst(), "SET exported old", "SET exported new");
        String token = runOnce(ports.getLast(), "SESSION EXPORT");
        assertThat(runOnce(TestClusters.getPort(cluster, "c"), "SESSION IMPORT " + token, "GET exported"))
                .isEqualTo("new");
    }

    @Test
    void showsDeletesAndFieldsToEveryKindOfRead() throws IOException {
        runOnce(ports.getFirst(), "MSET m1 old m2 old", "HSET hash a 1 b 2", "HDEL hash a", "DEL m1", "SET m2 new");
        try (var client = new RawClient(ports.getLast())) {
            assertThat(client.runPipeline(List.of("HGETALL hash", "MGET m1 m2", "EXISTS m1", "HSCAN hash 0")))
                    .containsExactly("[b, 2]", "[nil, new]", ":0", "[0, [b, 2]]");
        }
    }

    @Test
    void startsAPipelinedRunBeforeTheEarlierOneHasEndedAndRepliesInOrder() throws IOException {
        try (var client = new RawClient(ports.getFirst())) {
            List<String> replies = client.runPipeline(List.of(
                    "SESSION RUN " + " 3 SET delay 1".repeat(30) + " 2 GET later",
                    "SESSION RUN  3 SET later 1",
                    "PING"));
            assertThat(replies.get(0)).endsWith("+OK, 1]]");
            assertThat(replies.get(1)).endsWith(", [+OK]]");
            assertThat(replies.get(2)).isEqualTo("+PONG");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "KILL"})
    @Order(Integer.MAX_VALUE)
    void readsAtAReturningNodeWhatTheSiteWroteWithoutIt(FaultAction action) throws Exception {
        assertThat(runOnce(ports.getLast(), "SET returning before")).isEqualTo("+OK");
        cluster.injectFaults(List.of(Fault.of(action, "node:a/1")));
        assertThat(runOnce(ports.getFirst(), "SET returning old", "SET returning " + action))
                .isEqualTo("+OK");

        cluster.healAll();
        if (action == FaultAction.KILL) {
            cluster.waitUntilReady(LocalCluster.READY_TIMEOUT);
        }

        assertThat(runOnce(ports.getLast(), "GET returning")).isEqualTo(action.toString());
    }

    private static String createHaproxyConfiguration(int port) {
        return String.format(Locale.ROOT, """
            global
              maxconn 100
            listen redis
              bind 127.0.0.1:%d
              timeout connect 30s
              timeout client 30s
              timeout server 30s
              balance roundrobin
              server first 127.0.0.1:%d
              server second 127.0.0.1:%d
            """, port, ports.getFirst(), ports.getLast());
    }

    private static void verifyReadsOwnWrites(WriteThenRead client) throws Exception {
        List<String> values = IntStream.range(0, 5).mapToObj(Integer::toString).toList();
        Callable<Void> user = () -> {
            String key = "carts/" + UUID.randomUUID();
            for (String value : values) {
                assertThat(client.writeAndRead(key, value)).isEqualTo(value);
            }
            return null;
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            for (Future<Void> result : threads.invokeAll(Collections.nCopies(THREAD_COUNT, user))) {
                result.get();
            }
        }
    }

    /** Runs {@code commands} on a new connection, and returns the last reply. */
    private static String runOnce(int port, String... commands) throws IOException {
        try (var client = new RawClient(port)) {
            return client.runPipeline(List.of(commands)).getLast();
        }
    }
}
