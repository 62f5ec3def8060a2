package io.causalkv.protocol.recovery;

import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.LinkedHashMap;
import java.util.Map;

/** Serves the transfers that peers request, one per peer and shard. */
public final class TransferSource {
    private record Destination(int peerId, int shardId) {}

    private final LocalNode node;
    private final Map<Destination, OutgoingTransfer> transfers = new LinkedHashMap<>();

    public TransferSource(LocalNode node) {
        this.node = node;
    }

    public void handleRequest(Replica replica, int senderId, PeerMessage.TransferRequest request) {
        if (request.epoch() != node.getMap().getEpoch()) {
            return;
        }
        var destination = new Destination(senderId, request.shardId());
        OutgoingTransfer previous = transfers.get(destination);

        if (previous != null) {
            previous.close();
        }
        var transfer = new OutgoingTransfer(node, replica, senderId, request);
        transfers.put(destination, transfer);
        transfer.fillWindow();
    }

    public void handleAcknowledgment(int senderId, PeerMessage.TransferAcknowledge acknowledge) {
        OutgoingTransfer transfer = transfers.get(new Destination(senderId, acknowledge.shardId()));
        if (transfer != null && transfer.getTransferId() == acknowledge.transferId()) {
            transfer.handleAcknowledgment(acknowledge.nextSequence(), acknowledge.resend());
        }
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
