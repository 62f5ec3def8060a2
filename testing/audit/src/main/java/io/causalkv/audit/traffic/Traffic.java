package io.causalkv.audit.traffic;

import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.transaction.TransactionTraffic;
import io.causalkv.client.CausalKvClient;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.exceptions.JedisConnectionException;

/** Runs all sessions, each on a virtual thread, until it is closed. */
public final class Traffic implements Closeable {
    private static final int MAX_THINK_MILLIS = 20;
    private static final int MAX_TRANSACTION_THINK_MILLIS = 50;
    private static final int KEYS_PER_SWEEP_READ = 256;
    private static final int SWEEP_SESSION = Cohort.SESSION_COUNT + Cohort.SITE_CONNECTION_COUNT;
    private static final int BACKUP_SESSION = SWEEP_SESSION + 1;
    private static final int FIRST_POPULAR_KEY_SESSION = BACKUP_SESSION + 1;

    private final Map<String, CausalKvClient> clients = new LinkedHashMap<>();
    private final List<Cohort> cohorts = new ArrayList<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<CompletableFuture<Void>> sessions = new ArrayList<>();
    private final ClusterAccess access;
    private final TransactionTraffic transactions;
    private volatile ClusterMap map;
    private volatile boolean closed;

    public Traffic(
            ClusterMap map,
            ClusterAccess access,
            Path historyDirectory,
            int cohortCount,
            int transactionSessionCount,
            long seed)
            throws IOException {
        this.map = map;
        this.access = access;
        List<String> sites = listSites(map);
        sites.forEach(site -> clients.put(site, access.connectClient(map, site)));
        var random = new SplittableRandom(seed);
        for (Dataset dataset : createDatasets(map, cohortCount)) {
            var cohort = new Cohort(
                    dataset, new HistoryFile<>(HistoryFile.getCohortPath(historyDirectory, dataset.cohort())));
            cohorts.add(cohort);
            for (int index = 0; index < Cohort.SESSION_COUNT; index++) {
                startRandomSession(cohort, index, sites.get(index % sites.size()), random.split());
            }
            for (int index = Cohort.SESSION_COUNT; index < SWEEP_SESSION; index++) {
                startSiteConnection(cohort, index, sites.get(dataset.cohort() % sites.size()), random.split());
            }
            startPopularKeySessions(cohort, sites.get(dataset.cohort() % sites.size()), random.split());
        }
        transactions = new TransactionTraffic(clients, this::connectRedis, transactionSessionCount, historyDirectory);
        for (int index = 0; index < transactionSessionCount; index++) {
            startTransactionSession(transactions.new Workload(index, random.split()), random.split());
        }
    }

    public static List<Dataset> createDatasets(ClusterMap map, int cohortCount) {
        return IntStream.range(0, cohortCount)
                .mapToObj(cohort -> new Dataset(cohort, listSites(map)))
                .toList();
    }

    public List<Dataset> listDatasets() {
        return cohorts.stream().map(cohort -> cohort.dataset).toList();
    }

    /** Sets the map to whose nodes sessions move, after a topology change. */
    public void setMap(ClusterMap value) {
        map = value;
    }

    /** Reads every key with sessions that have no causal past, so that a lost write shows in the history. */
    public void readAllKeys(String site) {
        cohorts.stream()
                .map(cohort -> CompletableFuture.runAsync(() -> readCohortKeys(cohort, site), executor))
                .toList()
                .forEach(CompletableFuture::join);
    }

    /** Runs transactions on all their partitions, and returns those on which they keep failing. */
    public List<Integer> sweepTransactions(String site) {
        List<CompletableFuture<Boolean>> results = IntStream.range(0, TransactionTraffic.PARTITION_COUNT)
                .mapToObj(partition ->
                        CompletableFuture.supplyAsync(() -> transactions.sweepPartition(site, partition), executor))
                .toList();
        return IntStream.range(0, results.size())
                .filter(partition -> !results.get(partition).join())
                .boxed()
                .toList();
    }

    /** Records the result of an {@code export} that began at {@code startMicros} as a snapshot in each cohort. */
    public void recordBackup(Path exportFile, long startMicros) throws IOException {
        long endMicros = HistoryClock.readMicros();
        var backup = new ExportedBackup(exportFile);
        for (Cohort cohort : cohorts) {
            cohort.history.appendRecord(new Operation(
                    BACKUP_SESSION,
                    Operation.Kind.READ,
                    Operation.Protocol.BACKUP,
                    "",
                    startMicros,
                    endMicros,
                    backup.listResults(cohort.dataset),
                    0,
                    null));
        }
        transactions.recordBackup(backup.decodeValues(), startMicros);
    }

    @Override
    public void close() throws IOException {
        closed = true;
        executor.close();
        clients.values().forEach(CausalKvClient::close);
        for (Cohort cohort : cohorts) {
            cohort.history.close();
        }
        transactions.close();
        sessions.forEach(CompletableFuture::join);
    }

    private static List<String> listSites(ClusterMap map) {
        return map.getNodes().stream()
                .map(node -> map.getSiteOf(node.id()).name())
                .distinct()
                .toList();
    }

    private void readCohortKeys(Cohort cohort, String site) {
        try (var session = new RecordedSession(cohort, SWEEP_SESSION, clients, access, site)) {
            session.resetSession();
            IntStream.range(0, Dataset.KEY_COUNT)
                    .boxed()
                    .gather(Gatherers.windowFixed(KEYS_PER_SWEEP_READ))
                    .forEach(keys -> session.readItems(SessionWorkload.createReads(keys)));
        }
    }

    private void startRandomSession(Cohort cohort, int index, String site, RandomGenerator random) {
        startSession(cohort, index, site, session -> {
            var workload = new SessionWorkload(cohort, index, session, random, () -> map);
            repeatUntilClosed(workload::runStep, MAX_THINK_MILLIS, random);
        });
    }

    private void startPopularKeySessions(Cohort cohort, String site, SplittableRandom random) {
        var workload = new PopularKeyWorkload(cohort, random);
        int index = FIRST_POPULAR_KEY_SESSION;
        for (boolean usesRedis : List.of(false, true)) {
            PopularKeyWorkload.Reader reader = workload.new Reader(usesRedis);
            RandomGenerator readerRandom = random.split();
            startSession(
                    cohort,
                    index++,
                    site,
                    session -> repeatUntilClosed(
                            () -> reader.runStep(session, map, readerRandom),
                            PopularKeyWorkload.MAX_READER_THINK_MILLIS,
                            readerRandom));
        }
        startSession(
                cohort,
                index,
                site,
                session -> repeatUntilClosed(
                        () -> workload.runWriterStep(session, random),
                        PopularKeyWorkload.MAX_WRITER_THINK_MILLIS,
                        random));
    }

    private void startSession(Cohort cohort, int index, String site, Consumer<RecordedSession> body) {
        sessions.add(CompletableFuture.runAsync(
                () -> {
                    try (var session = new RecordedSession(cohort, index, clients, access, site)) {
                        body.accept(session);
                    }
                },
                executor));
    }

    private void startSiteConnection(Cohort cohort, int index, String site, RandomGenerator random) {
        sessions.add(CompletableFuture.runAsync(
                () -> {
                    try (var connection = new SiteConnection(cohort, index, access, site, random)) {
                        repeatUntilClosed(() -> connection.runStep(map), MAX_THINK_MILLIS, random);
                    }
                },
                executor));
    }

    private void startTransactionSession(TransactionTraffic.Workload workload, RandomGenerator random) {
        sessions.add(CompletableFuture.runAsync(
                () -> {
                    try (workload) {
                        repeatUntilClosed(workload::runStep, MAX_TRANSACTION_THINK_MILLIS, random);
                    }
                },
                executor));
    }

    private Connection connectRedis(String site) {
        List<Node> nodes = listNodes(map, site);
        if (nodes.isEmpty()) {
            throw new JedisConnectionException("site " + site + " has no node");
        }
        return access.connectRedis(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
    }

    static List<Node> listNodes(ClusterMap map, String site) {
        return map.getNodes().stream()
                .filter(node -> map.getSiteOf(node.id()).name().equals(site))
                .toList();
    }

    private void repeatUntilClosed(Runnable step, int maxThinkMillis, RandomGenerator random) {
        while (!closed) {
            step.run();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(random.nextInt(maxThinkMillis)));
        }
    }
}
