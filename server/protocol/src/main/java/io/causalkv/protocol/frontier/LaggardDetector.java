package io.causalkv.protocol.frontier;

import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.host.NodeEvent;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;

/**
 * Decides whether this node is a <em>laggard</em>: it is much slower than most of its peers. A laggard bounds nothing in the frontier and coordinates no write. It still follows and
 * acknowledges its peers' streams, and serves reads as the last resort. See journal/laggards.md.
 */
final class LaggardDetector {
    private static final int MIN_BACKOFF_TIMEOUTS = 2;

    /** A node that has recovered rejoins well within the 30 s that convergence may take. */
    static final int MAX_BACKOFF_TIMEOUTS = 16;

    /** The backoff starts at its minimum again once the node has not been slow for this many failure timeouts. */
    private static final int BACKOFF_RESET_TIMEOUTS = 60;

    /** A node that is delayed in more than a fifth of the samples accumulates {@link #delayedMicros}. */
    private static final int DECAY_DIVISOR = 4;

    private final LocalNode node;
    private final PeerMonitor peers;
    private long tickCount;

    /** A leaky bucket, whose capacity is the failure timeout. It counts ticks, so that a single pause does not fill it. */
    private long delayedMicros;

    private long backoffMicros;
    private long slowUntilMicros = Long.MIN_VALUE / 2;

    private boolean laggard;

    LaggardDetector(LocalNode node, PeerMonitor peers) {
        this.node = node;
        this.peers = peers;
    }

    boolean isLaggard() {
        return laggard;
    }

    /**
     * Call every tick, also while the log is stalled.
     *
     * @param isSettled false while the node is isolated or has just returned, when its peers lack its streams in any case
     */
    void handleTick(NodeSet liveNodes, NodeSet runningNodes, boolean isSettled) {
        if (++tickCount % RoundSchedule.STATUS_INTERVAL_TICKS != 0) {
            return;
        }
        if (isSettled) {
            addSample(PeerDelays.measureDelays(node, peers, liveNodes), liveNodes, runningNodes);
        }
        boolean wasLaggard = laggard;
        long nowMicros = node.getMonotonicMicros();
        laggard = nowMicros < slowUntilMicros;
        if (laggard && !wasLaggard) {
            node.reportEvent(
                    NodeEvent.Type.LEFT_FRONTIER, "cause=slower_than_peers backoff_ms=" + backoffMicros / 1000);
        }
    }

    private void addSample(PeerDelays delays, NodeSet liveNodes, NodeSet runningNodes) {
        long nowMicros = node.getMonotonicMicros();
        long timeoutMicros = node.getTimeoutMicros();
        long intervalMicros =
                RoundSchedule.STATUS_INTERVAL_TICKS * node.config().tickMicros();
        long changeMicros = isDelayedAtMostPeers(delays, liveNodes, runningNodes)
                ? intervalMicros
                : -intervalMicros / DECAY_DIVISOR;
        if (!delays.stalledIds().isEmpty()
                && node.state().getReplicas().stream()
                        .anyMatch(replica -> delays.hasStalledMajority(replica, liveNodes))) {
            // The node must leave before those replicas stop bounding its stream, after two timeouts.
            changeMicros = 2 * intervalMicros;
        }
        // A congested link recovers while the node takes no writes, so the bucket stays nearly full for its return.
        delayedMicros = Math.clamp(
                delayedMicros + changeMicros, nowMicros < slowUntilMicros ? timeoutMicros * 7 / 8 : 0, timeoutMicros);
        if (delayedMicros < timeoutMicros) {
            return;
        }
        if (nowMicros >= slowUntilMicros + BACKOFF_RESET_TIMEOUTS * timeoutMicros) {
            backoffMicros = MIN_BACKOFF_TIMEOUTS * timeoutMicros;
        } else if (nowMicros >= slowUntilMicros) {
            backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_TIMEOUTS * timeoutMicros);
        }
        slowUntilMicros = nowMicros + backoffMicros;
    }

    /** Running peers that are not live count against the majority, so neither a heal nor earlier laggards cause further ones. */
    private boolean isDelayedAtMostPeers(PeerDelays delays, NodeSet liveNodes, NodeSet runningNodes) {
        long delayedCount = delays.delayedIds().stream().count();
        // The cause of a single slow round trip can be at either end.
        if (delayedCount < (laggard ? 1 : 2)) {
            return false;
        }
        long stoppedCount = runningNodes.subtract(liveNodes).stream()
                .filter(peers.getPeerIds()::contains)
                .count();
        return 2 * delayedCount > delays.comparedIds().stream().count() + stoppedCount;
    }
}
