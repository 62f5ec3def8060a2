package io.causalkv.protocol.recovery;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.message.ClusterCreation;
import io.causalkv.protocol.node.LocalNode;

/** Logs the earliest {@link ClusterCreation}, which then spreads with the statuses. Below feature level 5 it stays in memory. */
public final class CreationExchange {
    private final LocalNode node;
    /** The earliest that this process has made or received. */
    private ClusterCreation creation = ClusterCreation.UNKNOWN;

    private boolean staged = true;

    public CreationExchange(LocalNode node) {
        this.node = node;
    }

    public ClusterCreation getCreation() {
        ClusterCreation logged = node.state().getCreation();
        return creation.isEarlierThan(logged) ? creation : logged;
    }

    public void mergeCreation(ClusterCreation other) {
        if (other.isEarlierThan(getCreation())) {
            creation = other;
            staged = false;
        }
        if (!staged && FeatureLevels.hasLevel5(node.getMap())) {
            staged = true;
            node.commits().stageRecord(creation);
        }
    }
}
