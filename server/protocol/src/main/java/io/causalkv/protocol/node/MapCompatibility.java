package io.causalkv.protocol.node;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Shard;
import java.util.List;
import java.util.Objects;

/** Decides whether a node can work under a map of its cluster. A node that cannot stops, and keeps its data. */
public final class MapCompatibility {
    private MapCompatibility() {}

    /** Its message tells the operator what to do with the node. */
    public static final class IncompatibleMapException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        private IncompatibleMapException(String message) {
            super(message);
        }
    }

    /** Throws unless this release supports the feature level of {@code map}. */
    static void checkFeatureLevel(ClusterMap map) {
        int featureLevel = map.getProperties().featureLevel();
        if (!FeatureLevels.SUPPORTED.contains(featureLevel)) {
            throw new IncompatibleMapException("the cluster has feature level " + featureLevel
                    + ", but this release supports " + FeatureLevels.SUPPORTED
                    + "; start the node with the release of the other nodes");
        }
    }

    /**
     * Throws if a reset has abandoned {@code current}, and the node's own shards differ in {@code next}. Its replicas may
     * then have taken steps, such as a split or the start of a stream, that {@code next} would undo. A node that has been
     * removed as dead keeps no replica, and must go on to return its rows.
     */
    static void checkSuccession(int nodeId, ClusterMap current, ClusterMap next) {
        boolean isRemovedAsDead = next.findNode(nodeId) == null
                && next.getProperties().deadNodeIds().contains(nodeId);
        if (next.getProperties().isAbandoned(current.getEpoch())
                && !isRemovedAsDead
                && !(Objects.equals(current.findNode(nodeId), next.findNode(nodeId))
                        && listShards(current, nodeId).equals(listShards(next, nodeId)))) {
            throw new IncompatibleMapException("node " + nodeId + " has the map of epoch " + current.getEpoch()
                    + ", which a reset of the control plane abandoned, and its shards differ in the map of epoch "
                    + next.getEpoch() + "; replace the node with 'topology replace-node'");
        }
    }

    private static List<Shard> listShards(ClusterMap map, int nodeId) {
        return map.getShards().stream()
                .filter(shard -> shard.findMember(nodeId) != null)
                .toList();
    }
}
