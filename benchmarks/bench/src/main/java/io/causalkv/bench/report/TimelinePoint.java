package io.causalkv.bench.report;

import io.causalkv.bench.admin.NodeMonitor;
import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.measure.NodeOutcomes;
import io.causalkv.bench.measure.NodeOutcomes.Kind;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.measure.Series;
import io.causalkv.core.ErrorCode;
import java.util.List;
import java.util.Map;

/**
 * One second of a run. Latencies are in milliseconds.
 *
 * @param throughput successful operations
 * @param p99 of all successful operations
 * @param p999 of all successful operations
 * @param refusals refused and indeterminate operations
 * @param avoidableRefusals known only after the run
 * @param servable all operations but the required refusals, which are known only after the run
 * @param startDelayP99 from the scheduled time of an arrival until the generator started it
 * @param replayedSessions the workload's displaced sessions that sent their request in this second
 * @param serverResidentBytes the sum over the nodes that answered
 */
public record TimelinePoint(
        int second,
        long throughput,
        double p99,
        double p999,
        long refusals,
        Map<ErrorCode, Long> errors,
        long avoidableRefusals,
        double withinBudgetFraction,
        long servable,
        long withinBudget,
        double servableWithinBudgetFraction,
        BenchReport.BudgetMisses budgetMisses,
        long failedReads,
        long failedWrites,
        double localReadP99,
        double remoteReadP99,
        double writeP99,
        double startDelayP99,
        double startDelayMax,
        double visibilityMaxMs,
        double tokenBytesP99,
        long replayedSessions,
        double serverCores,
        long serverResidentBytes,
        long serverHeapBytes,
        List<NodePoint> nodes) {

    /** Summarizes a second of the run, or of the warm-up, in which the nodes are not monitored. */
    public static TimelinePoint of(int second, Sample sample, NodeMonitor monitor) {
        return of(second, sample, 0, sample.getCount(Counter.OK) + sample.countFailures(), monitor);
    }

    static TimelinePoint of(
            int second, Sample sample, long avoidableRefusals, long servableCount, NodeMonitor monitor) {
        NodeOutcomes outcomes = sample.sumOutcomes();
        Percentiles startDelay = Percentiles.ofMicros(sample.getHistogram(Series.START_DELAY));
        Percentiles latency = Percentiles.ofMicros(sample.combineLatencies());
        return new TimelinePoint(
                second,
                sample.getCount(Counter.OK),
                latency.p99(),
                latency.p999(),
                sample.countFailures(),
                sample.getErrorCounts(),
                avoidableRefusals,
                sample.computeWithinBudgetFraction(),
                servableCount,
                sample.countWithinBudget(),
                (double) sample.countWithinBudget() / Math.max(1, servableCount),
                BenchReport.BudgetMisses.of(outcomes),
                outcomes.getCount(Kind.FAILED_READ),
                outcomes.getCount(Kind.FAILED_WRITE),
                Percentiles.ofMicros(sample.getHistogram(Series.LOCAL_READ)).p99(),
                Percentiles.ofMicros(sample.getHistogram(Series.REMOTE_READ)).p99(),
                Percentiles.ofMicros(sample.getHistogram(Series.WRITE)).p99(),
                startDelay.p99(),
                startDelay.max(),
                Percentiles.ofMicros(sample.getHistogram(Series.VISIBILITY)).max(),
                Percentiles.of(sample.getHistogram(Series.TOKEN_BYTES), 1).p99(),
                sample.getCount(Counter.REPLAYED_SESSIONS),
                second < 0 ? 0 : monitor.getCpuCores(second),
                second < 0 ? 0 : monitor.getResidentBytes(second),
                second < 0 ? 0 : monitor.getHeapBytes(second),
                NodePoint.listWorstNodes(second, sample, monitor));
    }
}
