package io.causalkv.resp;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.PartitionPage;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.topology.TopologyReader;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;
import redis.clients.jedis.util.SafeEncoder;

/**
 * Times pages of listings, descending scans and change feeds through Java and Redis, on three nodes without WAN delay, after each
 * growth of the store. The arguments are the key counts.
 */
public final class FeedBenchmark {
    private static final String KEYSPACE = "catalog";
    private static final int PAGE_SIZE = 1000;
    private static final int PAGE_COUNT = 100;
    private static final int VALUE_BYTES = 200;

    /** More than a node's ring holds, so that the consumer reads the change index. */
    private static final int BACKLOG_COUNT = 200_000;

    private final CausalKvClient client;
    private final Jedis redis;
    private final Session session;
    private final SplittableRandom random = new SplittableRandom(1);
    private int keyCount;

    private FeedBenchmark(CausalKvClient client, Jedis redis) {
        this.client = client;
        this.redis = redis;
        session = client.openSession();
    }

    public static void main(String[] arguments) throws Exception {
        String topology = "{name: test, sites: {a: {region: r}, b: {region: r}, c: {region: r}},"
                + " default_keyspace: {replicas: 3, change_feed_hours: 1}}";
        ClusterOptions options = new ClusterOptions(TopologyReader.parseText("test", topology))
                .setHeapBytes(2L << 30)
                .setStorageMemoryBytes(64 << 20);
        try (LocalCluster cluster = LocalCluster.startTemporary(options);
                CausalKvClient client = CausalKvClient.createBuilder()
                        .setSeeds(cluster.getSeedAddresses().toArray(String[]::new))
                        .setSite("a")
                        .connect();
                var redis = new Jedis("127.0.0.1", TestClusters.getPort(cluster, "a"), 30_000)) {
            var benchmark = new FeedBenchmark(client, redis);
            for (String argument : arguments) {
                benchmark.runAtSize(Integer.parseInt(argument));
            }
        }
    }

    private void runAtSize(int newKeyCount) throws InterruptedException {
        int oldKeyCount = keyCount;
        keyCount = newKeyCount;
        writeKeys(IntStream.range(oldKeyCount, keyCount).mapToObj(FeedBenchmark::createKey));
        writeKeys(IntStream.range(oldKeyCount / 10, keyCount / 10)
                .mapToObj(index -> Key.of("messages", null, "thread", String.format(Locale.ROOT, "%09d", index))));
        FeedCursor beforeBacklog = session.openFeed(KEYSPACE, FeedStart.NOW);
        changeKeys(BACKLOG_COUNT);
        FeedCursor beforeRecent = session.openFeed(KEYSPACE, FeedStart.NOW);
        changeKeys(PAGE_SIZE * PAGE_COUNT / 2);
        FeedCursor copy = session.openFeed(KEYSPACE, FeedStart.FULL_COPY);
        // The first round warms up the JVMs.
        for (int round = 0; round < 3; round++) {
            System.out.printf(Locale.ROOT, "keys=%d round=%d%n", keyCount, round);
            timeListings();
            timeFeed("feed, recent", beforeRecent, PAGE_COUNT / 2);
            timeFeed("feed, backlog", beforeBacklog, PAGE_COUNT);
            timeFeed("feed, copy", copy, PAGE_COUNT);
        }
    }

    private void timeListings() {
        String[] javaCursor = {null};
        timePages("listing, Java", PAGE_COUNT, () -> {
            PartitionPage page = session.listPartitions(KEYSPACE, javaCursor[0], PAGE_SIZE);
            javaCursor[0] = page.nextCursor();
            return page.partitions().size();
        });
        String[] redisCursor = {"0"};
        timePages("listing, Redis", PAGE_COUNT, () -> {
            ScanResult<String> page = redis.scan(
                    redisCursor[0], new ScanParams().match(KEYSPACE + "/*").count(PAGE_SIZE));
            redisCursor[0] = page.getCursor();
            return page.getResult().size();
        });
        KeyRange newestFirst = new KeyRange(Key.of("messages", "thread"), null).reverseOrder();
        timePages(
                "newest 20, Java",
                10 * PAGE_COUNT,
                () -> session.scanRange(newestFirst, 20).items().size());
        timePages(
                "newest 20, Redis",
                10 * PAGE_COUNT,
                () -> runCommand("HRANGE", "messages/thread", "-", "+", "REV", "LIMIT", "20")
                                .size()
                        / 2);
    }

    private void timeFeed(String name, FeedCursor start, int pageCount) {
        FeedCursor[] javaCursor = {start};
        timePages(name + ", Java", pageCount, () -> {
            FeedPage page = session.readChanges(javaCursor[0], PAGE_SIZE);
            javaCursor[0] = page.cursor();
            return page.changes().size();
        });
        String[] redisCursor = {start.toString()};
        timePages(name + ", Redis", pageCount, () -> {
            List<?> page = runCommand("FEED", "READ", redisCursor[0]);
            redisCursor[0] = SafeEncoder.encode((byte[]) page.getFirst());
            return ((List<?>) page.get(1)).size();
        });
    }

    private List<?> runCommand(String name, String... arguments) {
        return (List<?>) redis.sendCommand(() -> SafeEncoder.encode(name), arguments);
    }

    private static void timePages(String name, int pageCount, IntSupplier readPage) {
        double[] millis = new double[pageCount];
        long itemCount = 0;
        for (int index = 0; index < pageCount; index++) {
            long startNanos = System.nanoTime();
            itemCount += readPage.getAsInt();
            millis[index] = (System.nanoTime() - startNanos) / 1e6;
        }
        Arrays.sort(millis);
        System.out.printf(
                Locale.ROOT,
                "  %-22s %5d items a page, median %6.2f ms, p90 %6.2f ms%n",
                name,
                itemCount / pageCount,
                millis[pageCount / 2],
                millis[pageCount * 9 / 10]);
    }

    private void changeKeys(int count) throws InterruptedException {
        writeKeys(random.ints(count, 0, keyCount).mapToObj(FeedBenchmark::createKey));
    }

    /** Repeats the writes that fail, and returns once the last one is visible. */
    private void writeKeys(Stream<Key> keys) throws InterruptedException {
        int maxPendingCount = 1000;
        var permits = new Semaphore(maxPendingCount);
        keys.forEach(key -> {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            permits.acquireUninterruptibly();
            putValue(key, value, permits);
        });
        permits.acquire(maxPendingCount);
        Thread.sleep(2000);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void putValue(Key key, byte[] value, Semaphore permits) {
        client.openSession().putValueAsync(key, value).whenComplete((_, failure) -> {
            if (failure == null) {
                permits.release();
            } else {
                putValue(key, value, permits);
            }
        });
    }

    private static Key createKey(int index) {
        return Key.of(KEYSPACE, "item" + index);
    }
}
