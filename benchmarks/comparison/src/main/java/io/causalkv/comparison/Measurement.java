package io.causalkv.comparison;

import java.util.Locale;

/**
 * One system's figures in one round. CPU time is user and system time of all its server processes.
 *
 * @param failedCount operations that returned an error; the rates count only the others
 * @param violationCount for causalkv, the history checker's count; for a peer, missing or corrupt values
 */
record Measurement(
        double opsPerSecond,
        double opsPerServerCpuSecond,
        double readP99Ms,
        double writeP99Ms,
        long failedCount,
        long violationCount) {

    String formatSummary() {
        return String.format(
                Locale.ROOT,
                "%,.0f ops/s, %,.0f ops per CPU second, p99 %.1f ms (read) and %.1f ms (write), %d failed",
                opsPerSecond,
                opsPerServerCpuSecond,
                readP99Ms,
                writeP99Ms,
                failedCount);
    }
}
