package io.causalkv.cli;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.CausalKvException;
import io.causalkv.core.Key;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Site;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The clients of {@link AotTraining}. Their requests arrive at a steady rate, so that the nodes batch them. */
final class TrainingLoad implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    /** Frees the sessions whose keys are unavailable within one phase. */
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
    private static final Duration TICK = Duration.ofMillis(1);
    private static final int REQUESTS_PER_TICK = 30;

    /** Bounds the requests in flight, so that a small machine gets a lower rate. */
    private static final int SESSIONS_PER_CLIENT = 300;

    /** Enough for a returning node to fetch the changed keys before their values. */
    private static final int KEY_COUNT = 20_000;

    private static final int MULTI_GET_KEY_COUNT = 20;
    private static final int MAX_VALUE_BYTES = 1024;

    /** A node sends a message of this size in slices, as it does the chunks of a catch-up. They are another class of buffer. */
    private static final int LARGE_VALUE_BYTES = 900 << 10;

    private static final int LARGE_VALUE_INTERVAL = 10_000;

    private static final List<String> HOMES = List.of("a", "b", "c", "d", "e");

    private final Node seed;
    private final Key largeKey = Key.of("training", "large");
    private final List<Key> keys = IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> Key.of(
                    index % 3 == 0 ? "other" : "training",
                    index % 7 == 0 ? null : HOMES.get(index % HOMES.size()),
                    "partition-" + index,
                    index % 2 == 0 ? "" : "item"))
            .toList();
    private final List<CausalKvClient> clients = new ArrayList<>();
    private final Queue<Session> idleSessions = new ConcurrentLinkedQueue<>();
    private final SplittableRandom random = new SplittableRandom(0);

    TrainingLoad(Node seed) {
        this.seed = seed;
    }

    /** Connects one client at each of {@code sites}. */
    void addClients(List<Site> sites) {
        for (Site site : sites) {
            clients.add(CausalKvClient.createBuilder()
                    .setSeeds(seed.host() + ":" + seed.port())
                    .setSite(site.name())
                    .setThreadCount(1)
                    .setTimeout(OPERATION_TIMEOUT)
                    .setReturnPeriod(Duration.ZERO)
                    .connect());
        }
        for (int count = 0; count < SESSIONS_PER_CLIENT; count++) {
            clients.forEach(client -> idleSessions.add(client.openSession()));
        }
    }

    /** Sends gets and writes for {@code duration}. They may fail. */
    void sendRequests(Duration duration) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < duration.toNanos()) {
            for (int count = 0; count < REQUESTS_PER_TICK && !idleSessions.isEmpty(); count++) {
                Session idle = idleSessions.remove();
                var _ = sendRequest(idle).whenComplete((_, _) -> idleSessions.add(idle));
            }
            LockSupport.parkNanos(TICK.toNanos());
        }
    }

    @Override
    public void close() {
        clients.forEach(CausalKvClient::close);
    }

    /** Retries for {@link #REQUEST_TIMEOUT}, because a client fails at once while the nodes of a new cluster are still starting. */
    void sendRequestOfEachKind() {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                Session session = clients.getFirst().openSession();
                session.putValue(keys.getFirst(), new byte[1]);
                session.getValues(keys.subList(0, MULTI_GET_KEY_COUNT));
                session.getPartition(keys.getFirst());
                return;
            } catch (CausalKvException e) {
                if (!e.getCode().isRetryable() || System.nanoTime() - startNanos > REQUEST_TIMEOUT.toNanos()) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private CompletableFuture<?> sendRequest(Session session) {
        // The inner bound skews the keys, so that reads meet unsettled versions.
        Key key = keys.get(random.nextInt(1 + random.nextInt(KEY_COUNT)));
        if (random.nextInt(LARGE_VALUE_INTERVAL) == 0) {
            return session.putValueAsync(largeKey, new byte[LARGE_VALUE_BYTES]);
        }
        int percentile = random.nextInt(100);
        if (percentile < 80) {
            return session.getValueAsync(key);
        }
        return percentile < 98
                ? session.putValueAsync(key, new byte[random.nextInt(MAX_VALUE_BYTES)])
                : session.deleteValueAsync(key);
    }
}
