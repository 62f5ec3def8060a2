package io.causalkv.simulator.scenario;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.simulator.host.SimulatedCluster;
import io.causalkv.simulator.host.SimulatedNode;
import io.causalkv.simulator.oracle.Violation;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.topology.change.DiskUsage;
import io.causalkv.topology.change.LeaseGrantorChanges;
import io.causalkv.topology.change.NodeProgress;
import io.causalkv.topology.change.ReplacementPlanner;
import io.causalkv.topology.change.SilenceTracker;
import io.causalkv.topology.change.Target;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Plays a voter's monitor of dead nodes, with the production {@link ReplacementPlanner} and no knowledge of lost disks. */
final class SimulatedVoter {
    private static final DiskUsage DISK_USAGE = new DiskUsage(1 << 20, 1 << 30);

    private final SimulatedCluster cluster;
    private final FaultInjector faults;
    private final SilenceTracker silence = new SilenceTracker();

    SimulatedVoter(SimulatedCluster cluster, FaultInjector faults) {
        this.cluster = cluster;
        this.faults = faults;
    }

    /** Returns the nodes that are stopped, paused or cut off. The latter go on serving their clients. */
    NodeSet findSilentNodeIds() {
        return NodeSet.of(cluster.getNodes().stream()
                .filter(this::isSilent)
                .mapToInt(SimulatedNode::getId)
                .toArray());
    }

    /** Returns the successor of {@code target} that replaces dead nodes, or null. */
    @Nullable
    Target planReplacement(Target target, Map<Integer, NodeProgress> reports) {
        ClusterMap map = cluster.getMap();
        Environment environment = cluster.getEnvironment();
        NodeSet unconfirmedIds = LeaseGrantorChanges.findUnconfirmedNodeIds(map);
        NodeSet silentIds = findSilentNodeIds();
        if (map.getProperties().leaseGrantorTerms().stream()
                .anyMatch(term -> 2
                                * term.uninformedIds().intersectWith(unconfirmedIds).stream()
                                        .count()
                        > term.nodeIds().size())) {
            throw new Violation(
                    Violation.Kind.UNAVAILABLE, "a site needs an operator after the replacement of " + unconfirmedIds);
        }
        silence.recordPoll(
                silentIds,
                ReplacementPlanner.findOutageNodeIds(map, target, silentIds),
                1000 * environment.getNowMicros());
        Map<Integer, DiskUsage> usage = reports.keySet().stream().collect(Collectors.toMap(id -> id, _ -> DISK_USAGE));
        ReplacementPlanner.Decision decision = new ReplacementPlanner(
                        map,
                        target,
                        silence.getSilenceByNodeId(),
                        silence.computeSilenceStarts(cluster.getClusterTimeMicros()),
                        reports,
                        usage)
                .computeDecision();
        decision.silentNodes().forEach(silent -> environment.counters().incrementSum("replacement", silent.reason()));
        Target next = decision.nextTarget();
        if (next != null) {
            environment.traceOperation(() -> "REPLACE " + next.deadNodes());
            environment.counters().incrementSum("replacement.started");
            next.deadNodes().stream().forEach(nodeId -> cluster.getNode(nodeId).declareDead());
        }
        return next;
    }

    private boolean isSilent(SimulatedNode node) {
        return !node.isRunning()
                || faults.getActiveFaults().stream()
                        .anyMatch(fault -> fault.target().containsEndpoint(node.getEndpoint())
                                && (fault.action() == Fault.NodeAction.PAUSE || isolatesTarget(fault)));
    }

    private boolean isolatesTarget(Fault fault) {
        return fault.action() instanceof Fault.LinkAction link
                && link.blocksAllMessages()
                && cluster.getNodes().stream()
                        .map(SimulatedNode::getEndpoint)
                        .allMatch(endpoint -> fault.target().containsEndpoint(endpoint)
                                || link.peers().containsEndpoint(endpoint));
    }
}
