package io.causalkv.protocol.outage;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** One {@link PeerMessage.ExclusionRequest} of this node, and the replies to it. */
final class ArbiterRequest {
    /** A quorum suffices for most requests, so the first attempt opens few connections. Each further one asks twice as many arbiters. */
    private static final int FIRST_ARBITER_COUNT = Arbiters.QUORUM_SIZE + 1;

    /** An arbiter that has restarted must have the exclusion again before it is ready, after which the next node may restart. */
    private static final int ATTEMPTS_PER_TIMEOUT = 4;

    private final LocalNode node;
    private final long requestId;
    private final long exclusionId;
    private final Map<Integer, Long> noncesByArbiterId = new HashMap<>();
    private NodeSet repliedIds = NodeSet.EMPTY;
    private NodeSet storingIds = NodeSet.EMPTY;
    private int attemptCount;
    private long nextAttemptMicros = Long.MIN_VALUE;

    ArbiterRequest(LocalNode node, long requestId, long exclusionId) {
        this.node = node;
        this.requestId = requestId;
        this.exclusionId = exclusionId;
    }

    /** Returns the arbiters that have forgotten every other exclusion of this node. */
    NodeSet getRepliedIds() {
        return repliedIds;
    }

    /** Returns the arbiters whose latest reply had this request's exclusion. */
    NodeSet getStoringIds() {
        return storingIds;
    }

    /** Sends the request to those of {@code arbiterIds} that have not replied, if that is due. It prefers {@code peerIds}, and then near nodes. */
    void sendToQuorum(NodeSet arbiterIds, Set<Integer> peerIds) {
        if (tryBeginAttempt()) {
            arbiterIds.subtract(repliedIds).stream()
                    .boxed()
                    .sorted(Comparator.<Integer, Boolean>comparing(id -> !peerIds.contains(id))
                            .thenComparingInt(node::getRoundTripMicros))
                    .limit((long) FIRST_ARBITER_COUNT << (attemptCount - 1))
                    .forEach(this::sendToArbiter);
        }
    }

    /** Sends the request to all of {@code arbiterIds}, if that is due. */
    void sendToAll(NodeSet arbiterIds) {
        if (tryBeginAttempt()) {
            arbiterIds.stream().forEach(this::sendToArbiter);
        }
    }

    void handleReply(int arbiterId, PeerMessage.ExclusionReply reply) {
        if (reply.requestId() == requestId) {
            NodeSet senderIds = NodeSet.of(arbiterId);
            repliedIds = repliedIds.uniteWith(senderIds);
            storingIds = reply.exclusionId() == exclusionId
                    ? storingIds.uniteWith(senderIds)
                    : storingIds.subtract(senderIds);
            Long previousNonce = noncesByArbiterId.put(arbiterId, reply.nonce());
            if (reply.exclusionId() != exclusionId
                    && node.excludedPeers().isConfirmed()
                    && (previousNonce == null || previousNonce != reply.nonce())) {
                sendToArbiter(arbiterId);
            }
        }
    }

    private boolean tryBeginAttempt() {
        if (node.getMonotonicMicros() < nextAttemptMicros) {
            return false;
        }
        attemptCount = Math.min(attemptCount + 1, Integer.SIZE);
        nextAttemptMicros = node.getMonotonicMicros() + node.getTimeoutMicros() / ATTEMPTS_PER_TIMEOUT;
        return true;
    }

    /** An exclusion that is not confirmed may have ended, so it must not be stored again. */
    private void sendToArbiter(int arbiterId) {
        if (node.getMap().findNode(arbiterId) != null) {
            long nonce = node.excludedPeers().isConfirmed() ? noncesByArbiterId.getOrDefault(arbiterId, 0L) : 0;
            node.sendMessage(arbiterId, new PeerMessage.ExclusionRequest(requestId, exclusionId, nonce));
        }
    }
}
