package io.causalkv.comparison;

import io.causalkv.cli.ExitStatus;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.FileTrees;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** causalkv. Each measurement is a run of {@code bin/causalkv bench}, with every answer checked, on a new cluster. */
final class CausalKvSystem implements MeasuredSystem {
    private static final int WARM_UP_SECONDS = 20;

    private final Settings settings;
    private final Options options;
    private final Path directory;
    private final MemoryLimit memoryLimit;
    private volatile @Nullable LocalCluster cluster;
    private final AtomicInteger runCount = new AtomicInteger();

    /** The settings that the peers do not have. */
    record Options(
            int sessionCount, int nodesPerSite, boolean secure, List<String> jvmOptions, List<String> benchOptions) {}

    CausalKvSystem(Settings settings, Options options) {
        this.settings = settings;
        this.options = options;
        directory = settings.dataDirectory().resolve("causalkv");
        memoryLimit = settings.createMemoryLimit();
    }

    @Override
    public Measurement measureRound() throws IOException, InterruptedException {
        return measureAtRate(0);
    }

    /** Measures an open loop of {@code rate} operations per second, or a closed loop if it is 0. */
    Measurement measureAtRate(long rate) throws IOException, InterruptedException {
        settings.progress().accept("causalkv: starting, loading and warming");
        try {
            LocalCluster started = startCluster();
            memoryLimit.limitProcesses(started.listNodes().stream()
                    .map(node -> (long) Objects.requireNonNull(node.pid()))
                    .toList());
            JsonNode report = runBench(started, rate);
            settings.progress().accept("causalkv: " + report.requiredAt("/resources"));
            return parseReport(report);
        } finally {
            close();
        }
    }

    /** Starts a cluster that runs until {@link #close}. */
    LocalCluster startCluster() throws IOException {
        runCount.incrementAndGet();
        LocalCluster started = LocalCluster.start(directory, createClusterOptions());
        cluster = started;
        return started;
    }

    @Override
    public synchronized void close() throws IOException {
        if (cluster != null) {
            cluster.stop();
            cluster = null;
        }
        memoryLimit.close();
        LogFiles.copyLogs(directory, settings.logDirectory().resolve("causalkv-" + runCount));
        FileTrees.deleteTree(directory);
    }

    private ClusterOptions createClusterOptions() throws IOException {
        int nodesPerSite = options.nodesPerSite();
        long nodeBytes = ((long) settings.siteMemoryMib() << 20) / nodesPerSite;
        return new ClusterOptions(TopologyReader.readFile(settings.home().resolve(Settings.TOPOLOGY_FILE)))
                .setNodesPerSite(nodesPerSite)
                .setBasePort(settings.basePort() + 10)
                .setWanDelay(false)
                .setHeapBytes(Math.min(nodeBytes * 3 / 10, 1536L << 20))
                .setStorageMemoryBytes(nodeBytes * 3 / 10)
                .setSecure(options.secure())
                .setJvmOptions(options.jvmOptions())
                .setCpuLists(nodeId -> settings.siteCpuLists().get(nodeId / nodesPerSite));
    }

    private JsonNode runBench(LocalCluster target, long rate) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                settings.home().resolve("bin/causalkv").toString(),
                "bench",
                "--json",
                "--directory=" + directory,
                "--workload=" + settings.workloadFile(),
                "--key-scale=" + settings.keyScale(),
                "--workload-seed=" + settings.workload().seed(),
                "--duration=" + settings.workload().durationSeconds(),
                "--warm-up=" + Math.min(WARM_UP_SECONDS, settings.maxWarmUpSeconds()),
                "--users=" + options.sessionCount(),
                "--rate=" + rate));
        command.addAll(options.benchOptions());
        Path log = directory.resolve("bench.log");
        Path reportFile = directory.resolve("report.json");
        int status = Commands.createChild(command)
                .redirectError(log.toFile())
                .redirectOutput(reportFile.toFile())
                .start()
                .waitFor();
        JsonNode report = new JsonMapper().readTree(reportFile.toFile());
        if (status != ExitStatus.SUCCESS) {
            throw new IOException(String.format(
                    Locale.ROOT,
                    "bench exited with status %d:%n%s%n%s%s",
                    status,
                    LogFiles.readTail(log),
                    report.path("checks").toPrettyString(),
                    describeExitedNodes(target)));
        }
        return report;
    }

    private String describeExitedNodes(LocalCluster target) throws IOException {
        var text = new StringBuilder();
        for (NodeInfo node : target.listNodes()) {
            if (node.pid() == null) {
                text.append("%nA node has exited. The end of %s:%n%s"
                        .formatted(node.logFile(), LogFiles.readTail(Path.of(node.logFile()))));
            }
        }
        return text.isEmpty() ? "" : text + "\n" + memoryLimit.describeKills();
    }

    /** Every site holds every key, so all reads are local. */
    private static Measurement parseReport(JsonNode report) {
        return new Measurement(
                report.requiredAt("/ops_per_second").asDouble(),
                report.requiredAt("/ops_per_server_cpu_second").asDouble(),
                report.requiredAt("/latency_ms/local_read/p99").asDouble(),
                report.requiredAt("/latency_ms/write/p99").asDouble(),
                report.requiredAt("/operations/refused").asLong()
                        + report.requiredAt("/operations/indeterminate").asLong(),
                report.requiredAt("/violation_count").asLong());
    }
}
