package io.causalkv.audit.batch;

import io.causalkv.audit.history.HistoryFile;
import io.causalkv.client.CausalKvClient;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** The command {@code bin/audit batches}. */
@SuppressWarnings("NullAway.Init") // Picocli sets the required options.
@CommandLine.Command(
        name = "batches",
        mixinStandardHelpOptions = true,
        description = "Checks atomic batches and expiry on an unused local cluster, while COMMAND injects faults.")
public final class BatchAuditCommand implements Callable<Integer> {
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);
    private static final int CLIENTS_PER_SITE = 9;
    private static final int PRINTED_EXAMPLE_COUNT = 20;

    @CommandLine.Option(names = "--cluster", required = true, description = "The directory of 'cluster start'.")
    private Path clusterDirectory;

    @CommandLine.Option(
            names = "--enable-file",
            description = "Sends no batch or expiry until this file exists, as before 'topology upgrade'.")
    private @Nullable Path enableFile;

    @CommandLine.Parameters(arity = "1..*", paramLabel = "COMMAND", description = "It must heal all its faults.")
    private List<String> faultCommand;

    private final Map<String, CausalKvClient> clientsBySite = new TreeMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Path historyPath = clusterDirectory.resolve("batch-history.jsonl.gz");
        List<String> sites = LocalCluster.open(clusterDirectory).listNodes().stream()
                .map(NodeInfo::site)
                .distinct()
                .toList();
        int faultExitCode;
        boolean allPartitionsRead;
        try (var history = new HistoryFile<Call>(historyPath)) {
            String[] seeds =
                    LocalCluster.open(clusterDirectory).getSeedAddresses().toArray(String[]::new);
            sites.forEach(site -> clientsBySite.put(
                    site,
                    CausalKvClient.createBuilder().setSeeds(seeds).setSite(site).connect()));
            var run = new BatchWorkload.Run(
                    CLIENTS_PER_SITE * sites.size(),
                    new AtomicInteger(),
                    () -> enableFile == null || Files.exists(enableFile),
                    history::appendRecord);
            Process faults = new ProcessBuilder(faultCommand).inheritIO().start();
            runTasks(createTrafficTasks(run, sites, faults));
            faultExitCode = faults.waitFor();
            Thread.sleep(CONVERGENCE_TIMEOUT);
            allPartitionsRead = runTasks(createFinalReadTasks(run, sites));
        } finally {
            clientsBySite.values().forEach(CausalKvClient::close);
        }
        List<Call> calls = HistoryFile.readRecords(historyPath, Call.class);
        List<BatchChecker.Violation> violations = BatchChecker.checkHistory(calls);
        System.out.println("calls: "
                + calls.stream()
                        .filter(call -> !call.detail().startsWith("move"))
                        .collect(Collectors.groupingBy(
                                call -> (call.isWrite() ? "write " : "read ") + call.outcome(),
                                TreeMap::new,
                                Collectors.counting())));
        System.out.println("violations: "
                + violations.stream()
                        .collect(Collectors.groupingBy(BatchChecker.Violation::kind, Collectors.counting())));
        Files.write(
                clusterDirectory.resolve("batch-violations.txt"),
                violations.stream().map(Object::toString).toList());
        violations.stream().limit(PRINTED_EXAMPLE_COUNT).forEach(System.out::println);
        boolean passed = violations.isEmpty() && allPartitionsRead && faultExitCode == 0;
        System.out.println(
                passed
                        ? "PASSED"
                        : "FAILED: allPartitionsRead=" + allPartitionsRead + " faultExitCode=" + faultExitCode);
        return passed ? 0 : 1;
    }

    private List<Callable<Boolean>> createTrafficTasks(BatchWorkload.Run run, List<String> sites, Process faults) {
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (int index = 0; index < run.clientCount(); index++) {
            String site = sites.get(index / CLIENTS_PER_SITE);
            BatchWorkload workload = switch (index % 3) {
                case 0 ->
                    new BatchWorkload(
                            run, index, "java-" + index, new JavaItemClient(clientsBySite, sites.getFirst()), sites);
                case 1 ->
                    new BatchWorkload(
                            run,
                            index,
                            "token-" + index,
                            new RedisItemClient(this::selectRedisAddress, sites.getFirst(), true),
                            sites);
                default ->
                    new BatchWorkload(
                            run,
                            index,
                            "site-" + site,
                            new RedisItemClient(this::selectRedisAddress, site, false),
                            List.of(site));
            };
            tasks.add(() -> {
                while (faults.isAlive()) {
                    workload.sendRandomRequest();
                }
                return true;
            });
        }
        tasks.add(() -> {
            while (faults.isAlive()) {
                readHotItems();
                Thread.sleep(10);
            }
            return true;
        });
        return tasks;
    }

    /** Sends unrecorded reads, so that the clients cache two items of the first client. */
    private void readHotItems() {
        int firstItem = BatchWorkload.getCurrentPartition(0) * Call.ITEMS_PER_PARTITION;
        for (CausalKvClient client : clientsBySite.values()) {
            for (int item = firstItem; item < firstItem + 2; item++) {
                var _ = client.openSession().getValueAsync(JavaItemClient.createKey(item));
            }
        }
    }

    private List<Callable<Boolean>> createFinalReadTasks(BatchWorkload.Run run, List<String> sites) {
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (String site : sites) {
            for (int index = 0; index < run.getPartitionCount(); index++) {
                int partition = index;
                tasks.add(() -> new BatchWorkload(
                                run,
                                0,
                                Call.FINAL_SESSION_PREFIX + site,
                                new JavaItemClient(clientsBySite, site),
                                List.of(site))
                        .readWholePartition(partition));
            }
        }
        return tasks;
    }

    /** Returns whether all {@code tasks} returned true. */
    private boolean runTasks(List<Callable<Boolean>> tasks) throws InterruptedException, ExecutionException {
        boolean succeeded = true;
        try (ExecutorService executor = Executors.newFixedThreadPool(CLIENTS_PER_SITE * clientsBySite.size() + 1)) {
            for (Future<Boolean> result : executor.invokeAll(tasks)) {
                succeeded &= result.get();
            }
        }
        return succeeded;
    }

    /** Includes stopped, paused and removed nodes, as a load balancer with a stale list would. */
    private InetSocketAddress selectRedisAddress(String site) {
        try {
            List<NodeInfo> nodes = LocalCluster.open(clusterDirectory).listNodes().stream()
                    .filter(node -> node.site().equals(site))
                    .toList();
            NodeInfo node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
            return new InetSocketAddress(node.host(), node.respPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
