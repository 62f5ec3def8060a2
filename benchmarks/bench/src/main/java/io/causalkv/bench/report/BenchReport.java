package io.causalkv.bench.report;

import io.causalkv.bench.admin.NodeUsage;
import io.causalkv.bench.checkout.CheckoutReport;
import io.causalkv.bench.measure.NodeOutcomes;
import io.causalkv.bench.measure.NodeOutcomes.Kind;
import io.causalkv.bench.verify.Convergence;
import io.causalkv.checker.Violation;
import io.causalkv.checker.ViolationType;
import io.causalkv.core.ErrorCode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The result of a run. journal/load-generator.md defines the fields; the JSON form has their names in snake case. */
public record BenchReport(
        Run run,
        boolean passed,
        long violationCount,
        Operations operations,
        long avoidableRefusals,
        double opsPerSecond,
        double opsPerServerCpuSecond,
        Latencies latencyMs,
        double withinBudgetFraction,
        double servableWithinBudgetFraction,
        @Nullable SteadySeconds steadySeconds,
        double cachedReadFraction,
        BudgetMisses budgetMisses,
        Percentiles visibilityMs,
        Percentiles visibilityExcessMs,
        Percentiles rebindMs,
        Percentiles tokenBytes,
        @Nullable Double convergenceS,
        @Nullable Double convergenceConfirmedS,
        Convergence.@Nullable LimitResult convergenceLimit,
        long chainsObserved,
        long chainsStarted,
        long roamedSessions,
        long replayedSessions,
        @Nullable Outage outage,
        @Nullable CheckoutReport checkout,
        Resources resources,
        Checks checks,
        List<FaultWindow> faults,
        List<NodeUsage> nodes,
        List<TimelinePoint> timeline) {

    /** The parameters of the run. {@code startTime} is time 0, in ISO 8601. */
    public record Run(
            String workload,
            long seed,
            String startTime,
            int durationS,
            int warmUpS,
            double rateOpsS,
            int users,
            int keyCount,
            int siteCount,
            int nodeCount) {}

    /**
     * Final outcomes.
     *
     * @param notStarted the refused operations that found no idle session before their timeout
     */
    public record Operations(long ok, long refused, long indeterminate, long notStarted, Map<ErrorCode, Long> errors) {}

    public record Latencies(Percentiles localRead, Percentiles remoteRead, Percentiles write) {}

    /** Successful operations that took longer than their budget. */
    public record BudgetMisses(long localRead, long remoteRead, long write) {
        static BudgetMisses of(NodeOutcomes outcomes) {
            return new BudgetMisses(
                    outcomes.getCount(Kind.SLOW_LOCAL_READ),
                    outcomes.getCount(Kind.SLOW_REMOTE_READ),
                    outcomes.getCount(Kind.SLOW_WRITE));
        }
    }

    /** The seconds with a servable operation, other than the five after each fault and heal. */
    public record SteadySeconds(
            int count, double servableWithinBudgetFraction, int worstSecond, double worstSecondFraction) {}

    /**
     * The seconds in which a fault was active.
     *
     * @param withinBudgetFraction of the successful operations, because some failures are required
     */
    public record Outage(
            double opsPerSecond,
            long avoidableRefusals,
            double withinBudgetFraction,
            Latencies latencyMs,
            Percentiles visibilityMs,
            Percentiles tokenBytes) {}

    /** A logical byte is a key or value byte of an acknowledged write, or, for the stored bytes, of a replica at the end. */
    public record Resources(
            double serverCores,
            double generatorCores,
            Percentiles generatorDelayMs,
            double peerBytesPerLogicalByte,
            double diskBytesPerLogicalByte,
            double storedBytesPerLogicalByte,
            double diskReadsPerMiss,
            long maxNodeResidentBytes,
            double stealFraction) {}

    /**
     * The evidence behind the verdict.
     *
     * @param operationCount includes the warm-up and the visibility probes
     * @param problems reasons other than violations for which the run did not pass
     */
    public record Checks(
            long operationCount,
            long replicaItemCount,
            long judgedFailureCount,
            long expiredProbeCount,
            Map<ViolationType, Long> violationCounts,
            List<Violation> violations,
            List<String> avoidableRefusals,
            List<String> problems) {}

    public record FaultWindow(double startS, double endS, String description) {}
}
