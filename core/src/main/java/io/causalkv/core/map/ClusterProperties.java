package io.causalkv.core.map;

import io.causalkv.core.context.NodeSet;
import java.util.List;

/**
 * The fields of a {@link ClusterMap} that describe the whole cluster. Each map inherits them from its predecessor, so
 * they outlive the control plane's own state.
 *
 * @param featureLevel every node supports the messages and formats of this level, so any node may use them
 * @param nextNodeId above every node id that the cluster has used, or 0 if no change has recorded it
 * @param nextIndexes by site id, above every node index that the site has used; empty if no change has recorded them
 * @param resets the resets of the control plane, oldest first
 * @param leaseGrantorTerms the terms of each site whose lease grantors have changed, oldest first
 * @param deadNodeIds the nodes that have ever been a DEAD member. They handed nothing over, so their disks may have the
 *     last copies of acknowledged writes
 */
public record ClusterProperties(
        int featureLevel,
        int nextNodeId,
        List<Integer> nextIndexes,
        List<ControlReset> resets,
        List<LeaseGrantorTerm> leaseGrantorTerms,
        NodeSet deadNodeIds,
        ReplacementPolicy replacementPolicy) {
    /** The properties of a map of format version 1. Level 2 is the first that a map can state, so it is implied. */
    public static final ClusterProperties DEFAULT =
            new ClusterProperties(2, 0, List.of(), List.of(), List.of(), NodeSet.EMPTY, ReplacementPolicy.DEFAULT);

    /** The properties of a new cluster, which has the highest supported feature level. */
    public static final ClusterProperties INITIAL = DEFAULT.withFeatureLevel(FeatureLevels.SUPPORTED.max());

    /**
     * A reset continued from the map of {@code baseEpoch} with that of {@code firstEpoch}. The replaced Raft group may
     * have committed maps with the epochs between them, which are abandoned.
     */
    public record ControlReset(int baseEpoch, int firstEpoch) {}

    public ClusterProperties {
        nextIndexes = List.copyOf(nextIndexes);
        resets = List.copyOf(resets);
        leaseGrantorTerms = List.copyOf(leaseGrantorTerms);
    }

    /** Returns the lowest generation of a Raft group that may commit a successor of the map. */
    public int getMinGeneration() {
        return resets.isEmpty() ? 0 : resets.get(resets.size() - 1).firstEpoch();
    }

    /** Returns whether a reset skipped {@code epoch}, so that a map of that epoch is no ancestor of this one. */
    public boolean isAbandoned(int epoch) {
        return resets.stream().anyMatch(reset -> reset.baseEpoch() < epoch && epoch < reset.firstEpoch());
    }

    /**
     * Returns whether {@code member} may have coordinated or acknowledged a write. A JOINING member may have, if an
     * abandoned map activated it.
     */
    public boolean mayHoldAcknowledgedWrites(Member member) {
        return member.hasStream() || member.joinEpoch() < getMinGeneration();
    }

    public ClusterProperties withFeatureLevel(int newFeatureLevel) {
        return new ClusterProperties(
                newFeatureLevel, nextNodeId, nextIndexes, resets, leaseGrantorTerms, deadNodeIds, replacementPolicy);
    }

    public ClusterProperties withNextIds(int newNextNodeId, List<Integer> newNextIndexes) {
        return new ClusterProperties(
                featureLevel, newNextNodeId, newNextIndexes, resets, leaseGrantorTerms, deadNodeIds, replacementPolicy);
    }

    public ClusterProperties withResets(List<ControlReset> newResets) {
        return new ClusterProperties(
                featureLevel, nextNodeId, nextIndexes, newResets, leaseGrantorTerms, deadNodeIds, replacementPolicy);
    }

    public ClusterProperties withLeaseGrantorTerms(List<LeaseGrantorTerm> newTerms) {
        return new ClusterProperties(
                featureLevel, nextNodeId, nextIndexes, resets, newTerms, deadNodeIds, replacementPolicy);
    }

    public ClusterProperties withReplacementPolicy(ReplacementPolicy newPolicy) {
        return new ClusterProperties(
                featureLevel, nextNodeId, nextIndexes, resets, leaseGrantorTerms, deadNodeIds, newPolicy);
    }

    public ClusterProperties withDeadNodeIds(NodeSet newDeadNodeIds) {
        return new ClusterProperties(
                featureLevel, nextNodeId, nextIndexes, resets, leaseGrantorTerms, newDeadNodeIds, replacementPolicy);
    }
}
