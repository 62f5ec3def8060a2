package io.causalkv.simulator.oracle;

import io.causalkv.protocol.host.ProtocolConfig;
import io.causalkv.protocol.outage.Arbiters;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;

/** Decides from the injected faults whether a failed node excuses no refusal after the reboot of another. */
final class ExpectedExclusion {
    private ExpectedExclusion() {}

    /** Returns whether the peers of {@code failed} must have excluded it, and must have confirmed that after each of their restarts. */
    static boolean appliesTo(SimulatedCluster cluster, FaultHistory faults, SimulatedNode failed) {
        ProtocolConfig config = cluster.getConfig();
        long transitionMicros = LivenessChecker.computeTransitionMicros(config);
        // The silence before a fence equals the transition, and a disk must be past the position of the exclusion.
        long exclusionMicros =
                Math.max(config.maxVersionAgeMicros(), transitionMicros) + 2 * config.maxClockAheadMicros();
        return cluster.getMap().getEpoch() == 0
                && faults.hasOnlyRestartsDuringOutage(failed, exclusionMicros + transitionMicros)
                && cluster.getNodes().stream()
                        .noneMatch(node -> node.hasRestoredImage()
                                || node.isRecoveringDisk()
                                || Arbiters.selectArbiterIds(cluster.getMap(), node.getId())
                                        .isEmpty());
    }
}
