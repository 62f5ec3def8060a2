package io.causalkv.bench.report;

import io.causalkv.bench.checkout.CheckoutReport;
import io.causalkv.bench.verify.Convergence;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The figures of a report as labelled lines, for the terminal and for the HTML page. */
public final class ReportSummary {
    private static final int MAX_REFUSAL_EXAMPLES = 3;

    private ReportSummary() {}

    public static String formatText(BenchReport report) {
        return Stream.of(formatTitle(report), formatFigures(report), formatFindings(report), formatVerdict(report))
                .filter(section -> !section.isEmpty())
                .collect(Collectors.joining("\n\n"));
    }

    public static String formatFigures(BenchReport report) {
        return listFigures(report).entrySet().stream()
                .map(figure -> "  %-22s%s".formatted(figure.getKey(), figure.getValue()))
                .collect(Collectors.joining("\n"));
    }

    /** Formats examples of avoidable refusals and violations, and any other problems. Empty if there is none. */
    public static String formatFindings(BenchReport report) {
        BenchReport.Checks checks = report.checks();
        return Stream.concat(
                        checks.avoidableRefusals().stream()
                                .limit(MAX_REFUSAL_EXAMPLES)
                                .map("avoidable refusal: "::concat),
                        Stream.concat(checks.violations().stream().map(Object::toString), checks.problems().stream()))
                .collect(Collectors.joining("\n"));
    }

    public static String formatTitle(BenchReport report) {
        BenchReport.Run run = report.run();
        return formatValues(
                "%s: %,d nodes at %d sites, %,d keys, %,d users, %s for %d s, seed %d",
                run.workload(),
                run.nodeCount(),
                run.siteCount(),
                run.keyCount(),
                run.users(),
                run.rateOpsS() == 0 ? "closed loop" : formatValues("%,.0f ops/s", run.rateOpsS()),
                run.durationS(),
                run.seed());
    }

    public static String formatVerdict(BenchReport report) {
        return formatValues(
                "%s: %,d violations in %,d checked operations and %,d replica items%s",
                report.passed() ? "PASSED" : "FAILED",
                report.violationCount(),
                report.checks().operationCount(),
                report.checks().replicaItemCount(),
                formatLimitResult(report.convergenceLimit()));
    }

    /** {@code result} is null if the replicas never agreed. */
    static String formatLimitResult(Convergence.@Nullable LimitResult result) {
        String limit =
                String.format(Locale.ROOT, "promise P6's limit of %d s for convergence", Convergence.LIMIT_SECONDS);
        return switch (result) {
            case null -> "; the replicas did not converge";
            case MET -> "";
            case MISSED -> "; %s was missed".formatted(limit);
            case UNPROVED -> "; the comparison proves neither that %s was met nor that it was missed".formatted(limit);
        };
    }

    static SequencedMap<String, String> listFigures(BenchReport report) {
        var figures = new LinkedHashMap<String, String>();
        BenchReport.Operations operations = report.operations();
        BenchReport.Resources resources = report.resources();
        figures.put(
                "throughput",
                formatValues(
                        "%,.0f ops/s, %,.0f per server CPU second",
                        report.opsPerSecond(), report.opsPerServerCpuSecond()));
        figures.put(
                "operations",
                formatValues(
                        "%,d ok, %,d refused, %,d indeterminate; %,d avoidable refusals",
                        operations.ok(), operations.refused(), operations.indeterminate(), report.avoidableRefusals()));
        if (operations.refused() + operations.indeterminate() > 0) {
            var causes = new LinkedHashMap<Object, Long>(operations.errors());
            if (operations.notStarted() > 0) {
                causes.put("no idle session", operations.notStarted());
            }
            figures.put("failures", formatCounts(causes));
        }
        figures.put(
                "within the budget",
                formatValues(
                        "%.2f%% of all operations, %.2f%% of the servable ones",
                        100 * report.withinBudgetFraction(), 100 * report.servableWithinBudgetFraction()));
        BenchReport.SteadySeconds steady = report.steadySeconds();
        if (steady != null) {
            figures.put(
                    "  in steady seconds",
                    formatValues(
                            "%.2f%% of the servable ones, %.2f%% in the worst (second %d)",
                            100 * steady.servableWithinBudgetFraction(),
                            100 * steady.worstSecondFraction(),
                            steady.worstSecond()));
        }
        addDurations(figures, "local read", report.latencyMs().localRead());
        addDurations(figures, "remote read", report.latencyMs().remoteRead());
        addDurations(figures, "write", report.latencyMs().write());
        addDurations(figures, "visibility", report.visibilityMs());
        addDurations(figures, "  beyond the transit", report.visibilityExcessMs());
        addDurations(figures, "rebind", report.rebindMs());
        figures.put("token", formatBytes(report.tokenBytes()));
        BenchReport.Outage outage = report.outage();
        if (outage != null) {
            figures.put(
                    "during faults",
                    formatValues(
                            "%,.0f ops/s, %.2f%% of them within the budget; %,d avoidable refusals",
                            outage.opsPerSecond(), 100 * outage.withinBudgetFraction(), outage.avoidableRefusals()));
            addDurations(figures, "  visibility", outage.visibilityMs());
            figures.put("  token", formatBytes(outage.tokenBytes()));
        }
        CheckoutReport checkout = report.checkout();
        if (checkout != null) {
            addCheckout(figures, checkout);
        }
        if (report.chainsStarted() > 0) {
            figures.put("chains", formatValues("%,d observed of %,d", report.chainsObserved(), report.chainsStarted()));
        }
        if (report.replayedSessions() > 0) {
            figures.put("displaced sessions", formatValues("%,d replayed", report.replayedSessions()));
        }
        Double convergence = report.convergenceS();
        Double confirmed = report.convergenceConfirmedS();
        figures.put(
                "convergence",
                convergence == null || confirmed == null
                        ? "not reached"
                        : formatValues(
                                "%.1f s after the %s; confirmed at %.1f s",
                                convergence, report.faults().isEmpty() ? "load" : "last heal", confirmed));
        figures.put(
                "CPU",
                formatValues(
                        "nodes %.2f cores, generator %.2f cores (its p99 delay: %.1f ms)",
                        resources.serverCores(),
                        resources.generatorCores(),
                        resources.generatorDelayMs().p99()));
        figures.put(
                "per byte written",
                formatValues(
                        "%.2f bytes between nodes, %.2f bytes to disk",
                        resources.peerBytesPerLogicalByte(), resources.diskBytesPerLogicalByte()));
        figures.put(
                "stores",
                formatValues(
                        "%.2f bytes on disk per byte, %.2f disk reads per cache miss",
                        resources.storedBytesPerLogicalByte(), resources.diskReadsPerMiss()));
        figures.put("node memory", formatValues("%,d MiB resident at most", resources.maxNodeResidentBytes() >> 20));
        if (report.violationCount() > 0) {
            figures.put("violations", formatCounts(report.checks().violationCounts()));
        }
        return figures;
    }

    private static void addCheckout(SequencedMap<String, String> figures, CheckoutReport checkout) {
        figures.put(
                "checkout",
                formatValues(
                        "%,d of %,d units sold, %,d left; %,d sold-out replies, %,d replayed receipts",
                        checkout.unitsSold(),
                        checkout.stock(),
                        checkout.unitsLeft(),
                        checkout.soldOutReplies(),
                        checkout.replayedReceipts()));
        addDurations(figures, "  transaction", checkout.transactionMs());
        addDurations(figures, "  beyond round trips", checkout.excessMs());
        if (!checkout.pauses().isEmpty()) {
            figures.put(
                    "  pauses",
                    checkout.pauses().stream()
                            .map(pause -> formatValues("%.1f s from %.1f s", pause.durationS(), pause.startS()))
                            .collect(Collectors.joining(", ")));
        }
    }

    /** Formats a second of a run as one line. */
    public static String formatPoint(TimelinePoint point) {
        return formatValues(
                "%4d s %,10d ops/s  p99 %7.1f ms  local read p99 %6.1f ms  in budget %6.2f%%  failed %,d",
                point.second(),
                point.throughput(),
                point.p99(),
                point.localReadP99(),
                100 * point.withinBudgetFraction(),
                point.refusals());
    }

    /** Formats with the same separators in every locale. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    public static String formatValues(String format, Object... values) {
        return String.format(Locale.ROOT, format, values);
    }

    private static void addDurations(Map<String, String> figures, String label, Percentiles millis) {
        if (millis.count() > 0) {
            figures.put(
                    label,
                    formatValues(
                            "p50 %6.1f   p99 %7.1f   p99.9 %7.1f   max %7.1f ms",
                            millis.p50(), millis.p99(), millis.p999(), millis.max()));
        }
    }

    private static String formatBytes(Percentiles bytes) {
        return formatValues(
                "p50 %6.0f   p99 %7.0f   p99.9 %7.0f   max %7.0f bytes",
                bytes.p50(), bytes.p99(), bytes.p999(), bytes.max());
    }

    private static String formatCounts(Map<?, Long> counts) {
        return counts.entrySet().stream()
                .map(entry -> formatValues("%,d %s", entry.getValue(), entry.getKey()))
                .collect(Collectors.joining(", "));
    }
}
