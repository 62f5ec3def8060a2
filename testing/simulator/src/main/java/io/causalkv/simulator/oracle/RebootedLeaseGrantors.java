package io.causalkv.simulator.oracle;

import static io.causalkv.simulator.runtime.EventQueue.MILLISECOND;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.protocol.site.LeaseGrantors;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The lease grantors of one site that have rebooted, and that the injected faults have not allowed to recover since. Nothing
 * tells them from an image of their machine, which may have lost a part of the site's past.
 */
final class RebootedLeaseGrantors {
    private static final long POLL_INTERVAL_MICROS = 100 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final FaultHistory faults;
    private final int siteId;
    private final Map<Integer, Integer> rebootCountsByNodeId = new HashMap<>();
    private final BitSet unrecoveredIds = new BitSet();

    RebootedLeaseGrantors(SimulatedCluster cluster, FaultHistory faults, int siteId) {
        this.cluster = cluster;
        this.faults = faults;
        this.siteId = siteId;
        cluster.getEnvironment().events().scheduleRepeating(POLL_INTERVAL_MICROS, this::pollFaults);
    }

    /** Returns whether a majority of the lease grantors is healthy, and has no reason to doubt its records. */
    boolean hasTrustedMajority() {
        return LeaseGrantors.selectFor(cluster.getMap(), siteId).hasMajority(this::isTrusted);
    }

    /** Returns whether the open bug of journal/bugs/rebooted_site_refuses_session.md explains a read's refusal with {@code code}. */
    boolean explainsRefusal(List<Key> keys, ErrorCode code) {
        return code == ErrorCode.REPLICA_BEHIND
                && !hasTrustedMajority()
                && LeaseGrantors.selectFor(cluster.getMap(), siteId).nodeIds().stream()
                        .anyMatch(unrecoveredIds::get)
                && keys.stream().map(cluster::getReplicas).anyMatch(this::canHaveUndecidedPositions);
    }

    /** The only replica that has failed is fenced by the others. With a second outage, that fence can be missing, or a gap open. */
    private boolean canHaveUndecidedPositions(List<SimulatedNode> replicas) {
        return !replicas.stream().allMatch(faults::isHealthy)
                && replicas.stream().filter(faults::hasHadOutage).count() >= 2;
    }

    /** A lease grantor recovers while no node but an excluded one is down, or from a trusted member of every majority. */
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
                && (cluster.getNodes().stream()
                                .allMatch(node ->
                                        faults.isHealthy(node) || ExpectedExclusion.appliesTo(cluster, faults, node))
                        || !LeaseGrantors.selectFor(cluster.getMap(), siteId).hasMajority(id -> !isTrusted(id)))) {
            cluster.getNodes().stream().filter(faults::isHealthy).forEach(node -> unrecoveredIds.clear(node.getId()));
        }
    }

    private boolean isTrusted(int nodeId) {
        return faults.isHealthy(cluster.getNode(nodeId)) && !unrecoveredIds.get(nodeId);
    }
}
