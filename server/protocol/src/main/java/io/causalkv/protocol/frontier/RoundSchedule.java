package io.causalkv.protocol.frontier;

import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.OriginStream;
import io.causalkv.protocol.state.Replica;
import java.util.Collections;

/**
 * Decides how often the frontier's messages are sent. A <em>round</em> is a node's heartbeats, their log batch and its
 * report. It runs every tick only while some node is busy: a write waits for the frontier there, or the node is not
 * current. See journal/frontier-traffic.md.
 */
public final class RoundSchedule {
    /** The interval of statuses, and the longest one of rounds and summaries. */
    public static final int STATUS_INTERVAL_TICKS = 3;

    /** For how many failure timeouts a node stays busy, so that a low write rate keeps the short interval. */
    private static final int BUSY_TIMEOUTS = 5;

    /** A stream counts as interrupted after a quarter of the failure timeout, which must span two intervals. */
    private static final int MIN_INTERVALS_PER_TIMEOUT = 8;

    private final LocalNode node;
    private final int maxIntervalTicks;
    private long busyUntilMicros = Long.MIN_VALUE;

    RoundSchedule(LocalNode node) {
        this.node = node;
        long intervalMicros = STATUS_INTERVAL_TICKS * node.config().tickMicros();
        maxIntervalTicks =
                MIN_INTERVALS_PER_TIMEOUT * intervalMicros <= node.getTimeoutMicros() ? STATUS_INTERVAL_TICKS : 1;
    }

    /** Call every tick. */
    void updateActivity(boolean isCurrent) {
        if (!isCurrent || hasWriteAboveFrontier()) {
            busyUntilMicros = node.getMonotonicMicros() + BUSY_TIMEOUTS * node.getTimeoutMicros();
        }
    }

    boolean isBusy() {
        return maxIntervalTicks == 1 || node.getMonotonicMicros() < busyUntilMicros;
    }

    /**
     * Returns the ticks between two summaries for {@code aggregatorId}. Its frontier waits for the summary of its farthest
     * site, so a nearer site's may be older by the difference of the transit times.
     */
    int computeSummaryIntervalTicks(int aggregatorId) {
        long maxRoundTripMicros =
                Collections.max(node.getMap().getSiteOf(aggregatorId).roundTripMicros());
        double slackMicros = (maxRoundTripMicros - node.getRoundTripMicros(aggregatorId)) / 2.0;
        return Math.clamp(1 + Math.round(slackMicros / node.config().tickMicros()), 1, maxIntervalTicks);
    }

    private boolean hasWriteAboveFrontier() {
        long timestamp = node.state().getFrontier().getTimestamp();
        for (Replica replica : node.state().getReplicas()) {
            for (OriginStream stream : replica.getStreams()) {
                if (stream.findNextWrite(timestamp) != null) {
                    return true;
                }
            }
        }
        return false;
    }
}
