package io.causalkv.simulator.scenario;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;
import static io.causalkv.simulator.runtime.EventQueue.SECOND;

import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.runtime.SeededRandom;
import io.causalkv.simulator.scenario.DiskLosses.Outcome;
import java.util.List;

/**
 * Schedules the faults of {@link ScenarioKind#VOLUME_FAULTS}. The <em>holders</em>, which are two members of a shard,
 * take writes while the other members are down, and some run without their volumes meanwhile. Then they lose the disks
 * that have those writes, and the other members return. Each of the two phases can begin with a restart of all nodes and
 * a step of all wall clocks.
 */
record DiskLossSequence(SimulatedCluster cluster, DiskLosses losses, SeededRandom random) {
    private static final long HOUR = 3600 * SECOND;

    /** Returns the time at which the holders lose their disks. */
    long scheduleFaults() {
        List<SimulatedNode> members = random.drawElement(cluster.getMap().getShards()).members().stream()
                .map(member -> cluster.getNode(member.nodeId()))
                .toList();
        List<SimulatedNode> holders = random.drawSample(members, 2);
        long startMicros = cluster.getEnvironment().getNowMicros() + Scenario.FIRST_FAULT_MICROS;
        long lossMicros = startMicros + random.drawBetween(7 * SECOND, 14 * SECOND);
        for (SimulatedNode node : cluster.getNodes()) {
            if (!holders.contains(node) && random.drawChance(members.contains(node) ? 0.9 : 0.2)) {
                scheduleDowntime(node, startMicros + random.nextLong(6 * SECOND), lossMicros + losses.drawDownMicros());
            }
        }
        for (long restartMicros : List.of(startMicros + random.nextLong(5 * SECOND), lossMicros)) {
            if (random.drawChance(0.4)) {
                scheduleFullRestart(restartMicros);
            }
        }
        for (SimulatedNode holder : holders) {
            if (random.drawChance(0.4)) {
                scheduleRunWithoutVolume(holder, startMicros + random.nextLong(3 * SECOND), lossMicros);
            } else if (random.drawChance(0.9)) {
                losses.scheduleLoss(
                        holder, random.drawOne(Outcome.REMOUNTED, Outcome.WIPED, Outcome.REMOVED), lossMicros);
            }
        }
        return lossMicros;
    }

    private void scheduleRunWithoutVolume(SimulatedNode node, long startMicros, long endMicros) {
        losses.scheduleLoss(node, Outcome.REMOUNTED_LATER, startMicros);
        losses.scheduleRemount(node, endMicros);
        if (random.drawChance(0.2)) {
            losses.scheduleHostReplacement(node, endMicros + 1);
        }
    }

    private void scheduleFullRestart(long timeMicros) {
        long stepMicros = random.drawOne(0L, 5 * SECOND, HOUR, -5 * SECOND, -HOUR, -HOUR);
        cluster.getEnvironment().counters().incrementSum("clock.full_restarts");
        losses.scheduleStep(
                timeMicros,
                "CLOCKS of all nodes step by " + stepMicros + " us",
                () -> cluster.getNodes().forEach(node -> node.getClock().stepWallClock(stepMicros)));
        for (SimulatedNode node : cluster.getNodes()) {
            scheduleDowntime(node, timeMicros, timeMicros + random.drawBetween(MILLISECOND, SECOND));
        }
    }

    private void scheduleDowntime(SimulatedNode node, long startMicros, long endMicros) {
        losses.scheduleStep(startMicros, node + " loses power", node::cutPower);
        losses.scheduleStep(endMicros, node + " has power again", node::startNode);
    }
}
