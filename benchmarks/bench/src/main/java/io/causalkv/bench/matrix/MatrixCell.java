package io.causalkv.bench.matrix;

import io.causalkv.bench.report.Percentiles;
import io.causalkv.bench.report.ReportSummary;

/**
 * The timing of one combination of parameters.
 *
 * @param api "sync" (one blocking thread), "async" (closed loop), or an open loop "alone" or "beside large" values
 * @param inFlight the most calls at a time
 * @param serverCpuUsPerOp of all nodes, their idle cost and any concurrent large values included
 */
public record MatrixCell(
        String operation,
        String api,
        int valueBytes,
        String distribution,
        int inFlight,
        double opsPerSecond,
        Percentiles latencyUs,
        double serverCpuUsPerOp,
        long failureCount,
        long wrongAnswerCount) {
    public static final String HEADING = "%-10s%-13s%8s  %-10s%10s%10s%10s%10s%11s%8s%7s"
            .formatted(
                    "operation",
                    "api",
                    "bytes",
                    "keys",
                    "ops/s",
                    "p50 us",
                    "p99 us",
                    "p99.9 us",
                    "cpu us/op",
                    "failed",
                    "wrong");

    /** Formats the cell as a row under {@link #HEADING}. */
    public String formatRow() {
        return ReportSummary.formatValues(
                "%-10s%-13s%8d  %-10s%,10.0f%,10.0f%,10.0f%,10.0f%,11.1f%8d%7d",
                operation,
                api,
                valueBytes,
                distribution,
                opsPerSecond,
                latencyUs.p50(),
                latencyUs.p99(),
                latencyUs.p999(),
                serverCpuUsPerOp,
                failureCount,
                wrongAnswerCount);
    }
}
