package io.causalkv.protocol.witness;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Lists the writes that arrive while a peer is down, and sends each addition to a witness before reporting it. */
final class ChangeRecorder {
    /** A longer list is abandoned, which also ends the cost of a peer that stays down. */
    static final int MAX_PARTITION_COUNT = 1 << 17;
    /** With more members up, one of them survives the failure of any two groups. */
    private static final int MAX_PRESENT_COUNT = 2;

    private static final int NO_WITNESS = -1;

    private final LocalNode node;
    private final Map<Integer, Recording> recordingsByShardId = new TreeMap<>();
    private NodeSet reportingNodes = NodeSet.EMPTY;

    ChangeRecorder(LocalNode node) {
        this.node = node;
    }

    /** Starts and ends recordings. Must run before writes settle under a frontier that has left a node out. */
    void setReportingNodes(NodeSet newReportingNodes) {
        if (reportingNodes.equals(newReportingNodes)) {
            return;
        }
        NodeSet departedIds = reportingNodes.subtract(newReportingNodes);
        reportingNodes = newReportingNodes;
        for (Replica replica : node.state().getReplicas()) {
            Shard shard = replica.getShard();
            NodeSet peerIds = NodeSet.of(replica.listPeers().stream()
                    .filter(Member::isServing)
                    .mapToInt(Member::nodeId)
                    .toArray());
            if (peerIds.intersects(departedIds)) {
                recordingsByShardId.computeIfAbsent(shard.id(), _ -> new Recording(replica));
            }
            Recording recording = recordingsByShardId.get(shard.id());
            if (recording != null && reportingNodes.containsAll(peerIds)) {
                // Other sites may not yet wait for the peer that has returned.
                recording.endMicros =
                        Math.min(recording.endMicros, node.getMonotonicMicros() + 2 * node.getTimeoutMicros());
            } else if (recording != null) {
                recording.endMicros = Long.MAX_VALUE;
                recording.selectWitness(peerIds.intersectWith(reportingNodes).uniteWith(NodeSet.of(node.id())));
            }
        }
        sendChanges();
    }

    /** Call before each report, so that the frontier passes nothing that the witness has not been sent. */
    void sendChanges() {
        if (!recordingsByShardId.isEmpty()) {
            recordingsByShardId.values().removeIf(recording -> !recording.tryExtend());
        }
    }

    /** Makes the next message carry the whole list, because the witness has missed a part. */
    void handleRequest(int senderId, PeerMessage.ChangeListRequest request) {
        Recording recording = recordingsByShardId.get(request.shardId());
        if (recording != null && recording.witnessId == senderId) {
            recording.list.resetSentCount();
        }
    }

    private final class Recording {
        private final Shard shard;
        private final ChangeListBuilder list;
        private int witnessId = NO_WITNESS;
        private long endMicros = Long.MAX_VALUE;

        Recording(Replica replica) {
            shard = replica.getShard();
            list = new ChangeListBuilder(
                    replica,
                    node.host().random().nextLong(),
                    node.config().maxUnsettledBytes()
                            / node.state().getReplicas().size());
        }

        void selectWitness(NodeSet presentIds) {
            List<Integer> candidateIds = presentIds.stream().count() > MAX_PRESENT_COUNT
                    ? List.of()
                    : ChangeListHolderSelection.listWitnessIds(node, shard, presentIds, reportingNodes);
            if (!candidateIds.contains(witnessId)) {
                witnessId = candidateIds.isEmpty() ? NO_WITNESS : candidateIds.getFirst();
                list.resetSentCount();
            }
        }

        /** Lists and sends the new writes. Returns false if the recording has ended. */
        boolean tryExtend() {
            if (node.getMonotonicMicros() > endMicros || !list.tryExtend()) {
                return false;
            }
            if (witnessId != NO_WITNESS) {
                node.sendMessage(witnessId, list.createNextPart(FeatureLevels.hasLevel5(node.getMap())));
            }
            return true;
        }
    }
}
