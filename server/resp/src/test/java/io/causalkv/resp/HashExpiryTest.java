package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Limits;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The expiry of a whole hash, against node processes. */
@Tag("process")
class HashExpiryTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    @Test
    void coversLaterFieldsAndNeverShowsThemAgain() throws Exception {
        try (var owner = new RawClient(CLUSTER.getPort("a"));
                var other = new RawClient(CLUSTER.getPort("d"))) {
            owner.runPipeline(List.of("HSET cart early 1 count 5", "EXPIRE cart 1000"));
            assertThat(other.runLine("HSET cart late 2")).isEqualTo(":1");
            assertThat(owner.runLine("PEXPIRE cart 1")).isEqualTo(":1");
            TestClusters.waitUntil(() -> owner.runLine("HGET cart early").equals("nil"));
            other.runCommand("SESSION", "IMPORT", owner.runLine("SESSION EXPORT"));
            assertThat(other.runPipeline(List.of(
                            "HMGET cart early late",
                            "HGETALL cart",
                            "HLEN cart",
                            "HSCAN cart 0 COUNT 1",
                            "TTL cart",
                            "EXISTS cart")))
                    .containsExactly("[nil, nil]", "[]", ":0", "[0, []]", ":-2", ":0");
            assertThat(other.runPipeline(List.of(
                            "HSET cart new 3",
                            "TTL cart",
                            "HGETALL cart",
                            "HINCRBY cart count 1",
                            "EXPIRE cart 1000",
                            "HKEYS cart",
                            "PERSIST cart",
                            "HKEYS cart",
                            "DEL cart",
                            "HKEYS cart")))
                    .containsExactly(
                            ":1", ":-1", "[new, 3]", ":1", ":1", "[count, new]", ":1", "[count, new]", ":1", "[]");
        }
    }

    @Test
    void expiresAHashThatNoTransactionCanRead() throws Exception {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            for (String field : List.of("a", "b", "c")) {
                assertThat(client.runCommand("HSET", "large-cart", field, "v".repeat(Limits.MAX_VALUE_BYTES)))
                        .isEqualTo(":1");
            }
            assertThat(client.runLine("WATCH large-cart")).startsWith("-BATCH_TOO_LARGE");
            assertThat(client.runPipeline(List.of("MULTI", "HSET large-cart d 1", "EXEC", "HEXISTS large-cart d")))
                    .endsWith(":0");
            assertThat(client.runPipeline(
                            List.of("EXPIREAT large-cart 4000000000", "EXPIRETIME large-cart", "PEXPIRE large-cart 1")))
                    .containsExactly(":1", ":4000000000", ":1");
            TestClusters.waitUntil(() -> client.runLine("EXISTS large-cart").equals(":0"));
            assertThat(client.runPipeline(List.of("DEL large-cart", "HLEN large-cart")))
                    .containsExactly(":0", ":0");
        }
    }
}
