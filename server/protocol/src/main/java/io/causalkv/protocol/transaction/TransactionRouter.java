package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.FeatureLevels;
import io.causalkv.core.wire.AttemptBounds;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.consensus.ConsensusService;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.request.Refusal;
import io.causalkv.protocol.state.Replica;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates a transaction, and decides whether this node runs it or forwards it to the leader of its shard. */
public final class TransactionRouter {
    /** Members can disagree on the leader. The one that gets a request after this many forwards tries to lead. */
    private static final int MAX_HOP_COUNT = 2;

    private final TransactionService transactions;
    private final TransactionEnvironment environment;
    private final LocalNode node;
    private final TransactionForwarder forwarder;
    private final BiConsumer<Request, Consumer<Reply>> localService;

    /** {@code localService} checks the context of a request as its client sent it, and passes it to {@code transactions}. */
    public TransactionRouter(
            TransactionService transactions, PeerMonitor peers, BiConsumer<Request, Consumer<Reply>> localService) {
        this.transactions = transactions;
        environment = transactions.getEnvironment();
        node = environment.node();
        forwarder = new TransactionForwarder(environment, peers);
        this.localService = localService;
    }

    public void handleRequest(Request.Transact request, Consumer<Reply> onReply) {
        routeRequest(request, node.id(), 0, onReply);
    }

    public void handleMessage(int senderId, PeerMessage.TransactionMessage message) {
        switch (message) {
            case PeerMessage.TransactionRequest forwarded ->
                routeRequest(
                        forwarded.request(),
                        senderId,
                        forwarded.hopCount(),
                        reply -> node.sendMessage(
                                senderId, new PeerMessage.TransactionReply(forwarded.forwardId(), reply)));
            case PeerMessage.TransactionReply reply -> forwarder.handleReply(reply);
        }
    }

    public void handleTick() {
        forwarder.failOverdueRequests();
    }

    /** Returns the number of requests that await another node's reply. */
    public int getRequestCount() {
        return forwarder.getRequestCount();
    }

    private void routeRequest(Request.Transact request, int senderId, int hopCount, Consumer<Reply> onReply) {
        Replica replica = node.state().findReplicaByLocator(request.key().getLocator());
        Refusal refusal = checkRequest(request);
        if (refusal != null || replica == null) {
            environment.incrementCounter(TransactionCounter.REFUSED);
            onReply.accept(
                    (refusal != null ? refusal : Refusal.forMissingReplica(node, request.key())).toReply(request));
            return;
        }
        int leaderId = environment.consensus().findLeaderId(replica);
        if (leaderId == ConsensusService.NO_LEADER
                || leaderId == node.id()
                || leaderId == senderId
                || hopCount >= MAX_HOP_COUNT
                || isFinishingTransactions()) {
            localService.accept(request, onReply);
        } else {
            forwarder.forwardRequest(leaderId, request, hopCount + 1, onReply);
        }
    }

    /** A stopping leader refuses requests meanwhile. Forwarding one would start an election, which leaves its own indeterminate. */
    private boolean isFinishingTransactions() {
        return environment.writes().isShuttingDown() && transactions.getRequestCount() > 0;
    }

    private @Nullable Refusal checkRequest(Request.Transact request) {
        Key key = request.key();
        if (!FeatureLevels.hasLevel5(node.getMap())) {
            return Refusal.of(
                    ErrorCode.FEATURE_NOT_ENABLED, FeatureLevels.describeMissingLevel5("a transaction", node.getMap()));
        }
        if (!FeatureLevels.hasLevel6(node.getMap())
                && (request.transaction().needsLevel6() || !request.bounds().equals(AttemptBounds.NONE))) {
            return Refusal.of(
                    ErrorCode.FEATURE_NOT_ENABLED,
                    "the transaction needs feature level 6; upgrade every node, then run 'causalkv topology upgrade'");
        }
        if (!key.isWellFormed()) {
            return Refusal.forMalformedKey();
        }
        if (request.transaction().isReadOnly()) {
            return null;
        }
        return node.getMap().hasCollidingHome(key) ? Refusal.forUnknownHome(key) : Refusal.checkKeyspace(node, key);
    }
}
