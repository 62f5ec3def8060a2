package io.causalkv.cli;

import io.causalkv.bench.BenchRun;
import io.causalkv.bench.ProgressPrinter;
import io.causalkv.bench.admin.EmulatedFaults;
import io.causalkv.bench.admin.FaultApplier;
import io.causalkv.bench.load.GeneratorOptions;
import io.causalkv.bench.load.IdleClients;
import io.causalkv.bench.load.LoadGenerator;
import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.remote.Collector;
import io.causalkv.bench.remote.RemoteGenerator;
import io.causalkv.bench.report.BenchReport;
import io.causalkv.bench.report.HtmlReport;
import io.causalkv.bench.report.ReportSummary;
import io.causalkv.checker.format.JsonLinesWriter;
import io.causalkv.checker.history.History;
import io.causalkv.cli.BenchClusterOptions.OpenCluster;
import io.causalkv.client.model.Address;
import io.causalkv.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = {
            "Load, run and check a workload.",
            "It uses a temporary cluster on this machine, unless --directory or --seed names a running one."
        },
        defaultValueProvider = BenchClusterOptions.Defaults.class)
final class BenchCommand implements Callable<Integer> {
    private static final String DEFAULT_COLLECTOR = "127.0.0.1:7390";

    @Mixin
    private BenchWorkloadOptions workloadOptions;

    @Mixin
    private BenchClusterOptions clusterOptions;

    @Option(names = "--threads", paramLabel = "N", description = "Load threads (default: derived from the rate).")
    private int threadCount;

    @Option(
            names = "--tick-us",
            paramLabel = "N",
            description = "Microseconds between batches of arrivals (default: ${DEFAULT-VALUE}).")
    private int tickMicros = GeneratorOptions.DEFAULT.tickMicros();

    @Option(
            names = "--first-generator-cpu",
            paramLabel = "CPU",
            description = "Give each load thread its own CPU, from this one up, on which it polls and never sleeps.")
    private @Nullable Integer firstGeneratorCpu;

    @Option(
            names = "--max-operations",
            paramLabel = "N",
            description =
                    "Operations in progress for each thread and site; more are refused (default: ${DEFAULT-VALUE}).")
    private int maxOperations = GeneratorOptions.DEFAULT.maxOperations();

    @Option(
            names = "--idle-clients",
            paramLabel = "N",
            description = "Clients that this process keeps connected, and that send no operation (default: 0).")
    private int idleClientCount;

    @Option(names = "--generators", paramLabel = "COUNT", description = "Collect the load of this many generators.")
    private @Nullable Integer generatorCount;

    @Option(
            names = "--generator",
            paramLabel = "INDEX/COUNT",
            description = "Generate one share of the load, from index 0, for a collector.")
    private @Nullable String generatorShare;

    @Option(
            names = "--collector",
            paramLabel = "HOST:PORT",
            description = "Where the collector listens and generators connect (default: ${DEFAULT-VALUE}).")
    private String collectorAddress = DEFAULT_COLLECTOR;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "The wall-clock time of time 0 (default: after the preload and the warm-up).")
    private @Nullable Long startUnixSeconds;

    @Option(
            names = "--external-faults",
            description = "Inject no fault: something else does, at the workload's times after --start-at.")
    private boolean externalFaults;

    @Option(names = "--history", paramLabel = "FILE", description = "Write the history as JSON Lines.")
    private @Nullable Path historyFile;

    @Option(names = "--html", paramLabel = "FILE", description = "Write the report as a self-contained page.")
    private @Nullable Path htmlFile;

    @Option(names = "--dry-run", description = "Check the options, the topology and the workload, and run nothing.")
    private boolean dryRun;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        GeneratorShare share = generatorShare == null ? GeneratorShare.WHOLE : GeneratorShare.parseText(generatorShare);
        var options = new GeneratorOptions(share, threadCount, tickMicros, maxOperations, firstGeneratorCpu);
        Address collector = Address.parseText(collectorAddress);
        checkOptions();
        if (dryRun || !clusterOptions.usesRunningCluster()) {
            workloadOptions.createPlan(clusterOptions.readMap());
        }
        if (dryRun) {
            return ExitStatus.SUCCESS;
        }
        try (OpenCluster cluster = clusterOptions.openCluster(output);
                var idleClients = new IdleClients();
                var history = new History()) {
            RunPlan plan = workloadOptions.createPlan(cluster.target().getMap());
            idleClients.startClients(cluster.target().getAccess(), plan.map(), idleClientCount);
            if (generatorShare != null) {
                try (var generator = new LoadGenerator(plan, cluster.target().getAccess(), options, history)) {
                    new RemoteGenerator(plan, share, output::printProgress).executeShare(generator, history, collector);
                }
                output.printResult(share, () -> "generator %s has delivered its results".formatted(share));
                return ExitStatus.SUCCESS;
            }
            BenchReport report = executeRun(plan, cluster, options, collector, history);
            output.printResult(report, () -> ReportSummary.formatText(report));
            if (htmlFile != null) {
                Files.writeString(htmlFile, HtmlReport.renderPage(report));
            }
            if (historyFile != null) {
                JsonLinesWriter.writeHistory(history, historyFile);
            }
            return report.passed() ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
        }
    }

    private BenchReport executeRun(
            RunPlan plan, OpenCluster cluster, GeneratorOptions options, Address collector, History history)
            throws IOException, InterruptedException {
        var run = new BenchRun(
                plan, cluster.target(), createFaultApplier(cluster), new ProgressPrinter(output::printProgress));
        Instant startTime = startUnixSeconds == null ? null : Instant.ofEpochSecond(startUnixSeconds);
        if (generatorCount == null) {
            try (var generator = new LoadGenerator(plan, cluster.target().getAccess(), options, history)) {
                return run.executeRun(generator, history, startTime);
            }
        }
        var address = new InetSocketAddress(collector.host(), collector.port());
        try (var generators = new Collector(plan, address, generatorCount, history)) {
            output.printProgress(
                    String.format(Locale.ROOT, "waiting for %d generators at %s", generatorCount, collector));
            return run.executeRun(generators, history, startTime);
        }
    }

    private FaultApplier createFaultApplier(OpenCluster cluster) {
        if (externalFaults) {
            return FaultApplier.EXTERNAL;
        }
        LocalCluster local = cluster.local();
        return local == null ? new EmulatedFaults(cluster.target()) : FaultApplier.createLocal(local);
    }

    /** Rejects what would otherwise fail or be ignored only after the run. */
    private void checkOptions() {
        if (generatorShare != null && (generatorCount != null || historyFile != null || htmlFile != null)) {
            throw new IllegalArgumentException(
                    "--generators, --history and --html are options of the collector, not of a --generator");
        }
        if ((generatorShare != null || generatorCount != null) && !clusterOptions.usesRunningCluster()) {
            throw new IllegalArgumentException(
                    "--generator and --generators need a running cluster: give --seed or --directory");
        }
        IdleClients.checkClientCount(idleClientCount);
        checkOutputFile(historyFile);
        checkOutputFile(htmlFile);
    }

    private static void checkOutputFile(@Nullable Path file) {
        Path directory = file == null ? null : file.toAbsolutePath().getParent();
        if (file != null
                && (directory == null
                        || Files.isDirectory(file)
                        || !Files.isDirectory(directory)
                        || !Files.isWritable(Files.exists(file) ? file : directory))) {
            throw new IllegalArgumentException("cannot write the file " + file);
        }
    }
}
