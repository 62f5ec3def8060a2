package io.causalkv.audit.transaction;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.Window;
import io.causalkv.audit.transaction.Attempt.Kind;
import io.causalkv.audit.transaction.Attempt.Outcome;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Checks that a transaction succeeds with all replicas but one, and that none writes with fewer. */
public final class TransactionOutcomeChecker {
    private static final Set<Kind> WRITING_KINDS = EnumSet.of(Kind.APPEND, Kind.GUARDED_APPEND, Kind.INCREMENT);
    private static final Set<Kind> OTHER_KINDS = EnumSet.of(Kind.READ_LATEST, Kind.CLAIM);

    private TransactionOutcomeChecker() {}

    public static void checkHistory(List<Attempt> history, List<Window> windows, Findings findings) {
        for (Window window : windows) {
            history.stream()
                    .filter(attempt -> WRITING_KINDS.contains(attempt.kind()) || OTHER_KINDS.contains(attempt.kind()))
                    .filter(attempt ->
                            attempt.startMicros() >= window.startMicros() && attempt.endMicros() <= window.endMicros())
                    .forEach(attempt -> checkAttempt(attempt, window, findings));
        }
    }

    private static void checkAttempt(Attempt attempt, Window window, Findings findings) {
        FaultState faults = window.faults();
        List<String> replicaSites = window.ledgerReplicaSites().get(attempt.partition());
        if (replicaSites.stream().filter(faults::isSiteDown).count() >= 2) {
            findings.incrementCount("transactions that had to fail");
            if (attempt.outcome() == Outcome.OK && WRITING_KINDS.contains(attempt.kind())) {
                findings.addViolation(Rule.WEAK_ACKNOWLEDGMENT, attempt.startMicros(), attempt.toString());
            }
        } else if (isContendedScript(attempt)) {
            findings.incrementCount("transactions: scripts that timed out on a contended key");
        } else if (window.promisesAvailability() && mustSucceed(attempt, faults, replicaSites)) {
            findings.incrementCount("transactions that had to succeed, "
                    + (faults.outages().isEmpty() ? "all sites up" : "in an outage"));
            if (attempt.error() != null) {
                findings.addViolation(Rule.AVOIDABLE_TRANSACTION_REFUSAL, attempt.startMicros(), attempt.toString());
            }
        }
    }

    /** A script runs again whenever its key has changed, and is documented to fail after 5 s. */
    private static boolean isContendedScript(Attempt attempt) {
        String error = attempt.error();
        return error != null
                && error.startsWith("SNAPSHOT_CONTENDED")
                && error.contains("the script has written nothing");
    }

    /**
     * A replica that has returned in this episode may still count as down. The record has no site of a session, so a fault
     * exempts the Redis sessions, which do not rebind, and the first transaction on a failed idle link
     * is indeterminate, which is a known issue.
     */
    private static boolean mustSucceed(Attempt attempt, FaultState faults, List<String> replicaSites) {
        long affectedCount = replicaSites.stream()
                .filter(site -> faults.outages().stream()
                        .anyMatch(outage -> outage.site().equals(site)))
                .count();
        return affectedCount <= 1
                && (faults.outages().isEmpty() || !attempt.usesRedis())
                && !(attempt.outcome() == Outcome.INDETERMINATE && faults.hasFailedLinkBetweenLiveSites());
    }
}
