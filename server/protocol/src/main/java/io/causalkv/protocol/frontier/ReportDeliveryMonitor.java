package io.causalkv.protocol.frontier;

import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.TickClock;

/**
 * Detects that this node's reports do not reach an aggregator whose views arrive, and then has the router search for a
 * relay. A view without states acknowledges a recent report, because only a report tells the aggregator which states the
 * node has.
 */
final class ReportDeliveryMonitor {
    private static final long NEVER = Long.MAX_VALUE;

    private final LocalNode node;
    private final TickClock clock;
    /** The time of {@link #clock} at which the oldest unacknowledged report was sent. */
    private long unacknowledgedSinceMicros = NEVER;
    /** Until the first acknowledgment, the connection to the aggregator may still be opening. */
    private boolean hasAcknowledgment;

    ReportDeliveryMonitor(LocalNode node, TickClock clock) {
        this.node = node;
        this.clock = clock;
    }

    void handleAggregatorChange() {
        hasAcknowledgment = false;
        resetTimeout();
    }

    /** A node without holdings needs no relay: the frontier omits it in any case. */
    void recordReport(boolean hasHoldings) {
        unacknowledgedSinceMicros = hasHoldings ? Math.min(unacknowledgedSinceMicros, clock.getMicros()) : NEVER;
    }

    void recordAcknowledgment() {
        hasAcknowledgment = true;
        resetTimeout();
    }

    void resetTimeout() {
        unacknowledgedSinceMicros = NEVER;
    }

    /** Call for each view of {@code aggregatorId} that shows no receipt of a report. */
    void checkTimeout(int aggregatorId) {
        long timeoutMicros = Math.max(
                node.getTimeoutMicros() / (hasAcknowledgment ? 4 : 2),
                RoundSchedule.STATUS_INTERVAL_TICKS * node.config().tickMicros());
        if (unacknowledgedSinceMicros < clock.getMicros() - timeoutMicros) {
            node.router().recordOutboundLoss(aggregatorId);
        }
    }
}
