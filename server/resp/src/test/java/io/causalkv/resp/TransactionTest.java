package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Limits;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Atomic hash writes and MULTI, against node processes. Two spaces in a command are an empty argument. */
@Tag("process")
class TransactionTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    @Test
    void showsNoPartOfAnHsetAtAnotherSite() throws Exception {
        try (var writer = new RawClient(CLUSTER.getPort("a"));
                var reader = new RawClient(CLUSTER.getPort("d"))) {
            writer.runLine("SESSION RESET");
            for (int round = 0; round < 30; round++) {
                writer.sendText(RawClient.encodeCommand(createHset("atomic-order", 100, round)));
                Set<String> values;
                do {
                    reader.runLine("SESSION RESET");
                    String reply =
                            reader.runLine(round % 2 == 0 ? "HMGET atomic-order f0 f50 f99" : "HVALS atomic-order");
                    values = new HashSet<>(
                            List.of(reply.substring(1, reply.length() - 1).split(", ", -1)));
                    assertThat(values).hasSize(1);
                    assertThat(reply).startsWith("[");
                } while (!values.contains(Integer.toString(round)) && !writer.hasInput());
                assertThat(writer.readReply()).isEqualTo(round == 0 ? ":100" : ":0");
            }
        }
    }

    @Test
    void writesAnHsetAboveTheBatchLimitOnlyOutsideATransaction() throws IOException {
        String[] hset = createHset("atomic-large", Limits.MAX_BATCH_ITEMS + 1, 0);
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            client.runLine("MULTI");
            client.runCommand(hset);
            assertThat(client.runLine("EXEC")).startsWith("-EXECABORT").contains("BATCH_TOO_LARGE");
            assertThat(client.runLine("HLEN atomic-large")).isEqualTo(":0");

            assertThat(client.runCommand(hset)).isEqualTo(":1025");
            assertThat(client.runLine("HLEN atomic-large")).isEqualTo(":1025");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "SET other 1,only one key",
        "MSET aborted 1 other 1,only one key",
        "DEL aborted other,only one key",
        "GET other,only one key",
        "HSCAN aborted 0,not supported after MULTI",
        "INCRBY aborted x,not an integer",
        "SET aborted 1 EX 0,invalid expire time"
    })
    void writesNothingOfATransactionWithAnError(String command, String expectedError) throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            List<String> replies = client.runPipeline(
                    List.of("MULTI", "HSET aborted a 1", command, "HSET aborted b 1", "EXEC", "EXISTS aborted"));

            assertThat(replies).anyMatch(reply -> reply.contains(expectedError)).endsWith(":0");
            assertThat(replies.get(4)).startsWith("-EXECABORT");
        }
    }

    @Test
    void runsATransactionInsideSessionRunOnlyIfItEnds() throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            assertThat(client.runLine("SESSION RUN  4 HSET nested x 1 1 MULTI 4 HSET nested y 1"))
                    .contains("needs an EXEC");
            assertThat(client.runLine(
                            "SESSION RUN  1 MULTI 6 HSET nested a 1 b 2 3 HDEL nested a 1 EXEC 2 HGETALL nested"))
                    .endsWith("[+OK, +QUEUED, +QUEUED, [:2, :1], [b, 2]]]");
        }
    }

    @Test
    void replacesAHashInATransactionOfLettuce() throws IOException {
        try (RedisClient lettuce = RedisClient.create(RedisURI.create("localhost", CLUSTER.getPort("a")))) {
            var commands = lettuce.connect().sync();
            commands.hset("replaced", "old", "1");
            commands.multi();
            commands.del("replaced");
            commands.hset("replaced", "new", "2");

            assertThat(commands.exec()).containsExactly(1L, true);
            assertThat(commands.hgetall("replaced")).isEqualTo(Map.of("new", "2"));
        }
    }

    @Test
    void comparesTheValueWithIfeq() throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            assertThat(client.runPipeline(List.of(
                            "SET state a IFEQ a",
                            "SET state a",
                            "SET state b IFEQ x",
                            "SET state b IFEQ a",
                            "SET state c IFEQ x GET",
                            "SET state c IFEQ b NX",
                            "SET state c IFEQ")))
                    .containsExactly("nil", "+OK", "nil", "+OK", "b", "-ERR syntax error", "-ERR syntax error");
        }
    }

    @Test
    void watchesAKeyAcrossCallsOfSessionRun() throws IOException {
        String exec = "SESSION RUN  1 MULTI 2 INCR watched 1 EXEC";
        try (var watcher = new RawClient(CLUSTER.getPort("a"));
                var writer = new RawClient(CLUSTER.getPort("d"))) {
            watcher.runLine("SESSION RUN  2 WATCH watched");
            writer.runLine("SET watched 5");
            assertThat(watcher.runLine(exec)).endsWith("[+OK, +QUEUED, nil]]");
            watcher.runLine("WATCH watched");
            assertThat(watcher.runLine("SESSION RUN  2 GET watched")).endsWith("[5]]");
            assertThat(watcher.runLine(exec)).endsWith("[+OK, +QUEUED, [:6]]]");
            assertThat(watcher.runPipeline(List.of("WATCH watched", "MULTI", "SET unwatched 1", "EXEC"))
                            .getLast())
                    .startsWith("-EXECABORT")
                    .contains("only one key");
            assertThat(watcher.runLine("GET unwatched")).isEqualTo("nil");
        }
    }

    @Test
    void givesConcurrentIncrementsOfAllSitesDistinctResults() throws Exception {
        var tasks = new ArrayList<Callable<List<String>>>();
        for (String site : List.of("a", "b", "c", "d")) {
            tasks.add(() -> {
                try (var client = new RawClient(CLUSTER.getPort(site))) {
                    return client.runPipeline(Collections.nCopies(25, "INCR visits"));
                }
            });
        }
        var replies = new ArrayList<String>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<List<String>> result : executor.invokeAll(tasks)) {
                replies.addAll(result.get());
            }
        }
        assertThat(replies)
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 100)
                        .mapToObj(count -> ":" + count)
                        .toList());
    }

    private static String[] createHset(String key, int fieldCount, int value) {
        return Stream.concat(
                        Stream.of("HSET", key),
                        IntStream.range(0, fieldCount)
                                .boxed()
                                .flatMap(index -> Stream.of("f" + index, Integer.toString(value))))
                .toArray(String[]::new);
    }
}
