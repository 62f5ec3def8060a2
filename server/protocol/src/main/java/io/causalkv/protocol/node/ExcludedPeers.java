package io.causalkv.protocol.node;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.PeerExclusion;
import io.causalkv.protocol.message.PeerMessage;
import java.util.OptionalLong;

/** The current {@link PeerExclusion} of this process, and what is proven about it. {@code PeerExcluder} maintains it. */
public final class ExcludedPeers {
    private PeerExclusion exclusion = PeerExclusion.NONE;
    private NodeSet peerIds = NodeSet.EMPTY;
    private boolean isConfirmed;
    private boolean isConfirmationExpected;
    private boolean isStartAnnounced;

    /** The peers of all exclusions that were confirmed in this process. */
    private NodeSet confirmedPeerIds = NodeSet.EMPTY;

    public PeerExclusion getExclusion() {
        return exclusion;
    }

    /** Adopts {@code next}, which is not confirmed yet. */
    public void setExclusion(PeerExclusion next) {
        exclusion = next;
        peerIds = next.getPeerIds();
        isConfirmed = false;
    }

    /** Records that no start of this node has replicated with the excluded peers since their positions. */
    public void confirmExclusion() {
        isConfirmed = true;
        confirmedPeerIds = confirmedPeerIds.uniteWith(peerIds);
    }

    public boolean isConfirmed() {
        return isConfirmed;
    }

    public boolean containsPeer(int peerId) {
        return peerIds.contains(peerId);
    }

    /** Returns whether {@code message} must be neither sent to {@code peerId} nor accepted from it. */
    public boolean blocksMessage(int peerId, PeerMessage message) {
        return containsPeer(peerId)
                && switch (message) {
                    case PeerMessage.ShardMessage _, PeerMessage.Consensus _ -> true;
                    case PeerMessage.Status status -> !status.replicas().isEmpty();
                    default -> false;
                };
    }

    /** Returns the position of the confirmed exclusion of {@code peerId} under the map of {@code epoch}, if there is one. */
    OptionalLong findPosition(int peerId, int epoch) {
        return containsPeer(peerId) && isConfirmed && exclusion.epoch() == epoch
                ? exclusion.peers().stream()
                        .filter(peer -> peer.nodeId() == peerId)
                        .mapToLong(PeerExclusion.Peer::position)
                        .findFirst()
                : OptionalLong.empty();
    }

    /** Returns whether the disk, even if it is an image, has every write that this node has acknowledged to {@code peerId}. */
    public boolean hasEveryWriteOf(int peerId) {
        return confirmedPeerIds.contains(peerId);
    }

    /** Returns whether {@link #hasEveryWriteOf} may be about to become true. */
    public boolean awaitsConfirmation(int peerId) {
        return isConfirmationExpected && !isConfirmed && containsPeer(peerId);
    }

    public void setConfirmationExpected(boolean value) {
        isConfirmationExpected = value;
    }

    /** Returns whether no exclusion of another copy of the disk can be confirmed any more, so that this process may replicate. */
    public boolean isStartAnnounced() {
        return isStartAnnounced;
    }

    public void setStartAnnounced(boolean value) {
        isStartAnnounced = value;
    }
}
