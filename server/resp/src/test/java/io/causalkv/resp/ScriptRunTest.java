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
}
