package io.causalkv.protocol.witness;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.model.ReplicaStatus;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.state.MissedChanges;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import org.jspecify.annotations.Nullable;

/** Asks the witnesses what a replica has missed, if no peer can help it catch up. */
final class ChangeFetcher {
    private final LocalNode node;
    private final PeerMonitor peers;

    ChangeFetcher(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
    }

    /** A node that {@code hasJustReturned} also asks if it is not behind, because sessions of the failed sites may be ahead of it. */
    void requestLists(NodeSet reportingNodes, boolean hasJustReturned) {
        for (Replica replica : node.state().getReplicas()) {
            if (!hasJustReturned
                    && replica.getMissedChanges().isEmpty()
                    && replica.findStreamBehind(node.state().getFrontier()) == null) {
                continue;
            }
            if (!needsList(replica)) {
                replica.setMissedChanges(MissedChanges.NONE);
            } else if (hasJustReturned
                    || replica.getStreams().stream()
                            .anyMatch(stream -> replica.getListedPosition(stream) < getLimit(stream))) {
                Shard shard = replica.getShard();
                var request = new PeerMessage.ChangeListRequest(
                        shard.id(), replica.getMissedChanges().getListIds());
                ChangeListHolderSelection.listWitnessIds(node, shard, NodeSet.EMPTY, reportingNodes)
                        .forEach(id -> node.sendMessage(id, request));
            }
        }
    }

    /** Adopts a whole list. It has an effect only if it starts at or below the replica's watermarks, or the end of an earlier list. */
    void handleList(PeerMessage.ChangeList list) {
        Replica replica = node.state().findReplica(list.shardId(), list.rangeEpoch());
        if (replica != null && list.offset() == 0 && list.continuation() == null && needsList(replica)) {
            MissedChanges missed = replica.getMissedChanges();
            boolean isContiguous = isContiguous(list, replica, missed);
            if (isContiguous && !isContiguous(list, replica, MissedChanges.NONE)) {
                // Between the two lists, a write that the first has as undecided may have committed and settled.
                missed = missed.requireUndecidedWrites();
            }
            replica.setMissedChanges(isContiguous ? missed.addList(list) : missed.skipList(list.listId()));
            node.reportEvent(
                    NodeEvent.Type.CHANGE_LIST_RECEIVED,
                    "shard=" + list.shardId() + " dots=" + list.dots().size() + " usable=" + isContiguous);
        }
    }

    private static boolean isContiguous(PeerMessage.ChangeList list, Replica replica, MissedChanges missed) {
        return list.ranges().stream().allMatch(range -> {
            OriginStream stream = replica.findStream(range.origin());
            return stream == null
                    || range.start() <= Math.max(stream.getGaplessComplete(), missed.getEnd(range.origin()));
        });
    }

    private boolean needsList(Replica replica) {
        return replica.isInitialized()
                && !replica.listPeers().stream().allMatch(peer -> peers.isResponsive(peer.nodeId()))
                && replica.listPeers().stream()
                        .noneMatch(peer -> peers.isResponsive(peer.nodeId())
                                && isCloserToFrontier(replica, peers.findStatus(peer.nodeId(), replica)));
    }

    private boolean isCloserToFrontier(Replica replica, @Nullable ReplicaStatus status) {
        return status != null
                && replica.getStreams().stream().anyMatch(stream -> {
                    Watermarks theirs = status.findStream(stream.getOrigin());
                    return theirs != null
                            && Math.min(theirs.decidedThrough(), getLimit(stream))
                                    > stream.getDecidedThrough() + node.getTimeoutMicros() / 2;
                });
    }

    private long getLimit(OriginStream stream) {
        return node.state().getFrontier().getLimit(stream.getOrigin());
    }
}
