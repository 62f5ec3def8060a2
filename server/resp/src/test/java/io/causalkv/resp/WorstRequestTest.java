package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.model.FeedCursor;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.Locator;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.context.Dot;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Frames;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends the most expensive form of every command of both ports from many connections to a node with a small heap. No node may stop,
 * and another client must still be served. A new command fails until it has a row here.
 */
@Tag("process")
class WorstRequestTest {
    private static final int HEAP_BYTES = 192 << 20;
    private static final int CONNECTION_COUNT = 48;

    /** A connection repeats a short request up to this size, and at most {@link #MAX_REPEAT_COUNT} times. */
    private static final int PIPELINE_BYTES = 1 << 20;

    private static final int MAX_REPEAT_COUNT = 8;
    private static final int DURATION_MILLIS = 1500;

    private static final String VALUE = "x".repeat(Limits.MAX_VALUE_BYTES);
    private static final String LARGE = "data/large";
    private static final String HEAVY = "data/heavy";
    private static final String WIDE = "data/" + "w".repeat(1000);
    private static final String SCRATCH = "scratch/" + "s".repeat(1000);

    private static LocalCluster cluster;
    private static NodeInfo node;
    private static String cursor;

    /** False after a failed row, so that the next gets a new cluster. */
    private static boolean isHealthy;

    @BeforeEach
    void startCluster() throws Exception {
        if (isHealthy) {
            return;
        }
        if (cluster != null) {
            cluster.close();
        }
        cluster = LocalCluster.startTemporary(
                TestClusters.createSmallOptions("{name: test, sites: {a: {region: r}, b: {region: r}, c: {region: r}},"
                                + " default_keyspace: {replicas: 3, change_feed_hours: 1}}")
                        .setHeapBytes(HEAP_BYTES));
        node = TestClusters.listNodes(cluster, "a").getFirst();
        TestClusters.runUntilSuccess(node.respPort(), "SET " + LARGE + " " + VALUE);
        for (int index = 0; index < 9; index++) {
            TestClusters.runUntilSuccess(node.respPort(), "HSET " + WIDE + joinNumbers(" %d 1", 1000 * index, 1000));
        }
        for (int index = 0; index < 2; index++) {
            TestClusters.runUntilSuccess(node.respPort(), "HSET " + HEAVY + " " + index + " " + VALUE);
        }
        Thread.sleep(2000); // A copy has only settled writes.
        cursor = TestClusters.runUntilSuccess(node.respPort(), "FEED CURSORS data COPY")
                .replaceAll("[\\[\\]]", "");
        isHealthy = true;
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void hasARowForEveryCommand() {
        assertThat(createRedisTable().keySet().stream().flatMap(names -> Stream.of(names.split(" "))))
                .containsExactlyInAnyOrderElementsOf(CommandTable.getEntries().stream()
                        .map(CommandTable.Entry::name)
                        .toList());
        assertThat(createNativeTable().keySet())
                .containsExactlyInAnyOrderElementsOf(listRecords(Request.class).toList());
    }

    static Stream<String> listRedisRows() {
        return createRedisTable().keySet().stream();
    }

    @ParameterizedTest
    @MethodSource("listRedisRows")
    void survivesRedisCommands(String names) throws Exception {
        var pipelines = new ArrayList<byte[]>();
        for (String name : names.split(" ", -1)) {
            for (String template : createRedisTable().get(names).get()) {
                pipelines.add(Stream.of(
                                template.replace("$", name.replace('|', ' ')).split("\n"))
                        .map(command -> RawClient.encodeCommand(Stream.of(command.split(" ", -1))
                                .map(argument -> argument.replace('~', ' '))
                                .toArray(String[]::new)))
                        .collect(Collectors.joining())
                        .getBytes(StandardCharsets.ISO_8859_1));
            }
        }

        sendFromManyConnections(node.respPort(), new byte[0], pipelines);
    }

    static Stream<Class<?>> listNativeRows() {
        return createNativeTable().keySet().stream()
                .sorted((left, right) -> left.getName().compareTo(right.getName()));
    }

    @ParameterizedTest
    @MethodSource("listNativeRows")
    void survivesNativeRequests(Class<?> type) throws Exception {
        sendFromManyConnections(
                node.port(),
                encodeRequest(new Request.Hello(0, RequestCodec.WIRE_VERSION, 0, "", "", "")),
                createNativeTable().get(type).get().stream()
                        .map(WorstRequestTest::encodeRequest)
                        .toList());
    }

    /** The commands of one row share an implementation. In a template, $ is the name, ~ a space in an argument, and a line a command. */
    private static Map<String, Supplier<List<String>>> createRedisTable() {
        var table = new TreeMap<String, Supplier<List<String>>>();
        table.put("GET STRLEN", () -> List.of("$ " + LARGE));
        table.put("GETRANGE SUBSTR", () -> List.of("$ " + LARGE + " 1 -1"));
        table.put(
                "MGET",
                () -> List.of("$" + (" " + LARGE).repeat(4096), "$" + joinNumbers(" " + SCRATCH + "%d", 0, 4096)));
        table.put("HGET HEXISTS HSTRLEN", () -> List.of("$ " + HEAVY + " 0"));
        table.put("HMGET", () -> List.of("$ " + HEAVY + " 0".repeat(4096), "$ " + WIDE + joinNumbers(" %d", 0, 4096)));
        table.put("EXISTS TOUCH", () -> List.of("$" + (" " + HEAVY).repeat(60_000), "$" + (" " + WIDE).repeat(4096)));
        table.put("TYPE TTL PTTL EXPIRETIME PEXPIRETIME WATCH", () -> List.of("$ " + HEAVY, "$ " + WIDE, "$ " + LARGE));
        table.put("HGETALL HKEYS HVALS HLEN", () -> List.of("$ " + HEAVY, "$ " + WIDE));
        table.put(
                "HSCAN", () -> List.of("$ " + HEAVY + " 0", "$ " + WIDE + " 0 COUNT 10000 MATCH " + "*1".repeat(100)));
        table.put("HRANGE", () -> List.of("$ " + HEAVY + " - +", "$ " + WIDE + " - + REV LIMIT 10000"));
        table.put("SCAN", () -> List.of("$ 0 COUNT 10000 TYPE hash"));
        table.put("KEYS", () -> List.of("$ " + "*w".repeat(100) + "x"));
        table.put("FEED|CURSORS", () -> List.of("$ data COPY 4096"));
        table.put("FEED|READ", () -> List.of("$ " + cursor + " COUNT 10000"));
        table.put("FEED|DIVIDE", () -> List.of("$ 4096 " + cursor, "$ 4096" + (" " + cursor).repeat(4096)));
        table.put("SET GETSET SETNX", () -> List.of("$ " + SCRATCH + " " + VALUE));
        table.put("SETEX PSETEX", () -> List.of("$ " + SCRATCH + " 100000 " + VALUE));
        table.put(
                "MSET",
                () -> List.of(
                        "$" + joinNumbers(" scratch/%d 1", 0, 32_000),
                        "$" + joinNumbers(" scratch/%d " + VALUE, 0, 3)));
        table.put("DEL UNLINK", () -> List.of("$" + joinNumbers(" absent/%d", 0, 60_000), "$ " + SCRATCH));
        table.put(
                "HSET HMSET",
                () -> List.of(
                        "$ " + SCRATCH + joinNumbers(" %d 1", 0, 32_000),
                        "$ scratch/hash" + joinNumbers(" %d " + VALUE, 0, 3)));
        table.put("HSETNX", () -> List.of("$ " + HEAVY + " 0 " + VALUE));
        table.put("HDEL", () -> List.of("$ " + SCRATCH + joinNumbers(" %d", 0, 60_000)));
        table.put("GETDEL", () -> List.of("SET scratch/taken " + VALUE + "\n$ scratch/taken"));
        table.put("GETEX", () -> List.of("$ " + LARGE + " EX 100000"));
        table.put("INCR DECR", () -> List.of("$ " + LARGE));
        table.put(
                "INCRBY DECRBY INCRBYFLOAT",
                () -> List.of("$ " + LARGE + " 1", "$ scratch/number " + "9".repeat(1 << 20)));
        table.put("HINCRBY HINCRBYFLOAT", () -> List.of("$ " + HEAVY + " 0 1", "$ " + WIDE + " 0 1"));
        table.put(
                "EXPIRE EXPIREAT",
                () -> List.of("$ " + HEAVY + " 4000000000", "$ " + WIDE + " 4000000000", "$ " + LARGE + " 4000000000"));
        table.put("PEXPIRE PEXPIREAT", () -> List.of("$ " + HEAVY + " 4000000000000", "$ " + WIDE + " 4000000000000"));
        table.put("PERSIST", () -> List.of("$ " + HEAVY, "$ " + WIDE, "$ " + LARGE));
        table.put(
                "EVAL",
                () -> List.of(
                        "$ return~redis.call('HGETALL',KEYS[1]) 1 " + WIDE,
                        "$ return~redis.call('HGETALL',KEYS[1]) 1 " + HEAVY,
                        "$ return~string.rep(string.rep('x',4000),4000) 0",
                        "$ return~ARGV 0 " + VALUE + " " + VALUE));
        table.put("EVALSHA SCRIPT|EXISTS", () -> List.of("$" + " 0".repeat(60_000)));
        table.put("SCRIPT|LOAD", () -> List.of("$ " + "a=1~".repeat(Scripts.MAX_SOURCE_BYTES / 4)));
        table.put(
                "SESSION|RUN SESSION|PREPARE",
                () -> List.of(
                        "$ " + (" 2 GET " + LARGE).repeat(20_000),
                        "$ " + (" 2 HGETALL " + WIDE).repeat(1000),
                        "$ " + " 1 COMMAND".repeat(30_000)));
        table.put(
                "MULTI EXEC DISCARD UNWATCH",
                () -> List.of(
                        "MULTI\n" + ("HGETALL " + WIDE + "\n").repeat(1000) + "$",
                        "MULTI\n" + ("GET " + LARGE + "\n").repeat(4000) + "$"));
        table.put("PING ECHO AUTH SELECT SESSION|IMPORT CLIENT|SETNAME", () -> List.of("$ " + VALUE));
        table.put("HELLO", () -> List.of("$ 3 SETNAME " + VALUE));
        table.put("CLIENT|SETINFO", () -> List.of("$ LIB-NAME " + VALUE));
        table.put(
                "INFO CONFIG|GET COMMAND|INFO COMMAND|DOCS",
                () -> List.of("$" + " *".repeat(60_000), "$" + " GET".repeat(60_000)));
        table.put(
                "SESSION|TIME SESSION|EXPORT SESSION|COMPACT SESSION|RESET RESET QUIT CLIENT|ID CLIENT|GETNAME TIME ROLE COMMAND"
                        + " COMMAND|LIST COMMAND|COUNT",
                () -> List.of("$\n".repeat(2000)));
        return table;
    }

    private static Map<Class<?>, Supplier<List<Request>>> createNativeTable() {
        Key large = Key.of("data", "large");
        Key wide = Key.of("data", WIDE.substring(5));
        Key heavy = Key.of("data", "heavy");
        var table = new HashMap<Class<?>, Supplier<List<Request>>>();
        table.put(
                Request.Hello.class, () -> List.of(new Request.Hello(1, RequestCodec.WIRE_VERSION, 0, VALUE, "", "")));
        table.put(Request.Ping.class, () -> List.of(new Request.Ping(1)));
        table.put(Request.FetchMap.class, () -> List.of(new Request.FetchMap(1, Collections.nCopies(1 << 15, 1L))));
        table.put(
                Request.Admin.class,
                () -> List.of(
                        new Request.Admin(1, "status", new byte[0]),
                        new Request.Admin(1, "dump", VALUE.getBytes(StandardCharsets.US_ASCII))));
        table.put(Request.Compact.class, () -> List.of(new Request.Compact(1, createLargestContext())));
        table.put(
                Request.Get.class,
                () -> List.of(
                        new Request.Get(1, large, Context.EMPTY, Request.ReadMode.LATEST, true),
                        new Request.Get(1, large, createLargestContext(), Request.ReadMode.SNAPSHOT_FIRST, true)));
        table.put(
                Request.Scan.class,
                () -> Stream.of(wide, heavy)
                        .flatMap(key -> Stream.of(Request.Scan.SINGLE_PAGE, Request.Scan.NEW_SNAPSHOT)
                                .<Request>map(snapshotId -> new Request.Scan(
                                        1,
                                        new KeyRange(key, null),
                                        Limits.MAX_SCAN_ITEMS,
                                        Context.EMPTY,
                                        true,
                                        false,
                                        snapshotId)))
                        .toList());
        table.put(
                Request.ListPartitions.class,
                () -> List.of(new Request.ListPartitions(
                        1,
                        Key.ofLocator("", large.getLocator()),
                        Key.ofLocator("", 0),
                        Locator.of(Locator.MAX_TAG, 0, 0),
                        Limits.MAX_SCAN_ITEMS,
                        Context.EMPTY,
                        true)));
        table.put(
                Request.ReadChanges.class,
                () -> List.of(new Request.ReadChanges(
                        1,
                        Key.ofLocator("data", large.getLocator()),
                        0,
                        FeedCursor.parseCursor(cursor)
                                .partsByShardId()
                                .values()
                                .iterator()
                                .next()
                                .cursor(),
                        Limits.MAX_SCAN_ITEMS,
                        Request.ReadChanges.MAX_PAGE_BYTES,
                        Context.EMPTY,
                        true)));
        table.put(Request.Write.class, () -> {
            var version = new Version(System.currentTimeMillis() * 1000, 1);
            Key key = Key.of("scratch", "n".repeat(1000));
            List<WriteItem> items = IntStream.range(1000, 1000 + Limits.MAX_BATCH_ITEMS)
                    .mapToObj(
                            index -> new WriteItem(withField(key, index), version, new byte[4000], Versioned.NO_EXPIRY))
                    .toList();
            return List.of(
                    new Request.Write(1, items, Context.EMPTY, false),
                    new Request.Write(1, key, new byte[Limits.MAX_VALUE_BYTES], version, Context.EMPTY));
        });
        table.put(
                Request.Transact.class,
                () -> Stream.of(
                                Transaction.of(new Step.ReadPartition(heavy, true)),
                                new Transaction(
                                        List.of(),
                                        Collections.nCopies(
                                                Limits.MAX_TRANSACTION_ELEMENTS, new Step.DigestPartition(wide))),
                                new Transaction(
                                        List.of(),
                                        IntStream.range(0, Limits.MAX_TRANSACTION_ELEMENTS)
                                                .<Step>mapToObj(index -> new Step.Read(withField(wide, index)))
                                                .toList()))
                        .<Request>map(transaction -> new Request.Transact(1, transaction, Context.EMPTY))
                        .toList());
        return table;
    }

    /** Each connection sends one of {@code requests} repeatedly, reads its replies for a while, and leaves. */
    private static void sendFromManyConnections(int port, byte[] hello, List<byte[]> requests) throws Exception {
        isHealthy = false;
        var sockets = new ArrayList<Socket>();
        var readers = new ArrayList<Thread>();
        try {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                byte[] request = requests.get(index % requests.size());
                var socket = new Socket(InetAddress.getLoopbackAddress(), port);
                sockets.add(socket);
                startUntilClosed(() -> {
                    socket.getOutputStream().write(hello);
                    for (int count = Math.clamp(PIPELINE_BYTES / request.length, 1, MAX_REPEAT_COUNT);
                            count > 0;
                            count--) {
                        socket.getOutputStream().write(request);
                    }
                    socket.shutdownOutput();
                });
                readers.add(
                        startUntilClosed(() -> socket.getInputStream().transferTo(OutputStream.nullOutputStream())));
            }
            long deadlineNanos = System.nanoTime() + DURATION_MILLIS * 1_000_000L;
            for (Thread reader : readers) {
                reader.join(Math.max(1, (deadlineNanos - System.nanoTime()) / 1_000_000));
            }
            try (var other = new RawClient(node.respPort())) {
                assertThat(other.runCommand("PING")).isEqualTo("+PONG");
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
            for (NodeInfo member : cluster.listNodes()) {
                assertThat(Path.of(member.logFile())).content().doesNotContain("OutOfMemoryError", " ERROR ");
            }
        }
        TestClusters.runUntilSuccess(node.respPort(), "SET other 1", "INCR other", "STRLEN " + LARGE);
        isHealthy = true;
    }

    private interface SocketTask {
        void run() throws IOException;
    }

    private static Thread startUntilClosed(SocketTask task) {
        return Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (IOException _) {
                // Either side may close the connection.
            }
        });
    }

    private static Context createLargestContext() {
        return Context.EMPTY.addDots(IntStream.range(0, Limits.MAX_CONTEXT_DOTS)
                .mapToObj(index -> new Dot(0, 1 + index, 64L * index))
                .toArray(Dot[]::new));
    }

    private static Key withField(Key key, int number) {
        return key.withSortKey(Integer.toString(number).getBytes(StandardCharsets.US_ASCII));
    }

    private static byte[] encodeRequest(Request request) {
        ByteBuf output = Unpooled.buffer();
        Frames.writeFrame(output, RequestCodec::writeRequest, request);
        return ByteBufUtil.getBytes(output);
    }

    private static String joinNumbers(String template, int firstNumber, int count) {
        return IntStream.range(firstNumber, firstNumber + count)
                .mapToObj(number -> template.replace("%d", Integer.toString(number)))
                .collect(Collectors.joining());
    }

    private static Stream<Class<?>> listRecords(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(WorstRequestTest::listRecords)
                        .distinct();
    }
}
