package io.causalkv.client.engine;

import java.util.LinkedHashSet;
import java.util.List;

/** The operations that wait for the concurrency limit of one {@link NodeLink}, oldest first. */
final class LinkQueue {
    /** The wait in the queue up to which its length is not limited, unless the node is congested. */
    private static final long BURST_WAIT_MICROS = 500_000;

    /** A full queue refuses operations, so any replica whose queue has room must be cheaper. */
    private static final long FULL_QUEUE_PENALTY_MICROS = 1_500_000;

    private static final long LASTING_OVERLOAD_MICROS = 5_000_000;

    private final ConcurrencyLimit concurrency;
    private final QueueLimit queueLimit = new QueueLimit();
    private final LinkedHashSet<Operation> queue = new LinkedHashSet<>();

    LinkQueue(ConcurrencyLimit concurrency) {
        this.concurrency = concurrency;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    Operation getFirst() {
        return queue.iterator().next();
    }

    List<Operation> copyOperations() {
        return List.copyOf(queue);
    }

    void handleTick(long elapsedMicros) {
        queueLimit.handleTick(elapsedMicros, concurrency.getRepliesPerSecond());
    }

    /** Returns what the queue adds to the cost of its link. */
    long computeCost(long nowMicros) {
        return queue.isEmpty()
                ? 0
                : estimateWaitMicros(nowMicros) + (isQueueFull(nowMicros) ? FULL_QUEUE_PENALTY_MICROS : 0);
    }

    /** Returns how long an operation that is queued now would wait. */
    long estimateWaitMicros(long nowMicros) {
        if (queue.isEmpty()) {
            return 0;
        }
        // The wait of the head alone lags: a whole burst would join the queue that happens to be youngest.
        long drainMicros =
                queue.size() * 1_000_000L / Math.max(concurrency.getRepliesPerSecond(), 10L * concurrency.getLimit());
        return Math.max(getQueueWaitMicros(nowMicros), drainMicros);
    }

    /** Returns whether the queue is above its limit, other than in a short burst. */
    boolean isQueueFull(long nowMicros) {
        // The measured rate understates the capacity of a new or lightly used link.
        return queue.size() > concurrency.getLimit()
                && queue.size() * 1_000_000L > concurrency.getRepliesPerSecond() * queueLimit.getLimitMicros()
                && (concurrency.isCongested()
                        || queueLimit.isReduced()
                        || getQueueWaitMicros(nowMicros) > BURST_WAIT_MICROS);
    }

    /** Returns whether the queue has overflowed by much recently. */
    boolean isOverloaded() {
        return queueLimit.isReduced();
    }

    /** Returns whether the queue has overflowed for longer than a returning node needs to warm up. */
    boolean hasLastingOverload() {
        return queueLimit.getReducedMicros() >= LASTING_OVERLOAD_MICROS;
    }

    long getMaxQueueWaitMicros(long timeoutMicros) {
        return queueLimit.scaleWait(timeoutMicros / 2);
    }

    /** Records that an operation that this node could have served was refused for lack of room. */
    void recordQueueOverflow() {
        queueLimit.recordOverflow();
    }

    private long getQueueWaitMicros(long nowMicros) {
        return queue.isEmpty() ? 0 : nowMicros - getFirst().queuedMicros;
    }

    void enqueueOperation(Operation operation) {
        queue.add(operation);
    }

    void dequeueOperation(Operation operation) {
        queue.remove(operation);
    }
}
