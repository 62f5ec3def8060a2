package io.causalkv.cli;

import static io.causalkv.cli.CommandResult.runCommand;
import static io.causalkv.cli.TopologyCommandsTest.runOn;
import static io.causalkv.cli.TopologyCommandsTest.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.EarlyPurges;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("process")
class ForcedRemovalTest {
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** The node at which a row below the purge horizon is damaged. */
    enum DamagedNode {
        NONE,
        SURVIVOR,
        RETURNING
    }

    @ParameterizedTest
    @EnumSource
    void mergesTheWritesOfARemovedNode(DamagedNode damagedNode, @TempDir Path directory) throws IOException {
        boolean isSurvivorDamaged = damagedNode == DamagedNode.SURVIVOR;
        Key oldKey = Key.of("orders", "a", "alice", "old");
        var oldValue = new byte[20_000];
        new SplittableRandom(1).nextBytes(oldValue);
        List<Key> keys = Stream.of("edited", "deleted", "rewritten")
                .map(sortKey -> Key.of("orders", "a", "alice", sortKey))
                .toList();
        var options = new ClusterOptions(TopologyReader.parseText("t", "sites: {a: , b: , c: , d: , e: }"))
                .setHeapBytes(256 << 20)
                .setStorageMemoryBytes(32 << 20)
                .setConfigCustomizer(EarlyPurges::purgeTombstonesEarly);
        try (var cluster = LocalCluster.startTemporary(options);
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                        .setSite("a")
                        .setTimeout(TIMEOUT)
                        .connect()) {
            Shard shard = cluster.getMap().findShard(keys.getFirst().getLocator());
            List<NodeInfo> members = shard.members().stream()
                    .map(Member::nodeId)
                    .map(cluster.listNodes()::get)
                    .toList();
            NodeInfo survivor = members.getLast();
            NodeInfo returning = members.getFirst();
            Session session = client.openSession();
            keys.forEach(key -> session.putText(key, "old"));
            long oldMicros = session.putValue(oldKey, oldValue).timestamp();
            if (damagedNode != DamagedNode.NONE) {
                waitForPurgeHorizon(survivor, oldMicros);
            }
            cluster.stopNode(survivor.id());
            if (isSurvivorDamaged) {
                damageValue(Path.of(survivor.dataDirectory()), oldValue);
            }
            putUntilAcknowledged(session, keys.get(0), "lost");
            session.deleteValue(keys.get(1));
            session.putText(keys.get(2), "lost");
            cluster.stopNode(returning.id());
            cluster.stopNode(members.get(1).id());
            cluster.startNode(survivor.id());
            await().atMost(TIMEOUT)
                    .until(() -> runOn(cluster, "topology", "status").exitStatus() == 0);
            // With a lost range, the change completes only after accept-loss.
            runSuccessfully(
                    cluster,
                    "topology",
                    "remove-node",
                    returning.site() + "/0",
                    members.get(1).site() + "/0",
                    "--force",
                    "--no-wait=" + isSurvivorDamaged);
            putUntilAcknowledged(client.openSession(), keys.get(2), "rewritten");
            if (damagedNode == DamagedNode.RETURNING) {
                damageValue(Path.of(returning.dataDirectory()), oldValue);
            }

            cluster.startNode(returning.id());

            waitUntilRunning(returning);
            if (damagedNode == DamagedNode.RETURNING) {
                // The export makes the first process repair the table, so the next one finds no damage.
                runCommand("export", directory.resolve("rows.jsonl").toString(), formatSource(returning));
                await().atMost(TIMEOUT)
                        .until(() ->
                                Files.readString(Path.of(returning.logFile())).contains("event=ranges_damaged"));
                cluster.stopNode(returning.id());
                cluster.startNode(returning.id());
                waitUntilRunning(returning);
            }
            String output = runSuccessfully(cluster, "accept-loss", "--all", formatSource(returning))
                    .output();

            List<Integer> unreadIds = members.subList(damagedNode == DamagedNode.RETURNING ? 0 : 1, 2).stream()
                    .map(NodeInfo::id)
                    .sorted()
                    .toList();
            assertThat(output).contains(unreadIds + " were not read");
            assertThat(client.openSession().getValues(keys))
                    .extracting(ReadResult::getText)
                    .containsExactly("lost", null, "rewritten");
            assertThat(client.openSession().getValue(oldKey).value()).isEqualTo(oldValue);
            runSuccessfully(cluster, "topology", "wait");
        }
    }

    static String formatSource(NodeInfo node) {
        return "--source=127.0.0.1:" + node.port();
    }

    static void waitUntilRunning(NodeInfo node) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() ->
                        AdminClient.connect("127.0.0.1", node.port(), TIMEOUT).close());
    }

    static void waitForPurgeHorizon(NodeInfo node, long timestamp) throws IOException {
        try (var admin = AdminClient.connect("127.0.0.1", node.port(), TIMEOUT)) {
            await().atMost(TIMEOUT.multipliedBy(2))
                    .until(() ->
                            admin.fetchLossExtents().stream().allMatch(extent -> extent.purgeHorizon() > timestamp));
        }
    }

    static void damageValue(Path dataDirectory, byte[] value) throws IOException {
        String excerpt = new String(value, 100, 32, StandardCharsets.ISO_8859_1);
        int damagedCount = 0;
        try (Stream<Path> files = Files.walk(dataDirectory)) {
            for (Path table :
                    files.filter(file -> file.toString().endsWith(".sst")).toList()) {
                String contents = Files.readString(table, StandardCharsets.ISO_8859_1);
                damagedCount += contents.contains(excerpt) ? 1 : 0;
                Files.writeString(
                        table, contents.replace(excerpt, "x".repeat(excerpt.length())), StandardCharsets.ISO_8859_1);
            }
        }
        assertThat(damagedCount).isPositive();
    }

    private static void putUntilAcknowledged(Session session, Key key, String text) {
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> session.putText(key, text));
    }
}
