package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends the same bytes to a node and to redis-server. */
@Tag("process")
class RedisConformanceTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    private static final Pattern REPETITION = Pattern.compile("<([0-9]+)\\*([^>]*)>");
    private static TestProgram redis;
    private static int exchangeCount;

    @BeforeAll
    static void startRedis(@TempDir Path directory) throws Exception {
        redis = TestProgram.startProgram(
                directory, port -> "bind 127.0.0.1\nsave \"\"\nport " + port + "\n", "redis-server");
    }

    @AfterAll
    static void stopRedis() {
        if (redis != null) {
            redis.close();
        }
    }

    static List<String> readExchanges() throws IOException {
        try (InputStream input = RedisConformanceTest.class.getResourceAsStream("/redis-exchanges.txt")) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("readExchanges")
    void repliesAsRedisUnlessThereIsAReason(String line) throws IOException {
        String[] inputAndReason = line.split(" !! ", -1);
        for (int protocolVersion : List.of(2, 3)) {
            String input = expandInput(inputAndReason[0]);
            String expected = exchangeBytes(redis.port(), protocolVersion, input);
            String actual = exchangeBytes(CLUSTER.getPort("a"), protocolVersion, input);
            if (inputAndReason.length == 1) {
                assertThat(actual).isEqualTo(expected);
            } else {
                assertThat(actual).isNotEmpty().isNotEqualTo(expected);
            }
        }
    }

    @Test
    void runsTheCommandsOfAClientThatClosesWithoutReading() throws Exception {
        for (int port : List.of(redis.port(), CLUSTER.getPort("a"))) {
            try (var writer = new RawClient(port)) {
                writer.sendText(IntStream.range(0, 20)
                        .mapToObj(index -> "HSET unread " + index + " v\r\n")
                        .collect(Collectors.joining()));
            }
            try (var reader = new RawClient(port)) {
                TestClusters.waitUntil(() -> reader.runCommand("HLEN", "unread").equals(":20"));
            }
        }
    }

    @Test
    void hasTheArityAndKeyPositionsOfRedis() throws IOException {
        try (var reference = new RawClient(redis.port());
                var client = new RawClient(CLUSTER.getPort("a"))) {
            for (CommandTable.Entry entry : CommandTable.getEntries()) {
                // CLIENT SETINFO is newer than Redis 7.0, and Redis has none of the others.
                if (!entry.name().matches("SESSION.*|FEED.*|HRANGE|CLIENT.SETINFO")) {
                    assertThat(describeCommand(client, entry.name()))
                            .isEqualTo(describeCommand(reference, entry.name()));
                }
            }
        }
    }

    /** Returns the name, the arity and the three key positions. */
    private static String describeCommand(RawClient client, String name) throws IOException {
        return client.runCommand("COMMAND", "INFO", name).replaceFirst("^\\[\\[(.*?), \\[.*?](.*?), \\[.*", "$1$2");
    }

    private static String expandInput(String template) {
        return REPETITION
                .matcher(template)
                .replaceAll(match -> Matcher.quoteReplacement(match.group(2).repeat(Integer.parseInt(match.group(1)))))
                .replace("~", "\r\n")
                .replace("<LF>", "\n")
                .replace("@", "exchange" + exchangeCount++ + ":");
    }

    private static String exchangeBytes(int port, int protocolVersion, String input) throws IOException {
        try (var client = new RawClient(port)) {
            client.runCommand("HELLO", Integer.toString(protocolVersion));
            client.sendText(input);
            client.shutdownOutput();
            return client.readToEnd();
        }
    }
}
