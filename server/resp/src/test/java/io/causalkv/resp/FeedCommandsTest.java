package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.ReadResult;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.util.SafeEncoder;

@Tag("process")
class FeedCommandsTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    private final Map<String, Object> mirror = new HashMap<>();
    private final Map<String, Object> expiries = new HashMap<>();

    /** The partitions of both keyspaces have the same locators, and names of different lengths sort before and after. */
    @Test
    void namesNoKeyOfAKeyspaceWithTheSameTagInACursor() throws Exception {
        try (var cluster = LocalCluster.startTemporary(
                        TestClusters.createSmallOptions(
                                "{name: test, sites: {a: {region: r}, b: {region: r}, c: {region: r}},"
                                        + " keyspaces: {catalog: {replicas: 3, change_feed_hours: 1}}, default_keyspace: {replicas: 3}}"));
                var client = new Jedis("127.0.0.1", TestClusters.getPort(cluster, "a"))) {
            for (String prefix : List.of("t", "tenant-")) {
                String foreign = IntStream.iterate(0, number -> number + 1)
                        .mapToObj(number -> prefix + Integer.toString(number, 36))
                        .filter(name -> Locator.computeTag(name) == Locator.computeTag("catalog"))
                        .findFirst()
                        .orElseThrow();
                for (int index = 0; index < 3; index++) {
                    client.hset(foreign + "/p" + index, Map.of("secret1", "v", "secret2", "v"));
                }
            }
            client.set("catalog/p0", "public");
            client.set("catalog/p1", "public");
            client.set("catalog/unrelated", "public");
            Thread.sleep(1500); // Only a scan of the store reaches the foreign keys.

            String cursor =
                    toCursors(runFeed(client, "CURSORS", "catalog", "COPY")).getFirst();
            var changes = new ArrayList<Object>();
            for (boolean isCaughtUp = false; !isCaughtUp || changes.size() < 3; ) {
                var page = (List<?>) runFeed(client, "READ", cursor, "COUNT", "1");
                cursor = (String) page.get(0);
                changes.addAll((List<?>) page.get(1));
                isCaughtUp = page.get(2).equals(1L);

                assertThat(Base64.getUrlDecoder().decode(cursor)).asString().doesNotContain("secret", "tenant-");
            }
            assertThat(changes)
                    .extracting(change -> (Object) ((List<?>) change).getFirst())
                    .containsOnly("catalog/p0", "catalog/p1", "catalog/unrelated");
        }
    }

    @Test
    void mirrorsAKeyspaceThroughSeveralConsumersAndNodes() throws Exception {
        try (var writer = new Jedis("127.0.0.1", CLUSTER.getPort("a"));
                var reader = new Jedis("127.0.0.1", CLUSTER.getPort("d"))) {
            var expected = new HashMap<String, Object>();
            IntStream.range(0, 50).forEach(index -> expected.put("catalog/" + index, "old"));
            writer.mset(expected.keySet().stream()
                    .flatMap(key -> Stream.of(key, "old"))
                    .toArray(String[]::new));
            List<String> cursors = toCursors(runFeed(reader, "CURSORS", "catalog", "COPY", "2"));
            waitUntilMirrored(reader, cursors, expected);

            writer.del("catalog/0");
            writer.incr("catalog/counter");
            writer.hset("catalog@b/hash", Map.of("kept", "1", "deleted", "2"));
            writer.hdel("catalog@b/hash", "deleted");
            writer.expire("catalog@b/hash", 1000);
            writer.setex("catalog/1", 1000, "new");
            writer.set("other/1", "v");
            expected.remove("catalog/0");
            expected.putAll(Map.of("catalog/counter", "1", "catalog@b/hash kept", "1", "catalog/1", "new"));
            List<String> divided = toCursors(runFeed(writer, "DIVIDE", "3", cursors.get(0), cursors.get(1)));

            waitUntilMirrored(writer, divided, expected);
            assertThat(divided).hasSize(3);
            assertThat(expiries.keySet())
                    .filteredOn(name -> !expected.containsKey(name))
                    .isSubsetOf("catalog/0", "catalog@b/hash deleted");
            assertThat(expiries.get("catalog/2")).isEqualTo(-1L);
            assertThat((Long) expiries.get("catalog/1") - System.currentTimeMillis())
                    .isBetween(800_000L, 1_010_000L);
        }
    }

    @Test
    void omitsAChangeWhoseRedisKeyWouldNameAnotherKeyspace() {
        List<ReadResult> changes = Stream.of("carts/x", "carts:x")
                .map(name -> new ReadResult(Key.of("redis", name), new Version(1, 0), null, Versioned.NO_EXPIRY))
                .toList();
        var page = new FeedPage(changes, new FeedCursor(1, "redis", 0, new TreeMap<>()), true, List.of());

        var reply = (RespValue.Aggregate) FeedCommands.createPageReply(page, new ClusterTime(0, () -> 0));

        assertThat(((RespValue.Aggregate) reply.elements().get(1)).elements())
                .map(change -> (RespValue.Bulk)
                        ((RespValue.Aggregate) change).elements().getFirst())
                .map(key -> SafeEncoder.encode(key.bytes()))
                .containsExactly("carts:x");
    }

    @Test
    void refusesInvalidArguments() throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            String cursor = client.runLine("FEED CURSORS catalog NOW").replaceAll("[\\[\\]]", "");

            assertThat(client.runLine("FEED CURSORS carts NOW")).contains("--change-feed-hours");
            assertThat(client.runLine("FEED CURSORS catalog NOW 0")).contains("consumerCount=0");
            assertThat(client.runLine("FEED READ " + cursor.substring(0, cursor.length() - 4)))
                    .contains("truncated or corrupt");
            assertThat(client.runLine("FEED DIVIDE 1 " + cursor + " " + cursor)).contains("share no shard");
        }
    }

    private void waitUntilMirrored(Jedis client, List<String> cursors, Map<String, Object> expected) throws Exception {
        TestClusters.waitUntil(() -> {
            cursors.replaceAll(cursor -> applyPage(runFeed(client, "READ", cursor, "COUNT", "7")));
            return mirror.equals(expected);
        });
    }

    private String applyPage(List<?> page) {
        for (Object element : (List<?>) page.get(1)) {
            List<?> change = (List<?>) element;
            String name = change.get(0) + (change.get(1) == null ? "" : " " + change.get(1));
            mirror.compute(name, (_, _) -> change.get(2));
            expiries.put(name, change.get(3));
        }
        return (String) page.getFirst();
    }

    private static List<?> runFeed(Jedis client, String... arguments) {
        return (List<?>) SafeEncoder.encodeObject(client.sendCommand(() -> SafeEncoder.encode("FEED"), arguments));
    }

    private static List<String> toCursors(List<?> reply) {
        return new ArrayList<>(reply.stream().map(String.class::cast).toList());
    }
}
