package io.causalkv.audit;

import io.causalkv.audit.check.CausalChecker;
import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.OutcomeChecker;
import io.causalkv.audit.fault.ExternalFault;
import io.causalkv.audit.fault.ExternalSchedule;
import io.causalkv.audit.fault.FaultSchedule;
import io.causalkv.audit.fault.ResourceSampler;
import io.causalkv.audit.fault.Scenario;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.history.Window;
import io.causalkv.audit.traffic.ClusterAccess;
import io.causalkv.audit.traffic.Traffic;
import io.causalkv.audit.transaction.Attempt;
import io.causalkv.audit.transaction.TransactionChecker;
import io.causalkv.audit.transaction.TransactionOutcomeChecker;
import io.causalkv.client.model.Address;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.server.admin.AdminClient;
import io.causalkv.topology.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run: it records traffic under faults in {@code directory}, and checks the record. */
record Audit(Path directory, int cohortCount, int transactionSessionCount, long seed) {
    /** Small, so that a leak exhausts the heap within the run. */
    private static final long HEAP_BYTES = 256L << 20;

    private static final long STORAGE_MEMORY_BYTES = 32L << 20;

    /** Each thread holds the history of one cohort in memory. */
    private static final int CHECKER_THREAD_COUNT = 4;

    /**
     * The outcome of a run.
     *
     * @param abortReason why the schedule could not continue, or null; the history up to then is still checked
     */
    record Result(
            Findings findings,
            List<String> resourceSummary,
            @Nullable String abortReason) {}

    /** The cluster that a run starts on this machine. */
    record LocalSetup(Topology topology, int nodesPerSite, int basePort, boolean secure) {}

    private interface Schedule {
        void runSchedule(Traffic traffic, HistoryFile<Window> windows) throws IOException, InterruptedException;
    }

    /** Starts a cluster, and injects {@code scenarios} into it. */
    Result auditLocalCluster(LocalSetup setup, List<Scenario> scenarios, Duration duration)
            throws IOException, InterruptedException {
        var findings = new Findings();
        var options = new ClusterOptions(setup.topology())
                .setNodesPerSite(setup.nodesPerSite())
                .setBasePort(setup.basePort())
                .setSecure(setup.secure())
                .setHeapBytes(HEAP_BYTES)
                .setStorageMemoryBytes(STORAGE_MEMORY_BYTES);
        List<String> resourceSummary;
        String abortReason;
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options);
                var sampler = new ResourceSampler(cluster, directory.resolve("resources.csv"))) {
            // The nodes that a topology command starts would outlive this process.
            Runtime.getRuntime().addShutdownHook(new Thread(() -> closeCluster(cluster)));
            ClusterAccess access = setup.secure()
                    ? ClusterAccess.readSecrets(cluster.getDirectory().resolve("security"))
                    : ClusterAccess.INSECURE;
            abortReason = recordHistory(
                    cluster.getMap(),
                    access,
                    (traffic, windows) -> new FaultSchedule(
                                    cluster, setup.basePort(), access, traffic, windows, findings, seed)
                            .runEpisodes(scenarios, duration));
            resourceSummary = sampler.checkGrowth(findings);
        }
        checkHistory(findings);
        return new Result(findings, resourceSummary, abortReason);
    }

    /** Uses the running cluster that has a node at {@code address}, while another program injects the scheduled faults. */
    Result auditRunningCluster(Address address, ClusterAccess access, List<String> scheduleLines)
            throws IOException, InterruptedException {
        ClusterMap map;
        try (AdminClient client = access.connectAdminClient(address)) {
            map = client.fetchMap();
        }
        List<ExternalFault> faults = ExternalFault.parseSchedule(scheduleLines, Topology.fromMap(map));
        ExternalSchedule.checkClusterIsUnused(map, access, cohortCount);
        var findings = new Findings();
        String abortReason = recordHistory(
                map,
                access,
                (traffic, windows) ->
                        new ExternalSchedule(map, access, traffic, windows, findings).followFaults(faults));
        checkHistory(findings);
        return new Result(findings, List.of(), abortReason);
    }

    /** Returns why {@code schedule} could not continue, or null. */
    private @Nullable String recordHistory(ClusterMap map, ClusterAccess access, Schedule schedule)
            throws IOException, InterruptedException {
        try (var windows = new HistoryFile<Window>(HistoryFile.getWindowsPath(Files.createDirectories(directory)));
                var traffic = new Traffic(map, access, directory, cohortCount, transactionSessionCount, seed)) {
            try {
                schedule.runSchedule(traffic, windows);
                return null;
            } catch (IOException | IllegalArgumentException e) {
                return e.toString();
            }
        }
    }

    private void checkHistory(Findings findings) throws IOException {
        List<Window> windows = HistoryFile.readRecords(HistoryFile.getWindowsPath(directory), Window.class);
        try (ExecutorService executor = Executors.newFixedThreadPool(CHECKER_THREAD_COUNT)) {
            IntStream.range(0, cohortCount)
                    .mapToObj(cohort ->
                            CompletableFuture.runAsync(() -> checkCohort(cohort, windows, findings), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        List<Attempt> attempts = HistoryFile.readRecords(Attempt.getHistoryPath(directory), Attempt.class);
        TransactionChecker.checkHistory(attempts, findings);
        TransactionOutcomeChecker.checkHistory(attempts, windows, findings);
    }

    private void checkCohort(int cohort, List<Window> windows, Findings findings) {
        try {
            List<Operation> operations =
                    HistoryFile.readRecords(HistoryFile.getCohortPath(directory, cohort), Operation.class);
            CausalChecker.checkHistory(cohort, operations, windows, findings);
            OutcomeChecker.checkHistory(cohort, operations, windows, findings);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void closeCluster(LocalCluster cluster) {
        try {
            cluster.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
