package io.causalkv.client.engine;

/** Decides when an operation enters and leaves the client's queue for a saturated node. */
final class QueuePolicy {
    /** A queued operation fails when only this fraction of its timeout is left, which a reply would need. */
    private static final int REPLY_SHARE_DIVISOR = 10;

    private QueuePolicy() {}

    /**
     * A hedge is not queued, nor is an attempt at a node that is starting. An operation keeps its position in the queue
     * of a node that still works.
     */
    static void waitForCapacity(Operation operation, NodeLink link, long nowMicros) {
        if (link.isAvailable()
                && !operation.hasAttemptInFlight()
                && (operation.queueLink == null || shouldMove(operation, operation.queueLink, link, nowMicros))) {
            // A multi-get that waits for no other call must not be refused for its own size.
            if (link.queue.isQueueFull(nowMicros)
                    && !link.isOverloadTransient(nowMicros)
                    && !operation.sharesCallWith(link.queue.getFirst())) {
                LoadShedder.failOverloaded(operation, link);
                return;
            }
            leaveQueue(operation);
            operation.queuedMicros = nowMicros;
            operation.queueLink = link;
            link.queue.enqueueOperation(operation);
        }
        if (!link.isAvailable() && !operation.hasAttemptInFlight()) {
            // The pass must not depend on a node that may stay saturated and unavailable for seconds.
            // The next pass is the last resort, as if this node had refused.
            operation.lastResort |= operation.replicaBehind;
            operation.triedMask &= operation.lastingRefusalMask;
        }
        long minMicros = 2 * Operation.RECHECK_MICROS;
        // The recheck that ends the wait must not be late, or the queue would send a request that has no time for its
        // reply.
        long remainingMicros = Math.max(minMicros, getLatestSendMicros(operation) - nowMicros);
        operation.setTimer(nowMicros + Math.min(operation.getRecheckMicros(minMicros), remainingMicros));
    }

    /** An operation that was shed or refused returns to the end of a queue, so during a transient overload old ones go first. */
    static boolean mayBypassQueue(Operation operation, NodeLink link, long nowMicros) {
        return operation.getAgeMicros(nowMicros) > operation.dispatcher.config.timeoutMicros() / 2
                && !operation.hasAttemptInFlight()
                && link.isOverloadTransient(nowMicros)
                && link.hasReserveCapacity();
    }

    /** Fails an operation that has waited too long in the queue of {@code link}, and otherwise routes it again. */
    static void handleTimer(Operation operation, NodeLink link, long nowMicros) {
        long timeoutMicros = operation.dispatcher.config.timeoutMicros();
        if (link.isOverloadTransient(nowMicros) && nowMicros < getLatestSendMicros(operation)) {
            // A replica that has refused the operation may have recovered before this one.
            operation.triedMask &= operation.lastingRefusalMask;
            Router.routeAttempt(operation, nowMicros);
        } else if (nowMicros >= operation.deadlineMicros
                || nowMicros - operation.queuedMicros > link.queue.getMaxQueueWaitMicros(timeoutMicros)) {
            LoadShedder.failOverloaded(operation, link);
        } else {
            Router.routeAttempt(operation, nowMicros);
        }
    }

    static void leaveQueue(Operation operation) {
        if (operation.queueLink != null) {
            operation.queueLink.queue.dequeueOperation(operation);
            operation.queueLink = null;
        }
    }

    private static long getLatestSendMicros(Operation operation) {
        return operation.deadlineMicros - operation.dispatcher.config.timeoutMicros() / REPLY_SHARE_DIVISOR;
    }

    /** A move loses the operation's position, so it takes a much shorter queue, as a warm node has beside a cold one. */
    private static boolean shouldMove(Operation operation, NodeLink current, NodeLink other, long nowMicros) {
        return !current.isUsable()
                || (current.isOverloadTransient(nowMicros)
                        && 2 * other.queue.estimateWaitMicros(nowMicros) < nowMicros - operation.queuedMicros);
    }
}
