package io.causalkv.protocol.recovery;

import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.LinkedHashMap;
import java.util.Map;

/** Serves the transfers that peers request, one of each kind per peer and shard. */
public final class TransferSource {
    private record Destination(int peerId, int shardId, boolean hasRanges) {}

    private final LocalNode node;
    private final Map<Destination, OutgoingTransfer> transfers = new LinkedHashMap<>();

    public TransferSource(LocalNode node) {
        this.node = node;
    }

    public void handleRequest(Replica replica, int senderId, PeerMessage.TransferRequest request) {
        if (request.epoch() == node.getMap().getEpoch()) {
            startTransfer(
                    new Destination(senderId, request.shardId(), false),
                    new OutgoingCatchUp(node, replica, senderId, request),
                    !request.initialized());
        }
    }

    public void handleRequest(Replica replica, int senderId, PeerMessage.RangeRequest request) {
        if (request.epoch() == node.getMap().getEpoch()) {
            startTransfer(
                    new Destination(senderId, request.shardId(), true),
                    new OutgoingRanges(node, replica, senderId, request),
                    false);
        }
    }

    public void handleAcknowledgment(int senderId, PeerMessage.TransferAcknowledge acknowledge) {
        for (boolean hasRanges : new boolean[] {false, true}) {
            OutgoingTransfer transfer = transfers.get(new Destination(senderId, acknowledge.shardId(), hasRanges));
            if (transfer != null && transfer.getTransferId() == acknowledge.transferId()) {
                transfer.handleAcknowledgment(acknowledge.nextSequence(), acknowledge.resend());
            }
        }
    }

    private void startTransfer(Destination destination, OutgoingTransfer transfer, boolean needsReceipt) {
        OutgoingTransfer previous = transfers.put(destination, transfer);
        if (previous != null) {
            previous.close();
        }
        transfer.start(needsReceipt);
    }

    public void closeObsoleteTransfers() {
        transfers.values().removeIf(transfer -> {
            boolean obsolete = transfer.isObsolete();
            if (obsolete) {
                transfer.close();
            }
            return obsolete;
        });
    }
}
