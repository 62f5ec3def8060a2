package io.causalkv.checker;

import io.causalkv.checker.history.History;
import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;
import org.jspecify.annotations.Nullable;

/**
 * Checks every operation of a history for causal convergence (CCv), with the versions as the arbitration order, and
 * the replicas' final contents if the history has them. docs/history-format.md states the rules.
 *
 * <p>It needs about 35 bytes of heap per operation and 64 bytes of native memory per write and per session.
 */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Checks {@code history} without judging its failed operations. */
    public static CheckResult checkHistory(History history) {
        return checkHistory(history, null);
    }

    /**
     * Checks {@code history} and judges its failed operations. Only the calling thread uses {@code timeline}.
     *
     * @throws IllegalArgumentException if a token is exported twice, or imported and never exported
     */
    public static CheckResult checkHistory(History history, @Nullable FaultTimeline timeline) {
        Rows rows = history.getRows();
        var findings = new Findings(history, rows);
        var size = new HistorySize(rows);
        var writes = new WriteIndex(rows, size.keyCount, findings);
        var sources = new Sources(rows, size, writes, history.getClockErrorMicros(), findings);
        CausalOrder order = TopologicalSorter.sortRows(rows, size, sources, findings);
        var refusals = new RefusalJudge(rows, writes, sources, timeline);
        Suspects suspects = new SuspectFilter(history, writes, sources, order, refusals, findings).findSuspects();
        boolean[] isStale = ReachabilitySweep.decideSuspects(order, suspects);
        for (int suspect = 0; suspect < isStale.length; suspect++) {
            if (!isStale[suspect]) {
                continue;
            }
            int row = suspects.rows.getInt(suspect);
            if (rows.getType(row) == RowType.READ_REFUSED) {
                refusals.markNecessary(row);
            } else {
                reportStaleRead(order, suspects, suspect, findings);
            }
        }
        new ExpiryChecker(rows, writes, sources, order, findings).checkReads();
        new TransactionChecker(history, findings).checkTransactions();
        if (size.replicaItemCount > 0) {
            new ReplicaChecker(rows, writes, sources, findings).checkReplicas();
        }
        return new CheckResult(
                size.operationCount,
                size.replicaItemCount,
                findings.getCounts(),
                findings.getExamples(),
                refusals.countRefusals(order, findings));
    }

    private static void reportStaleRead(CausalOrder order, Suspects suspects, int suspect, Findings findings) {
        int row = suspects.rows.getInt(suspect);
        int key = suspects.targetKeys.getInt(suspects.targets.getInt(suspect));
        int firstWrite = suspects.targetFirstWrites.getInt(suspects.targets.getInt(suspect));
        findings.addViolation(
                ViolationType.STALE_READ,
                row,
                "a read missed a newer write in its causal past",
                () -> ChainFinder.findChain(
                        order,
                        suspects.positions.getInt(suspect),
                        row,
                        ordinal -> order.getKey(ordinal) == key && order.getSource(ordinal) >= firstWrite));
    }
}
