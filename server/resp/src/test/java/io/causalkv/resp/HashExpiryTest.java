package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({
        "HDEL # old;HSET # new 1, -1",
        "MULTI;HDEL # old;HSET # new 1;EXEC, -1",
        "MULTI;HDEL # old;HSET # old 1;EXEC, -1",
        "MULTI;HDEL # old;HSETNX # new 1;EXEC, -1",
        "MULTI;EXPIRE # 1000;HDEL # old;EXEC;HSET # new 1, -1",
        "MULTI;DEL #;HSET # new 1;EXEC, -1",
        "DEL #;HINCRBY # new 1, -1",
        "MULTI;HSET # new 1;HDEL # old;EXEC, 4000000000",
        "HSET # other 1;MULTI;HDEL # old;HSET # new 1;EXEC, 4000000000"
    })
    void expiryEndsWithTheLastField(String commands, long expectedExpiry) throws Exception {
        assertThat(runCommands("HSET # old 1;EXPIREAT # 4000000000;" + commands + ";EXPIRETIME #"))
                .isEqualTo(":" + expectedExpiry);
    }

    /** Otherwise the import's confirmation, which may have missed the batch, sets the expiry of the refilled hash. */
    @Test
    void refillEndsAnExpiryThatAnImportHasYetToConfirm() throws Exception {
        String name = UUID.randomUUID().toString();
        Key field = Key.of(RedisKeys.DEFAULT_KEYSPACE, null, name, "old");
        Key headerKey = PartitionHeader.createHeaderKey(field);
        try (var redis = new RawClient(CLUSTER.getPort("a"));
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(CLUSTER.getCluster().getSeedAddresses().toArray(String[]::new))
                        .connect()) {
            Session session = client.openSession();
            session.putText(field, "1");
            session.putValue(
                    headerKey,
                    Objects.requireNonNull(PartitionHeader.encodeHeader(0, PartitionHeader.UNCONFIRMED_EXPIRY)));
            redis.runCommand("SESSION", "IMPORT", session.exportToken());

            assertThat(redis.runPipeline(List.of(
                            "TTL " + name, "MULTI", "HDEL " + name + " old", "HSET " + name + " new 1", "EXEC")))
                    .containsExactly(":-1", "+OK", "+QUEUED", "+QUEUED", "[:1, :1]");

            assertThat(client.resumeSession(redis.runLine("SESSION EXPORT"))
                            .getValue(headerKey)
                            .isFound())
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "MULTI;SET # 1;DEL #;EXEC | [+OK, :1]",
                "MULTI;HSET # a 1;DEL #;EXEC | [:1, :1]",
                "HSET # a 1;MULTI;DEL #;DEL #;EXEC | [:1, :0]",
                "HSET # a 1;MULTI;HDEL # a;DEL #;EXEC | [:1, :0]",
                "HSET # a 1 b 1;MULTI;HDEL # a;DEL #;HSET # b 2;EXEC | [:1, :1, :1]"
            })
    void countsOfABatchFollowItsEarlierCommands(String commands, String expectedReply) throws Exception {
        assertThat(runCommands(commands)).isEqualTo(expectedReply);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DEL #", "MULTI;DEL #;HSET # a 1;EXEC", "MULTI;DEL #;HINCRBY # a 1;EXEC", "EXPIRE # 0"})
    void receiptOutlastsItsHash(String commands) throws Exception {
        String name = UUID.randomUUID().toString();
        Transaction sale = Transaction.of(new Step.Add(Key.of(RedisKeys.DEFAULT_KEYSPACE, null, name, "stock"), -1))
                .withReceipt(new Receipt(Key.of(RedisKeys.DEFAULT_KEYSPACE, null, name, "order"), Expiration.NEVER));
        try (var redis = new RawClient(CLUSTER.getPort("a"));
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(CLUSTER.getCluster().getSeedAddresses().toArray(String[]::new))
                        .connect()) {
            client.openSession().runTransaction(sale);
            TestClusters.waitUntil(() -> redis.runLine("HLEN " + name).equals(":2"));

            redis.runPipeline(List.of(commands.replace("#", name).split(";")));

            assertThat(redis.runLine("HEXISTS " + name + " order")).isEqualTo(":0");
            assertThat(client.openSession().runTransaction(sale).isReplayed()).isTrue();
        }
    }

    @Test
    void batchDeletesAHashOfAnySize() throws Exception {
        String fields = IntStream.range(0, 3000).mapToObj(index -> index + " 1").collect(Collectors.joining(" "));

        assertThat(runCommands("HSET # " + fields + ";MULTI;DEL #;HSET # 2999 2;EXEC;HGETALL #"))
                .isEqualTo("[2999, 2]");
    }

    /** Runs {@code commands}, in which {@code #} stands for a new key, and returns the last reply. */
    private static String runCommands(String commands) throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            List<String> replies = client.runPipeline(
                    List.of(commands.replace("#", UUID.randomUUID().toString()).split(";")));
            assertThat(replies).noneMatch(reply -> reply.startsWith("-"));
            return replies.getLast();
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
