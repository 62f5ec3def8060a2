package io.causalkv.cli;

import io.causalkv.simulator.SeedRunner;
import io.causalkv.simulator.Simulation;
import io.causalkv.simulator.SimulationReport;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.runtime.Trace;
import io.causalkv.simulator.scenario.Scenario;
import io.causalkv.simulator.scenario.ScenarioGenerator;
import io.causalkv.simulator.scenario.ScenarioKind;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Run the protocol and the client under seeded faults, and check every answer.")
final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--seeds", paramLabel = "N", description = "Number of seeds (default: 1).")
    private long seedCount = 1;

    @Option(names = "--first-seed", paramLabel = "S", description = "First seed (default: 0).")
    private long firstSeed;

    @Option(
            names = "--scenario",
            paramLabel = "KIND",
            description = "Use one kind for all seeds: ${COMPLETION-CANDIDATES}.")
    private @Nullable ScenarioKind scenarioKind;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Run LARGE_CLUSTER, AGED_CLUSTER or ROUTINE_FAILURES with at least N nodes on 12 sites.")
    private @Nullable Integer nodeCount;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds that run at once (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--trace",
            paramLabel = "LEVEL",
            arity = "0..1",
            fallbackValue = "OPERATIONS",
            description = "Print the events of one seed on standard error: OPERATIONS (the default) or MESSAGES.")
    private Trace.Level traceLevel = Trace.Level.NONE;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "--seeds is %d and --threads is %d, but both must be at least 1",
                    seedCount,
                    threadCount));
        }
        if (traceLevel != Trace.Level.NONE && seedCount > 1) {
            throw new IllegalArgumentException("--trace shows one seed, but --seeds is " + seedCount);
        }
        if (nodeCount != null && (nodeCount < 1 || (scenarioKind != null && !scenarioKind.isLarge()))) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "--nodes is %d, but must be at least 1, with the scenario LARGE_CLUSTER, AGED_CLUSTER or ROUTINE_FAILURES",
                    nodeCount));
        }
        var trace = new Trace(traceLevel, output::printProgress);
        SimulationReport report = SeedRunner.runSeeds(
                firstSeed,
                seedCount,
                (int) Math.min(threadCount, seedCount),
                seed -> Simulation.runScenario(seed, drawScenario(seed), trace, MessageFilter.NONE),
                failure -> output.printProgress(failure.toString()));
        output.printResult(report, () -> formatReport(report));
        return report.violationCount() == 0 ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    private Scenario drawScenario(long seed) {
        return nodeCount == null
                ? ScenarioGenerator.drawScenario(seed, scenarioKind)
                : ScenarioGenerator.drawLargeScenario(
                        seed, scenarioKind == null ? ScenarioKind.LARGE_CLUSTER : scenarioKind, nodeCount);
    }

    private static String formatReport(SimulationReport report) {
        var table = new TextTable("COUNTER", "VALUE");
        report.coverage().forEach(table::addRow);
        var distributions = new TextTable("DISTRIBUTION", "P50", "P99", "MAX");
        report.distributions()
                .forEach((name, value) -> distributions.addRow(name, value.p50(), value.p99(), value.max()));
        String summary = String.format(
                Locale.ROOT,
                "%s%n%s%n%d seeds, %d violations%n",
                table,
                distributions,
                report.seedCount(),
                report.violationCount());
        if (report.violations().isEmpty()) {
            return summary;
        }
        SimulationReport.FailedSeed first = report.violations().getFirst();
        return summary
                + String.format(
                        Locale.ROOT,
                        "To trace the first, repeat the command with: --seeds 1 --first-seed %d --trace",
                        first.seed());
    }
}
