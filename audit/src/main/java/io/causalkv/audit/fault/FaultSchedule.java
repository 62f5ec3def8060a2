package io.causalkv.audit.fault;

import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Window;
import io.causalkv.audit.traffic.Traffic;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.cluster.NodeInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** Runs episodes in turn. After each it waits for convergence, and reads every key while all sites are up. */
public final class FaultSchedule {
    private static final long CONVERGENCE_MICROS = 30_000_000;
    private static final long RECOVERY_TIMEOUT_MICROS = 240_000_000;

    private final LocalCluster cluster;
    private final Traffic traffic;
    private final Findings findings;
    private final ClusterProbe probe;
    private final FaultControl control;
    private final ScenarioRunner runner;
    private final Random random;

    /** New nodes get ports from {@code basePort} on, by their id, or free ones if it is 0. */
    public FaultSchedule(
            LocalCluster cluster,
            int basePort,
            Traffic traffic,
            HistoryFile<Window> windows,
            Findings findings,
            long seed)
            throws IOException {
        this.cluster = cluster;
        this.traffic = traffic;
        this.findings = findings;
        random = new Random(seed);
        probe = new ClusterProbe(cluster, traffic.listDatasets(), findings);
        control = new FaultControl(cluster, basePort, probe, windows, findings);
        runner = new ScenarioRunner(cluster, control, probe, random);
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
        FaultControl.logEvent("heal all");
        cluster.healAll();
        List<NodeInfo> members = probe.listMembers();
        traffic.setNodes(members);

        ReplicaComparison comparison = probe.createComparison();
        Optional<String> difference = probe.waitForConvergence(comparison, healMicros + CONVERGENCE_MICROS);
        if (difference.isPresent()) {
            findings.addViolation(Rule.NO_CONVERGENCE, healMicros, scenario + ": " + difference.get());
            FaultControl.logEvent("no convergence: " + difference.get());
            control.checkProcesses();
            cluster.healAll();
            difference = probe.waitForConvergence(comparison, healMicros + RECOVERY_TIMEOUT_MICROS);
        }
        if (difference.isPresent()) {
            throw new IOException("the cluster did not recover from %s: %s".formatted(scenario, difference.get()));
        }
        FaultControl.logEvent("converged in %.1f s".formatted((HistoryClock.readMicros() - healMicros) / 1e6));

        String site = members.get(random.nextInt(members.size())).site();
        control.recordWindow(HistoryClock.readMicros(), Set.of(), true, () -> traffic.readAllKeys(site));
    }
}
