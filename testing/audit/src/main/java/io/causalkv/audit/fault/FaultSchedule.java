package io.causalkv.audit.fault;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Window;
import io.causalkv.audit.traffic.ClusterAccess;
import io.causalkv.audit.traffic.Traffic;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Runs episodes in turn. After each it waits for convergence, and reads every key while all sites are up. */
public final class FaultSchedule {
    private final LocalCluster cluster;
    private final Traffic traffic;
    private final Findings findings;
    private final EpisodeChecker checker;
    private final FaultControl control;
    private final ScenarioRunner runner;
    private final Random random;

    /** New nodes get ports from {@code basePort} on, by their id, or free ones if it is 0. */
    public FaultSchedule(
            LocalCluster cluster,
            int basePort,
            ClusterAccess access,
            Traffic traffic,
            HistoryFile<Window> windows,
            Findings findings,
            long seed)
            throws IOException {
        this.cluster = cluster;
        this.traffic = traffic;
        this.findings = findings;
        random = new Random(seed);
        var probe = new ClusterProbe(cluster::getMap, access, traffic.listDatasets(), findings);
        checker = new EpisodeChecker(probe, traffic, windows, findings);
        control = new FaultControl(cluster, basePort, findings);
        runner = new ScenarioRunner(cluster, control, probe, checker, random);
    }

    /**
     * Runs rounds of all {@code scenarios} in random order, and starts no episode after {@code duration}. The power loss
     * of all sites comes only once and first, so that one node then runs for the whole time.
     */
    public void runEpisodes(List<Scenario> scenarios, Duration duration) throws IOException, InterruptedException {
        long endMicros = HistoryClock.readMicros() + duration.toNanos() / 1000;
        List<Scenario> round = new ArrayList<>(scenarios);
        Thread.sleep(Duration.ofSeconds(8));
        if (round.remove(Scenario.ALL_SITES_POWER_LOSS)) {
            runEpisode(Scenario.ALL_SITES_POWER_LOSS);
        }
        while (!round.isEmpty()) {
            Collections.shuffle(round, random);
            for (Scenario scenario : round) {
                runEpisode(scenario);
                if (HistoryClock.readMicros() > endMicros) {
                    return;
                }
            }
        }
    }

    private void runEpisode(Scenario scenario) throws IOException, InterruptedException {
        FaultControl.logEvent("episode " + scenario);
        findings.incrementCount("episode " + scenario);
        runner.runScenario(scenario);
        control.checkProcesses();
        long healMicros = HistoryClock.readMicros();
        control.healAllFaults();
        traffic.setMap(cluster.getMap());
        List<NodeInfo> members = control.listMembers();
        String readerSite = members.get(random.nextInt(members.size())).site();
        checker.checkRecovery(scenario.name(), healMicros, readerSite, () -> {
            control.checkProcesses();
            cluster.healAll();
        });
    }
}
