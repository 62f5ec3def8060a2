package io.causalkv.bench.report;

import io.causalkv.bench.admin.NodeMonitor;
import io.causalkv.bench.admin.NodeUsage;
import io.causalkv.bench.checkout.CheckoutReport;
import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.measure.Series;
import io.causalkv.bench.measure.Timeline;
import io.causalkv.bench.plan.FaultSchedule;
import io.causalkv.bench.plan.RunClock;
import io.causalkv.bench.plan.RunPlan;
import io.causalkv.bench.report.BenchReport.Resources;
import io.causalkv.bench.verify.Convergence;
import io.causalkv.bench.workload.Workload;
import io.causalkv.checker.CheckResult;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes a {@link BenchReport} from the measurements of a run that has ended. */
public final class ReportBuilder {
    private final RunPlan plan;
    private final int durationSeconds;
    private final Timeline timeline;
    private final NodeMonitor monitor;
    private final CheckResult check;
    private final List<NodeUsage> nodes;
    private final double stealFraction;
    /** Includes the operations that completed after the end. */
    private final Sample total;
    /** Excludes them, so that a backlog does not raise a rate. */
    private final Sample timed;

    public ReportBuilder(RunPlan plan, Timeline timeline, NodeMonitor monitor, CheckResult check)
            throws InterruptedException {
        this.plan = plan;
        this.timeline = timeline;
        this.monitor = monitor;
        this.check = check;
        durationSeconds = plan.workload().durationSeconds();
        nodes = monitor.awaitUsage();
        stealFraction = monitor.awaitStealFraction();
        total = timeline.sumSamples(second -> true);
        timed = timeline.sumSamples(second -> second < durationSeconds);
    }

    public BenchReport buildReport(
            Instant startTime,
            @Nullable Convergence convergence,
            @Nullable CheckoutReport checkout,
            double storedLogicalBytes,
            List<String> problems) {
        double opsPerSecond = (double) timed.getCount(Counter.OK) / durationSeconds;
        long readCount = total.getHistogram(Series.LOCAL_READ).getTotalCount()
                + total.getHistogram(Series.REMOTE_READ).getTotalCount();
        Resources resources = summarizeResources(storedLogicalBytes);
        List<TimelinePoint> points = IntStream.range(0, durationSeconds)
                .mapToObj(this::summarizeSecond)
                .toList();
        return new BenchReport(
                describeRun(startTime),
                check.getViolationCount() == 0 && problems.isEmpty(),
                check.getViolationCount(),
                new BenchReport.Operations(
                        total.getCount(Counter.OK),
                        total.getCount(Counter.REFUSED),
                        total.getCount(Counter.INDETERMINATE),
                        total.getCount(Counter.NOT_STARTED),
                        total.getErrorCounts()),
                countAvoidable(second -> true),
                opsPerSecond,
                divideOrZero(
                        opsPerSecond - (double) timed.getCount(Counter.CACHED_READS) / durationSeconds,
                        resources.serverCores()),
                summarizeLatencies(total),
                total.computeWithinBudgetFraction(),
                divideOrZero((double) total.countWithinBudget(), (double) countServable(total, second -> true)),
                summarizeSteadySeconds(points),
                divideOrZero((double) total.getCount(Counter.CACHED_READS), (double) readCount),
                BenchReport.BudgetMisses.of(total.sumOutcomes()),
                summarizeDurations(total, Series.VISIBILITY),
                summarizeDurations(total, Series.VISIBILITY_EXCESS),
                summarizeDurations(total, Series.REBIND),
                Percentiles.of(total.getHistogram(Series.TOKEN_BYTES), 1),
                convergence == null ? null : convergence.agreedSeconds(),
                convergence == null ? null : convergence.confirmedSeconds(),
                convergence == null ? null : convergence.evaluateLimit(),
                total.getCount(Counter.CHAINS_OBSERVED),
                total.getCount(Counter.CHAINS_STARTED),
                total.getCount(Counter.ROAMS),
                total.getCount(Counter.REPLAYED_SESSIONS),
                summarizeOutage(),
                checkout,
                resources,
                new BenchReport.Checks(
                        check.operationCount(),
                        check.replicaItemCount(),
                        check.refusals().judgedCount(),
                        total.getCount(Counter.EXPIRED_PROBES),
                        check.violationCounts(),
                        check.examples(),
                        check.refusals().examples(),
                        List.copyOf(problems)),
                listFaults(),
                nodes,
                points);
    }

    private BenchReport.Run describeRun(Instant startTime) {
        Workload workload = plan.workload();
        return new BenchReport.Run(
                workload.name(),
                workload.seed(),
                startTime.truncatedTo(ChronoUnit.MILLIS).toString(),
                durationSeconds,
                plan.warmUpSeconds(),
                workload.rate(),
                workload.userCount(),
                plan.dataset().getPreloadedKeyCount(),
                plan.homes().size(),
                plan.map().getNodes().size());
    }

    /** An operation that was never sent is not in the history. It counts as avoidable in any second that is judged. */
    private long countAvoidable(IntPredicate secondFilter) {
        long judgedCount = sumCounts(check.refusals().avoidableCountsBySecond(), secondFilter);
        IntPredicate isJudged = second ->
                plan.schedule().isJudged(second * RunClock.MICROS_PER_SECOND, second * RunClock.MICROS_PER_SECOND);
        return judgedCount + timeline.sumSamples(secondFilter.and(isJudged)).getCount(Counter.NOT_STARTED);
    }

    /** Counts the operations of {@code sample}, the sum of the seconds in {@code secondFilter}, without required refusals. */
    private long countServable(Sample sample, IntPredicate secondFilter) {
        long requiredCount = sumCounts(check.refusals().judgedCountsBySecond(), secondFilter)
                - sumCounts(check.refusals().avoidableCountsBySecond(), secondFilter)
                + sample.getCount(Counter.UNJUDGED_REQUIRED_FAILURES);
        return sample.getCount(Counter.OK) + sample.countFailures() - requiredCount;
    }

    private static long sumCounts(Map<Long, Long> countsBySecond, IntPredicate secondFilter) {
        return countsBySecond.entrySet().stream()
                .filter(entry -> secondFilter.test(entry.getKey().intValue()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private TimelinePoint summarizeSecond(int second) {
        Sample sample = timeline.getSample(second);
        IntPredicate secondFilter = other -> other == second;
        return TimelinePoint.of(
                second, sample, countAvoidable(secondFilter), countServable(sample, secondFilter), monitor);
    }

    private BenchReport.@Nullable SteadySeconds summarizeSteadySeconds(List<TimelinePoint> points) {
        List<TimelinePoint> steadyPoints = points.stream()
                .filter(point -> point.servable() > 0 && plan.schedule().isSteady(point.second()))
                .toList();
        long servableCount =
                steadyPoints.stream().mapToLong(TimelinePoint::servable).sum();
        long withinBudgetCount =
                steadyPoints.stream().mapToLong(TimelinePoint::withinBudget).sum();
        return steadyPoints.stream()
                .min(Comparator.comparingDouble(TimelinePoint::servableWithinBudgetFraction))
                .map(worst -> new BenchReport.SteadySeconds(
                        steadyPoints.size(),
                        (double) withinBudgetCount / servableCount,
                        worst.second(),
                        worst.servableWithinBudgetFraction()))
                .orElse(null);
    }

    private Resources summarizeResources(double storedLogicalBytes) {
        long logicalBytes = timed.getCount(Counter.WRITTEN_BYTES);
        return new Resources(
                nodes.stream().mapToDouble(NodeUsage::cpuCores).sum(),
                timed.getCount(Counter.GENERATOR_CPU_NANOS) / 1e9 / durationSeconds,
                summarizeDurations(total, Series.START_DELAY),
                divideOrZero(
                        nodes.stream().mapToDouble(NodeUsage::peerSentBytes).sum(), (double) logicalBytes),
                divideOrZero(
                        nodes.stream().mapToDouble(NodeUsage::diskWrittenBytes).sum(), (double) logicalBytes),
                divideOrZero(nodes.stream().mapToDouble(NodeUsage::storeBytes).sum(), storedLogicalBytes),
                divideOrZero(
                        nodes.stream()
                                .mapToDouble(NodeUsage::lookupDiskReadCount)
                                .sum(),
                        nodes.stream().mapToDouble(NodeUsage::diskLookupCount).sum()),
                nodes.stream().mapToLong(NodeUsage::maxResidentBytes).max().orElse(0),
                stealFraction);
    }

    private BenchReport.@Nullable Outage summarizeOutage() {
        IntPredicate hasFault = second -> !plan.schedule()
                .getPeriodAt(second * RunClock.MICROS_PER_SECOND)
                .getFaults()
                .isEmpty();
        long secondCount = IntStream.range(0, durationSeconds).filter(hasFault).count();
        if (secondCount == 0) {
            return null;
        }
        Sample sample = timeline.sumSamples(hasFault);
        long okCount = sample.getCount(Counter.OK);
        return new BenchReport.Outage(
                (double) okCount / secondCount,
                countAvoidable(hasFault),
                divideOrZero((double) sample.countWithinBudget(), (double) okCount),
                summarizeLatencies(sample),
                summarizeDurations(sample, Series.VISIBILITY),
                Percentiles.of(sample.getHistogram(Series.TOKEN_BYTES), 1));
    }

    private List<BenchReport.FaultWindow> listFaults() {
        return plan.workload().faults().stream()
                .map(fault -> new BenchReport.FaultWindow(
                        (double) FaultSchedule.getStartMicros(fault) / RunClock.MICROS_PER_SECOND,
                        (double) plan.schedule().getHealMicros(fault) / RunClock.MICROS_PER_SECOND,
                        fault.fault().toString()))
                .toList();
    }

    private static BenchReport.Latencies summarizeLatencies(Sample sample) {
        return new BenchReport.Latencies(
                summarizeDurations(sample, Series.LOCAL_READ),
                summarizeDurations(sample, Series.REMOTE_READ),
                summarizeDurations(sample, Series.WRITE));
    }

    private static Percentiles summarizeDurations(Sample sample, Series series) {
        return Percentiles.ofMicros(sample.getHistogram(series));
    }

    private static double divideOrZero(double dividend, double divisor) {
        return divisor == 0 ? 0 : dividend / divisor;
    }
}
