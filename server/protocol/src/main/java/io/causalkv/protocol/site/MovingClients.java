package io.causalkv.protocol.site;

import io.causalkv.core.context.Context;
import io.causalkv.protocol.node.LocalNode;

/**
 * The rules of a node whose load balancer may move clients without a token between sites. They carry no past, so the frontier
 * carries it for them:
 *
 * <ul>
 *   <li>a result is answered only once the frontier covers it;
 *   <li>a command runs under a frontier that is at most {@link #MAX_FRONTIER_AGE_MICROS} old.
 * </ul>
 *
 * <p>The balancer leaves a longer time between two sites, so the next site's frontier has passed every earlier result.
 */
final class MovingClients {
    private static final long MAX_FRONTIER_AGE_MICROS = 2_000_000;

    /** Exceeds the interval of a balancer's health checks. */
    private static final long DURATION_MICROS = 60_000_000;

    private final LocalNode node;
    private final SiteFrontier frontier;
    private long endMicros = Long.MIN_VALUE;

    MovingClients(LocalNode node, SiteFrontier frontier) {
        this.node = node;
        this.frontier = frontier;
    }

    void recordHealthCheck() {
        endMicros = node.getMonotonicMicros() + DURATION_MICROS;
    }

    /** Returns whether the rules apply. */
    boolean isActive() {
        return node.getMonotonicMicros() < endMicros;
    }

    boolean mayStartCommand() {
        return !isActive()
                || (node.clock().isEstablished()
                        && frontier.getLimits().getTimestamp()
                                >= node.clock().getTimeMicros() - MAX_FRONTIER_AGE_MICROS);
    }

    boolean mayAnswer(Context result) {
        return !isActive() || result.getDots().stream().noneMatch(frontier::isPending);
    }
}
