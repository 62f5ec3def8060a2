package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Reads a hash of two pages at a site that is 200 ms from its replicas, so that writes commit between the pages. */
@Tag("process")
class DistantHashTest {
    private static final int READ_COUNT = 3;

    private static final String SLOW_TOPOLOGY = """
            name: test
            sites: {a: {region: r}, b: {region: r}, c: {region: r}, d: {region: r}}
            default_keyspace: {replicas: 3}
            round_trip_ms:
              a: {b: 10, c: 20, d: 300}
              b: {c: 20, d: 300}
              c: {d: 300}
            """;

    private volatile boolean finished;

    @Test
    void returnsNoReplyWithoutItsMessage() throws Exception {
        try (var cluster = LocalCluster.startTemporary(TestClusters.createOptions());
                var writer = new RawClient(TestClusters.getPort(cluster, "a"));
                var reader = new RawClient(TestClusters.getPort(cluster, "d"))) {
            String key = TestClusters.findKeyWithoutReplicaAt(cluster.getMap(), "d");
            setField(writer, key, "1-message", "0");
            setField(writer, key, "2-large", "x".repeat(1 << 20));
            setField(writer, key, "3-reply", "0");
            assertThat(reader.runCommand("SESSION", "IMPORT", writer.runCommand("SESSION", "EXPORT")))
                    .isEqualTo("+OK");
            var writes = new FutureTask<>(() -> {
                for (int index = 1; !finished; index++) {
                    for (String field : List.of("1-message", "3-reply")) {
                        setField(writer, key, field, Integer.toString(index));
                    }
                }
                return true;
            });
            Thread.startVirtualThread(writes);

            try {
                for (int count = 0; count < READ_COUNT; count++) {
                    String values = reader.runCommand("HVALS", key);
                    int reply = Integer.parseInt(values.substring(values.lastIndexOf(' ') + 1, values.length() - 1));
                    assertThat(Integer.parseInt(RawClient.getFirstElement(values)))
                            .isGreaterThanOrEqualTo(reply);
                }
            } finally {
                finished = true;
            }
            writes.get();
        }
    }

    @Test
    void writesManyFieldsForAHalfClosedClient() throws Exception {
        try (var cluster = LocalCluster.startTemporary(TestClusters.createOptions());
                var client = new RawClient(TestClusters.getPort(cluster, "d"))) {
            String key = TestClusters.findKeyWithoutReplicaAt(cluster.getMap(), "d");
            var command = new ArrayList<>(List.of("HSET", key));
            IntStream.range(0, 1000).forEach(index -> command.addAll(List.of("field" + index, "1")));
            setField(client, key, "first", "1");

            client.sendText("SET " + key + " 1\r\n" + RawClient.encodeCommand(command.toArray(String[]::new)));
            client.shutdownOutput();

            assertThat(client.readToEnd()).isEqualTo("+OK\r\n:1000\r\n");
        }
    }

    /** The pipeline exceeds the receive window. A write without dependencies is visible as soon as it arrives. */
    @Test
    void deletesAHashThatAnotherClientWritesBehindABacklog() throws Exception {
        try (var cluster = LocalCluster.startTemporary(TestClusters.createSmallOptions(SLOW_TOPOLOGY));
                var writer = new RawClient(TestClusters.getPort(cluster, "a"));
                var client = new RawClient(TestClusters.getPort(cluster, "d"))) {
            String key = TestClusters.findKeyWithoutReplicaAt(cluster.getMap(), "d");
            setField(client, key, "field", "initial");
            client.runLine("SESSION RESET");
            FutureTask<Boolean> writes = startConcurrentWrites(writer, key);

            var _ = client.sendInBackground("DEL %1$s\r\nHSET %1$s field %2$s\r\n"
                    .formatted(key, "x".repeat(1000))
                    .repeat(4_000));

            try {
                for (int index = 0; index < 10; index++) {
                    // The other client may set the field between a DEL and its HSET.
                    assertThat(client.readReply()).as("reply %d", index).matches(index % 2 == 0 ? ":1" : ":[01]");
                }
            } finally {
                finished = true;
            }
            writes.get();
        }
    }

    /** The pipeline of 40 MB exceeds what the node reads ahead. Only it writes the field {@code marker}, which shows each effect. */
    @Test
    void appliesOrRefusesEachWriteOfAPipelineThatExceedsTheBuffers() throws Exception {
        try (var cluster = LocalCluster.startTemporary(TestClusters.createSmallOptions(SLOW_TOPOLOGY));
                var writer = new RawClient(TestClusters.getPort(cluster, "a"));
                var client = new RawClient(TestClusters.getPort(cluster, "d"))) {
            String key = TestClusters.findKeyWithoutReplicaAt(cluster.getMap(), "d");
            setField(client, key, "field", "initial");
            setField(client, key, "marker", "initial");
            client.runLine("SESSION RESET");
            TestClusters.waitUntil(
                    () -> client.runCommand("HGET", key, "marker").equals("initial"));
            FutureTask<Boolean> writes = startConcurrentWrites(writer, key);

            String value = "x".repeat(1000);
            var _ = client.sendInBackground(IntStream.range(0, 40_000)
                    .mapToObj(index ->
                            "HSET %1$s field %2$s marker %3$s\r\nHGET %1$s marker\r\nDEL %1$s\r\nHGET %1$s marker\r\n"
                                    .formatted(key, value, index))
                    .collect(Collectors.joining()));

            try {
                String marker = "initial";
                for (int index = 0; index < 5; index++) {
                    // Each count allows for the other client's field. HSET is first, so that a refused DEL has a marker
                    // to keep.
                    marker = checkWriteResult(
                            client, marker.equals("nil") ? ":[12]" : ":[01]", marker, Integer.toString(index));
                    marker = checkWriteResult(client, marker.equals("nil") ? ":[01]" : ":1", marker, "nil");
                }
            } finally {
                finished = true;
            }
            writes.get();
        }
    }

    /** The distant site delays the frontier, below which alone the site's session reads. */
    @Test
    void countOfHdelIsARead() throws Exception {
        try (var cluster = LocalCluster.startTemporary(TestClusters.createOptions());
                var producer = new RawClient(TestClusters.getPort(cluster, "a"));
                var worker = new RawClient(TestClusters.getPort(cluster, "a"))) {
            TestClusters.runUntilSuccess(TestClusters.getPort(cluster, "a"), "SET first 1");
            for (String key :
                    TestClusters.listKeysWithoutReplicaAt(cluster.getMap(), "c").subList(0, 5)) {
                producer.runLine("SESSION RUN  6 HSET " + key + " pending 1 payload order");
                Thread.sleep(30);

                assertThat(worker.runPipeline(List.of("HDEL " + key + " pending", "HGET " + key + " payload")))
                        .isNotEqualTo(List.of(":1", "nil"));
            }
        }
    }

    private FutureTask<Boolean> startConcurrentWrites(RawClient writer, String key) {
        var writes = new FutureTask<>(() -> {
            while (!finished) {
                writer.runLine("SESSION RUN  4 HSET " + key + " field other");
            }
            return true;
        });
        Thread.startVirtualThread(writes);
        return writes;
    }

    /** Reads the replies of a write and of the HGET after it. Returns {@code oldMarker} if the write is refused, else {@code newMarker}. */
    private static String checkWriteResult(RawClient client, String countPattern, String oldMarker, String newMarker)
            throws Exception {
        String reply = client.readReply();
        boolean isRefused = reply.startsWith("-");
        assertThat(reply).matches(isRefused ? "-TIMEOUT \\(retryable\\) not written, .*" : countPattern);
        String expectedMarker = isRefused ? oldMarker : newMarker;
        assertThat(client.readReply()).as("marker after the reply %s", reply).isEqualTo(expectedMarker);
        return expectedMarker;
    }

    private static void setField(RawClient client, String key, String field, String value) throws Exception {
        TestClusters.waitUntil(
                () -> client.runCommand("HSET", key, field, value).startsWith(":"));
    }
}
