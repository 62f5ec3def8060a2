package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.LocalCluster;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Hashes that exceed the limit of a batch, or that of a range if their key is counted for each field. */
@Tag("process")
class WideHashTest {
    private static final String KEY = "k".repeat(1000);
    private static final int FIELD_COUNT = 64_000;
    private static final int BATCH_FIELD_COUNT = 2000;

    @Test
    void readsAllFieldsUnderALongKey() throws Exception {
        try (var cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions());
                var client = new RawClient(TestClusters.getPort(cluster, "a"))) {
            for (int start = 0; start < FIELD_COUNT; start += BATCH_FIELD_COUNT) {
                Stream<String> fields = Stream.iterate(start, field -> field + 1)
                        .limit(BATCH_FIELD_COUNT)
                        .flatMap(field -> Stream.of(field.toString(), "v"));
                String[] command = Stream.concat(Stream.of("HSET", KEY), fields).toArray(String[]::new);
                TestClusters.waitUntil(() -> client.runCommand(command).startsWith(":"));
            }

            assertThat(runUntilDecided(client, "HLEN")).isEqualTo(":" + FIELD_COUNT);
            assertThat(runUntilDecided(client, "HKEYS").split(", ").length).isEqualTo(FIELD_COUNT);
        }
    }

    @Test
    void isExpectedToFailToDeleteOver1024FieldsInATransaction() throws Exception {
        try (var cluster = LocalCluster.startTemporary(TestClusters.createThreeSiteOptions());
                var client = new RawClient(TestClusters.getPort(cluster, "a"))) {
            String fields =
                    IntStream.range(0, 1100).mapToObj(field -> field + " v").collect(Collectors.joining(" "));
            TestClusters.waitUntil(() -> client.runLine("HSET wide " + fields).startsWith(":"));

            TestClusters.waitUntil(() -> client.runLine("EVAL return(redis.call('DEL',KEYS[1])) 1 wide")
                    .startsWith("-BATCH_TOO_LARGE"));

            assertThat(client.runLine("HLEN wide")).isEqualTo(":1100");
        }
    }

    /** Returns the first reply that is not a retryable error. */
    private static String runUntilDecided(RawClient client, String commandName) throws Exception {
        var reply = new String[1];
        TestClusters.waitUntil(() -> {
            reply[0] = client.runCommand(commandName, KEY);
            return !reply[0].contains("(retryable");
        });
        return reply[0];
    }
}
