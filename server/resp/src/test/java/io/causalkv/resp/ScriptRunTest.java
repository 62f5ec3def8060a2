package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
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

@Tag("process")
class ScriptRunTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    private static final String INCREMENT =
            "local next = (redis.call('GET', KEYS[1]) or 0) + 1 redis.call('SET', KEYS[1], next) return next";

    @Test
    void losesNoUpdateOfConcurrentScriptsAtSeveralNodes() throws Exception {
        var replies = new ConcurrentLinkedQueue<String>();
        List<Callable<Void>> tasks = Stream.of("a", "a", "b", "d")
                .<Callable<Void>>map(site -> () -> {
                    try (var client = new RawClient(CLUSTER.getPort(site))) {
                        for (int count = 0; count < 10; ) {
                            String reply = client.runCommand("EVAL", INCREMENT, "1", "script-counter");
                            if (!reply.startsWith("-SNAPSHOT_CONTENDED")) {
                                replies.add(reply);
                                count++;
                            }
                        }
                    }
                    return null;
                })
                .toList();

        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Void> result : executor.invokeAll(tasks)) {
                result.get();
            }
        }

        assertThat(replies)
                .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 40)
                        .mapToObj(number -> ":" + number)
                        .toList());
    }

    @Test
    void refusesASecondKeyAndWritesNothingPastALimit() throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            assertThat(client.runCommand("EVAL", "return 1", "2", "script-a", "script-b"))
                    .contains("only one key");
            assertThat(client.runCommand("EVAL", "return redis.call('SET', 'script-b', 1)", "1", "script-a"))
                    .contains("only one key");
            assertThat(client.runCommand("EVAL", "redis.call('SET', KEYS[1], 1) while true do end", "1", "script-a"))
                    .contains("has written nothing");

            assertThat(client.runLine("EXISTS script-a script-b")).isEqualTo(":0");
            assertThat(client.runCommand("EVAL", INCREMENT, "1", "script-a")).isEqualTo(":1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        local list = {} for index = 1, 2200 do list[index] = index end redis.pcall('HSET', KEYS[1], unpack(list)) | BATCH_TOO_LARGE
        redis.call('SET', 'script-other', 1) | only one key
        pcall(redis.call, 'LPUSH', KEYS[1], 1) | LPUSH
        redis.pcall('HSET', KEYS[1], '', 1) | field cannot be empty
        return cjson.encode(1) | cjson is not supported
        """)
    void writesNothingIfOnlyRedisCouldRunTheRest(String rest, String message) throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            client.runLine("HSET script-cart item 1");

            assertThat(client.runCommand("EVAL", "redis.call('DEL', KEYS[1]) " + rest, "1", "script-cart"))
                    .contains("has written nothing", message);

            assertThat(client.runLine("HGETALL script-cart")).isEqualTo("[item, 1]");
        }
    }

    @Test
    void keepsServingAfterAScriptHasEndedTheInterpreter() throws IOException {
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            assertThat(client.runCommand("EVAL", "return string.rep('a', 2e6):find(string.rep('a?', 2e6))", "0"))
                    .contains("the interpreter has ended");

            assertThat(client.runCommand("EVAL", "return 1", "0")).isEqualTo(":1");
        }
    }

    /** The first script occupies the interpreter, so the second runs at a time that has passed at its commit. */
    @Test
    void runsAScriptAgainIfAnExpiryThatItSetsPassesBeforeItsCommit() throws Exception {
        String limiter = "redis.call('SET', KEYS[1], 0, 'PXAT', ARGV[1])"
                + " return redis.call('PTTL', KEYS[1]) > 0 and redis.call('INCR', KEYS[1])";
        try (var blocker = new RawClient(CLUSTER.getPort("a"));
                var client = new RawClient(CLUSTER.getPort("a"))) {
            blocker.sendText(RawClient.encodeCommand("EVAL", "while true do end", "0"));
            Thread.sleep(100);

            client.runCommand("EVAL", limiter, "1", "script-window", Long.toString(System.currentTimeMillis() + 600));

            assertThat(client.runLine("PTTL script-window")).startsWith(":").isNotEqualTo(":-1");
        }
    }

    @Test
    void storesTheExpiryThatAScriptHasCompared() throws IOException {
        String shorten =
                "redis.call('PEXPIRE', KEYS[1], redis.call('PTTL', KEYS[1]) - 10, 'LT')" + " for index = 1, 5e6 do end";
        try (var client = new RawClient(CLUSTER.getPort("a"))) {
            client.runLine("SET script-lease 1 EX 1000");
            long oldMillis =
                    Long.parseLong(client.runLine("PEXPIRETIME script-lease").substring(1));

            client.runCommand("EVAL", shorten, "1", "script-lease");

            assertThat(Long.parseLong(client.runLine("PEXPIRETIME script-lease").substring(1)))
                    .isLessThan(oldMillis - 4);
        }
    }

    /** The second call takes the key first. Its commit waits for the contact time, which only a reply to the first call can raise. */
    @Test
    void releasesTheKeyOfAScriptThatWaitsForItsClient() throws Exception {
        int port = CLUSTER.getPort("a");
        String key = "script-limiter";
        try (var holder = new RawClient(port);
                var client = new RawClient(port)) {
            client.runCommand("EVAL", INCREMENT, "1", key);
            holder.sendText(RawClient.encodeCommand("EVAL", "while true do end", "1", key));
            Thread.sleep(200);
            try (var leaver = new RawClient(port)) {
                leaver.sendText(RawClient.encodeCommand(
                                "SESSION", "RUN", "", "3", "EVAL", "return 1", "0", "4", "EVAL", INCREMENT, "1", key)
                        + RawClient.encodeCommand("SESSION", "RUN", "", "4", "EVAL", INCREMENT, "1", key));
            }
            Thread.sleep(300);
            client.runLine("SET " + key + " 100");
            holder.readReply();

            assertThat(client.runCommand("EVAL", INCREMENT, "1", key)).startsWith(":10");
        }
    }
}
