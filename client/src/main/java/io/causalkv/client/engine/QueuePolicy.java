package io.causalkv.client.engine;

/** Decides when an operation enters and leaves the client's queue for a saturated node. */
final class QueuePolicy {
    private QueuePolicy() {}

    /**
     * A hedge is not queued, nor is an attempt at a node that is starting. An operation keeps its position in the queue
     * of a node that still works.
     */
    static void waitForCapacity(Operation operation, NodeLink link, long nowMicros) {
        if (link.isAvailable()
                && !operation.hasAttemptInFlight()
                && (operation.queueLink == null || !operation.queueLink.isUsable())) {
            if (link.queue.isQueueFull(nowMicros)) {
                LoadShedder.failOverloaded(operation, link);
                return;
            }
            leaveQueue(operation);
            operation.queuedMicros = nowMicros;
            operation.queueLink = link;
            link.queue.enqueueOperation(operation);
        }
        operation.setTimer(nowMicros + 2 * Operation.RECHECK_MICROS);
    }

    /** Fails an operation that has waited too long in the queue of {@code link}, and otherwise routes it again. */
    static void handleTimer(Operation operation, NodeLink link, long nowMicros) {
        if (nowMicros >= operation.deadlineMicros
                || nowMicros - operation.queuedMicros
                        > link.queue.getMaxQueueWaitMicros(operation.dispatcher.config.timeoutMicros())) {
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
}
