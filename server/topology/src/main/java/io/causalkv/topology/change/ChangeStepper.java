package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Computes the next map on the way to a target: first the {@link Layout}, then one {@link ShardTransition} per shard.
 *
 * <p>Its only state is a {@link Handover} for each shard with a departing member, and the time of the latest start of a node. A new
 * instance may take over at any time, and merely repeats those proofs and waits. The target may change between calls. Not thread-safe.
 */
public final class ChangeStepper {
    /** After this time without the start of a node, the started ones become lease grantors without the rest. It exceeds a recovery. */
    private static final long START_PAUSE_MICROS = 5_000_000;

    private final Map<Shard, Handover> handovers = new HashMap<>();
    private int targetVersion;
    /** The nodes that have reported to this instance, the last of them first at {@code lastStartMicros}. */
    private NodeSet startedIds = NodeSet.EMPTY;

    private long lastStartMicros;

    /**
     * Returns the next step.
     *
     * @param reports by node id, with no entry for a node that is unreachable now
     * @param voterIds the nodes whose votes the control plane may need. A live one stays in the map, where its Raft server
     *     finds its port and commands find the leader
     * @param nowMicros the cluster's time, read after the reports
     */
    public Step computeStep(
            ClusterMap current, Target target, Map<Integer, NodeProgress> reports, NodeSet voterIds, long nowMicros) {
        NodeSet reportingIds =
                NodeSet.of(reports.keySet().stream().mapToInt(id -> id).toArray());
        if (!startedIds.containsAll(reportingIds)) {
            startedIds = startedIds.uniteWith(reportingIds);
            lastStartMicros = nowMicros;
        }
        boolean expectsStarts = nowMicros - lastStartMicros < START_PAUSE_MICROS;
        var leaseGrantors = new LeaseGrantorChanges(current, target, reports, expectsStarts);
        Step step = computePlacementStep(leaseGrantors, voterIds, nowMicros);
        // A change that waits for a node to start may install no further map.
        boolean awaitsStart = step instanceof Step.Wait(List<Step.Reason> reasons)
                && !expectsStarts
                && reasons.stream()
                        .anyMatch(reason -> reason.condition() == Step.Condition.REPORT
                                && target.placement().findNode(reason.nodeId()) != null);
        if (!(step instanceof Step.Complete || awaitsStart)) {
            return step;
        }
        ClusterMap next = leaseGrantors.recordTerms(current.createSuccessor(current.getShards()));
        return next.getProperties().equals(current.getProperties()) ? step : new Step.Install(next);
    }

    private Step computePlacementStep(LeaseGrantorChanges leaseGrantors, NodeSet voterIds, long nowMicros) {
        ClusterMap current = leaseGrantors.current();
        Target target = leaseGrantors.target();
        Map<Integer, NodeProgress> reports = leaseGrantors.reports();
        NodeSet liveVoterIds = voterIds.subtract(target.deadNodes());
        List<Node> retainedNodes = listDepartingNodes(current, target).stream()
                .filter(node -> leaseGrantors.mayGrantLeases(node) || liveVoterIds.contains(node.id()))
                .toList();
        ClusterMap layout = Layout.applyLayout(current, target.placement(), retainedNodes);
        if (layout.getEpoch() != current.getEpoch()) {
            return new Step.Install(leaseGrantors.recordTerms(layout));
        }
        if (retainedNodes.stream().anyMatch(leaseGrantors::isLeaseGrantor)) {
            return new Step.Install(leaseGrantors.recordTerms(current.createSuccessor(current.getShards())));
        }
        // Shards that have lost a copy take the copy slots first.
        List<Shard> pending = listPendingShards(current, target).stream()
                .sorted(Comparator.comparing(shard -> shard.members().stream()
                        .noneMatch(member -> target.deadNodes().contains(member.nodeId()))))
                .toList();
        handovers.keySet().retainAll(target.version() == targetVersion ? Set.copyOf(pending) : Set.of());
        targetVersion = target.version();
        if (pending.isEmpty()) {
            return retainedNodes.isEmpty()
                    ? new Step.Complete()
                    : new Step.Wait(retainedNodes.stream()
                            .filter(leaseGrantors::mayGrantLeases)
                            .map(node -> new Step.Reason(
                                    Step.Reason.NO_SHARD,
                                    node.id(),
                                    reports.containsKey(node.id()) ? Step.Condition.MAP : Step.Condition.REPORT))
                            .toList());
        }
        var context = new ShardTransition.StepContext(
                current, target, reports, nowMicros, new CopySlots(current, target), handovers);
        List<Shard> shards = new ArrayList<>(current.getShards());
        List<Step.Reason> reasons = new ArrayList<>();
        for (Shard shard : pending) {
            switch (new ShardTransition(context, shard).computeOutcome()) {
                case ShardTransition.Changed(var members) ->
                    shards.set(shard.id(), new Shard(shard.id(), shard.parentId(), shard.rangeEpoch(), members));
                case ShardTransition.Blocked(var nodeId, var condition) ->
                    reasons.add(new Step.Reason(shard.id(), nodeId, condition));
            }
        }
        if (reasons.size() == pending.size()) {
            return new Step.Wait(reasons);
        }
        return new Step.Install(leaseGrantors.recordTerms(recordDeadNodes(current.createSuccessor(shards))));
    }

    private static ClusterMap recordDeadNodes(ClusterMap map) {
        return map.withProperties(map.getProperties().withDeadNodeIds(findDeadNodeIds(map)));
    }

    /** Returns the nodes that are DEAD members in {@code map}, or have been in an earlier one. */
    static NodeSet findDeadNodeIds(ClusterMap map) {
        return NodeSet.of(map.getShards().stream()
                        .flatMap(shard -> shard.members().stream())
                        .filter(member -> !member.isParticipant())
                        .mapToInt(Member::nodeId)
                        .toArray())
                .uniteWith(map.getProperties().deadNodeIds());
    }

    /** Returns whether {@code current} is the last map of the change. */
    public static boolean isComplete(ClusterMap current, Target target) {
        return Layout.applyLayout(current, target.placement()).getEpoch() == current.getEpoch()
                && listPendingShards(current, target).isEmpty();
    }

    /** Returns the nodes that {@code target} removes and that are in no shard any more. */
    public static List<Node> listDepartingNodes(ClusterMap current, Target target) {
        NodeSet remainingIds = NodeSet.of(Layout.mergeNodes(current, target.placement(), List.of()).stream()
                .mapToInt(Node::id)
                .toArray());
        return current.getNodes().stream()
                .filter(node -> !remainingIds.contains(node.id()))
                .toList();
    }

    /** Returns the shards whose members differ from the target's, after the splits that {@code target} calls for. */
    public static List<Shard> listPendingShards(ClusterMap current, Target target) {
        return Layout.applyLayout(current, target.placement()).getShards().stream()
                .filter(shard -> !Layout.hasTargetMembers(shard, target.placement()))
                .toList();
    }
}
