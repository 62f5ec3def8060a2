package io.causalkv.comparison;

import io.causalkv.bench.workload.KeyspaceLoad;
import io.causalkv.bench.workload.Workload;
import io.causalkv.bench.workload.WorkloadOverrides;
import io.causalkv.bench.workload.WorkloadReader;
import io.causalkv.cli.CausalKvCommand;
import io.causalkv.cli.ExitStatus;
import io.causalkv.cli.OutputOptions;
import io.causalkv.cluster.FileTrees;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.topology.AddressAllocator;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import io.causalkv.topology.yaml.YamlParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The entry point of bin/compare-peers. */
@Command(
        name = "compare-peers",
        description = "Compare causalkv with Cassandra and MongoDB on the same cores, workload and durability.",
        usageHelpAutoWidth = true,
        sortOptions = false)
public final class CompareCommand implements Callable<Integer> {
    private static final int DATA_TO_MEMORY_RATIO = 4;
    /** Enough to saturate the disk. Further sessions of a closed loop only wait in its queue. */
    private static final int LARGE_DATA_SESSION_COUNT = 2000;

    private final Path home = Path.of(System.getProperty("causalkv.home"));

    @Option(
            names = "--systems",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "cassandra,mongodb,causalkv",
            description = "Default: ${DEFAULT-VALUE}.")
    private List<SystemName> systemNames;

    @Option(
            names = "--large-data",
            description = "Limit the memory, page cache included, and load four times as much data.")
    private boolean largeData;

    @Option(
            names = "--conditional-writes",
            description = "Compare transactions with Cassandra's lightweight ones, on a hot key and on spread keys.")
    private boolean conditionalWrites;

    @Option(names = "--rounds", paramLabel = "N", description = "Default: 3, or 1 with --large-data.")
    private @Nullable Integer roundCount;

    @Option(names = "--duration", paramLabel = "S", description = "Seconds a round (default: 20, or 600).")
    private @Nullable Integer durationSeconds;

    @Option(names = "--site-memory", paramLabel = "MIB", description = "Default: 16384, or 2048.")
    private @Nullable Integer siteMemoryMib;

    @Option(names = "--peer-site-memory", paramLabel = "MIB", description = "For the peers (default: --site-memory).")
    private @Nullable Integer peerSiteMemoryMib;

    @Option(names = "--workload", paramLabel = "FILE", description = "Default: workloads/peer-comparison.yaml.")
    private Path workloadFile = home.resolve("workloads/peer-comparison.yaml");

    @Option(names = "--seed", paramLabel = "N", description = "Default: the workload's.")
    private @Nullable Long seed;

    @Option(names = "--key-scale", paramLabel = "X", description = "Multiplies the number of keys.")
    private double keyScale = 1;

    @Option(names = "--max-warm-up", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
    private int maxWarmUpSeconds = 240;

    @Option(names = "--cassandra-sessions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int cassandraSessionCount = 512;

    @Option(names = "--mongodb-sessions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int mongoDbSessionCount = 256;

    @Option(names = "--causalkv-sessions", paramLabel = "N", description = "Default: the workload's users, or 2000.")
    private @Nullable Integer causalKvSessionCount;

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "For causalkv (default: ${DEFAULT-VALUE}).")
    private int nodesPerSite = 2;

    @Option(names = "--secure", description = "TLS and authentication, for causalkv only.")
    private boolean secure;

    @Option(names = "--leveled-compaction", hidden = true, description = "Accepted for 0.1.0; has no effect.")
    boolean leveledCompaction;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For causalkv's nodes. Repeatable.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(names = "--bench-option", paramLabel = "OPTION", description = "For causalkv's bench. Repeatable.")
    private List<String> benchOptions = new ArrayList<>();

    @Option(names = "--data-parent", paramLabel = "DIR", description = "On the disk to measure (default: build).")
    private Path dataParent = home.resolve("build");

    @Option(names = "--log-parent", paramLabel = "DIR", description = "For the logs (default: build/logs).")
    private Path logParent = home.resolve("build/logs");

    @Option(names = "--cgroup-parent", paramLabel = "DIR", description = "Default: this process's memory cgroup.")
    private @Nullable Path cgroupParent;

    @Option(names = "--base-port", paramLabel = "PORT", description = "The first of 100 (default: ${DEFAULT-VALUE}).")
    private int basePort = 20_000;

    @Mixin
    private OutputOptions output;

    @Option(names = "--help", usageHelp = true, description = "Show this message.")
    @SuppressWarnings("UnusedVariable")
    private boolean help;

    private CompareCommand() {}

    public static void main(String[] arguments) {
        System.exit(CausalKvCommand.createCommandLine(new CompareCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        int rounds = Objects.requireNonNullElse(roundCount, largeData ? 1 : 3);
        checkMinimum("--rounds", rounds, 1);
        checkMinimum("--cassandra-sessions", cassandraSessionCount, 1);
        checkMinimum("--mongodb-sessions", mongoDbSessionCount, 1);
        checkMinimum("--causalkv-sessions", Objects.requireNonNullElse(causalKvSessionCount, 1), 1);
        checkMinimum("--nodes-per-site", nodesPerSite, 1);
        checkMinimum("--max-warm-up", maxWarmUpSeconds, 0);
        if (conditionalWrites && largeData) {
            throw new IllegalArgumentException("--conditional-writes cannot be combined with --large-data");
        }
        CpuAssignment cpus = CpuAssignment.divideAllowedCpus();
        Settings settings = createSettings(cpus);
        Map<SystemName, MeasuredSystem> systems = new EnumMap<>(SystemName.class);
        systemNames.forEach(name -> systems.put(name, createSystem(name, settings)));
        // The hook also runs after Ctrl-C.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(systems.values(), settings.dataDirectory())));
        cpus.pinClient();
        var comparison = new Comparison(settings, systems);
        ComparisonReport report = conditionalWrites
                ? comparison.runConditionalWrites(rounds)
                : largeData ? comparison.runSequentially(rounds) : comparison.runAlternately(rounds);
        output.printResult(report.createDocument(), report::formatText);
        return report.hasViolation() ? ExitStatus.FAILURE : ExitStatus.SUCCESS;
    }

    private Settings createSettings(CpuAssignment cpus) throws IOException {
        int memoryMib = Objects.requireNonNullElse(siteMemoryMib, largeData ? 2048 : 16_384);
        checkMinimum("--site-memory", memoryMib, 1024);
        checkMinimum("--peer-site-memory", Objects.requireNonNullElse(peerSiteMemoryMib, memoryMib), 1024);
        double scale = keyScale;
        Path cgroup = null;
        if (largeData) {
            double valueBytes = readWorkload(1).keyspaces().stream()
                    .mapToDouble(
                            load -> (double) load.keyCount() * load.valueSize().medianBytes())
                    .sum();
            scale *= DATA_TO_MEMORY_RATIO * (memoryMib * 0x1p20) / valueBytes;
            cgroup = cgroupParent == null ? MemoryLimit.findOwnCgroup() : cgroupParent;
        }
        Workload workload = readWorkload(scale);
        Path dataDirectory = Files.createTempDirectory(dataParent.toAbsolutePath(), "comparison-");
        Path logDirectory = logParent.toAbsolutePath().resolve(dataDirectory.getFileName());
        output.printProgress("logs and reports are kept in " + logDirectory);
        return new Settings(
                home,
                dataDirectory,
                logDirectory,
                workloadFile,
                workload,
                scale,
                cpus.siteCpuLists(),
                memoryMib,
                cgroup,
                basePort,
                maxWarmUpSeconds,
                message -> output.printProgress(
                        String.format(Locale.ROOT, "%tT %s", LocalTime.now(ZoneOffset.UTC), message)));
    }

    private Workload readWorkload(double scale) throws IOException {
        ClusterMap map = Placement.createMap(
                TopologyReader.readFile(home.resolve(Settings.TOPOLOGY_FILE)), 1, 1, AddressAllocator.NONE);
        int duration = Objects.requireNonNullElse(durationSeconds, largeData ? 600 : 20);
        Workload workload = new WorkloadReader(map, new WorkloadOverrides(0.0, duration, seed, null, scale))
                .readWorkload(YamlParser.readFile(workloadFile));
        if (!workload.faults().isEmpty()
                || !workload.chains().isEmpty()
                || !workload.keyspaces().stream().allMatch(CompareCommand::hasOnlyGetsAndPuts)) {
            throw new IllegalArgumentException(
                    workloadFile + ": the comparison supports no faults, chains, deletes, multi-gets or scans");
        }
        return workload;
    }

    private MeasuredSystem createSystem(SystemName name, Settings settings) {
        Settings peerSettings = peerSiteMemoryMib == null ? settings : settings.withSiteMemory(peerSiteMemoryMib);
        return switch (name) {
            case CASSANDRA ->
                new PeerSystem(
                        name.toString(), peerSettings, new CassandraCluster(peerSettings, cassandraSessionCount));
            case MONGODB ->
                new PeerSystem(name.toString(), peerSettings, new MongoDbCluster(peerSettings, mongoDbSessionCount));
            case CAUSALKV ->
                new CausalKvSystem(
                        settings,
                        new CausalKvSystem.Options(
                                Objects.requireNonNullElse(
                                        causalKvSessionCount,
                                        largeData
                                                ? LARGE_DATA_SESSION_COUNT
                                                : settings.workload().userCount()),
                                nodesPerSite,
                                secure,
                                jvmOptions,
                                benchOptions));
        };
    }

    private void cleanUp(Collection<MeasuredSystem> systems, Path dataDirectory) {
        try {
            for (MeasuredSystem system : systems) {
                system.close();
            }
            FileTrees.deleteTree(dataDirectory);
        } catch (IOException e) {
            output.printProgress("cannot delete %s: %s".formatted(dataDirectory, e));
        }
    }

    private static boolean hasOnlyGetsAndPuts(KeyspaceLoad load) {
        return load.deleteFraction() == 0 && load.multiGetKeyCount() == 0 && load.scanLimit() == 0;
    }

    private static void checkMinimum(String option, int value, int minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "%s is %d, but must be at least %d", option, value, minimum));
        }
    }
}
