package io.causalkv.audit.fault;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.history.FaultState;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Window;
import io.causalkv.audit.traffic.ClusterAccess;
import io.causalkv.audit.traffic.Traffic;
import io.causalkv.core.map.ClusterMap;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Follows the faults that another program injects into a cluster whose map does not change. */
public final class ExternalSchedule {
    private final ClusterMap map;
    private final Findings findings;
    private final EpisodeChecker checker;

    public ExternalSchedule(
            ClusterMap map, ClusterAccess access, Traffic traffic, HistoryFile<Window> windows, Findings findings) {
        this.map = map;
        this.findings = findings;
        checker = new EpisodeChecker(
                new ClusterProbe(() -> map, access, traffic.listDatasets(), findings), traffic, windows, findings);
    }

    /** Throws if the cluster is not available, or has keys of an earlier audit, whose values this one cannot explain. */
    public static void checkClusterIsUnused(ClusterMap map, ClusterAccess access, int cohortCount)
            throws IOException, InterruptedException {
        var probe = new ClusterProbe(() -> map, access, Traffic.createDatasets(map, cohortCount), new Findings());
        if (probe.containsAnyKey()) {
            throw new IllegalArgumentException("the cluster has keys of an earlier audit; start it with empty disks");
        }
    }

    /** Returns once the cluster has recovered from the last of {@code faults}. */
    public void followFaults(List<ExternalFault> faults) throws IOException, InterruptedException {
        for (int index = 0; index < faults.size(); index++) {
            ExternalFault fault = faults.get(index);
            String name = "external fault " + (index + 1);
            if (HistoryClock.readMicros() > fault.beginMicros()) {
                throw new IOException("%s began at %s, before the audit was ready for it"
                        .formatted(name, HistoryClock.formatTime(fault.beginMicros())));
            }
            sleepUntil(fault.completeMicros());
            FaultControl.logEvent("episode %s, sites down: %s".formatted(name, new TreeSet<>(fault.downSites())));
            findings.incrementCount("episode EXTERNAL");
            long windowMicros = fault.healMicros() - HistoryClock.readMicros();
            if (!fault.downSites().isEmpty() && windowMicros > Window.DETECTION_MICROS) {
                checker.recordWindow(
                        FaultState.NONE.applyChange(
                                fault.downSites(), Set.of(), fault.beginMicros(), fault.completeMicros()),
                        fault.promisesAvailability(),
                        () -> sleepUntil(fault.healMicros()));
            }
            sleepUntil(fault.healMicros());
            String readerSite =
                    map.getSites().get(index % map.getSites().size()).name();
            checker.checkRecovery(name, fault.healMicros(), readerSite, () -> {});
        }
    }

    private static void sleepUntil(long timeMicros) throws InterruptedException {
        TimeUnit.MICROSECONDS.sleep(timeMicros - HistoryClock.readMicros());
    }
}
