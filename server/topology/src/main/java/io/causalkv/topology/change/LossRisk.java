package io.causalkv.topology.change;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.topology.change.NodeProgress.ReplicaProgress;
import io.causalkv.topology.placement.KeyShares;
import io.causalkv.topology.placement.PlacementReport;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A shard that has lost its copies at two or more sites. A write is acknowledged once two sites have it, so the writes
 * that had reached only these nodes are lost if the dead ones are removed.
 *
 * @param nodeIds the members that are dead, or have lost their disks and not yet recovered, or lack writes of such a
 *     member after a remount
 * @param recoverable false if no active member is left, not even an empty one that a merge could fill; force cannot help then
 */
public record LossRisk(int shardId, List<Integer> nodeIds, boolean recoverable) {
    /** Returns the risks of removing the dead nodes of {@code target}, given the latest reports by node id. */
    public static List<LossRisk> findRisks(ClusterMap map, Target target, Map<Integer, NodeProgress> reports) {
        return map.getShards().stream()
                .flatMap(shard -> findRisk(map, shard, target.deadNodes(), reports).stream())
                .toList();
    }

    static Optional<LossRisk> findRisk(
            ClusterMap map, Shard shard, NodeSet deadNodes, Map<Integer, NodeProgress> reports) {
        if (shard.members().stream()
                .noneMatch(member -> member.isParticipant()
                        && map.getProperties().mayHoldAcknowledgedWrites(member)
                        && deadNodes.contains(member.nodeId()))) {
            return Optional.empty();
        }
        List<Integer> lostNodeIds = shard.members().stream()
                .filter(member -> (member.hasStream()
                                || (deadNodes.contains(member.nodeId())
                                        && map.getProperties().mayHoldAcknowledgedWrites(member)))
                        && !isCollected(shard, member, reports)
                        && (!member.isParticipant()
                                || deadNodes.contains(member.nodeId())
                                || isRecovering(shard, reports.get(member.nodeId()))))
                .map(Member::nodeId)
                .toList();
        boolean recoverable = shard.members().stream()
                .anyMatch(member -> member.role() == Member.Role.ACTIVE && !deadNodes.contains(member.nodeId()));
        long lostSiteCount = lostNodeIds.stream().map(map::getSiteOf).distinct().count();
        List<Integer> nodeIds = shard.members().stream()
                .map(Member::nodeId)
                .filter(nodeId -> lostNodeIds.contains(nodeId) || lacksWrites(shard, reports.get(nodeId), lostNodeIds))
                .toList();
        return lostSiteCount < 2 && nodeIds.equals(lostNodeIds) && recoverable
                ? Optional.empty()
                : Optional.of(new LossRisk(shard.id(), nodeIds, recoverable));
    }

    /** Returns whether a change to {@code target} may proceed despite this risk. */
    public boolean isAcceptedBy(Target target) {
        return recoverable && target.forced();
    }

    /** Returns a sentence that says what may be lost. */
    public String describeLoss(ClusterMap map) {
        String subject = String.format(
                Locale.ROOT,
                "shard %d (about %.2f%% of keys) has lost its copies on %s",
                shardId,
                100 * KeyShares.computeShares(map)[shardId],
                String.join(
                        ", ",
                        nodeIds.stream()
                                .map(nodeId -> PlacementReport.formatNode(map, nodeId))
                                .toList()));
        return subject
                + (recoverable
                        ? ": acknowledged writes that had reached no other replica would be lost"
                        : ", and no active replica is left: restart one of them, with an empty directory if its disk is gone");
    }

    /**
     * Conservative: a member that has just become active looks like one that has just copied a lost disk, and a node that
     * has not verified its disk reports no replica.
     */
    private static boolean isRecovering(Shard shard, @Nullable NodeProgress report) {
        if (report == null) {
            return false;
        }
        ReplicaProgress replica = report.replicas().get(shard.id());
        return replica == null || !replica.initialized() || replica.collecting();
    }

    /** Returns whether the second copy of a write of one of {@code originIds} may be on another volume of the node. */
    private static boolean lacksWrites(Shard shard, @Nullable NodeProgress report, List<Integer> originIds) {
        ReplicaProgress replica = report == null ? null : report.replicas().get(shard.id());
        return replica != null && originIds.stream().anyMatch(replica.lackedOriginIds()::contains);
    }

    /** A DEAD member's stream is sealed only after the other members hold every write that had a copy on it. */
    private static boolean isCollected(Shard shard, Member member, Map<Integer, NodeProgress> reports) {
        return !member.isParticipant()
                && reports.values().stream()
                        .filter(report -> report.epoch() >= member.joinEpoch())
                        .map(report -> report.replicas().get(shard.id()))
                        .anyMatch(replica ->
                                replica != null && replica.getComplete(member.nodeId()) == ReplicaProgress.SEALED);
    }
}
