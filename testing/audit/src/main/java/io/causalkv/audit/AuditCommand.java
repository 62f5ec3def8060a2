package io.causalkv.audit;

import io.causalkv.audit.batch.BatchAuditCommand;
import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.fault.Scenario;
import io.causalkv.audit.traffic.ClusterAccess;
import io.causalkv.client.model.Address;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** The command {@code bin/audit}. */
@CommandLine.Command(
        name = "audit",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        subcommands = BatchAuditCommand.class,
        description = "Runs sessions against a cluster under faults, and checks the guarantees.")
public final class AuditCommand implements Callable<Integer> {
    private static final int PRINTED_EXAMPLE_COUNT = 20;

    @CommandLine.Option(names = "--seed", description = "Selects the faults and the operations.")
    private long seed = 1;

    @CommandLine.Option(
            names = "--cohorts",
            description = "Independent groups of 29 sessions, 4 connections without a token and 1,024 keys.")
    private int cohortCount = 12;

    @CommandLine.Option(names = "--transaction-sessions", description = "Further sessions, which run transactions.")
    private int transactionSessionCount = 24;

    @CommandLine.Option(
            names = "--directory",
            description = "A new directory for the history and the nodes; by default a temporary one.")
    private @Nullable Path directory;

    @CommandLine.ArgGroup(exclusive = false, heading = "To start a cluster on this machine, which is the default:%n")
    private @Nullable LocalOptions localOptions;

    @CommandLine.ArgGroup(
            exclusive = false,
            heading = "To use a running cluster, into which another program injects faults:%n")
    private @Nullable RunningOptions runningOptions;

    private static final class LocalOptions {
        @CommandLine.Option(
                names = "--minutes",
                defaultValue = "15",
                description = "No episode starts after this time.")
        private double minutes = 15;

        @CommandLine.Option(
                names = "--scenarios",
                split = ",",
                showDefaultValue = CommandLine.Help.Visibility.NEVER,
                description = "By default all of: ${COMPLETION-CANDIDATES}.")
        private @Nullable List<Scenario> scenarios;

        @CommandLine.Option(names = "--topology", description = "By default the reference topology of 12 sites.")
        private @Nullable Path topologyFile;

        @CommandLine.Option(names = "--nodes-per-site", defaultValue = "1")
        private int nodesPerSite = 1;

        @CommandLine.Option(names = "--base-port", description = "The first node's port; 0 chooses a free range.")
        private int basePort;

        @CommandLine.Option(names = "--secure", description = "Uses TLS, authentication and signed tokens.")
        private boolean secure;
    }

    @SuppressWarnings("NullAway.Init") // Picocli sets the required options.
    private static final class RunningOptions {
        @CommandLine.Option(names = "--address", required = true, paramLabel = "HOST:PORT", description = "Any node.")
        private String address;

        @CommandLine.Option(
                names = "--schedule",
                required = true,
                paramLabel = "FILE",
                description = "A line for each fault: BEGIN COMPLETE HEAL [TARGET]...; see docs/verification.md.")
        private Path scheduleFile;

        @CommandLine.Option(
                names = "--secrets",
                paramLabel = "DIRECTORY",
                description = "The directory of 'causalkv security init', if the cluster is secure.")
        private @Nullable Path secretsDirectory;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new AuditCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, command, _) -> {
                    if (!(exception instanceof IllegalArgumentException || exception instanceof IOException)) {
                        throw exception;
                    }
                    command.getErr().println("audit: " + exception);
                    return CommandLine.ExitCode.USAGE;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (localOptions != null && runningOptions != null) {
            throw new IllegalArgumentException("--address excludes the options of a cluster on this machine");
        }
        Path root = (directory == null ? Files.createTempDirectory("causalkv-audit-") : directory).toAbsolutePath();
        System.err.println("The history, the samples and the nodes' logs are in " + root);
        Audit.Result result = runAudit(new Audit(root, cohortCount, transactionSessionCount, seed));

        Findings findings = result.findings();
        findings.getCounts().forEach((name, count) -> System.out.printf("%,12d  %s%n", count, name));
        result.resourceSummary().forEach(System.out::println);
        for (Rule rule : Rule.values()) {
            System.out.printf("%,12d  violations of %s%n", findings.getViolationCount(rule), rule);
        }
        Files.write(root.resolve("violations.txt"), findings.listExamples());
        findings.listExamples().stream().limit(PRINTED_EXAMPLE_COUNT).forEach(System.out::println);
        if (result.abortReason() != null) {
            System.out.println("FAILED: the schedule stopped early: " + result.abortReason());
            return 1;
        }
        Set<Rule> brokenRules = findings.findBrokenRules();
        System.out.println(brokenRules.isEmpty() ? "PASSED" : "FAILED: " + brokenRules);
        return brokenRules.isEmpty() ? 0 : 1;
    }

    private Audit.Result runAudit(Audit audit) throws IOException, InterruptedException {
        if (runningOptions != null) {
            return audit.auditRunningCluster(
                    Address.parseText(runningOptions.address),
                    runningOptions.secretsDirectory == null
                            ? ClusterAccess.INSECURE
                            : ClusterAccess.readSecrets(runningOptions.secretsDirectory),
                    Files.readAllLines(runningOptions.scheduleFile));
        }
        LocalOptions options = localOptions == null ? new LocalOptions() : localOptions;
        return audit.auditLocalCluster(
                new Audit.LocalSetup(
                        TopologyReader.readFile(options.topologyFile),
                        options.nodesPerSite,
                        options.basePort,
                        options.secure),
                options.scenarios == null ? List.of(Scenario.values()) : options.scenarios,
                Duration.ofSeconds((long) (options.minutes * 60)));
    }
}
