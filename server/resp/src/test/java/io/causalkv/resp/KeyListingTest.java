package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

@Tag("process")
class KeyListingTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    @Test
    void scansEachKeyOnceAsItWasWritten() throws IOException {
        List<String> keys = Stream.of(
                        "listed:", "listed/", "listed@b/", "other-listed/x/", "listed@example.com/", "redis/listed")
                .flatMap(prefix -> IntStream.range(0, 150).mapToObj(index -> prefix + index))
                .toList();
        try (var writer = new Jedis("127.0.0.1", CLUSTER.getPort("a"));
                var reader = new Jedis("127.0.0.1", CLUSTER.getPort("a"))) {
            writer.mset(keys.stream().flatMap(key -> Stream.of(key, "v")).toArray(String[]::new));
            writer.set("listed:deleted", "v");
            writer.del("listed:deleted");

            var scannedKeys = new ArrayList<String>();
            String cursor = "0";
            do {
                ScanResult<String> page =
                        reader.scan(cursor, new ScanParams().match("*listed*").count(10));
                scannedKeys.addAll(page.getResult());
                cursor = page.getCursor();
                assertThat(Long.parseLong(cursor)).isLessThan(1L << 53);
            } while (!cursor.equals("0"));

            assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(keys);
            for (String prefix :
                    List.of("listed:", "listed/", "listed@b/", "listed@example.com/", "listed@", "redis/listed")) {
                assertThat(reader.keys(prefix + "*"))
                        .containsExactlyInAnyOrderElementsOf(keys.stream()
                                .filter(key -> key.startsWith(prefix))
                                .toList());
            }
        }
    }

    @Test
    void selectsByTypeAndOmitsExpiredKeys() throws Exception {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            client.runPipeline(List.of(
                    "SET typed/string v",
                    "HSET typed/hash f v",
                    "SET typed/expired-string v PX 1",
                    "HSET typed/expired-hash f v",
                    "PEXPIRE typed/expired-hash 50"));
            TestClusters.waitUntil(() -> client.runLine("EXISTS typed/expired-string typed/expired-hash")
                    .equals(":0"));

            assertThat(client.runPipeline(List.of(
                            "SCAN 0 MATCH typed/* TYPE hash",
                            "SCAN 0 MATCH typed/* TYPE string",
                            "KEYS typed/exp*",
                            "SCAN x",
                            "SCAN 0 COUNT 0")))
                    .containsExactly(
                            "[0, [typed/hash]]",
                            "[0, [typed/string]]",
                            "[]",
                            "-ERR invalid cursor",
                            "-ERR syntax error");
        }
    }

    @Test
    void readsARangeOfFieldsInEitherOrder() throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            client.runPipeline(List.of(
                    "SET ranged string", "HSET ranged a 1 b 2 c 3 d 4 e 5", "HDEL ranged d", "EXPIRE ranged 1000"));

            assertThat(client.runPipeline(List.of(
                            "HRANGE ranged - + REV LIMIT 2",
                            "HRANGE ranged - (c REV",
                            "HRANGE ranged (a [c",
                            "HRANGE ranged [c + LIMIT 1",
                            "HRANGE ranged + -",
                            "HRANGE ranged a +",
                            "HRANGE ranged - + LIMIT 10001")))
                    .containsExactly(
                            "[e, 5, c, 3]",
                            "[b, 2, a, 1]",
                            "[b, 2, c, 3]",
                            "[c, 3]",
                            "[]",
                            "-ERR min or max not valid string range item",
                            "-ERR LIMIT 10001 is outside [1, 10000]");
        }
    }
}
