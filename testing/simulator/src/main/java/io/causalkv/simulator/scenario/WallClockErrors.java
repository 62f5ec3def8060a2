package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.core.map.Site;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.topology.Topology;
import java.util.List;

/**
 * Sets the wall clocks of any number of failure groups wrong. These errors are no {@link Fault}: they must cost nothing,
 * so the availability oracle still counts the nodes as healthy.
 */
public record WallClockErrors(SimulatedCluster cluster, SeededRandom random) {
    private static final long HOUR = 3600 * SECOND;

    /** Schedules errors that begin within the next {@code windowMicros}. Half of them are never corrected. */
    public void scheduleErrors(long windowMicros) {
        List<List<Site>> groups = List.copyOf(
                Topology.fromMap(cluster.getMap()).getFailureGroups().values());
        for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
            int groupCount = random.nextInt(1, groups.size() + 1);
            Scope scope = Scope.ofSites(random.drawSample(groups, groupCount).stream()
                    .flatMap(List::stream)
                    .toList());
            long errorMicros = random.drawOne(SECOND / 2, 5 * SECOND, HOUR, 365 * 24 * HOUR) * random.drawOne(-1, 1);
            long delayMicros = random.nextLong(windowMicros);
            cluster.getEnvironment()
                    .counters()
                    .incrementSum(2 * groupCount > groups.size() ? "clock.majority_wrong" : "clock.groups_wrong");
            scheduleStep(scope, errorMicros, delayMicros);
            if (random.nextBoolean()) {
                scheduleStep(scope, -errorMicros, delayMicros + random.nextLong(windowMicros));
            }
        }
    }

    private void scheduleStep(Scope scope, long stepMicros, long delayMicros) {
        Environment environment = cluster.getEnvironment();
        environment.events().scheduleAfter(delayMicros, () -> {
            environment.traceOperation(() -> "CLOCKS of " + scope + " step by " + stepMicros + " us");
            cluster.getNodes().stream()
                    .filter(node -> scope.containsEndpoint(node.getEndpoint()))
                    .forEach(node -> node.getClock().stepWallClock(stepMicros));
        });
    }
}
