package io.causalkv.protocol.outage;

import static io.causalkv.core.Invariants.checkInvariant;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.message.PeerExclusion;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.ExcludedPeers;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.node.RequiredPeers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stops replicating with a peer that has long been silent, so that a restart need not wait for it ({@link RequiredPeers}).
 *
 * <p>The node logs the {@link PeerExclusion}, and stores its id at its {@link Arbiters}. Before it replicates with that peer again, a
 * quorum of them forget the id. They also forget any id but the logged one before a new process replicates at all. So a start
 * that finds the logged id at a member of every quorum has <em>confirmed</em> that no copy of its disk has used the peer since.
 */
public final class PeerExcluder {
    /** For how many failure timeouts after the first quorum of replies the other arbiters are expected. */
    private static final int CONFIRMATION_TIMEOUT_COUNT = 3;

    private static final long NEVER = Long.MAX_VALUE;

    private final LocalNode node;
    private final PeerMonitor peers;
    private final FrontierTracker frontier;
    private final ExcludedPeers excluded;

    /** The monotonic time of each peer's latest status, or at which it became a peer. */
    private final Map<Integer, Long> heardAtMicrosByPeerId = new HashMap<>();

    /** The excluded peers that have been heard since. */
    private NodeSet returnedIds = NodeSet.EMPTY;

    /** The arbiters that have replied to any request of this process. */
    private NodeSet informedIds = NodeSet.EMPTY;

    /** The arbiters under the map of {@link #arbiterEpoch}. */
    private NodeSet arbiterIds = NodeSet.EMPTY;

    private int arbiterEpoch = -1;
    private long lastRequestId;
    private ArbiterRequest request;

    /** Whether {@link #request} ends the exclusion. */
    private boolean isWithdrawing;

    private long announcedAtMicros = NEVER;

    public PeerExcluder(LocalNode node, PeerMonitor peers, FrontierTracker frontier) {
        this.node = node;
        this.peers = peers;
        this.frontier = frontier;
        excluded = node.excludedPeers();
        lastRequestId = node.router().getIncarnation();
        request = createRequest(PeerExclusion.NO_ID);
    }

    /** Adopts the exclusion of the replayed log. Call it before the node sends a message. */
    public void start() {
        excluded.setExclusion(node.state().getExclusion());
        excluded.setConfirmationExpected(true);
        request = createRequest(excluded.getExclusion().id());
    }

    /** Call it for every status, also one with no replica. */
    public void handleStatus(int senderId, PeerMessage.Status status) {
        // A node whose log is stalled still answers a request for its time.
        if (status.replicas().isEmpty() && status.echoedIncarnation() != 0) {
            return;
        }
        heardAtMicrosByPeerId.replace(senderId, node.getMonotonicMicros());
        if (excluded.containsPeer(senderId)) {
            returnedIds = returnedIds.uniteWith(NodeSet.of(senderId));
            beginWithdrawal();
        }
    }

    public void handleReply(int senderId, PeerMessage.ExclusionReply reply) {
        request.handleReply(senderId, reply);
        informedIds = informedIds.uniteWith(request.getRepliedIds());
        advanceRequest();
    }

    /** Call it in every tick, and after a new map. */
    public void advanceRequest() {
        if (arbiterEpoch != node.getMap().getEpoch()) {
            arbiterEpoch = node.getMap().getEpoch();
            arbiterIds = Arbiters.selectArbiterIds(node.getMap(), node.id());
        }
        excluded.setStartAnnounced(Arbiters.containsQuorum(arbiterIds, informedIds));
        PeerExclusion exclusion = excluded.getExclusion();
        if (isWithdrawing) {
            advanceWithdrawal(exclusion);
        } else if (exclusion.id() != PeerExclusion.NO_ID) {
            advanceConfirmation(exclusion);
            request.sendToAll(exclusion.arbiterIds().uniteWith(arbiterIds));
        } else if (!excluded.isStartAnnounced()) {
            request.sendToQuorum(arbiterIds, peers.getPeerIds());
        }
    }

    /** Replaces the exclusion if the map has changed, or another peer qualifies. Needs a verified disk and an established clock. */
    public void updateExclusion() {
        heardAtMicrosByPeerId.keySet().retainAll(peers.getPeerIds());
        peers.getPeerIds().forEach(peerId -> heardAtMicrosByPeerId.putIfAbsent(peerId, node.getMonotonicMicros()));
        PeerExclusion exclusion = excluded.getExclusion();
        if (exclusion.id() == PeerExclusion.NO_ID) {
            replaceExclusion();
        } else if (exclusion.epoch() != node.getMap().getEpoch()
                || !listNewPeers(listRetainedPeers()).isEmpty()) {
            beginWithdrawal();
        }
    }

    private void advanceConfirmation(PeerExclusion exclusion) {
        if (!excluded.isConfirmed()
                && Arbiters.intersectsEveryQuorum(exclusion.arbiterIds(), request.getStoringIds())) {
            excluded.confirmExclusion();
            node.reportEvent(NodeEvent.Type.EXCLUSION_CONFIRMED, "peers=" + exclusion.getPeerIds());
        }
        if (excluded.isStartAnnounced()) {
            announcedAtMicros = Math.min(announcedAtMicros, node.getMonotonicMicros());
            NodeSet refutingIds = request.getRepliedIds().subtract(request.getStoringIds());
            excluded.setConfirmationExpected(!Arbiters.containsQuorum(exclusion.arbiterIds(), refutingIds)
                    && node.getMonotonicMicros() - announcedAtMicros
                            < CONFIRMATION_TIMEOUT_COUNT * node.getTimeoutMicros());
        }
    }

    private void beginWithdrawal() {
        if (!isWithdrawing) {
            isWithdrawing = true;
            request = createRequest(PeerExclusion.NO_ID);
            advanceRequest();
        }
    }

    private void advanceWithdrawal(PeerExclusion exclusion) {
        NodeSet remainingIds = NodeSet.of(exclusion.arbiterIds().stream()
                        .filter(id -> node.getMap().findNode(id) != null)
                        .toArray())
                .subtract(node.getMap().getProperties().deadNodeIds());
        if (Arbiters.containsQuorum(remainingIds, request.getRepliedIds())) {
            isWithdrawing = false;
            replaceExclusion();
        } else {
            request.sendToAll(remainingIds);
        }
    }

    /** No quorum of arbiters may have the previous exclusion. */
    private void replaceExclusion() {
        List<PeerExclusion.Peer> nextPeers = new ArrayList<>(listRetainedPeers());
        nextPeers.addAll(listNewPeers(nextPeers));
        PeerExclusion next = nextPeers.isEmpty()
                ? PeerExclusion.NONE
                : new PeerExclusion(
                        node.host().random().nextLong() | 1, arbiterEpoch, arbiterIds, List.copyOf(nextPeers));
        if (next.equals(excluded.getExclusion())) {
            return;
        }
        checkInvariant(
                nextPeers.isEmpty() || arbiterIds.stream().count() >= Arbiters.QUORUM_SIZE,
                "an exclusion of peerCount=%d has only arbiterCount=%d",
                nextPeers.size(),
                arbiterIds.stream().count());
        returnedIds = NodeSet.EMPTY;
        excluded.setExclusion(next);
        excluded.confirmExclusion();
        node.commits().stageRecord(next);
        request = createRequest(next.id());
        node.reportEvent(NodeEvent.Type.EXCLUSION_CHANGED, "peers=" + next.getPeerIds());
    }

    private List<PeerExclusion.Peer> listRetainedPeers() {
        PeerExclusion exclusion = excluded.getExclusion();
        return excluded.isConfirmed()
                        && exclusion.epoch() == node.getMap().getEpoch()
                        && exclusion.arbiterIds().equals(arbiterIds)
                ? exclusion.peers().stream()
                        .filter(peer -> !returnedIds.contains(peer.nodeId()))
                        .toList()
                : List.of();
    }

    /** No start could confirm an exclusion while a quorum of arbiters is down, so the outage of a group causes none. */
    private List<PeerExclusion.Peer> listNewPeers(List<PeerExclusion.Peer> retainedPeers) {
        long silentBeforeMicros = node.getMonotonicMicros() - node.config().maxVersionAgeMicros();
        // Positions run ahead of their origin's clock by at most the limit, and that clock by at most as much again.
        long position = node.clock().getTimeMicros() + 2 * node.config().maxClockAheadMicros();
        return peers.getPeerIds().stream()
                .filter(peerId -> heardAtMicrosByPeerId.getOrDefault(peerId, NEVER) < silentBeforeMicros
                        && !returnedIds.contains(peerId)
                        && retainedPeers.stream().noneMatch(peer -> peer.nodeId() == peerId)
                        && arbiterEpoch == node.getMap().getEpoch()
                        && !arbiterIds.isEmpty()
                        && Arbiters.intersectsEveryQuorum(arbiterIds, frontier.getRunningNodes())
                        && ExclusionCheck.mayExcludePeer(node, peerId))
                .map(peerId -> new PeerExclusion.Peer(peerId, position))
                .toList();
    }

    private ArbiterRequest createRequest(long exclusionId) {
        return new ArbiterRequest(node, ++lastRequestId, exclusionId);
    }
}
