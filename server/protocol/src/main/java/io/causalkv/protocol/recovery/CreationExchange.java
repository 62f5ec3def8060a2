package io.causalkv.protocol.recovery;

import io.causalkv.core.map.FeatureLevels;
import io.causalkv.protocol.message.ClusterCreation;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.HashMap;
import java.util.Map;

/** Logs the earliest {@link ClusterCreation}, and spreads it to the nodes that send statuses. Below feature level 5 it stays in memory. */
public final class CreationExchange {
    private record StatusCount(long incarnation, long count) {}

    private final LocalNode node;
    /** Counted since {@link #creation} last changed. */
    private final Map<Integer, StatusCount> countsBySenderId = new HashMap<>();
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
            countsBySenderId.clear();
            stageCreation();
        }
    }

    /** Answers the first, second, fourth and so on status of each process, since a message may be lost. */
    public void handleStatus(int senderId, PeerMessage.Status status) {
        stageCreation();
        if (!FeatureLevels.hasLevel5(node.getMap()) || getCreation().equals(ClusterCreation.UNKNOWN)) {
            return;
        }
        StatusCount previous = countsBySenderId.get(senderId);
        long count = previous == null || previous.incarnation != status.incarnation() ? 1 : previous.count + 1;
        countsBySenderId.put(senderId, new StatusCount(status.incarnation(), count));
        if (Long.bitCount(count) == 1) {
            node.sendMessage(senderId, new PeerMessage.CreationNotice(getCreation()));
        }
    }

    private void stageCreation() {
        if (!staged && FeatureLevels.hasLevel5(node.getMap())) {
            staged = true;
            node.commits().stageRecord(creation);
        }
    }
}
