package io.causalkv.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.token.TokenCodec;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.topology.TopologyReader;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The guarantees of {@code get}, {@code put} and {@code scan}, against node processes. */
@Tag("process")
class SessionCommandsTest {
    private static LocalCluster cluster;
    private static CausalKvClient client;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.startTemporary(
                new ClusterOptions(TopologyReader.parseText("test", "sites: {a: , b: , c: }"))
                        .setHeapBytes(512 << 20)
                        .setStorageMemoryBytes(64 << 20));
        client = CausalKvClient.createBuilder()
                .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                .setTimeout(Duration.ofMinutes(1))
                .connect();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void keepsTheBytesOfArgumentsAndValuesInThePosixLocale() throws IOException, InterruptedException {
        createInstallation();
        String script = """
                run() { bin/causalkv "$@" --directory "$0" --token-file token --timeout-ms 60000 2>>errors; }
                run put $'carts/zo\\xc3\\xab' $'90 \\xe2\\x82\\xac'
                run get carts/zo%C3%AB
                run put $'carts/zo\\xeb' 1 || echo "status $?"
                run put carts/1 $'v\\xe9lo' || echo "status $?"
                printf 'a\\xffb' >value
                run put carts/binary --value-file value
                run get carts/binary | od -An -tx1
                run get carts/binary >/dev/full || echo "status $?"
                run scan carts/binary >/dev/full || echo "status $?"
                """;
        var builder = new ProcessBuilder(
                        "bash", "-c", script, cluster.getDirectory().toString())
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", "C");
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));

        Process shell = builder.start();

        assertThat(new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                .containsExactly("OK", "90 €", "status 2", "status 2", "OK", " 61 ff 62 0a", "status 1", "status 1");
        assertThat(shell.waitFor()).isZero();
        assertThat(directory.resolve("errors")).content().contains("argument 2 is not valid UTF-8");
    }

    @Test
    void keepsAWriteThatCompletesWhileAReadPrints() throws IOException {
        runJson(0, "put", "orders/42", "placed");
        var writeTimestamps = new ArrayList<Long>();
        var pager = new PrintWriter(new StringWriter()) {
            @Override
            public void println(String line) {
                writeTimestamps.add(runJson(0, "put", "orders/42", "cancelled")
                        .at("/version/timestamp")
                        .asLong());
            }
        };
        String[] arguments = addOptions("get", "orders/42");

        assertThat(CausalKvCommand.createCommandLine(arguments).setOut(pager).execute(arguments))
                .isZero();

        assertThat(writeTimestamps).hasSize(1);
        assertThat(readTokenPosition()).isGreaterThanOrEqualTo(writeTimestamps.getFirst());
    }

    @Test
    void mergesTheSessionsOfOverlappingCommands() throws IOException {
        var readerFile = new TokenFile(getTokenFile());
        Session reader = client.openSession();
        readerFile.mergeSession(reader);
        Session writer = client.openSession();
        Version version = writer.putText(Key.of("orders", "43"), "placed");
        new TokenFile(getTokenFile()).mergeSession(writer);

        readerFile.mergeSession(reader);

        assertThat(readTokenPosition()).isGreaterThanOrEqualTo(version.timestamp());
    }

    @Test
    void createsTheTargetOfADanglingTokenFileLink() throws IOException {
        Files.createSymbolicLink(getTokenFile(), Path.of("second-link"));
        Files.createSymbolicLink(directory.resolve("second-link"), Path.of("target"));

        new TokenFile(getTokenFile()).mergeSession(client.openSession());

        assertThat(getTokenFile()).isSymbolicLink();
        assertThat(directory.resolve("target")).isNotEmptyFile();
    }

    @Test
    void writesNothingOfAnAtomicBatchWithTwoPartitions() {
        Session session = client.openSession();
        Key first = Key.of("orders", "first");

        assertThatThrownBy(() -> session.writeAtomically(
                        List.of(new Mutation(first, new byte[1]), new Mutation(Key.of("orders", "second"), null))))
                .hasMessageContaining("one partition");
        assertThat(session.getText(first)).isEmpty();
    }

    @Test
    void writesABatchWithOneVersion() {
        runJson(0, "put", "orders/batch/old", "1");
        JsonNode version = runJson(0, "batch", "orders/batch", "--put", "a%3Db=c=d", "--delete", "old", "--ttl=600")
                .get("version");

        JsonNode item = runJson(0, "get", "orders/batch/a=b");
        assertThat(item.get("value").asString()).isEqualTo("c=d");
        assertThat(item.hasNonNull("expires_at")).isTrue();
        assertThat(item.get("version")).isEqualTo(version);
        assertThat(runJson(0, "get", "orders/batch/old").get("version")).isEqualTo(version);
        assertThat(runJson(2, "batch", "orders/batch", "--put", "a=1", "--delete", "a")
                        .toString())
                .contains("two writes");
    }

    @Test
    void appliesATransactionOnlyIfItsConditionsHold() {
        runJson(1, "transact", "orders/lock", "--if-present=owner", "--put=owner=ben");
        runJson(0, "transact", "orders/lock", "--if-absent=owner", "--put=owner=ana", "--put=state=held");
        assertThat(runJson(1, "transact", "orders/lock", "--if-absent=owner", "--put=owner=ben", "--delete=state")
                        .get("cause")
                        .asString())
                .isEqualTo("FALSE_CONDITION");
        runJson(1, "transact", "orders/lock", "--if-equals=owner=ben", "--delete=owner");
        runJson(1, "transact", "orders/lock", "--if-equals=owner=ben", "--if-equals=owner=ana", "--delete=owner");
        runJson(2, "transact", "orders/lock", "--put=owner=ben", "--keep-ttl", "--ttl=60");
        JsonNode version = runJson(0, "get", "orders/lock/owner").get("version");
        assertThat(version.get("id").isString())
                .as("a parser with doubles keeps the id")
                .isTrue();
        String condition = "--if-version=owner="
                + Stream.of("timestamp", "id", "revision")
                        .map(field -> version.get(field).asString())
                        .collect(Collectors.joining(":"));

        JsonNode result =
                runJson(0, "transact", "orders/lock", condition, "--get-old=owner", "--put=owner=eva", "--get=state");

        assertThat(result.get("items").findValuesAsString("value")).containsExactly("ana", "held");
        runJson(1, "transact", "orders/lock", condition, "--delete=owner");
        runJson(2, "transact", "orders/lock", "--if-version=owner=1", "--delete=owner");
        runJson(0, "transact", "orders/lock", "--if-present=owner", "--if-equals=owner=eva", "--delete=owner");
    }

    @Test
    void keepsTheQuotationMarksOfATransactionsValues() {
        String value = "default \\\"\\\" or \"red\" frame";

        runJson(0, "transact", "listings/quoted", "--put", "note=" + value);

        assertThat(runJson(0, "get", "listings/quoted/note").get("value").asString())
                .isEqualTo(value);
        runJson(0, "batch", "listings/quoted", "--put", "note=" + value);
        runJson(0, "transact", "listings/quoted", "--if-equals", "note=" + value, "--delete=note");
        runJson(2, "transact", "listings/quoted", "--put=note");
        runJson(2, "transact", "listings/quoted", "--add=count=one");
    }

    @Test
    void decrementsACounterOnceForEachReceiptAndNotBelowItsMinimum() {
        runJson(0, "put", "listings/counter/stock", "1");
        String[] purchase = {"transact", "listings/counter", "--add=stock=-1", "--minimum=0", "--receipt=order1"};

        assertThat(runJson(0, purchase).get("replayed").asBoolean()).isFalse();
        JsonNode repetition = runJson(0, purchase);

        assertThat(repetition.get("replayed").asBoolean()).isTrue();
        assertThat(repetition.at("/items/0/value").asString()).isEqualTo("0");
        assertThat(runJson(1, "transact", "listings/counter", "--add=stock=-1", "--minimum=0")
                        .get("cause")
                        .asString())
                .isEqualTo("BELOW_MINIMUM");
    }

    @Test
    void refusesATimeToLiveThatAppliesToNoStep() {
        runJson(2, "transact", "orders/limiter", "--add=hits=1", "--ttl=60");

        JsonNode counter = runJson(0, "transact", "orders/limiter", "--add=hits=1", "--set-expiry=hits", "--ttl=60");
        assertThat(counter.at("/items/0/value").asString()).isEqualTo("1");
    }

    @Test
    void setsKeepsAndRemovesAnExpiryInATransaction() {
        runJson(0, "put", "carts/expiring/item", "1");
        JsonNode expiry = runJson(0, "transact", "carts/expiring", "--set-expiry=item", "--ttl=600", "--get=item")
                .at("/items/0/expires_at");

        assertThat(expiry.isString()).isTrue();
        assertThat(runJson(0, "transact", "carts/expiring", "--put=item=2", "--keep-ttl", "--get=item")
                        .at("/items/0/expires_at"))
                .isEqualTo(expiry);
        assertThat(runJson(0, "transact", "carts/expiring", "--set-expiry=item", "--get=item")
                        .at("/items/0")
                        .hasNonNull("expires_at"))
                .isFalse();
    }

    @Test
    void refusesATokenFileLinkCycle() throws IOException {
        Files.createSymbolicLink(getTokenFile(), getTokenFile());

        assertThat(runJson(2, "get", "orders/absent").toString()).contains("symbolic links");
    }

    @Test
    void leavesNoEarlierValueInTheValueFileOfAnAbsentKey() throws IOException {
        Path file = Files.writeString(directory.resolve("value"), "earlier");
        Path target = Files.writeString(directory.resolve("target"), "earlier");
        Path link = Files.createSymbolicLink(directory.resolve("link"), target);

        runJson(0, "get", "orders/absent", "--value-file=" + file);
        runJson(0, "get", "orders/absent", "--value-file=" + link);

        assertThat(file).doesNotExist();
        assertThat(link).isSymbolicLink().isEmptyFile();
    }

    @Test
    void scansSeveralPagesFromOneSnapshot() throws IOException {
        Session writer = client.openSession();
        writePhotos(writer, "bicycle", 6, 600_000);
        writePair(writer, 0);
        Files.writeString(getTokenFile(), writer.exportToken());
        var stopped = new AtomicBoolean();
        CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> {
            for (int number = 1; !stopped.get(); number++) {
                writePair(writer, number);
            }
        });

        try {
            for (int index = 0; index < 10; index++) {
                JsonNode items = runJson(0, "scan", "listings/bicycle").get("items");
                assertThat(items).hasSize(8);
                assertThat(items.at("/0/value").asInt())
                        .isGreaterThanOrEqualTo(items.at("/7/value").asInt());
            }
        } finally {
            stopped.set(true);
            writes.join();
        }
    }

    @Test
    void scansUpToTheLimitAndRefusesMoreThanASnapshot() throws IOException {
        Session writer = client.openSession();
        writePhotos(writer, "album", 17, Limits.MAX_VALUE_BYTES);
        Files.writeString(getTokenFile(), writer.exportToken());

        JsonNode result = runJson(0, "scan", "listings/album", "--limit=2");

        assertThat(result.get("items").findValuesAsString("key"))
                .containsExactly("listings/album/photo-100", "listings/album/photo-101");
        assertThat(result.get("next_key").asString()).isEqualTo("listings/album/photo-102");
        assertThat(runJson(2, "scan", "listings/album").get("error").asString())
                .contains("FRAME_TOO_LARGE", "the first 15 items");
    }

    @Test
    void putsAValueWithATimeToLive() {
        Instant expectedTime = Instant.now().plusSeconds(3600);

        runJson(0, "put", "carts/expiring", "1", "--ttl=3600");
        runJson(2, "put", "carts/expiring", "2", "--ttl=0");

        JsonNode item = runJson(0, "get", "carts/expiring");
        assertThat(item.get("value").asString()).isEqualTo("1");
        assertThat(Instant.parse(item.get("expires_at").asString()))
                .isBetween(expectedTime.minusSeconds(1), Instant.now().plusSeconds(3660));
    }

    private static void writePhotos(Session writer, String partition, int count, int byteCount) {
        for (int index = 0; index < count; index++) {
            writer.putText(Key.of("listings", null, partition, "photo-" + (100 + index)), "x".repeat(byteCount));
        }
    }

    private static void writePair(Session writer, int number) {
        writer.putText(Key.of("listings", null, "bicycle", "message"), Integer.toString(number));
        writer.putText(Key.of("listings", null, "bicycle", "title"), Integer.toString(number));
    }

    /** Installs the launcher in {@code directory}, with one jar that refers to this test's class path. */
    private void createInstallation() throws IOException {
        Path binDirectory = Files.createDirectory(directory.resolve("bin"));
        try (Stream<Path> files = Files.list(Path.of(System.getProperty("causalkv.home"), "bin"))) {
            for (Path file : files.toList()) {
                Files.copy(file, binDirectory.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(directory.resolve("lib")).resolve("class-path.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    }

    private Path getTokenFile() {
        return directory.resolve("token");
    }

    private long readTokenPosition() throws IOException {
        return TokenCodec.inspectText(Files.readString(getTokenFile()).strip())
                .context()
                .getMaxPosition();
    }

    private String[] addOptions(String... arguments) {
        return Stream.concat(
                        Stream.of(arguments),
                        Stream.of(
                                "--directory=" + cluster.getDirectory(),
                                "--token-file=" + getTokenFile(),
                                "--timeout-ms=60000",
                                "--json"))
                .toArray(String[]::new);
    }

    private JsonNode runJson(int expectedStatus, String... arguments) {
        CommandResult result = CommandResult.runCommand(addOptions(arguments));
        assertThat(result.exitStatus()).as(result.errors()).isEqualTo(expectedStatus);
        return result.parseOutput();
    }
}
