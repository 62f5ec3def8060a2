package io.causalkv.protocol.consensus;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Member;
import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.model.VoterSet;
import io.causalkv.protocol.node.GroupQuorum;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.request.Refusal;
import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Selects the members whose clean votes a decision needs. Two kinds of decision need more than any quorum: see V6 and E9. */
public final class VoterSelector {
    /** For how many failure timeouts after a missing vote no decision relies on the votes of all members. */
    private static final int MISSING_VOTE_TIMEOUT_COUNT = 5;

    private final ConsensusGroup group;
    private final LocalNode node;
    private final FrontierTracker frontier;
    private long incompleteUntilMicros = Long.MIN_VALUE;

    VoterSelector(ConsensusGroup group, FrontierTracker frontier) {
        this.group = group;
        node = group.node();
        this.frontier = frontier;
    }

    /** Returns the voters of an ordinary decision. */
    public VoterSet selectQuorum() {
        return group.getVoters();
    }

    /** Returns whether the shard has no dead member, and all others are responsive and have voted lately. */
    public boolean expectsAllVotes() {
        return node.getMonotonicMicros() >= incompleteUntilMicros
                && group.peerIds().size() + 1
                        == group.replica().getShard().members().size()
                && group.peerIds().stream().allMatch(group.peers()::isResponsive);
    }

    /** Requires {@link #expectsAllVotes}. */
    public VoterSet selectAllMembers() {
        return requireAll(selectQuorum().nodeIds());
    }

    /**
     * E9: returns the voters of a decision that extends an expiry. A member that lacks it would report the old expiry, so it is omitted only
     * if it does not serve, or if the frontier will show it that it has missed writes.
     */
    public VoterSet selectExtensionVoters() {
        VoterSet quorum = selectQuorum();
        if (quorum.quorumSize() > group.peerIds().size()) {
            return quorum;
        }
        return requireAll(group.replica().listPeers().stream()
                .filter(this::canOmit)
                .map(Member::nodeId)
                .min(Comparator.comparing(group.peers()::isResponsive))
                .map(omittedId -> quorum.nodeIds().subtract(NodeSet.of(omittedId)))
                .orElse(quorum.nodeIds()));
    }

    /** Returns why no decision can extend an expiry now, or null. */
    public @Nullable Refusal checkExtension() {
        for (Member peer : group.replica().listPeers()) {
            if (!group.peers().isResponsive(peer.nodeId()) && !canOmit(peer)) {
                return new Refusal(
                        ErrorCode.NOT_ENOUGH_REPLICAS,
                        "the transaction extends an expiry that node " + peer.nodeId() + " may still report, and node "
                                + node.id() + " does not reach it",
                        // The frontier soon leaves a silent member out, but a partition may last.
                        frontier.getReportingNodes().contains(peer.nodeId()));
            }
        }
        return null;
    }

    /**
     * Returns whether no member can report the expiry that a decision extends, which was proposed at {@code position}. A partition may have
     * begun just before that, so a member that has not voted counts only once the frontier has passed the proposal.
     */
    boolean isExtensionSafe(Set<Integer> voterIds, long position) {
        return group.replica().listPeers().stream()
                .allMatch(peer -> voterIds.contains(peer.nodeId())
                        || !peer.isServing()
                        || (canOmit(peer) && isCoveredByFrontier(position)));
    }

    /** Returns whether every member that could report the old expiry of the extension at {@code position} has a frontier that covers it. */
    boolean isExtensionVisible(long position) {
        return isCoveredByFrontier(position)
                && group.replica().listPeers().stream().allMatch(peer -> {
                    PeerMonitor.ReceivedStatus received = group.peers().findReceivedStatus(peer.nodeId());
                    return (received != null && received.status().frontierLimit() >= position) || canOmit(peer);
                });
    }

    /** Returns whether every member that follows the frontier shows this node's entry at {@code position}. */
    boolean isResultVisible(long position) {
        return isCoveredByFrontier(position)
                && group.peerIds().stream().allMatch(peerId -> {
                    PeerMonitor.ReceivedStatus received = group.peers().findReceivedStatus(peerId);
                    return (received != null && received.status().frontierLimit() >= position)
                            || !group.peers().isResponsive(peerId)
                            || !frontier.getReportingNodes().contains(peerId);
                });
    }

    /** Records that a round has ended without a vote that its decision needed. */
    void recordMissingVote() {
        incompleteUntilMicros = node.getMonotonicMicros() + MISSING_VOTE_TIMEOUT_COUNT * node.getTimeoutMicros();
    }

    private boolean isCoveredByFrontier(long position) {
        return node.state().getFrontier().getLimit(node.id()) >= position;
    }

    private boolean canOmit(Member peer) {
        return !peer.isServing()
                || (!frontier.getReportingNodes().contains(peer.nodeId()) && !mayBeInOtherHalf(peer.nodeId()));
    }

    /**
     * Returns whether {@code peerId} and the mostly silent sites are enough for a frontier of their own, which never leaves that member out.
     * In a half with smaller parts of sites, the member reports no new expiry.
     */
    private boolean mayBeInOtherHalf(int peerId) {
        NodeSet runningIds = frontier.getRunningNodes();
        return GroupQuorum.createForCluster(node.getMap())
                .isMetBySiteMajorities(peerId, id -> !runningIds.contains(id));
    }

    private static VoterSet requireAll(NodeSet nodeIds) {
        return new VoterSet(nodeIds, (int) nodeIds.stream().count());
    }
}
