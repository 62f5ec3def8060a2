package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.ClientBuilder;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.PartitionPage;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.client.model.WriteOutcome;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.client.token.TokenKey;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.topology.TopologyReader;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The Java client, and the commands that use it, against node processes. */
@Tag("process")
class ClientTest {
    private static LocalCluster cluster;
    private static CausalKvClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.startTemporary(createOptions());
        client = createBuilder().setSite("a").setThreadCount(2).connect();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void continuesASessionAtAnotherSite() throws IOException {
        Key key = Key.of("listings", "42");
        Session session = client.openSession();
        Version version = session.putText(key, "bicycle");

        try (CausalKvClient other = createBuilder().setSite("c").connect()) {
            Session resumed = other.resumeSession(session.exportToken());
            assertThat(resumed.getValue(key).version()).isEqualTo(version);
            resumed.deleteValue(key);
            session.mergeSession(resumed);
        }
        assertThat(session.getText(key)).isEmpty();
    }

    @Test
    void readsBackABatchByScanAndMultiGet() {
        List<Key> keys = IntStream.range(1000, 3500)
                .mapToObj(index -> Key.of("messages", null, "thread", "m" + index))
                .toList();
        Session session = client.openSession();

        assertThat(session.writeBatch(keys.stream()
                        .map(key -> new Mutation(key, key.getSortKey()))
                        .toList()))
                .extracting(WriteOutcome::failure)
                .containsOnlyNulls();

        assertThat(session.streamPartition(keys.getLast()).map(ReadResult::key).toList())
                .isEqualTo(keys);
        assertThat(session.getValues(keys))
                .hasSize(2500)
                .allMatch(result -> Arrays.equals(result.value(), result.key().getSortKey()));
    }

    @Test
    void listsPartitionsAndScansInDescendingOrder() {
        List<Key> partitions = IntStream.range(0, 300)
                .mapToObj(index -> Key.of("inboxes", index % 2 == 0 ? null : "b", "user" + index, ""))
                .toList();
        Key inbox = partitions.getFirst();
        List<Key> messages = IntStream.range(1000, 1100)
                .mapToObj(index -> Key.of("inboxes", null, "user0", "m" + index))
                .toList();
        Session session = client.openSession();
        session.writeBatch(Stream.concat(partitions.stream(), messages.stream())
                .map(key -> new Mutation(key, new byte[1]))
                .toList());
        session.deleteValue(inbox);
        session.deleteValue(partitions.getLast());

        PartitionPage first = session.listPartitions("inboxes", null, 7);
        ScanPage newest = session.scanRange(new KeyRange(inbox, null).reverseOrder(), 20);

        assertThat(session.streamPartitionKeys("inboxes"))
                .containsExactlyInAnyOrderElementsOf(partitions.subList(0, 299));
        assertThat(first.partitions()).hasSizeBetween(1, 7);
        assertThatThrownBy(() -> session.listPartitions("carts", first.nextCursor(), 7))
                .hasMessageContaining("not from a listing of keyspace 'carts'");
        assertThat(newest.items())
                .extracting(ReadResult::key)
                .isEqualTo(messages.reversed().subList(0, 20));
        assertThat(session.getRange(newest.remainingRange()))
                .extracting(ReadResult::key)
                .isEqualTo(messages.reversed().subList(20, 100));
    }

    @Test
    void copiesAValueAndTransfersTheLargestOne() {
        Key key = Key.of("listings", "photo");
        byte[] value = new byte[Limits.MAX_VALUE_BYTES];
        Session session = client.openSession();

        CompletableFuture<Version> write = session.putValueAsync(key, value);
        Arrays.fill(value, (byte) 1);
        write.join();

        assertThat(Arrays.equals(session.getValue(key).value(), new byte[Limits.MAX_VALUE_BYTES]))
                .isTrue();
        assertFailure(() -> session.putValue(key, new byte[Limits.MAX_VALUE_BYTES + 1]), ErrorCode.VALUE_TOO_LARGE);
    }

    @Test
    void failsClearlyWhenClosedOrMisconfigured() throws IOException {
        ClientBuilder builder = createBuilder();
        CausalKvClient closed = builder.connect();
        closed.close();
        closed.close();

        assertFailure(() -> closed.openSession().getValue(Key.of("listings", "42")), ErrorCode.CLOSED);
        assertFailure(() -> builder.setSite("mars").connect(), ErrorCode.INVALID_REQUEST);
        assertFailure(() -> client.resumeSession("not a token"), ErrorCode.TOKEN_INVALID);
    }

    @Test
    void acceptsOnlyTokensThatOneOfItsKeysSigned() throws IOException {
        var oldKey = new TokenKey("o".repeat(32).getBytes(StandardCharsets.UTF_8));
        var newKey = new TokenKey("n".repeat(32).getBytes(StandardCharsets.UTF_8));
        Key key = Key.of("listings", "signed");

        try (CausalKvClient before =
                        createBuilder().setTokenKeys(List.of(oldKey)).connect();
                CausalKvClient after =
                        createBuilder().setTokenKeys(List.of(newKey, oldKey)).connect()) {
            Session session = before.openSession();
            session.putText(key, "bicycle");
            Session resumed = after.resumeSession(session.exportToken());

            assertThat(resumed.getText(key)).contains("bicycle");
            assertFailure(() -> before.resumeSession(resumed.exportToken()), ErrorCode.TOKEN_INVALID);
            assertFailure(() -> after.resumeSession(client.openSession().exportToken()), ErrorCode.TOKEN_INVALID);
        }
    }

    @Test
    void refusesOperationsBeyondItsLimit() throws IOException {
        Key key = Key.of("listings", "42");
        List<Fault> pauses = Stream.of("a", "b", "c")
                .map(site -> Fault.of(FaultAction.PAUSE, "site:" + site))
                .toList();
        try (var paused = LocalCluster.startTemporary(createOptions());
                CausalKvClient limited = CausalKvClient.createBuilder()
                        .setSeeds(paused.getSeedAddresses().toArray(String[]::new))
                        .setThreadCount(1)
                        .setMaxOperations(1)
                        .connect()) {
            paused.injectFaults(pauses);
            Session session = limited.openSession();
            CompletableFuture<ReadResult> first = session.getValueAsync(key);

            assertFailure(() -> session.getValue(key), ErrorCode.OVERLOADED);

            paused.healFaults(pauses);
            assertThat(first.handle((_, error) -> String.valueOf(error)).join()).doesNotContain("OVERLOADED");
        }
    }

    @Test
    void countsAMultiGetAsOneOperation() throws IOException {
        List<Key> keys = List.of(Key.of("listings", "42"), Key.of("listings", "43"));
        try (CausalKvClient limited = createBuilder().setMaxOperations(1).connect()) {
            assertThat(limited.openSession().getValues(keys))
                    .extracting(ReadResult::key)
                    .isEqualTo(keys);
        }
    }

    @Test
    void letsCallbacksWaitForOtherOperationsAndCloseTheClient() throws Exception {
        Key key = Key.of("listings", "callback");
        CausalKvClient own = createBuilder().connect();
        Session session = own.openSession();
        var release = new CompletableFuture<Boolean>();
        List<CompletableFuture<Boolean>> blocked = Stream.generate(() -> session.putValueAsync(key, new byte[1])
                        .thenApply(_ -> Thread.currentThread().getName().startsWith("causalkv") && release.join()))
                .limit(100)
                .toList();

        CompletableFuture<Boolean> nested = session.putValueAsync(key, new byte[1])
                .thenApply(_ -> {
                    try (own) {
                        return session.getValueAsync(key).join().isFound()
                                && session.getValue(key).isFound();
                    }
                });

        assertThat(nested.get(1, TimeUnit.MINUTES)).isTrue();
        assertThat(own.checkHealth().ready()).isFalse();
        release.complete(true);
        assertThat(blocked.stream()
                        .map(future -> future.exceptionally(_ -> false).join()))
                .contains(true);
    }

    @Test
    void reportsEachWriteInAForkJoinPoolWithoutSpareThreads() throws Exception {
        Session session = client.openSession();
        try (var pool = new ForkJoinPool(
                1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, false, 1, 1, 1, null, 1, TimeUnit.MINUTES)) {
            for (int index = 0; index < 10; index++) {
                Key key = Key.of("orders", "pool-" + index);

                Version version =
                        pool.submit(() -> session.putText(key, "placed")).get(1, TimeUnit.MINUTES);

                assertThat(session.getValue(key).version()).isEqualTo(version);
            }
        }
    }

    @Test
    void transfersValuesThatExceedItsDirectMemory() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:MaxDirectMemorySize=3m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LowMemoryApplication.class.getName(),
                        cluster.getSeedAddresses().getFirst())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("small: saved", "large: read 4194304 bytes");
    }

    /** Writes a value that exceeds the direct memory of its process, and a small one behind it, and reads it. */
    static final class LowMemoryApplication {
        static void main(String[] seeds) {
            try (CausalKvClient limited =
                    CausalKvClient.createBuilder().setSeeds(seeds).connect()) {
                Session session = limited.openSession();
                CompletableFuture<Version> large = session.putValueAsync(Key.of("memory", "large"), new byte[4 << 20]);
                session.putText(Key.of("memory", "small"), "1");
                System.out.println("small: saved");
                large.join();
                System.out.println("large: read "
                        + Objects.requireNonNull(session.getValue(Key.of("memory", "large"))
                                        .value())
                                .length + " bytes");
            }
        }
    }

    @Test
    void rejectsOptionsOutOfRange() throws IOException {
        ClientBuilder builder = createBuilder().setReturnPeriod(Duration.ZERO);

        assertThatThrownBy(() -> builder.setMaxOperations(0)).hasMessageContaining("maxOperations=0");
        assertThatThrownBy(() -> builder.setReturnPeriod(Duration.ofSeconds(-2)))
                .hasMessageContaining("returnPeriodMicros=-2000000");
    }

    @Test
    void carriesASessionBetweenCommandsInATokenFile(@TempDir Path directory) {
        String tokenOption = "--token-file=" + directory.resolve("token");

        assertThat(runCommand("put", tokenOption, "--site=a", "carts@a/alice/bicycle", "two\nlines")
                        .output())
                .isEqualTo("OK\n");
        assertThat(runCommand("get", tokenOption, "--site=c", "carts@a/alice/bicycle")
                        .output())
                .isEqualTo("two\nlines\n");
        assertThat(runCommand("scan", tokenOption, "carts@a/alice").output())
                .isEqualTo("carts@a/alice/bicycle\t\"two\\nlines\"\n");
        assertThat(runCommand("delete", tokenOption, "carts@a/alice/bicycle").exitStatus())
                .isZero();
        assertThat(runCommand("get", tokenOption, "--json", "carts@a/alice/bicycle")
                        .output())
                .contains("\"found\" : false");
    }

    @Test
    void enablesAChangeFeedAndContinuesItFromAFile(@TempDir Path directory) throws IOException {
        String file = directory.resolve("cursor").toString();
        String tokenOption = "--token-file=" + directory.resolve("token");
        runCommand("put", tokenOption, "catalog/1", "bicycle");
        assertThat(runCommand("feed", "open", "catalog", file).errors()).contains("has no change feed");

        assertThat(runCommand("topology", "set-keyspace", "catalog", "--change-feed-hours=1")
                        .exitStatus())
                .isZero();
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        runCommand("feed", "open", "--copy", "catalog", file).exitStatus() == 0);

        await().atMost(Duration.ofMinutes(1))
                .until(() -> runCommand("feed", "read", file).output().contains("\"value\":\"bicycle\""));
        assertThat(runCommand("list", tokenOption, "catalog").output()).isEqualTo("catalog/1\n");
        checkFollowerSavesTokenBeforeOutput(directory);
        runCommand("delete", tokenOption, "catalog/1");
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        runCommand("feed", "read", file).output().contains("\"key\":\"catalog/1\",\"found\":false"));
        assertThat(runCommand("feed", "open", "catalog", file).errors()).contains("exists already");
    }

    @Test
    void leavesAFileThatIsNotATokenUnchanged(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("notes"), "my notes");

        CommandResult run = runCommand("put", "--token-file=" + file, "carts/bob", "1");

        assertThat(run.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
        assertThat(run.errors()).contains("TOKEN_INVALID");
        assertThat(file).hasContent("my notes");
    }

    /** The follower's output fails at the first change, which ends the command. */
    private static void checkFollowerSavesTokenBeforeOutput(Path directory) throws IOException {
        String cursorFile = directory.resolve("follower-cursor").toString();
        Path tokenFile = directory.resolve("follower-token");
        Path tokenAtOutput = directory.resolve("token-at-output");
        var line = new AtomicReference<String>();
        Writer output = new FilterWriter(Writer.nullWriter()) {
            @Override
            public void write(String text, int offset, int length) throws IOException {
                if (length > 0) {
                    line.set(text);
                    Files.copy(tokenFile, tokenAtOutput);
                    throw new IOException("the pipe is closed");
                }
            }
        };
        runCommand("feed", "open", "--copy", "catalog", cursorFile);
        String[] arguments = {
            "feed", "read", "--follow", cursorFile, "--token-file=" + tokenFile, "--directory=" + cluster.getDirectory()
        };

        CausalKvCommand.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .execute(arguments);

        assertThat(TokenCodec.inspectText(Files.readString(tokenAtOutput).strip())
                        .context()
                        .getMaxPosition())
                .isGreaterThanOrEqualTo(new JsonMapper()
                        .readTree(line.get())
                        .at("/version/timestamp")
                        .asLong());
    }

    private static ClusterOptions createOptions() {
        String topology =
                "{name: test, sites: {a: {region: r}, b: {region: r}, c: {region: r}}, default_keyspace: {replicas: 3}}";
        return new ClusterOptions(TopologyReader.parseText("test", topology))
                .setHeapBytes(512 << 20)
                .setStorageMemoryBytes(64 << 20);
    }

    private static ClientBuilder createBuilder() throws IOException {
        return CausalKvClient.createBuilder()
                .setSeeds(cluster.getSeedAddresses().toArray(String[]::new));
    }

    private static void assertFailure(Runnable action, ErrorCode expected) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        CausalKvException.class, e -> assertThat(e.getCode()).isEqualTo(expected));
    }

    private static CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of("--directory=" + cluster.getDirectory()))
                        .toArray(String[]::new));
    }
}
