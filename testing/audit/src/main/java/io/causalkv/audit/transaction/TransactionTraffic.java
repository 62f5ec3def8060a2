package io.causalkv.audit.transaction;

import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.transaction.Attempt.Kind;
import io.causalkv.audit.transaction.Attempt.Outcome;
import io.causalkv.audit.transaction.PartitionClient.RequestFailure;
import io.causalkv.client.CausalKvClient;
import io.causalkv.core.Key;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import redis.clients.jedis.Connection;

/** Sends and records the requests of the sessions that use transactions. All share the same partitions. */
public final class TransactionTraffic implements Closeable {
    public static final int PARTITION_COUNT = 96;

    private static final String COUNTER_FIELD = "counter";
    private static final long COUNTER_VALUES_PER_ID = 1_000_000;
    private static final long MICROS_PER_CLAIM = 500_000;
    private static final int MAX_RECEIPT_ATTEMPTS = 6;
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long SWEEP_TIMEOUT_MICROS = 30_000_000;

    private final Map<String, CausalKvClient> clientsBySite;
    private final List<String> sites;
    private final Function<String, Connection> connector;
    private final int sessionCount;
    private final HistoryFile<Attempt> history;
    private final AtomicLong lastId = new AtomicLong();
    private final long firstMicros = HistoryClock.readMicros();

    /** {@code connector} opens a Redis connection to any node of a site. */
    public TransactionTraffic(
            Map<String, CausalKvClient> clientsBySite,
            Function<String, Connection> connector,
            int sessionCount,
            Path historyDirectory)
            throws IOException {
        this.clientsBySite = clientsBySite;
        this.connector = connector;
        this.sessionCount = sessionCount;
        sites = List.copyOf(clientsBySite.keySet());
        history = new HistoryFile<>(Attempt.getHistoryPath(historyDirectory));
    }

    /** Returns a key of each partition, in the order of the partitions. */
    public static List<Key> listPartitionKeys() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> JavaPartitionClient.createKey(partition, COUNTER_FIELD))
                .toList();
    }

    /** One session. Half of them use Java, a quarter {@code SESSION RUN}, and a quarter their site's session. */
    public final class Workload implements AutoCloseable {
        private final int index;
        private final RandomGenerator random;
        private final boolean usesSiteSession;
        private final boolean canWatch;
        private final String name;
        private final PartitionClient client;

        public Workload(int index, RandomGenerator random) {
            this.index = index;
            this.random = random;
            String site = sites.get(index / 4 % sites.size());
            boolean usesJava = index % 2 == 0;
            usesSiteSession = index % 4 == 3;
            canWatch = usesJava || usesSiteSession;
            name = usesSiteSession ? "site-" + site : (usesJava ? "java-" : "token-") + index;
            client = usesJava
                    ? new JavaPartitionClient(clientsBySite, site)
                    : new RedisPartitionClient(connector, site, !usesSiteSession);
        }

        /** Sends a random request. The first partitions are contended, and the last are idle for many seconds. */
        public void runStep() {
            int partition = (int) (PARTITION_COUNT * Math.pow(random.nextDouble(), 4));
            try {
                switch (random.nextInt(20)) {
                    case 0, 1, 2, 3 -> appendId(partition, Kind.APPEND, 0);
                    case 4, 5, 6 -> {
                        if (client instanceof JavaPartitionClient javaClient) {
                            appendWithReceipt(javaClient, partition);
                        }
                    }
                    case 7, 8 -> {
                        if (canWatch) {
                            appendId(partition, Kind.GUARDED_APPEND, client.watchField(partition, Ledger.HEAD));
                        }
                    }
                    case 9 -> readLatest(client, name, partition);
                    case 10, 11, 12 ->
                        recordRequest(name, partition, Kind.READ, 0, _ -> client.readFields(partition, Ledger.FIELDS));
                    case 13 -> scanPartition(client, name, random.nextInt(PARTITION_COUNT));
                    case 14, 15 -> claimField();
                    case 16 -> putCounter(partition - partition % sessionCount + index);
                    case 17, 18 -> incrementCounter(client, name, partition);
                    default -> {
                        if (!usesSiteSession) {
                            client.moveToSite(chooseSite());
                        }
                    }
                }
            } catch (RequestFailure e) {
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }

        @Override
        public void close() {
            client.close();
        }

        private void appendId(int partition, Kind kind, long expectedHead) {
            recordRequest(
                    name,
                    partition,
                    kind,
                    expectedHead,
                    id -> client.runTransaction(partition, Ledger.createAppend(id)));
        }

        /** New sessions at other sites repeat the append until one has a result, and sometimes after that too. */
        private void appendWithReceipt(JavaPartitionClient firstClient, int partition) {
            long id = lastId.incrementAndGet();
            long startMicros = HistoryClock.readMicros();
            for (int attemptIndex = 0; attemptIndex < MAX_RECEIPT_ATTEMPTS; attemptIndex++) {
                boolean isFirst = attemptIndex == 0;
                var sender = isFirst ? firstClient : new JavaPartitionClient(clientsBySite, chooseSite());
                String session = isFirst ? name : "repeater-" + lastId.incrementAndGet();
                try {
                    recordAttempt(
                            id,
                            session,
                            partition,
                            Kind.APPEND,
                            0,
                            startMicros,
                            () -> sender.runWithReceipt(partition, Ledger.createAppend(id), id));
                    if (random.nextInt(3) > 0) {
                        return;
                    }
                } catch (RequestFailure e) {
                    LockSupport.parkNanos(RETRY_DELAY_NANOS);
                }
            }
        }

        /** Competes for the newest claim, or tries an old one. A loser then reads the winner. */
        private void claimField() {
            long newestIndex = (HistoryClock.readMicros() - firstMicros) / MICROS_PER_CLAIM;
            long claimIndex = random.nextBoolean() ? newestIndex : random.nextLong(newestIndex + 1);
            int partition = (int) (claimIndex % PARTITION_COUNT);
            String field = "claim-" + claimIndex;
            recordRequest(name, partition, Kind.CLAIM, claimIndex, id -> {
                if (client.putIfAbsent(partition, field, id)) {
                    return List.of(id, 1L);
                }
                try {
                    return List.of(client.readFields(partition, List.of(field)).getFirst(), 0L);
                } catch (RequestFailure e) {
                    throw new RequestFailure(Outcome.CONDITION_FALSE, null);
                }
            });
        }

        private void putCounter(int partition) {
            if (partition < PARTITION_COUNT) {
                long value = lastId.incrementAndGet() * COUNTER_VALUES_PER_ID;
                recordRequest(name, partition, Kind.PUT_COUNTER, value, _ -> {
                    client.putField(partition, COUNTER_FIELD, value);
                    return List.of(value);
                });
            }
        }

        private String chooseSite() {
            return sites.get(random.nextInt(sites.size()));
        }
    }

    /** Reads {@code partition} with a new session, so that a lost transaction shows. Returns false after 30 s of failures. */
    public boolean sweepPartition(String site, int partition) {
        var client = new JavaPartitionClient(clientsBySite, site);
        String session = "sweep-" + lastId.incrementAndGet();
        long deadlineMicros = HistoryClock.readMicros() + SWEEP_TIMEOUT_MICROS;
        while (HistoryClock.readMicros() < deadlineMicros) {
            try {
                readLatest(client, session, partition);
                scanPartition(client, session, partition);
                incrementCounter(client, session, partition);
                return true;
            } catch (RequestFailure e) {
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }
        return false;
    }

    /** Records the items of a backup that began at {@code startMicros}. {@code itemsByKey} is keyed as an export. */
    public void recordBackup(Map<String, String> itemsByKey, long startMicros) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            String prefix =
                    PartitionClient.getKeyspace(partition) + "/" + PartitionClient.getPartitionKey(partition) + "/";
            Map<String, Long> items = new HashMap<>();
            itemsByKey.forEach((key, value) -> {
                if (key.startsWith(prefix) && !key.startsWith(prefix + JavaPartitionClient.RECEIPT_PREFIX)) {
                    items.put(key.substring(prefix.length()), Long.parseLong(value));
                }
            });
            long id = lastId.incrementAndGet();
            recordAttempt(
                    id, "backup-" + id, partition, Kind.BACKUP, 0, startMicros, () -> Ledger.summarizeItems(items));
        }
    }

    @Override
    public void close() throws IOException {
        history.close();
    }

    private void readLatest(PartitionClient client, String session, int partition) {
        recordRequest(
                session, partition, Kind.READ_LATEST, 0, _ -> client.runTransaction(partition, Ledger.createReads()));
    }

    private void scanPartition(PartitionClient client, String session, int partition) {
        recordRequest(session, partition, Kind.SCAN, 0, _ -> Ledger.summarizeItems(client.scanFields(partition)));
    }

    private void incrementCounter(PartitionClient client, String session, int partition) {
        List<Action> increment = List.of(new Action(Action.Type.ADD, COUNTER_FIELD, 1));
        recordRequest(session, partition, Kind.INCREMENT, 0, _ -> client.runTransaction(partition, increment));
    }

    private void recordRequest(
            String session, int partition, Kind kind, long argument, Function<Long, List<Long>> requestById) {
        long id = lastId.incrementAndGet();
        recordAttempt(id, session, partition, kind, argument, HistoryClock.readMicros(), () -> requestById.apply(id));
    }

    /** Records the result of {@code request}, and rethrows its failure. */
    private void recordAttempt(
            long id,
            String session,
            int partition,
            Kind kind,
            long argument,
            long startMicros,
            Supplier<List<Long>> request) {
        List<Long> values = List.of();
        RequestFailure failure = null;
        try {
            values = request.get();
        } catch (RequestFailure e) {
            failure = e;
        }
        history.appendRecord(new Attempt(
                id,
                session,
                partition,
                kind,
                argument,
                startMicros,
                HistoryClock.readMicros(),
                failure == null ? Outcome.OK : failure.outcome,
                values,
                failure == null ? null : failure.getMessage()));
        if (failure != null) {
            throw failure;
        }
    }
}
