package io.causalkv.server;

import java.time.Duration;

/**
 * Decides for how long a stopping node keeps its connections open. A transaction that is in transit when they close is indeterminate, and
 * without a receipt its sender cannot repeat it. Not thread-safe.
 */
final class DrainTimer {
    /** Gives clients the time to learn from a refusal or a ping that the node is leaving. */
    private static final Duration MIN_DRAIN_TIME = Duration.ofMillis(500);

    /** The node leaves the live set within about a second, and a client sends transactions by a live set of up to 1.75 s ago. */
    private static final Duration MIN_DRAIN_TIME_WITH_TRANSACTIONS = Duration.ofSeconds(3);

    private static final Duration TRANSACTION_IDLE_TIME = Duration.ofSeconds(1);

    private long lastTransactionCount;
    private Duration drainTime = MIN_DRAIN_TIME;

    /**
     * @param elapsed the time since the drain began
     * @param transactionCount a number that is 0 at the node's start, and rises whenever it runs, forwards or refuses a transaction
     */
    boolean hasExpired(Duration elapsed, long transactionCount) {
        if (transactionCount != lastTransactionCount) {
            lastTransactionCount = transactionCount;
            Duration idleEnd = elapsed.plus(TRANSACTION_IDLE_TIME);
            drainTime = idleEnd.compareTo(MIN_DRAIN_TIME_WITH_TRANSACTIONS) > 0
                    ? idleEnd
                    : MIN_DRAIN_TIME_WITH_TRANSACTIONS;
        }
        return elapsed.compareTo(drainTime) > 0;
    }
}
