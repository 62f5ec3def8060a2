package io.causalkv.protocol.witness;

import io.causalkv.core.Locator;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.HeldEntry;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Lists the partitions that change while a peer is down, and sends each addition to a witness before reporting it. */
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
            recording.sentCount = 0;
        }
    }

    private final class Recording {
        private final Replica replica;
        private final long listId = node.host().random().nextLong();
        private final LongArrayList partitions = new LongArrayList();
        private final LongOpenHashSet listedPartitions = new LongOpenHashSet();
        private final Map<Integer, Long> startByOrigin = new HashMap<>();
        /** Every write above the start and up to this position has been listed. */
        private final Map<Integer, Long> scannedByOrigin = new HashMap<>();

        private int witnessId = NO_WITNESS;
        private int sentCount;
        private long endMicros = Long.MAX_VALUE;

        Recording(Replica replica) {
            this.replica = replica;
            replica.listSettledBounds().forEach(bound -> startByOrigin.put(bound.origin(), bound.position()));
            scannedByOrigin.putAll(startByOrigin);
        }

        void selectWitness(NodeSet presentIds) {
            List<Integer> candidateIds = presentIds.stream().count() > MAX_PRESENT_COUNT
                    ? List.of()
                    : WitnessSelection.listWitnessIds(node, replica.getShard(), presentIds, reportingNodes);
            if (!candidateIds.contains(witnessId)) {
                witnessId = candidateIds.isEmpty() ? NO_WITNESS : candidateIds.getFirst();
                sentCount = 0;
            }
        }

        /** Lists and sends the new entries. Returns false if the list cannot be complete. */
        boolean tryExtend() {
            if (node.getMonotonicMicros() > endMicros
                    || replica.isCollecting()
                    || !replica.hasAllRows()
                    || replica.hasGap()
                    || replica.getLoss().isOpen()
                    || replica.getStreams().stream()
                            .anyMatch(stream -> stream.getSettledBound() > getScanned(stream.getOrigin()))) {
                return false;
            }
            for (HeldEntry held : replica.listEntries(this::getScanned)) {
                long partition = Locator.toPartition(held.entry().getLocator());
                if (listedPartitions.add(partition)) {
                    partitions.add(partition);
                }
            }
            replica.getStreams().forEach(stream -> scannedByOrigin.put(stream.getOrigin(), stream.getComplete()));
            if (partitions.size() > MAX_PARTITION_COUNT) {
                return false;
            }
            if (witnessId != NO_WITNESS) {
                sendAdditions();
            }
            return true;
        }

        private void sendAdditions() {
            List<PeerMessage.StreamRange> ranges = replica.getStreams().stream()
                    .map(stream -> new PeerMessage.StreamRange(
                            stream.getOrigin(),
                            startByOrigin.getOrDefault(stream.getOrigin(), 0L),
                            replica.getReadablePosition(stream)))
                    .toList();
            Shard shard = replica.getShard();
            var additions = new LongArrayList(partitions.subList(sentCount, partitions.size()));
            node.sendMessage(
                    witnessId,
                    new PeerMessage.ChangeList(shard.id(), shard.rangeEpoch(), listId, sentCount, ranges, additions));
            sentCount = partitions.size();
        }

        private long getScanned(int origin) {
            return scannedByOrigin.getOrDefault(origin, 0L);
        }
    }
}
