package io.causalkv.client.engine;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import java.util.Objects;

/** Decides whether an operation that a node or its queue has no capacity for moves, backs off or fails. */
final class LoadShedder {
    private LoadShedder() {}

    /** The retry budget protects overloaded nodes, so a move to a replica with spare capacity does not draw on it. */
    static void handleShedAttempt(Operation operation, NodeLink link, long nowMicros) {
        Shard shard = Objects.requireNonNull(operation.shard);
        if (!shard.equals(operation.dispatcher.getMap().findShard(operation.key.getLocator()))) {
            // The map has changed since the attempt was sent, and may lack some members of shard.
            Router.routeAttempt(operation, nowMicros);
            return;
        }
        NodeLink next = Router.selectReplica(operation, shard, Objects.requireNonNull(operation.binding), nowMicros);
        if (link.isOverloadTransient(nowMicros) || (next != null && !next.isCongested())) {
            Router.routeAttempt(operation, nowMicros);
        } else if (link.queue.isOverloaded()) {
            // A retry would only displace another operation.
            if (!operation.hasAttemptInFlight()) {
                operation.failWithLastCause();
            }
        } else if (next == null || operation.dispatcher.retryBudget.tryAcquire()) {
            Router.routeAttempt(operation, nowMicros);
        } else if (!operation.hasAttemptInFlight()) {
            // A burst, such as that of a rebind, empties the budget for less than a second.
            operation.budgetRequired = true;
            operation.startBackoff(nowMicros);
        }
    }

    /** Fails an operation that overflowed the queue of {@code link}, and records that for each of its replicas. */
    static void failOverloaded(Operation operation, NodeLink link) {
        operation.failedNodeId = link.node.id();
        for (Member member : Objects.requireNonNull(operation.shard).members()) {
            // The map may have changed while the operation was queued.
            if (operation.dispatcher.getMap().findNode(member.nodeId()) != null) {
                Objects.requireNonNull(operation.binding)
                        .getLink(member.nodeId())
                        .queue
                        .recordQueueOverflow();
            }
        }
        operation.failOperation(
                ErrorCode.OVERLOADED, "the key's replicas are saturated, and the client's queue for them is full");
    }
}
