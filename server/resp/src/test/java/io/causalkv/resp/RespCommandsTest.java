package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisURI;
import io.lettuce.core.protocol.ProtocolVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.RedisProtocol;

@Tag("process")
class RespCommandsTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    private static int port;
    private RawClient client;

    @BeforeAll
    static void findPort() throws IOException {
        port = CLUSTER.getPort("a");
    }

    @BeforeEach
    void openClient() throws IOException {
        client = new RawClient(port);
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
    }

    @Test
    void expiresAString() throws Exception {
        assertThat(client.runCommand("SESSION", "RUN", "", "4", "SETEX", "lasting", "1000", "v", "2", "TTL", "lasting"))
                .containsPattern(":(1000|9[0-9][0-9])]]$");
        long startNanos = System.nanoTime();
        assertThat(client.runCommand("SET", "brief", "v", "PX", "500")).endsWith("OK");

        TestClusters.waitUntil(() -> client.runCommand("PTTL", "brief").equals(":-2"));

        assertThat(System.nanoTime() - startNanos).isGreaterThan(500_000_000);
        assertThat(client.runPipeline(List.of("STRLEN brief", "EXISTS brief", "DEL brief")))
                .containsOnly(":0");
    }

    @Test
    void servesStrings() throws IOException {
        assertThat(client.runPipeline(List.of(
                        "SET s1 one",
                        "GET s1",
                        "MSET s2 old s3 three s2 two",
                        "MGET s2 s4 s3",
                        "EXISTS s1 s4 s1",
                        "STRLEN s3",
                        "TYPE s1",
                        "DEL s1 s4",
                        "GET s1",
                        "TYPE s1")))
                .containsExactly("+OK", "one", "+OK", "[two, nil, three]", ":2", ":5", "+string", ":1", "nil", "+none");
    }

    @Test
    void servesHashes() throws IOException {
        assertThat(client.runPipeline(List.of(
                        "HSET h b 2 a 1 c 3",
                        "HGET h a",
                        "HDEL h c",
                        "HMGET h b c",
                        "HGETALL h",
                        "HKEYS h",
                        "HVALS h",
                        "HLEN h",
                        "HEXISTS h c",
                        "TYPE h",
                        "DEL h",
                        "EXISTS h")))
                .containsExactly(
                        ":3",
                        "1",
                        ":1",
                        "[2, nil]",
                        "[a, 1, b, 2]",
                        "[a, b]",
                        "[1, 2]",
                        ":2",
                        ":0",
                        "+hash",
                        ":1",
                        ":0");
    }

    @Test
    void usesTheTypesOfResp3AfterHello() throws IOException {
        assertThat(client.runCommand("HELLO", "3"))
                .startsWith("{server, causalkv, version, ")
                .contains("proto, :3");
        assertThat(client.runPipeline(
                        List.of("HSET h3 a 1", "HGETALL h3", "GET absent", "HELLO 4", "RESET", "GET absent")))
                .containsExactly(":1", "{a, 1}", "_", "-NOPROTO unsupported protocol version", "+RESET", "nil");
    }

    @Test
    void readsAHashOfSeveralPagesAndContinuesACursorAtAnotherNode() throws IOException {
        Stream<String> fields = IntStream.range(10_000, 22_000).boxed().flatMap(index -> Stream.of("f" + index, "v"));
        assertThat(client.runCommand(
                        Stream.concat(Stream.of("HSET", "wide"), fields).toArray(String[]::new)))
                .isEqualTo(":12000");
        assertThat(client.runCommand("HLEN", "wide")).isEqualTo(":12000");

        String firstPage = client.runCommand("HSCAN", "wide", "0", "COUNT", "2");
        assertThat(firstPage).endsWith("[f10000, v, f10001, v]]");
        try (var other = new RawClient(CLUSTER.getPort("b"))) {
            other.runCommand("SESSION", "IMPORT", client.runCommand("SESSION", "EXPORT"));
            String cursor = RawClient.getFirstElement(firstPage);
            assertThat(other.runCommand("HSCAN", "wide", cursor, "COUNT", "10", "MATCH", "*[0-2]", "NOVALUES"))
                    .endsWith("[f10002, f10010, f10011]]");
        }
    }

    @Test
    void readsAHashOfSeveralPagesFromOneSnapshot() throws Exception {
        client.runCommand("HSET", "thread", "1-message", "0", "2-large", "x".repeat(1 << 20), "3-reply", "0");
        var writer = new FutureTask<>(() -> {
            try (var other = new RawClient(port)) {
                for (int index = 1; index <= 200; index++) {
                    other.runPipeline(List.of("HSET thread 1-message " + index, "HSET thread 3-reply " + index));
                }
                return other.runCommand("HGET", "thread", "3-reply");
            }
        });
        Thread.startVirtualThread(writer);
        while (!writer.isDone()) {
            String values = client.runCommand("HVALS", "thread");
            int reply = Integer.parseInt(values.substring(values.lastIndexOf(' ') + 1, values.length() - 1));
            assertThat(Integer.parseInt(RawClient.getFirstElement(values))).isGreaterThanOrEqualTo(reply);
        }
        assertThat(writer.get()).isEqualTo("200");
    }

    @Test
    void issuesCursorsThatADoubleRepresentsExactly() throws IOException {
        String prefix = "f".repeat(1000);
        client.runCommand("HSET", "long", prefix + "1", "v", prefix + "2", "v", prefix + "3", "v");

        String cursor = "0";
        for (int index = 1; index <= 3; index++) {
            String page = client.runCommand("HSCAN", "long", cursor, "COUNT", "1", "NOVALUES");
            assertThat(page).endsWith(", [" + prefix + index + "]]");
            cursor = RawClient.getFirstElement(page);
            assertThat(Long.parseLong(cursor)).isLessThan(1L << 53);
        }
        assertThat(cursor).isEqualTo("0");
    }

    @Test
    void skipsNoFieldIfTheCursorsFieldIsDeleted() throws IOException {
        client.runCommand("HSET", "shrinking", "a", "v", "b", "v", "c", "v");
        String cursor = RawClient.getFirstElement(client.runCommand("HSCAN", "shrinking", "0", "COUNT", "2"));
        client.runCommand("HDEL", "shrinking", "b");

        assertThat(client.runCommand("HSCAN", "shrinking", cursor, "NOVALUES")).isEqualTo("[0, [c]]");
        try (var other = new RawClient(CLUSTER.getPort("b"))) {
            other.runCommand("SESSION", "IMPORT", client.runCommand("SESSION", "EXPORT"));
            assertThat(other.runCommand("HSCAN", "shrinking", cursor, "NOVALUES"))
                    .isEqualTo("[0, [a, c]]");
        }
    }

    @Test
    void sharesKeysAndTokensWithTheJavaClient() throws IOException {
        client.runCommand("HSET", "carts@b/alice", "bicycle", "1");

        try (CausalKvClient javaClient = CausalKvClient.createBuilder()
                .setSeeds(CLUSTER.getCluster().getSeedAddresses().toArray(String[]::new))
                .connect()) {
            var session = javaClient.resumeSession(client.runCommand("SESSION", "EXPORT"));
            assertThat(session.getText(Key.of("carts", "b", "alice", "bicycle")))
                    .contains("1");
        }
    }

    @Test
    void storesKeysThatOnlyResembleAPrefix() throws IOException {
        assertThat(client.runPipeline(List.of(
                        "SET alice@example.com/profile text",
                        "HINCRBY user@42/visits count 2",
                        "MGET alice@example.com/profile alice@example.org/profile",
                        "DEL user@42/visits")))
                .containsExactly("+OK", ":2", "[text, nil]", ":1");
    }

    @Test
    void answersALongPipelineInOrderWithAnErrorInItsPosition() throws IOException {
        client.runCommand(Stream.concat(
                        Stream.of("MSET"),
                        IntStream.range(0, 100).boxed().flatMap(index -> Stream.of("p" + index, "v" + index)))
                .toArray(String[]::new));

        List<String> replies = client.runPipeline(IntStream.range(0, 20_000)
                .mapToObj(index -> index == 50 ? "GET carts@mars/x" : "GET p" + index % 100)
                .toList());

        assertThat(replies.set(50, "v50")).startsWith("-UNKNOWN_HOME (permanent)");
        assertThat(replies)
                .isEqualTo(IntStream.range(0, 20_000)
                        .mapToObj(index -> "v" + index % 100)
                        .toList());
    }

    @Test
    void neverShowsALaterWriteWithoutTheEarlierOneToPipelinedReads() throws Exception {
        int otherPort = CLUSTER.getPort("b");
        List<String> writes = IntStream.range(0, 150)
                .boxed()
                .flatMap(index -> Stream.of("SET chain@a/first " + index, "SET chain@d/second " + index))
                .toList();
        var writer = new FutureTask<>(() -> {
            try (var other = new RawClient(otherPort)) {
                return other.runPipeline(writes);
            }
        });
        Thread.startVirtualThread(writer);

        int highestSecond = -1;
        List<String> reads = Collections.nCopies(8, List.of("GET chain@d/second", "GET chain@a/first")).stream()
                .flatMap(List::stream)
                .toList();
        while (highestSecond < 149 && writer.state() != Future.State.FAILED) {
            List<Integer> values = client.runPipeline(reads).stream()
                    .map(reply -> reply.equals("nil") ? -1 : Integer.parseInt(reply))
                    .toList();
            for (int index = 0; index < values.size(); index += 2) {
                assertThat(values.get(index)).isBetween(highestSecond, values.get(index + 1));
                highestSecond = values.get(index);
            }
        }
        assertThat(writer.get()).containsOnly("+OK");
    }

    @ParameterizedTest
    @CsvSource({
        "APPEND k v,after WATCH",
        "RENAME k l,only one key",
        "WATCH k l,only one key",
        "DBSIZE,SCAN",
        "NOSUCH,unknown command",
        "GET,wrong number",
        "MSET a 1 b,wrong number",
        "SELECT 1,only database 0",
        "HSCAN h 7,invalid cursor",
        "HSET h  v,cannot be empty"
    })
    void explainsARefusalAndKeepsTheConnection(String command, String expected) throws IOException {
        assertThat(client.runCommand(command.split(" ", -1))).startsWith("-").contains(expected);
        assertThat(client.runCommand("GET", "k")).isEqualTo("nil");
    }

    @Test
    void acceptsTheLargestValueAndSkipsALargerOne() throws IOException {
        String largest = "x".repeat(Limits.MAX_VALUE_BYTES);

        assertThat(client.runCommand("SET", "large@d/1", largest)).isEqualTo("+OK");
        assertThat(client.runCommand("SET", "large@d/1", largest + "x")).startsWith("-VALUE_TOO_LARGE");
        assertThat(client.runCommand("GET", "k".repeat(1025))).startsWith("-KEY_TOO_LARGE");
        assertThat(client.runCommand(Stream.concat(Stream.of("MGET"), Collections.nCopies(20, "large@d/1").stream())
                        .toArray(String[]::new)))
                .startsWith("-FRAME_TOO_LARGE");
        assertThat(client.runCommand("GET", "large@d/1").equals(largest)).isTrue();
    }

    @Test
    void servesOthersWhileAClientReadsNoReplies() throws IOException {
        client.runCommand("SET", "unread@a/1", "x".repeat(1 << 20));

        client.sendText(
                RawClient.encodeCommand("GET", "unread@a/1").repeat(2000)); // 2 GB of replies, for a heap of 512 MB

        try (var other = new RawClient(port)) {
            assertThat(other.runPipeline(List.of("SET other 1", "GET other"))).containsExactly("+OK", "1");
        }
        assertThat(client.readReply()).hasSize(1 << 20);
    }

    @Test
    void sendsAHalfClosedClientMoreRepliesThanTheSocketHolds() throws IOException {
        String value = "x".repeat(1 << 20);
        // After a large request, a connection that half-closes at once may have no proof of contact for its next write.
        try (var other = new RawClient(port)) {
            assertThat(other.runCommand("SET", "half-closed", value)).isEqualTo("+OK");
        }

        client.sendText("SET half-closed-first 1\r\n" + "GET half-closed\r\n".repeat(40));
        client.shutdownOutput();

        assertThat(client.readReply()).isEqualTo("+OK");
        for (int index = 0; index < 40; index++) {
            assertThat(client.readReply().equals(value)).as("reply %d", index).isTrue();
        }
        assertThat(client.readToEnd()).isEmpty();
    }

    @Test
    void answersAClientThatSendsALargePipelineBeforeItReads() throws IOException {
        String key = "k".repeat(1000);
        String value = "x".repeat(32 << 10);
        int readCount = 12_000;
        assertThat(client.runCommand("SET", key, value)).isEqualTo("+OK");

        client.sendText(RawClient.encodeCommand("GET", key).repeat(readCount));

        for (int index = 0; index < readCount; index++) {
            assertThat(client.readReply().equals(value)).as("reply %d", index).isTrue();
        }
    }

    @Test
    void answersAPipelineWhoseCommandsAndRepliesAreBothLarge() throws IOException {
        String value = "x".repeat(500_000);
        assertThat(client.runCommand("SET", "both", value)).isEqualTo("+OK");
        var commands = new ArrayList<>(Collections.nCopies(54, "GET both"));
        commands.addAll(Collections.nCopies(100, "PING a " + value));

        List<String> replies = client.runPipeline(commands);

        assertThat(Collections.frequency(replies, value)).isEqualTo(54);
        assertThat(replies.subList(54, 154)).allMatch(reply -> reply.startsWith("-ERR wrong number"));
    }

    @Test
    void findsNoFieldsUnderAKeyOfTheMaximumLength() throws IOException {
        String key = "k".repeat(Limits.MAX_KEY_BYTES);

        assertThat(client.runPipeline(List.of(
                        "SET " + key + " 1", "HGETALL " + key, "HLEN " + key, "HSCAN " + key + " 0", "DEL " + key)))
                .containsExactly("+OK", "[]", ":0", "[0, []]", ":1");
    }

    @Test
    void keepsTheClientsTextOnTheErrorLine() throws IOException {
        assertThat(client.runCommand("A\r\n+OK")).isEqualTo("-ERR unknown command 'A  +OK', with args beginning with:");
    }

    @Test
    void answersEarlierCommandsAndClosesAfterAProtocolError() throws IOException {
        client.sendText("SET inline 1\r\n\r\n*1\r\n$x\r\nPING\r\n");

        assertThat(List.of(client.readReply(), client.readReply(), client.readReply()))
                .containsExactly("+OK", "-ERR Protocol error: invalid bulk length", "closed");
    }

    @Test
    void runsNoCommandFromAnHttpRequest() throws IOException {
        client.sendText("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET http 1\r\n");

        assertThat(client.readReply()).contains("not HTTP");
        assertThat(client.readReply()).isEqualTo("closed");
    }

    @Test
    void servesJedis() {
        StockClients.verifyJedis(port, DefaultJedisClientConfig.builder().build());
        StockClients.verifyJedis(
                port,
                DefaultJedisClientConfig.builder().protocol(RedisProtocol.RESP2).build());
        StockClients.verifyJedis(
                port,
                DefaultJedisClientConfig.builder()
                        .protocol(RedisProtocol.RESP3)
                        .clientName("shop")
                        .build());
    }

    @Test
    void servesLettuce() {
        StockClients.verifyLettuce(RedisURI.create("localhost", port), ClientOptions.create());
        StockClients.verifyLettuce(
                RedisURI.create("localhost", port),
                ClientOptions.builder().protocolVersion(ProtocolVersion.RESP2).build());
    }

    @Test
    void countsCommandsAndErrorsInInfo() throws IOException {
        long before = readInfoCount("cmdstat_hstrlen:calls=");

        client.runPipeline(List.of("HSTRLEN info f", "HSTRLEN info g", "GET info", "HSTRLEN info"));

        assertThat(readInfoCount("cmdstat_hstrlen:calls=")).isEqualTo(before + 2);
        assertThat(readInfoCount("errorstat_ERR:count=")).isPositive();
        assertThat(readInfoCount("total_net_input_bytes:")).isPositive();
    }

    private long readInfoCount(String prefix) throws IOException {
        Matcher matcher = Pattern.compile(prefix + "([0-9]+)").matcher(client.runLine("INFO"));
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }
}
