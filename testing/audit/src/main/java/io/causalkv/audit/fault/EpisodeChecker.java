package io.causalkv.audit.fault;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Window;
import io.causalkv.audit.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Records the windows of an episode and checks the recovery from it, whoever injects its faults. */
final class EpisodeChecker {
    static final long CONVERGENCE_MICROS = 30_000_000;
    private static final long RECOVERY_TIMEOUT_MICROS = 240_000_000;

    private final ClusterProbe probe;
    private final Traffic traffic;
    private final HistoryFile<Window> windows;
    private final Findings findings;

    /** A step that the caller supplies. */
    interface Activity {
        void runActivity() throws IOException, InterruptedException;
    }

    EpisodeChecker(ClusterProbe probe, Traffic traffic, HistoryFile<Window> windows, Findings findings) {
        this.probe = probe;
        this.traffic = traffic;
        this.windows = windows;
        this.findings = findings;
    }

    /** Waits for the detection time, and records a window for the duration of {@code activity}. */
    void recordWindow(FaultState faults, boolean promisesAvailability, Activity activity)
            throws IOException, InterruptedException {
        TimeUnit.MICROSECONDS.sleep(Window.DETECTION_MICROS);
        long startMicros = HistoryClock.readMicros();
        var replicaSites = probe.listReplicaSites();
        var ledgerReplicaSites = probe.listLedgerReplicaSites();
        activity.runActivity();
        windows.appendRecord(new Window(
                startMicros,
                HistoryClock.readMicros(),
                faults,
                promisesAvailability,
                replicaSites,
                ledgerReplicaSites));
    }

    /** Runs {@code export}, which must take a backup and write it to {@code exportFile}, and records its result. */
    void recordBackup(Path exportFile, Activity export) throws IOException, InterruptedException {
        long startMicros = HistoryClock.readMicros();
        export.runActivity();
        traffic.recordBackup(exportFile, startMicros);
        Files.delete(exportFile);
    }

    /**
     * Waits for convergence, and then reads every key from {@code readerSite} while all sites are up.
     *
     * @param repair runs if the replicas have not converged in time, so that the run can continue
     * @throws IOException if they do not converge after that either
     */
    void checkRecovery(String episodeName, long healMicros, String readerSite, Activity repair)
            throws IOException, InterruptedException {
        ReplicaComparison comparison = probe.createComparison();
        Optional<String> difference = probe.waitForConvergence(comparison, healMicros + CONVERGENCE_MICROS);
        if (difference.isPresent()) {
            findings.addViolation(Rule.NO_CONVERGENCE, healMicros, episodeName + ": " + difference.get());
            FaultControl.logEvent("no convergence: " + difference.get());
            repair.runActivity();
            difference = probe.waitForConvergence(comparison, healMicros + RECOVERY_TIMEOUT_MICROS);
        }
        if (difference.isPresent()) {
            throw new IOException("the cluster did not recover from %s: %s".formatted(episodeName, difference.get()));
        }
        FaultControl.logEvent(
                String.format(Locale.ROOT, "converged in %.1f s", (HistoryClock.readMicros() - healMicros) / 1e6));
        recordWindow(FaultState.NONE, true, () -> traffic.readAllKeys(readerSite));
        List<Integer> failedPartitions = traffic.sweepTransactions(readerSite);
        if (!failedPartitions.isEmpty()) {
            findings.addViolation(
                    Rule.NO_CONVERGENCE, healMicros, episodeName + ": transactions fail on " + failedPartitions);
        }
    }
}
