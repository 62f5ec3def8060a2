package io.causalkv.protocol.host;

import io.causalkv.protocol.message.PeerMessage;

/** A class of messages that stay in order among themselves, and never wait behind those of another class. */
public enum Lane {
    FRONTIER,
    REPLICATION,
    TRANSFER;

    public static Lane selectFor(PeerMessage message) {
        PeerMessage content = message.unwrapContent();
        // A probe does not queue behind appends, so congestion never looks like a failed link.
        if (content instanceof PeerMessage.FrontierMessage
                || content instanceof PeerMessage.RouteProbe
                || content instanceof PeerMessage.ExclusionRequest
                || content instanceof PeerMessage.ExclusionReply
                || content instanceof PeerMessage.LivenessNotice
                || content instanceof PeerMessage.LivenessLogged
                || content instanceof PeerMessage.SiteSession) {
            return FRONTIER;
        }
        return content instanceof PeerMessage.TransferChunk
                        || content instanceof PeerMessage.RangeRequest
                        || content instanceof PeerMessage.RestoredRows
                        || content instanceof PeerMessage.ForwardingMessage
                ? TRANSFER
                : REPLICATION;
    }
}
