package io.causalkv.protocol.transaction;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;
import io.causalkv.protocol.node.PeerRouter;
import io.causalkv.protocol.request.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Sends transactions to the leader of their shard. C9: it sends each at most once, since a second copy could run too. */
final class TransactionForwarder {
    /** Exceeds the leader's wait for a cycle, one round and a publication. */
    private static final int REPLY_TIMEOUT_COUNT = 6;

    private record Forward(
            int leaderId, long requestId, boolean isReadOnly, Consumer<Reply> onReply, long sentAtMicros) {}

    private final TransactionEnvironment environment;
    private final LocalNode node;
    private final PeerMonitor peers;
    private final Map<Long, Forward> forwardsById = new LinkedHashMap<>();
    /** Starts at a random number, so that no reply to an earlier process matches. */
    private long lastForwardId;

    TransactionForwarder(TransactionEnvironment environment, PeerMonitor peers) {
        this.environment = environment;
        node = environment.node();
        this.peers = peers;
        lastForwardId = node.router().getIncarnation();
    }

    int getRequestCount() {
        return forwardsById.size();
    }

    void forwardRequest(int leaderId, Request.Transact request, int hopCount, Consumer<Reply> onReply) {
        if (forwardsById.size() >= node.config().maxPendingReads()) {
            environment.incrementCounter(TransactionCounter.REFUSED);
            onReply.accept(Refusal.of(
                            ErrorCode.OVERLOADED,
                            forwardsById.size() + " transactions of node " + node.id() + " await their leaders")
                    .toReply(request));
            return;
        }
        environment.incrementCounter(TransactionCounter.FORWARDED);
        forwardsById.put(
                ++lastForwardId,
                new Forward(
                        leaderId,
                        request.id(),
                        request.transaction().isReadOnly(),
                        onReply,
                        node.getMonotonicMicros()));
        node.sendMessage(leaderId, new PeerMessage.TransactionRequest(lastForwardId, hopCount, request));
    }

    void handleReply(PeerMessage.TransactionReply message) {
        Forward forward = forwardsById.remove(message.forwardId());
        if (forward != null) {
            forward.onReply.accept(message.reply());
        }
    }

    /** Fails the requests whose leader is silent, or whose request or reply was lost. */
    void failOverdueRequests() {
        if (forwardsById.isEmpty()) {
            return;
        }
        var overdue = new ArrayList<Forward>();
        forwardsById.values().removeIf(forward -> isOverdue(forward) && overdue.add(forward));
        for (Forward forward : overdue) {
            String cause = "node " + forward.leaderId + ", which leads the key's transactions, has not answered";
            environment.incrementCounter(
                    forward.isReadOnly ? TransactionCounter.REFUSED : TransactionCounter.INDETERMINATE);
            forward.onReply.accept(
                    forward.isReadOnly
                            ? new Reply.Failure(forward.requestId, ErrorCode.RECOVERING, cause, true)
                            : new Reply.Failure(
                                    forward.requestId,
                                    ErrorCode.WRITE_ABORTED,
                                    cause + "; the transaction may still take effect"));
        }
    }

    private boolean isOverdue(Forward forward) {
        long ageMicros = node.getMonotonicMicros() - forward.sentAtMicros;
        return node.router().hasSlowMessage(forward.leaderId)
                ? ageMicros > REPLY_TIMEOUT_COUNT * PeerRouter.SLOW_LINK_TIMEOUT_COUNT * node.getTimeoutMicros()
                : ageMicros > REPLY_TIMEOUT_COUNT * node.getTimeoutMicros() || !peers.isResponsive(forward.leaderId);
    }
}
