package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.Node;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.core.map.Site;
import io.causalkv.topology.change.SilentNode.Reason;
import io.causalkv.topology.placement.PlacementReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which silent nodes to remove as dead, and which nodes of their sites take their replicas. Deterministic. See
 * journal/automatic-replacement.md.
 *
 * @param target the cluster's latest target
 * @param silenceByNodeId an entry for each node that does not answer, and from which no node that answers has heard
 * @param silenceStartByNodeId for those nodes, see {@link SilenceTracker#computeSilenceStarts}
 * @param reports by node id, of all nodes that answer. They are read only if the timeout of some node has passed
 * @param usageByNodeId as {@code reports}
 */
public record ReplacementPlanner(
        ClusterMap map,
        Target target,
        Map<Integer, Duration> silenceByNodeId,
        Map<Integer, Long> silenceStartByNodeId,
        Map<Integer, NodeProgress> reports,
        Map<Integer, DiskUsage> usageByNodeId) {
    /** A stream that ends this far below a peer's had stopped before it: a write is decided within the failure timeout. */
    private static final long MAX_STREAM_LAG_MICROS = 3_000_000;

    /**
     * The result of the planner.
     *
     * @param nextTarget null if no node is to be replaced now. It is never forced
     */
    public record Decision(@Nullable Target nextTarget, List<SilentNode> silentNodes) {}

    /**
     * Returns the nodes of the sites that have an outage: all their nodes are silent, or several that are more than a
     * third. The nodes that {@code target} removes as dead do not count.
     */
    public static NodeSet findOutageNodeIds(ClusterMap map, Target target, NodeSet silentIds) {
        return NodeSet.of(map.getNodes().stream()
                .filter(node -> !target.deadNodes().contains(node.id()))
                .collect(Collectors.groupingBy(Node::siteId))
                .values()
                .stream()
                .filter(nodes -> {
                    long silentCount = nodes.stream()
                            .map(Node::id)
                            .filter(silentIds::contains)
                            .count();
                    return silentCount == nodes.size() || (silentCount > 1 && 3 * silentCount > nodes.size());
                })
                .flatMapToInt(nodes -> nodes.stream().mapToInt(Node::id))
                .toArray());
    }

    public Decision computeDecision() {
        NodeSet silentIds = NodeSet.of(map.getNodes().stream()
                .mapToInt(Node::id)
                .filter(silenceByNodeId::containsKey)
                .toArray());
        NodeSet outageIds = findOutageNodeIds(map, target, silentIds);
        List<SilentNode> silentNodes = new ArrayList<>();
        Map<Integer, List<Integer>> dueIdsBySiteId = new TreeMap<>();
        for (int nodeId : silentIds.stream().toArray()) {
            Reason reason = findWaitReason(nodeId, outageIds);
            if (reason == null) {
                dueIdsBySiteId
                        .computeIfAbsent(map.getNode(nodeId).siteId(), _ -> new ArrayList<>())
                        .add(nodeId);
            } else {
                silentNodes.add(describeNode(nodeId, reason));
            }
        }
        // One change serves one site, and the next decision continues with the others.
        Target nextTarget = null;
        for (List<Integer> nodeIds : dueIdsBySiteId.values()) {
            SitePlan plan = planSite(nodeIds, true);
            plan = plan.nextTarget == null ? planSite(nodeIds, false) : plan;
            nextTarget = nextTarget == null ? plan.nextTarget : nextTarget;
            for (int nodeId : nodeIds) {
                silentNodes.add(describeNode(nodeId, plan.reason));
            }
        }
        return new Decision(nextTarget, silentNodes);
    }

    private @Nullable Reason findWaitReason(int nodeId, NodeSet outageIds) {
        ReplacementPolicy policy = target.placement().getProperties().replacementPolicy();
        if (target.deadNodes().contains(nodeId)) {
            return Reason.IN_PROGRESS;
        }
        if (!FeatureLevels.hasLevel5(map)) {
            return Reason.FEATURE_LEVEL;
        }
        if (policy.timeoutSeconds() == ReplacementPolicy.DISABLED) {
            return Reason.DISABLED;
        }
        if (outageIds.contains(nodeId)) {
            return Reason.OUTAGE;
        }
        if (!map.findParticipantIds().contains(nodeId)
                && target.placement().findParticipantIds().contains(nodeId)) {
            return Reason.NOT_JOINED;
        }
        if (!policy.isDue(getSilence(nodeId))) {
            return Reason.TIMEOUT;
        }
        if (!outageIds.isEmpty()) {
            return Reason.OUTAGE;
        }
        if (target.forced() && !ChangeStepper.isComplete(map, target)) {
            return Reason.FORCED_CHANGE;
        }
        if (mayLoseWrites(nodeId)) {
            return Reason.POSSIBLE_LOSS;
        }
        if (mayHaveRunBesideLostPeriod(nodeId)) {
            return Reason.UNVERIFIED_RESTART;
        }
        return mayServeSiteSession(nodeId) ? Reason.LEASE_GRANTORS : null;
    }

    /**
     * A peer that has restarted without an answer from {@code nodeId} may be an old image, and then lacks what the two
     * acknowledged after the end of its disk. That is nothing if the node's stream had stopped by then, this voter has
     * observed its silence ever since, and no node has logged a later return.
     */
    private boolean mayHaveRunBesideLostPeriod(int nodeId) {
        long silenceStartMicros = silenceStartByNodeId.getOrDefault(nodeId, Long.MAX_VALUE);
        long liveThroughMicros = reports.values().stream()
                .mapToLong(report -> report.liveThroughByNodeId().getOrDefault(nodeId, 0L))
                .max()
                .orElse(0);
        return reports.values().stream()
                .flatMap(report -> report.replicas().values().stream())
                .anyMatch(replica -> {
                    Long gapStart = replica.gapStartByUnansweredId().get(nodeId);
                    return gapStart != null
                            && (Math.max(silenceStartMicros, liveThroughMicros) >= gapStart
                                    || replica.getComplete(nodeId) >= gapStart - MAX_STREAM_LAG_MICROS);
                });
    }

    /** Counts every member that does not report as dead, since it may never return. */
    private boolean mayLoseWrites(int nodeId) {
        NodeSet missingIds = NodeSet.of(map.getNodes().stream()
                        .mapToInt(Node::id)
                        .filter(id -> !reports.containsKey(id))
                        .toArray())
                .uniteWith(target.deadNodes());
        return map.getShards().stream()
                .anyMatch(shard -> shard.findMember(nodeId) != null
                        && LossRisk.findRisk(map, shard, missingIds, reports).isPresent());
    }

    /** A majority of lease grantors that is only cut off goes on serving, and its removal would need {@code confirm-stopped}. */
    private boolean mayServeSiteSession(int nodeId) {
        for (Site site : map.getSites()) {
            List<LeaseGrantorTerm> terms = LeaseGrantorTerm.listTerms(map, site.id());
            List<Integer> currentIds = terms.getLast().nodeIds();
            if (terms.stream().anyMatch(term -> term.uninformedIds().contains(nodeId))
                    || (currentIds.contains(nodeId)
                            && 2
                                            * currentIds.stream()
                                                    .filter(reports::containsKey)
                                                    .count()
                                    <= currentIds.size())) {
                return true;
            }
        }
        return false;
    }

    /** The removal of the due nodes of one site. {@code nextTarget} is null unless {@code reason} is {@code IN_PROGRESS}. */
    private record SitePlan(@Nullable Target nextTarget, Reason reason) {}

    /** Removes {@code nodeIds} together, so that none of them receives the replicas of another. */
    private SitePlan planSite(List<Integer> nodeIds, boolean usesSpares) {
        int siteId = map.getNode(nodeIds.getFirst()).siteId();
        var planner = new ChangePlanner(map, target);
        if (!ChangeStepper.isComplete(map, target)) {
            planner.setMaxCopiesPerNode(target.maxCopiesPerNode());
        }
        NodeSet placedIds = target.placement().findParticipantIds();
        boolean movesReplicas = nodeIds.stream().anyMatch(placedIds::contains);
        boolean hasReceiver = target.placement().getNodes().stream()
                .anyMatch(node ->
                        node.siteId() == siteId && placedIds.contains(node.id()) && !nodeIds.contains(node.id()));
        for (int nodeId : nodeIds) {
            Optional<Integer> spareId = planner.listSpareIds(nodeId).stream()
                    .filter(usageByNodeId::containsKey)
                    .findFirst();
            if (usesSpares && placedIds.contains(nodeId) && spareId.isPresent()) {
                planner.replaceWithSpare(nodeId, spareId.get());
                hasReceiver = true;
            }
            planner.removeNode(nodeId).markDead(nodeId);
        }
        if (movesReplicas && !hasReceiver) {
            return new SitePlan(null, Reason.NO_ROOM);
        }
        Target nextTarget = planner.createTarget();
        Reason obstacle =
                movesReplicas ? new RoomCheck(map, usageByNodeId).findObstacle(nextTarget.placement(), siteId) : null;
        return obstacle == null ? new SitePlan(nextTarget, Reason.IN_PROGRESS) : new SitePlan(null, obstacle);
    }

    private SilentNode describeNode(int nodeId, Reason reason) {
        return new SilentNode(
                nodeId,
                PlacementReport.formatNode(map, nodeId),
                getSilence(nodeId).toSeconds(),
                reason);
    }

    private Duration getSilence(int nodeId) {
        return Objects.requireNonNull(silenceByNodeId.get(nodeId));
    }
}
