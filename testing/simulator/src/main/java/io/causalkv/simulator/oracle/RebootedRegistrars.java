package io.causalkv.simulator.oracle;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;

import io.causalkv.protocol.site.Registrars;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The registrars of one site that have rebooted, and that the injected faults have not allowed to recover since. Nothing
 * tells them from an image of their machine, which may have lost a part of the site's past.
 */
final class RebootedRegistrars {
    private static final long POLL_INTERVAL_MICROS = 100 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final FaultHistory faults;
    private final int siteId;
    private final Map<Integer, Integer> rebootCountsByNodeId = new HashMap<>();
    private final BitSet unrecoveredIds = new BitSet();

    RebootedRegistrars(SimulatedCluster cluster, FaultHistory faults, int siteId) {
        this.cluster = cluster;
        this.faults = faults;
        this.siteId = siteId;
        cluster.getEnvironment().events().scheduleRepeating(POLL_INTERVAL_MICROS, this::pollFaults);
    }

    /** Returns whether a majority of the registrars is healthy, and has no reason to doubt its records. */
    boolean hasTrustedMajority() {
        return Registrars.selectFor(cluster.getMap(), siteId).hasMajority(this::isTrusted);
    }

    /** A registrar recovers while no node is down, or from a trusted member of every majority. */
    private void pollFaults() {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.getRebootCount() != rebootCountsByNodeId.getOrDefault(node.getId(), 0)) {
                rebootCountsByNodeId.put(node.getId(), node.getRebootCount());
                unrecoveredIds.set(node.getId());
            }
        }
        long steadyMicros = cluster.getEnvironment().getNowMicros() - faults.getLastChangeMicros();
        if (!unrecoveredIds.isEmpty()
                && steadyMicros >= LivenessChecker.TRANSITION_MICROS
                && (cluster.getNodes().stream().allMatch(faults::isHealthy)
                        || !Registrars.selectFor(cluster.getMap(), siteId).hasMajority(id -> !isTrusted(id)))) {
            cluster.getNodes().stream().filter(faults::isHealthy).forEach(node -> unrecoveredIds.clear(node.getId()));
        }
    }

    private boolean isTrusted(int nodeId) {
        return faults.isHealthy(cluster.getNode(nodeId)) && !unrecoveredIds.get(nodeId);
    }
}
