import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.client.model.FeedCursor;
import io.causalkv.client.model.FeedPage;
import io.causalkv.client.model.FeedStart;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Mirrors the keyspace {@code catalog} in memory while it changes that keyspace, and prints the lag of the mirror. The exit status is 0
 * if the mirror equals the keyspace at the end.
 *
 * <p>Arguments: the address of any node, the site, the seconds to write, and the writes per second.
 */
public final class Mirror {
    private static final String KEYSPACE = "catalog";
    private static final int KEY_COUNT = 20_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);

    private final CausalKvClient client;
    private final Map<Key, String> mirror = new ConcurrentHashMap<>();
    private final Map<String, Long> startNanosByValue = new ConcurrentHashMap<>();
    private final Queue<Long> lagMillis = new ConcurrentLinkedQueue<>();
    private volatile boolean stopped;

    private Mirror(CausalKvClient client) {
        this.client = client;
    }

    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 4) {
            System.err.println("usage: Mirror HOST:PORT SITE SECONDS WRITES_PER_SECOND");
            System.exit(2);
        }
        boolean isExact;
        try (CausalKvClient client = CausalKvClient.createBuilder().setSeeds(arguments[0]).setSite(arguments[1]).connect()) {
            isExact = new Mirror(client).runExample(Duration.ofSeconds(Long.parseLong(arguments[2])), Integer.parseInt(arguments[3]));
        }
        System.exit(isExact ? 0 : 1);
    }

    private boolean runExample(Duration duration, int writesPerSecond) throws Exception {
        FeedCursor cursor = client.openSession().openFeed(KEYSPACE, FeedStart.FULL_COPY);
        // A read waits for the most distant shard of its cursor, so one consumer for each shard has the lowest lag.
        ExecutorService executor = Executors.newCachedThreadPool();
        List<Future<?>> consumers = new ArrayList<>();
        for (FeedCursor part : cursor.divideCursor(cursor.getShardCount())) {
            consumers.add(executor.submit(() -> consumeFeed(part)));
        }
        changeKeys(duration, writesPerSecond);
        boolean isExact = waitUntilExact();
        stopped = true;
        executor.shutdown();
        for (Future<?> consumer : consumers) {
            consumer.get();
        }
        System.out.printf("the mirror of %d items %s the keyspace%n", mirror.size(), isExact ? "equals" : "DIFFERS FROM");
        return isExact;
    }

    /** A consumer with a durable mirror saves {@code cursor.toString()} after it has applied each page. */
    private void consumeFeed(FeedCursor start) {
        Session session = client.openSession();
        FeedCursor cursor = start;
        while (!stopped) {
            try {
                FeedPage page = session.readChanges(cursor);
                page.changes().forEach(this::applyChange);
                cursor = page.cursor();
                if (!page.isCaughtUp()) {
                    continue;
                }
            } catch (CausalKvException e) {
                if (!e.isRetryable()) {
                    throw e;
                }
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private void applyChange(ReadResult change) {
        String value = change.getText();
        if (value == null) {
            mirror.remove(change.key());
            return;
        }
        mirror.put(change.key(), value);
        Long startNanos = startNanosByValue.remove(value);
        if (startNanos != null) {
            lagMillis.add((System.nanoTime() - startNanos) / 1_000_000);
        }
    }

    /** One in five writes is a delete. Those that fail in an outage may or may not take effect; the mirror follows either way. */
    private void changeKeys(Duration duration, int writesPerSecond) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long startNanos = System.nanoTime();
        for (long count = 1; count <= duration.toSeconds() * writesPerSecond; count++) {
            LockSupport.parkNanos(startNanos + count * 1_000_000_000 / writesPerSecond - System.nanoTime());
            Key key = Key.of(KEYSPACE, "item" + random.nextInt(KEY_COUNT));
            if (random.nextInt(5) == 0) {
                client.openSession().deleteValueAsync(key);
            } else {
                String value = Long.toString(random.nextLong());
                startNanosByValue.put(value, System.nanoTime());
                client.openSession().putValueAsync(key, value.getBytes(StandardCharsets.UTF_8));
            }
            if (count % (REPORT_INTERVAL.toSeconds() * writesPerSecond) == 0) {
                printLag(count / writesPerSecond);
            }
        }
    }

    private void printLag(long second) {
        var samples = new ArrayList<Long>();
        for (Long sample = lagMillis.poll(); sample != null; sample = lagMillis.poll()) {
            samples.add(sample);
        }
        samples.sort(null);
        if (!samples.isEmpty()) {
            System.out.printf(
                    "second %d: %d puts mirrored; from the start of a put, median %d ms, p99 %d ms%n",
                    second, samples.size(), samples.get(samples.size() / 2), samples.get(samples.size() * 99 / 100));
        }
    }

    private boolean waitUntilExact() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + CONVERGENCE_TIMEOUT.toNanos();
        while (System.nanoTime() < deadlineNanos) {
            Thread.sleep(2000);
            try {
                if (readKeyspace().equals(mirror)) {
                    return true;
                }
            } catch (CausalKvException e) {
                System.err.println("the keyspace cannot be read yet: " + e.getMessage());
            }
        }
        return false;
    }

    /** Does not use the feed. */
    private Map<Key, String> readKeyspace() {
        Session session = client.openSession();
        List<Key> keys = session.streamPartitionKeys(KEYSPACE).toList();
        var items = new ArrayList<ReadResult>();
        for (int index = 0; index < keys.size(); index += 2000) {
            items.addAll(session.getValues(keys.subList(index, Math.min(index + 2000, keys.size()))));
        }
        return items.stream().filter(ReadResult::isFound).collect(Collectors.toMap(ReadResult::key, ReadResult::getText));
    }
}
