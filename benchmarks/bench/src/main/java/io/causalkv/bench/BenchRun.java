package io.causalkv.bench;

import io.causalkv.bench.admin.FaultApplier;
import io.causalkv.bench.admin.NodeMonitor;
import io.causalkv.bench.admin.TargetCluster;
import io.causalkv.bench.checkout.CheckoutLoad;
import io.causalkv.bench.checkout.CheckoutReport;
import io.causalkv.bench.load.LoadSource;
import io.causalkv.bench.measure.Timeline;
import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.report.BenchReport;
import io.causalkv.bench.report.ReportBuilder;
import io.causalkv.bench.report.ReportSummary;
import io.causalkv.bench.report.TimelinePoint;
import io.causalkv.bench.verify.Convergence;
import io.causalkv.bench.verify.ConvergenceProbe;
import io.causalkv.bench.verify.RefusalEvidence;
import io.causalkv.bench.verify.ReplicaReader;
import io.causalkv.bench.workload.Checkout;
import io.causalkv.checker.CheckResult;
import io.causalkv.checker.HistoryChecker;
import io.causalkv.checker.history.History;
import io.causalkv.cluster.Fault;
import io.causalkv.core.context.Context;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One run of a workload: preload, warm-up, load with faults, comparison of the replicas, and check of the history. */
public final class BenchRun {
    /** The time between the preload and the warm-up, in which the generators create their sessions. */
    private static final Duration SETUP_TIME = Duration.ofSeconds(1);
    /** How long after a second its results are expected to have arrived. */
    private static final long PROGRESS_DELAY_MICROS = 300_000;

    private static final Duration FINAL_AGREEMENT_TIMEOUT = Duration.ofSeconds(30);

    private final RunPlan plan;
    private final TargetCluster cluster;
    private final FaultApplier faultApplier;
    private final RunListener listener;
    private final Timeline timeline = new Timeline();

    public BenchRun(RunPlan plan, TargetCluster cluster, FaultApplier faultApplier, RunListener listener) {
        this.plan = plan;
        this.cluster = cluster;
        this.faultApplier = faultApplier;
        this.listener = listener;
        plan.workload().faults().forEach(scheduled -> faultApplier.checkSupport(scheduled.fault()));
    }

    /**
     * Performs the run.
     *
     * @param history the history that {@code source} records into
     * @param plannedStart the wall-clock time of time 0, or null to start as soon as the preload allows
     */
    public BenchReport executeRun(LoadSource source, History history, @Nullable Instant plannedStart)
            throws IOException, InterruptedException {
        Checkout checkout = plan.workload().checkout();
        if (checkout == null) {
            return runPhases(source, null, history, plannedStart);
        }
        try (var buyers = new CheckoutLoad(plan, checkout, cluster.getAccess())) {
            buyers.writeStock();
            return runPhases(source, buyers, history, plannedStart);
        }
    }

    private BenchReport runPhases(
            LoadSource source, @Nullable CheckoutLoad buyers, History history, @Nullable Instant plannedStart)
            throws IOException, InterruptedException {
        history.setKeyNames(keyId -> plan.dataset().createKey(keyId).toString());
        Context startContext = source.preloadKeys(
                count -> listener.handlePreload(count, plan.dataset().getPreloadedKeyCount()));
        Instant startTime = chooseStartTime(plannedStart);
        var clock = new RunClock(startTime);
        listener.handleStart(startTime, clock);
        var evidence = new RefusalEvidence(plan, cluster);
        var replicas = new ReplicaReader(cluster, plan.dataset());
        try (var monitor = new NodeMonitor(cluster, clock, plan.workload().durationSeconds())) {
            Optional<Convergence> convergence;
            CheckoutReport checkout;
            try (ExecutorService tasks = Executors.newCachedThreadPool()) {
                try {
                    tasks.execute(() -> evidence.collectEvidence(clock));
                    var _ = tasks.submit(replicas::warmUpLookups);
                    Future<?> progress = tasks.submit(() -> reportProgress(clock, monitor));
                    Future<?> load = tasks.submit(() -> {
                        source.runLoad(startTime, startContext, result -> {
                            timeline.addSample(result.second(), result.sample());
                            evidence.addRefusedKeys(result.second(), result.refusedKeyIds());
                        });
                        return true;
                    });
                    Future<CheckoutReport> purchases =
                            buyers == null ? null : tasks.submit(() -> buyers.runPurchases(clock));
                    var probe = new ConvergenceProbe(cluster, plan, clock, plan.getEndMicros() + PROGRESS_DELAY_MICROS);
                    Future<Optional<Convergence>> comparison =
                            tasks.submit(() -> probe.measureConvergence(listener::handleConvergence));
                    applyFaults(clock, load);
                    awaitTask(load);
                    awaitTask(progress);
                    checkout = purchases == null ? null : awaitTask(purchases);
                    listener.handleStep("comparing the replicas");
                    convergence = awaitTask(comparison);
                    replicas.awaitEqualDigests(FINAL_AGREEMENT_TIMEOUT);
                } finally {
                    tasks.shutdownNow();
                }
            }
            List<String> problems = new ArrayList<>(replicas.recordContents(history));
            if (buyers != null) {
                problems.addAll(buyers.listProblems());
            }
            if (convergence.isEmpty()) {
                problems.add("the replicas did not converge");
            } else if (convergence.get().evaluateLimit() == Convergence.LimitResult.MISSED) {
                problems.add(ReportSummary.formatValues(
                        "the replicas still differed after %.1f s",
                        convergence.get().differedSeconds()));
            }
            listener.handleStep("checking the history");
            CheckResult check = HistoryChecker.checkHistory(history, evidence);
            return new ReportBuilder(plan, timeline, monitor, check)
                    .buildReport(startTime, convergence.orElse(null), checkout, replicas.getLogicalBytes(), problems);
        }
    }

    private Instant chooseStartTime(@Nullable Instant plannedStart) throws IOException {
        Instant earliest = Instant.now().plus(SETUP_TIME).plusSeconds(plan.warmUpSeconds());
        if (plannedStart != null && plannedStart.isBefore(earliest)) {
            throw new IOException("the planned start is %s, but after the preload and the warm-up the earliest is %s"
                    .formatted(plannedStart, earliest));
        }
        return plannedStart == null ? earliest : plannedStart;
    }

    private void applyFaults(RunClock clock, Future<?> load) throws IOException, InterruptedException {
        List<Fault> active = new ArrayList<>();
        try {
            for (FaultSchedule.Event event : plan.schedule().getEvents()) {
                while (clock.getMicros() < event.timeMicros()) {
                    if (load.isDone()) {
                        awaitTask(load);
                    }
                    clock.sleepUntil(Math.min(event.timeMicros(), clock.getMicros() + RunClock.MICROS_PER_SECOND));
                }
                faultApplier.applyFaults(event.injected(), event.healed());
                active.addAll(event.injected());
                event.healed().forEach(active::remove);
                listener.handleFaults(event);
            }
        } finally {
            // A cluster that outlives a failed run must not keep its faults.
            if (!active.isEmpty()) {
                faultApplier.applyFaults(List.of(), active);
            }
        }
    }

    private boolean reportProgress(RunClock clock, NodeMonitor monitor) throws InterruptedException {
        for (int second = -plan.warmUpSeconds(); second < plan.workload().durationSeconds(); second++) {
            clock.sleepUntil((second + 1) * RunClock.MICROS_PER_SECOND + PROGRESS_DELAY_MICROS);
            listener.handleSecond(TimelinePoint.of(second, timeline.getSample(second), monitor));
        }
        return true;
    }

    private static <T> T awaitTask(Future<T> task) throws IOException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw new IllegalStateException(String.valueOf(e.getCause()), e);
        }
    }
}
