package io.causalkv.bench.demo;

import static io.causalkv.bench.report.ReportSummary.formatValues;

import io.causalkv.bench.BenchRun;
import io.causalkv.bench.RunListener;
import io.causalkv.bench.admin.ClusterAccess;
import io.causalkv.bench.admin.FaultApplier;
import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.demo.Screen.Style;
import io.causalkv.bench.load.GeneratorOptions;
import io.causalkv.bench.load.LoadGenerator;
import io.causalkv.bench.plan.FaultPeriod;
import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.bench.plan.GeneratorShare;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.report.BenchReport;
import io.causalkv.bench.report.ReportSummary;
import io.causalkv.bench.report.TimelinePoint;
import io.causalkv.bench.workload.Workload;
import io.causalkv.bench.workload.WorkloadOverrides;
import io.causalkv.bench.workload.WorkloadReader;
import io.causalkv.checker.history.History;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.core.map.Site;
import io.causalkv.topology.Topology;
import io.causalkv.topology.placement.Availability;
import io.causalkv.topology.yaml.YamlValue;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;

/** Runs the demo's workload on a temporary cluster, and narrates it. */
public final class Demo implements RunListener {
    private static final int WARM_UP_SECONDS = 6;
    /** A tick of 2 ms halves the idle cost of the generator, which matters on two cores. */
    private static final GeneratorOptions GENERATOR_OPTIONS = new GeneratorOptions(GeneratorShare.WHOLE, 0, 2000);
    /** The number of cores that carry {@link #FULL_RATE} with ample headroom. */
    private static final double FULL_SCALE_CORES = 24;

    private static final double FULL_RATE = 30_000;
    private static final int USERS_PER_OPERATION_RATE = 4;
    /** Without a terminal, the traffic is printed at this interval. */
    private static final int LOGGED_INTERVAL_SECONDS = 2;

    private final RunPlan plan;
    private final Screen screen;
    private final Dashboard dashboard;
    private final CompletableFuture<RunClock> clock = new CompletableFuture<>();
    // The story and the faults follow these events, not the clock, so that their order holds on a slow machine.
    private final CountDownLatch listingEdited = new CountDownLatch(1);
    private final CountDownLatch outageStarted = new CountDownLatch(1);
    private final CountDownLatch converged = new CountDownLatch(1);

    /** The outcome of the checked load, and whether that and the buyer's story both passed. */
    public record Result(BenchReport report, boolean passed) {}

    private Demo(RunPlan plan, Screen screen) {
        this.plan = plan;
        this.screen = screen;
        dashboard = new Dashboard(plan, screen);
    }

    /** Runs the demo. {@code interactive} is whether {@code writer} is a terminal with colors and Unicode. */
    public static Result runDemo(Topology topology, YamlValue workloadFile, PrintWriter writer, boolean interactive)
            throws IOException, InterruptedException {
        var screen = new Screen(writer, interactive);
        screen.printLine(
                screen.applyStyle(Style.BOLD, "causalkv demo: a marketplace loses two failure groups at once"));
        screen.printLine(formatValues(
                "Starting %d sites, each a process with its own disk, and WAN delays between them...",
                topology.sites().size()));
        try (LocalCluster local = LocalCluster.startTemporary(new ClusterOptions(topology))) {
            var cluster = TargetCluster.connect(ClusterAccess.ofLocal(local, ClusterAccess.DEFAULT_TIMEOUT));
            Workload workload = new WorkloadReader(cluster.getMap(), scaleToMachine()).readWorkload(workloadFile);
            return new Demo(RunPlan.of(workload, cluster.getMap(), WARM_UP_SECONDS), screen).executeRun(cluster, local);
        }
    }

    @Override
    public void handlePreload(long loadedCount, long keyCount) {
        dashboard.showProgress("loading keys", loadedCount, keyCount);
    }

    @Override
    public void handleStart(Instant startTime, RunClock runClock) {
        clock.complete(runClock);
    }

    @Override
    public void handleSecond(TimelinePoint point) {
        if (point.second() < 0) {
            dashboard.showProgress("warming up", WARM_UP_SECONDS + point.second() + 1, WARM_UP_SECONDS);
            return;
        }
        dashboard.addPoint(point);
        if (!screen.isInteractive() && (point.second() + 1) % LOGGED_INTERVAL_SECONDS == 0) {
            printEvent(
                    Style.DIM,
                    formatValues(
                            "  %,d ops/s, p99 %.0f ms, %,d refused",
                            point.throughput(), point.p99(), point.refusals()));
        }
    }

    @Override
    public void handleFaults(FaultSchedule.Event event) {
        FaultPeriod period = plan.schedule().getPeriodAt(event.timeMicros());
        dashboard.showPeriod(period);
        if (event.injected().isEmpty()) {
            printEvent(Style.YELLOW, "POWER RETURNS: the sites restart from their disks and catch up under load");
            return;
        }
        List<Site> downSites = plan.homes().stream()
                .filter(site -> period.isSiteDown(site.id()))
                .toList();
        printEvent(
                Style.RED,
                formatValues(
                        "POWER LOSS in %s: %s are down",
                        event.injected().stream()
                                .map(fault -> fault.target().name())
                                .collect(Collectors.joining(" and ")),
                        downSites.stream().map(Site::name).collect(Collectors.joining(", "))));
        var availability = Availability.computeAvailability(plan.map(), nodeId -> !period.isNodeDown(nodeId));
        printEvent(
                Style.RED,
                formatValues(
                        "%.0f%% of keys stay readable; the %.0f%% with one replica left refuse writes",
                        100 * availability.readable(), 100 * (availability.readable() - availability.writable())));
        outageStarted.countDown();
    }

    @Override
    public void handleConvergence(double seconds) {
        dashboard.showConvergence();
        printEvent(Style.GREEN, formatValues("All replicas hold the same values, %.1f s after the heal", seconds));
        converged.countDown();
    }

    @Override
    public void handleStep(String description) {
        dashboard.showStatus(description + "...");
    }

    /** The rate grows faster than the cores, because the idle nodes already take a share of a small machine. */
    private static WorkloadOverrides scaleToMachine() {
        double scale = Math.min(1, Math.pow(Runtime.getRuntime().availableProcessors() / FULL_SCALE_CORES, 1.6));
        int rate = 100 * (int) Math.ceil(FULL_RATE * scale / 100);
        return new WorkloadOverrides((double) rate, null, null, rate * USERS_PER_OPERATION_RATE, Math.max(0.05, scale));
    }

    private Result executeRun(TargetCluster cluster, LocalCluster local) throws IOException, InterruptedException {
        screen.printLine(formatValues(
                "%,d users send %,.0f operations a second to %,d keys. Every answer is checked.\n",
                plan.workload().userCount(),
                plan.workload().rate(),
                plan.dataset().getKeyCount()));
        try (var history = new History();
                var generator = new LoadGenerator(plan, cluster.getAccess(), GENERATOR_OPTIONS, history)) {
            var story = new FutureTask<>(() -> playStory(cluster.getAccess()));
            Thread.ofPlatform().daemon().name("story").start(story);
            FaultApplier localFaults = FaultApplier.createLocal(local);
            FaultApplier faults = (injected, healed) -> {
                listingEdited.await();
                localFaults.applyFaults(injected, healed);
            };
            try {
                BenchReport report = new BenchRun(plan, cluster, faults, this).executeRun(generator, history, null);
                converged.countDown();
                boolean storyPassed = awaitStory(story);
                dashboard.closePanel();
                screen.printLine("\n" + ReportSummary.formatFigures(report) + "\n");
                if (!report.passed()) {
                    screen.printLine(ReportSummary.formatFindings(report));
                }
                boolean passed = report.passed() && storyPassed;
                String verdict = ReportSummary.formatVerdict(report) + (storyPassed ? "" : ", but the story FAILED");
                screen.printLine(screen.applyStyle(passed ? Style.GREEN : Style.RED, verdict));
                return new Result(report, passed);
            } finally {
                story.cancel(true);
                screen.setPanel(List.of());
            }
        }
    }

    private boolean playStory(ClusterAccess access)
            throws InterruptedException, ExecutionException, BuyerStory.UnexpectedValueException {
        try (var story = new BuyerStory(access, event -> printEvent(Style.BOLD, event))) {
            clock.get().sleepUntil(0);
            story.editListing();
            listingEdited.countDown();
            outageStarted.await();
            story.readAfterRebind();
            converged.await();
            story.readAfterHeal();
            return true;
        } finally {
            listingEdited.countDown();
        }
    }

    private boolean awaitStory(FutureTask<Boolean> story) throws InterruptedException {
        try {
            return story.get();
        } catch (ExecutionException e) {
            printEvent(Style.RED, "The story ended early: " + e.getCause());
            return false;
        }
    }

    private void printEvent(Style style, String text) {
        double seconds = (double) clock.join().getMicros() / RunClock.MICROS_PER_SECOND;
        screen.printLine(
                screen.applyStyle(Style.DIM, formatValues("%5.1f s  ", seconds)) + screen.applyStyle(style, text));
    }
}
