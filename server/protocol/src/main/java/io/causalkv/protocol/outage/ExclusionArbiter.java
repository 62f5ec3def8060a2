package io.causalkv.protocol.outage;

import io.causalkv.protocol.message.PeerExclusion;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.HashMap;
import java.util.Map;

/** This node as one of the {@link Arbiters} of others. It logs nothing, because its own disk may be replaced by an image too. */
public final class ExclusionArbiter {
    /** @param nonce changes with {@code requestId}, so that a delayed request cannot store an exclusion that has ended */
    private record State(long requestId, long nonce, long exclusionId) {}

    private final LocalNode node;
    private final Map<Integer, State> statesByNodeId = new HashMap<>();
    private long lastNonce;

    public ExclusionArbiter(LocalNode node) {
        this.node = node;
        lastNonce = node.router().getIncarnation();
    }

    /** Forgets any exclusion of {@code senderId} but that of {@code request}, and stores that one if the request has the nonce. */
    public void handleRequest(int senderId, PeerMessage.ExclusionRequest request) {
        State previous = statesByNodeId.get(senderId);
        long nonce = previous != null && previous.requestId == request.requestId() ? previous.nonce : createNonce();
        boolean isStored =
                request.nonce() == nonce || (previous != null && previous.exclusionId == request.exclusionId());
        var state = new State(request.requestId(), nonce, isStored ? request.exclusionId() : PeerExclusion.NO_ID);
        statesByNodeId.put(senderId, state);
        node.sendMessage(senderId, new PeerMessage.ExclusionReply(state.requestId, state.exclusionId, nonce));
    }

    /** An incarnation is odd, so no nonce is 0. */
    private long createNonce() {
        lastNonce += 2;
        return lastNonce;
    }
}
