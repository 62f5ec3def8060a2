package io.causalkv.resp;

import static io.causalkv.resp.ComparedSession.KEYSPACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.backup.BackupOptions;
import io.causalkv.backup.BackupRestorer;
import io.causalkv.backup.DirectoryBackup;
import io.causalkv.backup.Exporter;
import io.causalkv.backup.Progress;
import io.causalkv.backup.file.BackupDirectory;
import io.causalkv.backup.load.LoadTarget;
import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.KeyText;
import io.causalkv.client.transport.NodeConnection;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.map.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends seeded commands to a cluster through every path, and to redis-server. It compares all replies, and then the final state
 * in the change feed, an export and a restored backup. Each seed has its own keys, so its commands do not depend on the others.
 *
 * <p>For a longer run, set the system properties {@code comparison.firstSeed}, {@code comparison.seedCount} and {@code
 * comparison.commandsPerSeed}.
 */
@Tag("process")
class RedisComparisonTest {
    private static final long FIRST_SEED = Long.getLong("comparison.firstSeed", 1);
    private static final int SEED_COUNT = Integer.getInteger("comparison.seedCount", 16);
    private static final int COMMANDS_PER_SEED = Integer.getInteger("comparison.commandsPerSeed", 150);
    private static final int MAX_PARALLEL_SEEDS = 32;

    private static final String TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}}
            keyspaces: {catalog: {replicas: 3, change_feed_hours: 1}}
            default_keyspace: {replicas: 3}
            """;

    @TempDir
    Path directory;

    private final Map<String, String> expectedItems = new TreeMap<>();
    private final Map<String, String> expectedExpiries = new TreeMap<>();
    private final Set<String> expiredItems = new HashSet<>();

    @Test
    void everyPathAgreesWithRedis() throws Exception {
        var backup = new BackupDirectory(directory.resolve("backup"));
        try (var redis = TestProgram.startProgram(
                        directory, port -> "bind 127.0.0.1\nsave \"\"\nport " + port + "\n", "redis-server");
                var cluster = LocalCluster.startTemporary(createOptions());
                var client = connectClient(cluster)) {
            FeedCursor initialCursor = client.openSession().openFeed(KEYSPACE, FeedStart.NOW);
            List<ComparedSession> sessions = runSeeds(redis.port(), cluster, client);
            readExpectedState(redis.port(), sessions);

            ClusterMap map = cluster.getMap();
            try (NodeConnection seed =
                    TestImports.createConnector(map).apply(map.getNodes().getFirst())) {
                DirectoryBackup.takeBackup(seed, TestImports.createConnector(map), backup, BackupOptions.DEFAULT);
            }
            // The feed delivers the deletes of expired fields only after minutes, and none for an expired string.
            checkFeed(client.openSession(), initialCursor, expiredItems);
            checkFeed(client.openSession(), client.openSession().openFeed(KEYSPACE, FeedStart.FULL_COPY), Set.of());
        }
        checkExport(backup);
        checkRestore(backup);
    }

    private static List<ComparedSession> runSeeds(int redisPort, LocalCluster cluster, CausalKvClient client)
            throws Exception {
        List<Integer> ports =
                cluster.listNodes().stream().map(NodeInfo::respPort).toList();
        List<Callable<ComparedSession>> tasks = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .<Callable<ComparedSession>>mapToObj(seed -> () -> {
                    try (var session = new ComparedSession(seed, redisPort, ports, client)) {
                        session.runCommands(COMMANDS_PER_SEED);
                        return session;
                    }
                })
                .toList();
        var sessions = new ArrayList<ComparedSession>();
        try (var executor = Executors.newFixedThreadPool(MAX_PARALLEL_SEEDS)) {
            List<Future<ComparedSession>> results = executor.invokeAll(tasks);
            assertThat(results.stream()
                            .filter(result -> result.state() == Future.State.FAILED)
                            .map(Future::exceptionNow))
                    .isEmpty();
            results.forEach(result -> sessions.add(result.resultNow()));
        }
        System.out.printf(
                "compared %d commands of %d seeds%n",
                sessions.stream().mapToLong(ComparedSession::getCommandCount).sum(), SEED_COUNT);
        return sessions;
    }

    private void readExpectedState(int redisPort, List<ComparedSession> sessions) throws IOException {
        try (var redis = new RawClient(redisPort)) {
            for (ComparedSession session : sessions) {
                expiredItems.addAll(session.getExpiredItems());
                for (String key : session.getKeys()) {
                    expectedItems.putAll(ComparedSession.readItems(redis, key));
                    expectedExpiries.put(key, redis.runCommand("EXPIRETIME", key));
                }
            }
        }
    }

    /** Waits until a mirror of the feed has the expected items, and no other ones than {@code toleratedItems}. */
    private void checkFeed(Session session, FeedCursor firstCursor, Set<String> toleratedItems) throws Exception {
        var mirror = new TreeMap<String, String>();
        FeedCursor cursor = firstCursor;
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        boolean isCaughtUp = false;
        while (!(isCaughtUp && mirror.equals(expectedItems)) && System.nanoTime() < deadlineNanos) {
            FeedPage page = session.readChanges(cursor);
            page.changes().forEach(change -> mirror.compute(change.key().toString(), (_, _) -> change.getText()));
            mirror.keySet().removeIf(item -> toleratedItems.contains(item) && !expectedItems.containsKey(item));
            cursor = page.cursor();
            isCaughtUp = page.isCaughtUp();
        }
        assertThat(mirror).as("the mirror of the feed").isEqualTo(expectedItems);
    }

    private void checkExport(BackupDirectory backup) throws IOException {
        Path file = directory.resolve("items.jsonl");
        Exporter.exportItems(backup, Set.of(), Set.of(), file, directory, Progress.IGNORED);
        var items = new TreeMap<String, String>();
        for (String line : Files.readAllLines(file)) {
            JsonNode item = JsonMapper.shared().readTree(line);
            String key = item.get("key").asString();
            if (!PartitionHeader.isReservedKey(KeyText.parseKey(key))) {
                items.put(key, item.get("value").asString());
            }
        }
        assertThat(items).as("the export").isEqualTo(expectedItems);
    }

    private void checkRestore(BackupDirectory backup) throws IOException {
        try (var cluster = LocalCluster.startTemporary(createOptions());
                var client = connectClient(cluster);
                var connection = new RawClient(TestClusters.getPort(cluster, "a"))) {
            ClusterMap map = cluster.getMap();
            var target = new LoadTarget(
                    map,
                    client,
                    TestImports.createConnector(map),
                    "",
                    System.nanoTime(),
                    directory.resolve("progress"),
                    Duration.ofSeconds(60),
                    0,
                    Set.of(),
                    Progress.IGNORED);
            new BackupRestorer(target).restoreBackup(backup, false);

            connection.runCommand("SESSION", "RESET");
            var items = new TreeMap<String, String>();
            var expiries = new TreeMap<String, String>();
            for (String key : expectedExpiries.keySet()) {
                items.putAll(ComparedSession.readItems(connection, key));
                expiries.put(key, connection.runCommand("EXPIRETIME", key));
            }
            assertThat(items).as("the restored items").isEqualTo(expectedItems);
            assertThat(expiries).as("the restored expiries").isEqualTo(expectedExpiries);
        }
    }

    private static ClusterOptions createOptions() {
        return TestClusters.createSmallOptions(TOPOLOGY).setWanDelay(false);
    }

    private static CausalKvClient connectClient(LocalCluster cluster) throws IOException {
        return CausalKvClient.createBuilder()
                .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                .setSite("a")
                .connect();
    }
}
